//! The rows of a table that an index has handled by a [substitute](crate::disk::DamageHandling).

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use tidegate_core::Timestamp;

use crate::{Slot, TableView};

#[derive(Default)]
pub(crate) struct SubstitutedRows {
    /// Spares the searches of an intact table the lock.
    is_used: AtomicBool,
    /// The commit timestamp tells a row from a later one in its slot.
    commit_timestamps: Mutex<BTreeMap<Slot, Timestamp>>,
}

impl TableView<'_> {
    /// Records that an index may not propose the readable `slot` where its content belongs. Call it
    /// before the index changes.
    #[cold]
    pub fn record_substitution(self, slot: Slot) {
        let (rows, lifetime) = (
            &self.table.substituted_rows,
            self.slots.get_lifetime(slot.0),
        );
        (rows.commit_timestamps.lock()).insert(slot, lifetime.commit_timestamp);
        rows.is_used.store(true, Ordering::SeqCst);
    }

    /// Returns whether [`record_substitution`](Self::record_substitution) was called for the row in `slot`.
    #[inline]
    pub fn is_substituted(self, slot: Slot) -> bool {
        let rows = &self.table.substituted_rows;
        rows.is_used.load(Ordering::SeqCst)
            && rows.commit_timestamps.lock().get(&slot)
                == Some(&self.slots.get_lifetime(slot.0).commit_timestamp)
    }

    /// Returns the visible slots that [are substituted](Self::is_substituted).
    #[inline]
    pub fn list_substituted_slots(self) -> Vec<Slot> {
        let rows = &self.table.substituted_rows;
        if !rows.is_used.load(Ordering::SeqCst) {
            return Vec::new();
        }
        let mut timestamps = rows.commit_timestamps.lock();
        timestamps
            .retain(|slot, recorded| self.slots.get_lifetime(slot.0).commit_timestamp == *recorded);
        let slots = timestamps.keys().copied();
        slots.filter(|&slot| self.is_visible(slot)).collect()
    }
}
