//! Reads all row files slowly in the background, so that damage is repaired before a reader needs
//! the row, and before another replica loses it too.

use std::io;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use tidegate_core::CollectionId;
use tidegate_scheduler::WorkClass;

use crate::{Slot, Store, VersionSource};

const STEP_INTERVAL: Duration = Duration::from_secs(1);

/// With this many rows in a step, a pass over 200 million takes under five days.
const STEP_ROW_COUNT: u32 = 512;

/// The least time between the starts of two passes.
const PASS_INTERVAL: Duration = Duration::from_secs(6 * 3600);

/// The same after a pass that could not repair a row.
const RETRY_INTERVAL: Duration = Duration::from_secs(30);

/// A failed repair can take seconds, during which the step holds its snapshot.
const MAX_STEP_FAILURE_COUNT: usize = 3;

const MAX_QUEUED_ADDRESSES: usize = 256;

impl Store {
    /// Starts the thread that verifies the files, and lets it and the readers repair rows from `source`.
    /// The thread ends with the store. Later calls have no effect.
    pub fn start_scrubbing(self: &Arc<Self>, source: VersionSource) -> io::Result<()> {
        let (sender, damaged_addresses) = mpsc::sync_channel(MAX_QUEUED_ADDRESSES);
        if self.repair.set((source, sender)).is_ok() {
            let scrubber = Scrubber {
                store: Arc::downgrade(self),
                damaged_addresses,
            };
            WorkClass::Maintenance
                .spawn_thread("scrub", move || while scrubber.run_pass().is_some() {})?;
        }
        Ok(())
    }
}

/// Its methods return `None` once the store is dropped.
struct Scrubber {
    store: Weak<Store>,
    damaged_addresses: mpsc::Receiver<usize>,
}

impl Scrubber {
    /// Verifies the records, waits for the next pass, and verifies the segments, as a start has just done.
    fn run_pass(&self) -> Option<()> {
        let (start, snapshot) = (Instant::now(), self.store.upgrade()?.pin_latest());
        let tables = snapshot
            .list_tables()
            .filter(|table| table.slots.has_files());
        let tables =
            Vec::from_iter(tables.map(|table| (table.get_collection().id, table.get_slot_count())));
        drop(snapshot);
        let mut steps = Vec::from_iter(tables.into_iter().flat_map(|(id, slot_count)| {
            (0..slot_count)
                .step_by(STEP_ROW_COUNT as usize)
                .map(move |slot| (id, slot))
        }));
        // A node that restarts often still reaches every row.
        let first_index = rand::random_range(0..=steps.len());
        steps.rotate_left(first_index);
        let mut is_intact = true;
        for (id, first_slot) in steps {
            self.repair_reported_rows_until(Instant::now() + STEP_INTERVAL)?;
            is_intact &= self.store.upgrade()?.scrub_rows(id, first_slot);
        }
        self.repair_reported_rows_until(
            start
                + if is_intact {
                    PASS_INTERVAL
                } else {
                    RETRY_INTERVAL
                },
        )?;
        let mut next_key = is_intact.then_some(0);
        while let Some(key) = next_key {
            next_key = self.store.upgrade()?.storage.scrub_segment(key);
            self.repair_reported_rows_until(Instant::now() + STEP_INTERVAL)?;
        }
        Some(())
    }

    fn repair_reported_rows_until(&self, deadline: Instant) -> Option<()> {
        while let Some(timeout) = deadline.checked_duration_since(Instant::now()) {
            match self.damaged_addresses.recv_timeout(timeout) {
                Ok(address) => {
                    if let Err(error) = self.store.upgrade()?.repair_address(address) {
                        tracing::error!(%error, "a row stays damaged");
                    }
                }
                Err(RecvTimeoutError::Timeout) => break,
                Err(RecvTimeoutError::Disconnected) => return None,
            }
        }
        Some(())
    }
}

impl Store {
    /// Verifies the rows of one step. Returns false if a damaged one remains.
    fn scrub_rows(&self, collection: CollectionId, first_slot: u32) -> bool {
        let snapshot = self.pin_latest();
        let Some(table) = snapshot.get_table(collection) else {
            return true;
        };
        let slots = (first_slot..first_slot.saturating_add(STEP_ROW_COUNT)).map(Slot);
        let result = slots
            .map(|slot| self.scrub_row(table, slot))
            .filter(Result::is_err)
            .take(MAX_STEP_FAILURE_COUNT)
            .last()
            .unwrap_or(Ok(()));
        result
            .inspect_err(|error| tracing::error!(%error, "a row stays damaged"))
            .is_ok()
    }
}
