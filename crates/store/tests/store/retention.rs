//! Which versions snapshots and subscriptions keep, and the reuse of all others.

use std::sync::Arc;

use tidegate_core::Timestamp;
use tidegate_core::command::Operation;
use tidegate_store::{Slot, Store};

use crate::support::*;

#[test]
fn slot_count_levels_off_under_churn() {
    let (store, mut writer) = Store::open_in_memory();
    apply(&mut writer, &encode_creation(2)).unwrap();
    for round in 0..100 {
        upsert_rows(&mut writer, round * 500..round * 500 + 1000, round, 2);
        let ids = round * 500..round * 500 + 500;
        writer.apply_batch(
            START,
            &ids.map(|id| encode_delete(&id.to_string()))
                .collect::<Vec<_>>(),
        );
    }
    assert!(get_slot_count(&store) < 1200, "{}", get_slot_count(&store));
}

#[test]
fn old_snapshot_keeps_only_its_own_versions() {
    let (store, mut writer) = Store::open_in_memory();
    apply(&mut writer, &encode_creation(2)).unwrap();
    upsert_rows(&mut writer, 0..1000, 0, 2);
    let snapshot = store.pin_latest();
    for round in 1..50 {
        upsert_rows(&mut writer, 0..1000, round, 2);
    }
    assert!((0..1000).all(|id| find_value(&snapshot, &id.to_string()) == Some(0)));
    let slot_count = get_slot_count(&store);
    assert!(slot_count < 2200, "{slot_count}");
    drop(snapshot);
    upsert_rows(&mut writer, 1000..2000, 0, 2);
    assert_eq!(get_slot_count(&store), slot_count);
}

#[test]
fn subscription_retains_versions_until_they_are_released() {
    let (store, mut writer) = Store::open_in_memory();
    apply(&mut writer, &encode_creation(2)).unwrap();
    let (subscription, _) = store.subscribe(Arc::new(RecordingListener::default()));
    let [first, second, third] =
        [1, 2, 3].map(|value| apply(&mut writer, &encode_upsert("a", value, 2)).unwrap());
    let list_readable_values = || -> Vec<f32> {
        let snapshot = subscription.pin_retained().unwrap();
        let table = snapshot.find_table(COLLECTION).unwrap();
        (0..table.get_slot_count())
            .filter_map(|slot| Some(table.read_vector(Slot(slot))?[0]))
            .collect()
    };
    let reader = subscription.pin(first).unwrap();
    assert!(subscription.pin(third.next()).is_none());
    assert_eq!(subscription.raise_floor(second), first);
    assert!(subscription.pin(first).is_none());
    assert_eq!(list_readable_values(), [1.0, 2.0, 3.0]);

    subscription.release_through(third);
    writer.apply_tick(START);
    assert_eq!(list_readable_values(), [3.0]);
    assert_eq!(find_value(&reader, "a"), Some(1));
    drop(reader);
    assert_eq!(subscription.raise_floor(Timestamp::MAX), third);
}

#[test]
fn dropped_collection_stays_readable_at_earlier_timestamps() {
    let (store, mut writer) = Store::open_in_memory();
    let (subscription, _) = store.subscribe(Arc::new(RecordingListener::default()));
    let commands = [
        encode_creation(2),
        encode_upsert("a", 1, 2),
        encode(Operation::DropCollection),
        encode_creation(3),
    ];
    let results = writer.apply_batch(START, &commands).into_iter();
    let observed: Vec<_> = results
        .map(|result| subscription.pin(result.unwrap()).unwrap())
        .map(|snapshot| (snapshot.list_tables().count(), find_value(&snapshot, "a")))
        .collect();
    assert_eq!(observed, [(1, None), (1, Some(1)), (0, None), (1, None)]);
}
