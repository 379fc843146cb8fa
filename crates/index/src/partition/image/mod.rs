//! The [image](crate::image) of a tree: its lists with their codes, so that a load reads no vector.
//!
//! A list is saved whole once, under an id, and its centroid never changes. Later saves *journal* the
//! rows that were inserted or have moved, with their entries in the lists that have an id. The
//! header names the ids that are still in use.
//!
//! A load reads the parts newest first, and keeps the first two entries of each row. That drops the
//! entry that a row has moved from. Of the upper layers only the centroids are saved.

mod load;
mod save;
#[cfg(test)]
mod tests;

use bytemuck::{Pod, Zeroable};
use serde::{Deserialize, Serialize};
use tidegate_store::Slot;

use super::tree::{LEVEL_COUNT, Tree};
use super::writer::grow_to_index;
use crate::slot_set::{BitSet, SlotSet};

/// The id of a list that is not saved.
const NO_ID: u32 = u32::MAX;

/// How a tree differs from its image.
#[derive(Default)]
pub(super) struct ImageState {
    /// `None` until the tree has been loaded or a save has begun.
    next_id: Option<u32>,
    list_ids: [Vec<u32>; LEVEL_COUNT],
    /// The rows that have entered an existing list since the last save began.
    moved_slots: SlotSet,
}

impl ImageState {
    #[inline]
    pub fn record_move(&mut self, slot: u32) {
        if self.next_id.is_some() {
            self.moved_slots.insert(Slot(slot));
        }
    }

    pub fn record_new_lists(&mut self, level: usize, lists: &[u32]) {
        lists
            .iter()
            .for_each(|&list| self.set_id(level, list, NO_ID));
    }

    fn set_id(&mut self, level: usize, list: u32, id: u32) {
        grow_to_index(&mut self.list_ids[level], list as usize, NO_ID);
        self.list_ids[level][list as usize] = id;
    }

    fn get_id(&self, level: usize, list: u32) -> u32 {
        self.list_ids[level][list as usize]
    }
}

/// What the header of an image holds. The tree's subspace follows it, if there is one.
#[derive(Serialize, Deserialize)]
struct SavedTree {
    layout: [usize; 4],
    scale: f32,
    next_id: u32,
    live_ids: BitSet<u32>,
}

/// Returns the sizes that a tree must share with its image.
fn get_layout(tree: &Tree) -> [usize; 4] {
    let format = tree.layers[0].format;
    [
        tree.get_dimension(),
        format.get_word_count(),
        format.get_scanned_word_count(),
        LEVEL_COUNT,
    ]
}

/// A list in a part.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct ListRecord {
    id: u32,
    /// The factor of the centroid's int8 values, or zero if it has float32 values.
    step: f32,
    entry_count: u16,
    level: u8,
    band: u8,
}

/// What a part holds of a row besides its entries.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed)]
struct RowRecord {
    vector_hash: u32,
    /// The entries that the row had in the tree.
    entry_count: u8,
}

/// Appends `centroid` to `bytes`, in int8 if that is exact. Returns [`ListRecord::step`].
fn encode_centroid(centroid: &[f32], bytes: &mut Vec<u8>) -> f32 {
    let step = centroid.iter().fold(0.0, |max, value| value.abs().max(max)) / f32::from(i8::MAX);
    let codes = centroid.iter().map(|value| (value / step) as i8);
    let values = codes.clone().map(|code| f32::from(code) * step);
    if step > 0.0 && values.eq(centroid.iter().copied()) {
        bytes.extend(codes.map(i8::cast_unsigned));
        return step;
    }
    bytes.extend_from_slice(bytemuck::cast_slice(centroid));
    0.0
}

/// Takes a centroid from the front of `bytes`.
fn decode_centroid(bytes: &mut &[u8], dimension: usize, step: f32) -> Option<Vec<f32>> {
    if step == 0.0 {
        let values = bytes.split_off(..dimension * size_of::<f32>())?;
        return Some(bytemuck::pod_collect_to_vec(values));
    }
    let codes = bytes.split_off(..dimension)?.iter();
    Some(
        codes
            .map(|code| f32::from(code.cast_signed()) * step)
            .collect(),
    )
}
