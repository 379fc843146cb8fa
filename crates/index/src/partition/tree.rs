//! The layers of lists, and the descent that finds the lists nearest to a vector.

use std::sync::atomic::{AtomicUsize, Ordering};

use arc_swap::ArcSwap;
use tidegate_core::Metric;
use tidegate_kernels::{Candidates, CodeFormat, CodeWidth, Rotation};

use super::exact_matches::MatchTable;
use super::layer::{Band, Layer};
use super::reclamation::Epochs;
use super::scanner::{Scan, Scanner};
use crate::slot_set::SlotSet;

/// Rows are in level 0. The top layer has no parent and is scanned whole.
pub(super) const LEVEL_COUNT: usize = 4;

/// Shorter lists need fewer entries for a search, but more centroids for a search and an insert.
const ROW_LIST_CAPACITY: usize = 192;
const CENTROID_LIST_CAPACITY: usize = 128;

/// From this dimension, a scan reads a third of each row's signs, and at least the minimum. Shorter
/// codes save fewer lines than refining the candidates costs.
const MIN_SPLIT_DIMENSION: usize = 512;
const MIN_SCANNED_DIMENSION: usize = 256;

/// How far beyond the typical number of lists a hard query can go.
const ENTRIES_PER_TYPICAL_LIST: f32 = 3.0;

/// The part of the index that searches share with the writer.
pub(super) struct Tree {
    pub metric: Metric,
    pub rotation: Rotation,
    pub layers: [Layer; LEVEL_COUNT],
    pub exact_matches: ArcSwap<MatchTable>,
    pub epochs: Epochs,
    pub writer_memory_bytes: AtomicUsize,
}

/// How widely a descent looks at one layer.
#[derive(Clone, Copy)]
pub(super) struct Beam {
    /// The lists of this layer to choose.
    pub entry_count: usize,
    /// The lists of this layer to scan at the typical yield.
    pub typical_list_count: f32,
}

impl Beam {
    /// Creates a beam with enough entries for a hard query to go well past `typical_list_count`.
    pub fn new(typical_list_count: f32) -> Self {
        Self {
            entry_count: (typical_list_count * ENTRIES_PER_TYPICAL_LIST) as usize,
            typical_list_count,
        }
    }
}

/// Buffers for descents. Reuse them to avoid allocation.
#[derive(Default)]
pub(super) struct Descent {
    pub scanner: Scanner,
    /// The result of [`Tree::find_lists`].
    pub lists: Candidates,
    children: Candidates,
    /// Empty between uses.
    seen_lists: SlotSet,
}

impl Tree {
    pub fn new(dimension: usize, metric: Metric) -> Self {
        let rotation = Rotation::new(dimension);
        let dimension = rotation.get_padded_dimension();
        let row_format = if dimension < MIN_SPLIT_DIMENSION {
            CodeFormat::for_rows(dimension)
        } else {
            let scanned_dimension = (dimension / 3).next_multiple_of(32);
            CodeFormat::split(dimension, scanned_dimension.max(MIN_SCANNED_DIMENSION))
        };
        let centroid_width = match dimension {
            ..256 => CodeWidth::Four,
            256..384 => CodeWidth::Two,
            384.. => CodeWidth::One,
        };
        let centroid_format = CodeFormat::new(dimension, centroid_width);
        let create_layer = |level| match level {
            0 => Layer::new(dimension, row_format, ROW_LIST_CAPACITY),
            _ => Layer::new(dimension, centroid_format, CENTROID_LIST_CAPACITY),
        };
        Self {
            metric,
            rotation,
            layers: std::array::from_fn(create_layer),
            exact_matches: ArcSwap::default(),
            epochs: Epochs::default(),
            writer_memory_bytes: AtomicUsize::new(0),
        }
    }

    /// Returns the length of a rotated vector. Everything in the tree is rotated.
    pub fn get_dimension(&self) -> usize {
        self.rotation.get_padded_dimension()
    }

    pub fn get_memory_bytes(&self) -> usize {
        let layer_bytes: usize = self.layers.iter().map(Layer::get_memory_bytes).sum();
        layer_bytes
            + self.exact_matches.load().get_memory_bytes()
            + self.writer_memory_bytes.load(Ordering::Relaxed)
    }

    /// Sets `descent.lists` to the lists of `level` whose centroids score best for the scanner's
    /// query, roughly best first. `beams[i]` applies to the layer `i` levels above `level`. When
    /// `band` is given, other bands are ignored.
    pub fn find_lists(
        &self,
        level: usize,
        band: Option<Band>,
        beams: &[Beam; LEVEL_COUNT],
        descent: &mut Descent,
    ) {
        let Descent {
            scanner,
            lists,
            children,
            seen_lists,
        } = descent;
        let is_small = |start: &usize| {
            self.layers[*start].get_list_count() as f32 <= beams[start - level].typical_list_count
        };
        let start = (level + 1..LEVEL_COUNT)
            .find(is_small)
            .unwrap_or(LEVEL_COUNT - 1);
        let layer = &self.layers[start];
        lists.reset(f32::INFINITY);
        let is_eligible = |&list: &u32| {
            layer.get_length(list) > 0 && band.is_none_or(|band| band == layer.get_band(list))
        };
        for list in (0..layer.get_list_count()).filter(is_eligible) {
            let score = if start == level {
                scanner.score_centroid(layer.get_list(list).centroid)
            } else {
                0.0
            };
            lists.push(score, list);
        }
        if start == level {
            lists.sort_roughly();
        }
        for parent_level in (level + 1..=start).rev() {
            let layer = &self.layers[parent_level];
            let scan = Scan {
                level: parent_level,
                lists: lists.get_items(),
                // The lists of the first layer are in no order, so their yield says nothing.
                typical_list_count: if parent_level == start {
                    f32::INFINITY
                } else {
                    beams[parent_level - level].typical_list_count
                },
                candidate_count: beams[parent_level - 1 - level].entry_count,
                limit: f32::INFINITY,
                margin: 0.0,
                split_margin: 0.0,
            };
            scanner.run(self, &scan, children);
            for item in children.get_items_mut() {
                *item = layer.get_item(scan.locate(*item));
            }
            children.sort_roughly();
            children.retain_from(0, |list| seen_lists.insert(list));
            for &list in children.get_items() {
                seen_lists.remove(list);
            }
            std::mem::swap(lists, children);
        }
    }
}
