//! Interrupts the application of state transfers. It takes no simulated time, so the other faults
//! would never meet incomplete rows.

use std::cell::Cell;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};

use tidegate_store::file::simulate_full_disk;
use tidegate_store::{ChangeBatch, ChangeListener, Store, Subscription};

thread_local! {
    /// The interruptions in this thread's simulation.
    pub static INTERRUPTION_COUNT: Cell<usize> = const { Cell::new(0) };
}

/// Fails the next checkpoint of an application. Each attempt saves the batches of the one before.
pub struct TransferInterrupter {
    store: Weak<Store>,
    directory: PathBuf,
    is_enabled: AtomicBool,
}

impl TransferInterrupter {
    pub fn subscribe(store: &Arc<Store>, directory: PathBuf) -> (Arc<Self>, Subscription) {
        let interrupter = Arc::new(Self {
            store: Arc::downgrade(store),
            directory,
            is_enabled: AtomicBool::new(false),
        });
        (interrupter.clone(), store.subscribe(interrupter).0)
    }

    /// Ends the last interruption, and decides whether the next attempt fails.
    pub fn prepare_next_attempt(&self, is_failing: bool) {
        simulate_full_disk(&self.directory, false);
        self.is_enabled.store(is_failing, Ordering::Relaxed);
    }
}

impl ChangeListener for TransferInterrupter {
    /// No checkpoint runs during the first batch of an attempt, so the result is deterministic.
    fn on_changes(&self, _: &ChangeBatch) {
        let is_incomplete = self
            .store
            .upgrade()
            .is_some_and(|store| !store.is_complete());
        if is_incomplete && self.is_enabled.swap(false, Ordering::Relaxed) {
            simulate_full_disk(&self.directory, true);
            INTERRUPTION_COUNT.set(INTERRUPTION_COUNT.get() + 1);
        }
    }

    fn on_reset(&self) {}
}
