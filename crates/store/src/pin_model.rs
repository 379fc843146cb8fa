//! Checks under loom that a reader never touches a slot that the writer reuses.
//!
//! The pin registry and the slot's timestamps are the real code, compiled again with loom's
//! primitives. A loom cell, which detects unordered accesses, stands for the slot's data.

#![allow(dead_code, clippy::duplicate_mod)]

#[path = "table/slots/lifetime.rs"]
mod lifetime;
#[path = "pins.rs"]
mod pins;

use std::sync::Arc;

use loom::cell::Cell;
use loom::sync::atomic::AtomicU64;
use tidegate_core::Timestamp;

use self::lifetime::AtomicLifetime;
use self::pins::{Pin, PinRegistry};
use crate::catalog::Catalog;
use crate::changes::{ChangeBatch, ChangeListener};

/// The interface of `parking_lot::Mutex`.
struct Mutex<T>(loom::sync::Mutex<T>);

impl<T> Mutex<T> {
    fn new(value: T) -> Self {
        Self(loom::sync::Mutex::new(value))
    }

    fn lock(&self) -> loom::sync::MutexGuard<'_, T> {
        self.0.lock().unwrap()
    }
}

struct NoListener;

impl ChangeListener for NoListener {
    fn on_changes(&self, _: &ChangeBatch) {}

    fn on_reset(&self) {}
}

/// Its data is the commit timestamp of its version.
#[derive(Default)]
struct Slot {
    lifetime: AtomicLifetime,
    data: Cell<u64>,
}

impl Slot {
    fn write(&self, timestamp: u64) {
        self.lifetime.stage();
        self.data.set(timestamp);
        self.lifetime.start(Timestamp(timestamp));
    }

    fn read(&self, pin: &Pin) -> Option<u64> {
        pin.covers(self.lifetime.load()).then(|| self.data.get())
    }
}

/// The slot is written at 1 and expires at 2. At 3 the writer reuses it, unless a pin holds it.
/// `create_pin` gets the id of a subscription.
fn check_reuse(create_pin: fn(&Arc<PinRegistry>, u64) -> Option<Pin>) {
    loom::model(move || {
        // Loom runs its threads on one thread of the process.
        let slot = std::rc::Rc::new(Slot::default());
        slot.write(1);
        let registry = PinRegistry::new(Timestamp(1), Catalog::default());
        let (subscription, _) = registry.subscribe(Arc::new(NoListener));
        let reader = loom::thread::spawn({
            let (slot, registry) = (slot.clone(), registry.clone());
            move || {
                let pin = create_pin(&registry, subscription)?;
                Some((pin.get_timestamp().0, slot.read(&pin)))
            }
        });

        slot.lifetime.expire(Timestamp(2));
        registry.publish(Timestamp(2), Vec::new());
        registry.release_through(subscription, Timestamp(2));
        let holder = registry.get_protection().find_holder(slot.lifetime.load());
        let is_reused = holder.is_none();
        if is_reused {
            slot.write(3);
        }
        registry.publish(Timestamp(3), Vec::new());

        if let Some((timestamp, data)) = reader.join().unwrap() {
            let is_live = timestamp == 1 || (timestamp == 3 && is_reused);
            assert_eq!(data, is_live.then_some(timestamp));
        }
    });
}

#[test]
fn a_pin_of_the_latest_state_sees_its_version() {
    check_reuse(|registry, _| Some(registry.pin_latest()));
}

#[test]
fn a_clone_outlives_its_pin() {
    check_reuse(|registry, _| Some(registry.pin_latest().clone()));
}

#[test]
fn a_pin_in_the_history_sees_its_version_or_is_refused() {
    check_reuse(|registry, id| registry.pin_at(id, Timestamp(1)));
}
