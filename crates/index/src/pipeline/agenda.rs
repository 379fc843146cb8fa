//! Chooses the collections that a step of the indexer visits.
//!
//! A visit costs a few microseconds even without work. So most steps visit only the collections with due
//! work, and a *sweep* of all of them finds the rest.

use std::time::{Duration, Instant};

use rustc_hash::FxHashSet;
use tidegate_core::CollectionId;

/// The time between two sweeps, for each collection. They then take about a tenth of the indexer.
const SWEEP_INTERVAL_PER_COLLECTION: Duration = Duration::from_micros(50);

#[derive(Default)]
pub(super) struct Agenda {
    due_ids: FxHashSet<CollectionId>,
    next_sweep_time: Option<Instant>,
    /// Whether a step has passed over collections since the last sweep.
    is_sweep_pending: bool,
}

impl Agenda {
    /// Makes the next step visit the collections `ids`.
    pub fn add_collections(&mut self, ids: impl IntoIterator<Item = CollectionId>) {
        self.due_ids.extend(ids);
    }

    /// Returns the collections of a step that starts at `now`, or `None` if it is a sweep.
    pub fn take_collections(&mut self, now: Instant) -> Option<FxHashSet<CollectionId>> {
        self.is_sweep_pending = self.next_sweep_time.is_some_and(|time| now < time);
        Some(std::mem::take(&mut self.due_ids)).filter(|_| self.is_sweep_pending)
    }

    /// Notes that a sweep of `collection_count` collections has ended at `now`.
    pub fn record_sweep(&mut self, collection_count: usize, now: Instant) {
        let other_count = collection_count.saturating_sub(1) as u32;
        self.next_sweep_time = Some(now + SWEEP_INTERVAL_PER_COLLECTION * other_count);
    }

    /// Shortens `timeout`, so that a wait does not delay a sweep that a step has left out.
    pub fn limit_wait(&self, timeout: Duration) -> Duration {
        let sweep_time = self.next_sweep_time.filter(|_| self.is_sweep_pending);
        sweep_time.map_or(timeout, |time| {
            timeout.min(time.saturating_duration_since(Instant::now()))
        })
    }
}

#[cfg(test)]
mod tests {
    use tidegate_core::Timestamp;

    use super::*;

    #[test]
    fn steps_between_sweeps_visit_only_due_collections() {
        let (mut agenda, start) = (Agenda::default(), Instant::now());
        let (id, at) = (CollectionId(Timestamp(7)), |millis| {
            start + Duration::from_millis(millis)
        });
        assert_eq!(agenda.take_collections(start), None);
        agenda.record_sweep(5_000, start);
        agenda.add_collections([id, id]);
        let expected = FxHashSet::from_iter([id]);
        assert_eq!(agenda.take_collections(at(100)), Some(expected));
        assert_eq!(agenda.take_collections(at(200)), Some(FxHashSet::default()));
        assert_eq!(agenda.take_collections(at(250)), None);
        agenda.record_sweep(1, at(250));
        assert_eq!(agenda.take_collections(at(250)), None);
    }
}
