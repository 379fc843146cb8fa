//! Tests that reject candidates by their slots, before their rows are read.

use tidegate_kernels::Candidates;
use tidegate_store::Slot;

use crate::slot_set::SlotSet;

/// Passes a superset of the rows that a search can return.
pub trait SlotFilter {
    /// Sets the element of `results` to `false` for each of `slots` that fails.
    fn test_slots(&self, slots: &[Slot], results: &mut [bool]);

    /// Returns whether `slot` passes.
    fn contains(&self, slot: Slot) -> bool {
        let mut results = [true];
        self.test_slots(&[slot], &mut results);
        results[0]
    }

    /// Drops the `slots` that fail.
    fn retain_slots(&self, slots: &mut Vec<Slot>) {
        let mut results = vec![true; slots.len()];
        self.test_slots(slots, &mut results);
        retain_passed(slots, &results);
    }
}

impl SlotFilter for SlotSet {
    fn test_slots(&self, slots: &[Slot], results: &mut [bool]) {
        for (&slot, result) in slots.iter().zip(results) {
            *result &= self.contains(slot);
        }
    }
}

/// The best of some candidates that pass a [`SlotFilter`]. A test costs up to two cache misses, so
/// candidates are tested best first, and most are dropped untested once enough have passed.
#[derive(Default)]
pub(crate) struct TestedBatch {
    pub candidates: Candidates,
    /// The slots of `candidates`.
    pub slots: Vec<Slot>,
    results: Vec<bool>,
}

impl TestedBatch {
    /// Removes about `count` of the best of `untested`, and replaces the batch with those that pass
    /// `filter`. `get_slots` appends the slots of items.
    pub fn take_best(
        &mut self,
        untested: &mut Candidates,
        count: usize,
        filter: &dyn SlotFilter,
        get_slots: impl FnOnce(&[u32], &mut Vec<Slot>),
    ) {
        untested.split_off_best(count, &mut self.candidates);
        self.slots.clear();
        get_slots(self.candidates.get_items(), &mut self.slots);
        self.results.clear();
        self.results.resize(self.slots.len(), true);
        filter.test_slots(&self.slots, &mut self.results);
        let mut results = self.results.iter();
        self.candidates
            .retain_from(0, |_| results.next() == Some(&true));
        retain_passed(&mut self.slots, &self.results);
    }
}

/// Keeps the `slots` whose element of `results` is `true`, without a branch on it.
fn retain_passed(slots: &mut Vec<Slot>, results: &[bool]) {
    let mut length = 0;
    for (index, &result) in results.iter().enumerate() {
        slots[length] = slots[index];
        length += usize::from(result);
    }
    slots.truncate(length);
}
