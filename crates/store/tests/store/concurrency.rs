//! Readers that run while the writer reuses slots, grows tables and moves vectors into files.

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;

use tidegate_core::RowKey;
use tidegate_store::{Snapshot, Store, StoreOptions};

use crate::support::*;

const HOT_ROW_COUNT: u32 = 8;

/// Round `n` sets the row `round` and the hot rows to `n`, except one that it deletes, and inserts
/// the row `cold-n`.
fn encode_round(round: u32, dimension: usize) -> Vec<Vec<u8>> {
    let encode_hot_row = |row: u32| match row == round % HOT_ROW_COUNT {
        true => encode_delete(&row.to_string()),
        false => encode_upsert(&row.to_string(), round, dimension),
    };
    let others = ["round", &format!("cold-{round}")].map(|id| encode_upsert(id, round, dimension));
    (0..HOT_ROW_COUNT)
        .map(encode_hot_row)
        .chain(others)
        .collect()
}

fn check_round(snapshot: &Snapshot) {
    let round = find_value(snapshot, "round").unwrap();
    for row in 0..HOT_ROW_COUNT {
        let expected = (row != round % HOT_ROW_COUNT).then_some(round);
        assert_eq!(find_value(snapshot, &row.to_string()), expected);
    }
    for other in [0, round / 2, round.saturating_sub(50), round, round + 1] {
        assert_eq!(
            find_value(snapshot, &format!("cold-{other}")),
            (other <= round).then_some(other)
        );
    }
}

#[test]
fn readers_see_whole_batches_while_slots_are_reused() {
    for dimension in DIMENSIONS {
        let directory = tempfile::tempdir().unwrap();
        let options = StoreOptions {
            checkpoint_interval_bytes: 64 << 10,
        };
        let (store, mut writer) = Store::open(directory.path(), options).unwrap();
        apply(&mut writer, &encode_creation(dimension)).unwrap();
        writer.apply_batch(START, &encode_round(0, dimension));
        let is_finished = AtomicBool::new(false);
        thread::scope(|scope| {
            for check_count in [1, 20, 2000] {
                let (store, is_finished) = (&store, &is_finished);
                scope.spawn(move || {
                    while !is_finished.load(Ordering::Relaxed) {
                        let snapshot = store.pin_latest();
                        (0..check_count).for_each(|_| check_round(&snapshot));
                        let table = snapshot.find_table(COLLECTION).unwrap();
                        if check_count > 1000 {
                            assert_eq!(
                                table.scan_by_key(RowKey(0)).count(),
                                table.scan_slots().count()
                            );
                        }
                    }
                });
            }
            for round in 1..30_000 {
                writer.apply_batch(START, &encode_round(round, dimension));
                if writer.is_checkpoint_due() {
                    writer.start_checkpoint(Vec::new(), drop);
                }
            }
            is_finished.store(true, Ordering::Relaxed);
        });
        assert_eq!(find_value(&store.pin_latest(), "round"), Some(29_999));
    }
}
