//! The steps of a search that has a [`SlotFilter`].
//!
//! A test costs two cache misses, as much as scanning 20 entries. So lists are scanned without the
//! filter, for as many more candidates as a sample of the nearest lists calls for, and only the best
//! candidates are tested.

use super::layer::{Layer, Location};
use crate::slot_filter::SlotFilter;

/// The sample takes one in this many entries of a list.
const SAMPLE_STEP: usize = 8;
/// The lists that are sampled together. Their cache misses overlap.
const LIST_BATCH_LENGTH: usize = 4;
/// The sample ends once this many of its entries have passed, or after this many lists.
const MIN_PASS_COUNT: usize = 16;
const MAX_LIST_COUNT: usize = 48;

/// Appends the slots of the entries at `locations`.
pub(super) fn read_slots(layer: &Layer, locations: &[u32], slots: &mut Vec<u32>) {
    let iter_locations = || locations.iter().map(|&location| Location(location));
    iter_locations().for_each(|location| layer.prefetch_item(location));
    slots.extend(iter_locations().map(|location| layer.get_item(location)));
}

/// Estimates the share of the entries of the first `lists` that pass `filter`. It is positive.
pub(super) fn estimate_local_fraction(
    layer: &Layer,
    lists: &[u32],
    filter: &dyn SlotFilter,
) -> f32 {
    let (mut locations, mut slots) = (Vec::with_capacity(128), Vec::with_capacity(128));
    let (mut tested_count, mut pass_count) = (0, 0);
    for lists in lists[..lists.len().min(MAX_LIST_COUNT)].chunks(LIST_BATCH_LENGTH) {
        locations.clear();
        slots.clear();
        for &list in lists {
            let positions = (0..layer.get_length(list)).step_by(SAMPLE_STEP);
            locations.extend(positions.map(|position| Location::new(list, position).0));
        }
        read_slots(layer, &locations, &mut slots);
        filter.retain_slots(&mut slots);
        tested_count += locations.len();
        pass_count += slots.len();
        if pass_count >= MIN_PASS_COUNT {
            break;
        }
    }
    (pass_count as f32 + 0.5) / (tested_count as f32 + 0.5)
}
