//! Decides when an attribute index is rebuilt because removed rows fill its dictionary.
//!
//! Freeing their names is not enough: the rows whose names were refused lack terms for them.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;

use parking_lot::Mutex;

use super::AttributeIndex;
use super::dictionary::FieldSet;
use crate::slot_set::SlotSet;

/// A full dictionary is replaced once no row has this many of its names.
const MIN_UNUSED_FIELDS: usize = 64;
/// A review follows a build or another review after this many times its duration.
const IDLE_RATIO: u32 = 20;

#[derive(Default)]
pub(super) struct FieldReview {
    has_removed_rows: AtomicBool,
    next_time: Mutex<Option<Instant>>,
    is_rebuild_due: AtomicBool,
}

impl FieldReview {
    pub fn record_removal(&self) {
        self.has_removed_rows.store(true, Ordering::Release);
    }

    /// Delays the next review for the work since `start_time`.
    pub fn record_work(&self, start_time: Instant) {
        let next_time = &mut *self.next_time.lock();
        *next_time = (*next_time)
            .max(Some(start_time))
            .map(|time| time + start_time.elapsed() * IDLE_RATIO);
    }

    pub fn is_rebuild_due(&self) -> bool {
        self.is_rebuild_due.load(Ordering::Relaxed)
    }

    /// Returns whether a review is due now or later.
    pub fn is_pending(&self, index: &AttributeIndex) -> bool {
        self.has_removed_rows.load(Ordering::Acquire) && index.published.load().dictionary.is_full()
    }

    pub fn is_due(&self, index: &AttributeIndex) -> bool {
        self.is_pending(index) && *self.next_time.lock() <= Some(Instant::now())
    }

    /// Counts the unused fields of `index`, if that is due.
    pub fn review_fields(&self, index: &AttributeIndex) {
        if !self.is_due(index) || !self.has_removed_rows.swap(false, Ordering::AcqRel) {
            return;
        }
        let start_time = Instant::now();
        let (snapshot, runs) = index.list_runs(Default::default());
        let mut used_fields = FieldSet::default();
        for (run, removed_slots) in runs {
            let removed_slots = SlotSet::from_iter(removed_slots);
            for (fields, slots) in run.run.iter_shapes() {
                if !slots.iter().all(|&slot| removed_slots.contains(slot)) {
                    used_fields.extend(fields);
                }
            }
        }
        let unused_count =
            snapshot.dictionary.get_field_ids().count_slots() - used_fields.count_slots();
        self.is_rebuild_due
            .fetch_or(unused_count >= MIN_UNUSED_FIELDS, Ordering::Relaxed);
        self.record_work(start_time);
    }
}
