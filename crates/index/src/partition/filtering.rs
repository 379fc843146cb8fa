//! The steps of a search that has a [`SlotFilter`](crate::slot_filter::SlotFilter).
//!
//! A test costs two cache misses, as much as scanning 20 entries. So lists are scanned without the
//! filter, for as many more candidates as a sample of the nearest lists calls for, and only the best
//! candidates are tested.

use tidegate_store::Slot;

use super::copies::COPY_SET_FLAG;
use super::layer::{Entry, Layer};

/// The sample takes one in this many entries of a list.
const SAMPLE_STEP: usize = 8;
/// The lists that are sampled together. Their cache misses overlap.
const LIST_BATCH_LENGTH: usize = 4;
/// The sample ends once this many of its entries have passed, or after this many lists.
const MIN_PASS_COUNT: usize = 16;
const MAX_LIST_COUNT: usize = 48;

/// Sets `slots` to those of `entries`, and returns the items of the entries that name copy sets.
pub(super) fn read_slots(layer: &Layer, entries: &[u32], slots: &mut Vec<Slot>) -> Vec<u32> {
    entries
        .iter()
        .for_each(|&entry| layer.prefetch_item(Entry(entry)));
    slots.clear();
    slots.extend(
        entries
            .iter()
            .map(|&entry| Slot(layer.get_item(Entry(entry)))),
    );
    extract_copy_sets(slots)
}

/// Removes and returns those of `slots` that are the items of copy sets.
#[inline]
pub(super) fn extract_copy_sets(slots: &mut Vec<Slot>) -> Vec<u32> {
    if slots.iter().fold(0, |bits, item| bits | item.0) < COPY_SET_FLAG {
        return Vec::new();
    }
    slots
        .extract_if(.., |item| item.0 >= COPY_SET_FLAG)
        .map(u32::from)
        .collect()
}

/// Estimates the share of the entries of the first `lists` that `retain_slots` keeps. It is positive.
/// `retain_slots` also gets the items of the sampled copy sets.
pub(super) fn estimate_local_fraction(
    layer: &Layer,
    lists: &[u32],
    retain_slots: impl Fn(&mut Vec<Slot>, Vec<u32>),
) -> f32 {
    let (mut entries, mut slots) = (Vec::with_capacity(128), Vec::with_capacity(128));
    let (mut tested_count, mut pass_count) = (0, 0);
    for lists in lists[..lists.len().min(MAX_LIST_COUNT)].chunks(LIST_BATCH_LENGTH) {
        entries.clear();
        for &list in lists {
            let sample = layer.get_summary(list).iter_entries().step_by(SAMPLE_STEP);
            entries.extend(sample.map(|entry| entry.0));
        }
        let copy_sets = read_slots(layer, &entries, &mut slots);
        retain_slots(&mut slots, copy_sets);
        tested_count += entries.len();
        pass_count += slots.len();
        if pass_count >= MIN_PASS_COUNT {
            break;
        }
    }
    (pass_count as f32 + 0.5) / (tested_count as f32 + 0.5)
}
