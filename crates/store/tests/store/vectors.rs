//! Scoring and reading vectors by slot.

use tidegate_core::{Metric, RowKey};
use tidegate_kernels::ExactQuery;
use tidegate_store::{Slot, Snapshot, has_external_vectors};

use crate::support::*;

#[test]
fn batches_keep_their_order_and_read_only_the_snapshot() {
    const ROW_COUNT: u32 = 100;
    for dimension in DIMENSIONS {
        let directory = tempfile::tempdir().unwrap();
        let (store, mut writer) = open_store(directory.path());
        apply(&mut writer, &encode_creation(dimension)).unwrap();
        for row in 0..ROW_COUNT {
            upsert_rows(&mut writer, row..row + 1, row, dimension);
        }
        writer.write_checkpoint(Vec::new()).unwrap();
        let older_snapshot = store.pin_latest();
        let older_table = older_snapshot.find_table(COLLECTION).unwrap();
        let find_slot = |row: u32| {
            older_table
                .find_by_id(&row.to_string())
                .unwrap_or(Slot::NONE)
        };
        apply(&mut writer, &encode_delete("7")).unwrap();
        let snapshot = store.pin_latest();
        upsert_rows(&mut writer, 0..ROW_COUNT, 1000, dimension);

        let table = snapshot.find_table(COLLECTION).unwrap();
        let rows = || (0..=ROW_COUNT).rev();
        let is_visible = |&row: &u32| row != 7 && row < ROW_COUNT;
        let slots = Vec::from_iter(rows().map(find_slot));
        let create_vector = |row| is_visible(&row).then(|| vec![row as f32; dimension].into());
        assert_eq!(
            Vec::from_iter(table.read_vectors(&slots)),
            Vec::from_iter(rows().map(create_vector))
        );

        let query = ExactQuery::new(Metric::L2, &vec![0.0; dimension]);
        let score_row = |row| (find_slot(row), f64::from(row * row) * dimension as f64);
        let mut expected = Vec::from_iter(rows().filter(is_visible).map(score_row));
        assert_eq!(Vec::from_iter(table.score_batch(&query, &slots)), expected);
        if !has_external_vectors(dimension) {
            let mut distances = vec![0.0; slots.len()];
            table.score_speculatively(&query, &slots, &mut distances);
            let scores = slots.iter().copied().zip(distances);
            let visible_scores = scores.filter(|&(slot, _)| table.is_visible(slot));
            assert_eq!(Vec::from_iter(visible_scores), expected);
        }
        expected.sort_by_key(|&(slot, _)| slot);
        let all_slots = Slot(0)..Slot(table.get_slot_count());
        assert_eq!(
            Vec::from_iter(table.score_range(&query, all_slots)),
            expected
        );
    }
}

#[test]
fn key_candidates_include_the_visible_version_before_and_after_later_writes() {
    const DIMENSION: usize = 4;
    let directory = tempfile::tempdir().unwrap();
    let (store, mut writer) = open_store(directory.path());
    apply(&mut writer, &encode_creation(DIMENSION)).unwrap();
    upsert_rows(&mut writer, 0..3, 0, DIMENSION);
    let list_visible_ids = |snapshot: &Snapshot| {
        let table = snapshot.find_table(COLLECTION).unwrap();
        let slots = table.list_key_candidates(&["0", "1", "2", "3"].map(RowKey::from_id));
        let rows = slots.iter().filter_map(|&slot| table.get_row(slot));
        String::from_iter(rows.map(|row| row.id))
    };
    let before_delete = store.pin_latest();
    apply(&mut writer, &encode_delete("1")).unwrap();
    let after_delete = store.pin_latest();
    let snapshots = [&before_delete, &after_delete];
    assert_eq!(snapshots.map(list_visible_ids), ["012", "02"]);
    upsert_rows(&mut writer, 0..4, 1, DIMENSION);
    assert_eq!(snapshots.map(list_visible_ids), ["012", "02"]);
    assert_eq!(list_visible_ids(&store.pin_latest()), "0123");
}
