//! The compaction of inline vectors after large deletes.

use std::collections::{BTreeMap, BTreeSet};

use rand::prelude::*;
use tidegate_store::{Store, StoreWriter};

use crate::support::*;

const DIMENSION: usize = 64;
const PAGE_BYTES: usize = 4096;
const ROWS_PER_PAGE: usize = PAGE_BYTES / size_of::<[f32; DIMENSION]>();
const ROW_COUNT: u32 = 50_000;

/// Writes rows whose values are their ids.
fn insert_rows(writer: &mut StoreWriter, ids: impl Iterator<Item = u32>) {
    let commands = Vec::from_iter(ids.map(|id| encode_upsert(&id.to_string(), id, DIMENSION)));
    assert!(
        writer
            .apply_batch(START, &commands)
            .iter()
            .all(Result::is_ok)
    );
}

fn delete_rows(writer: &mut StoreWriter, ids: impl Iterator<Item = u32>) {
    let commands = Vec::from_iter(ids.map(|id| encode_delete(&id.to_string())));
    assert!(
        writer
            .apply_batch(START, &commands)
            .iter()
            .all(Result::is_ok)
    );
}

fn finish_reclamation(writer: &mut StoreWriter) {
    (0..40).for_each(|_| writer.apply_tick(START));
}

/// Returns the pages that hold live vectors, over the fewest that could.
fn measure_page_ratio(store: &Store) -> f64 {
    let snapshot = store.pin_latest();
    let table = snapshot.find_table(COLLECTION).unwrap();
    let get_page = |slot| table.read_vector(slot).unwrap().as_ptr().addr() / PAGE_BYTES;
    let page_count = BTreeSet::from_iter(table.scan_slots().map(get_page)).len();
    (page_count * ROWS_PER_PAGE) as f64 / table.get_row_count() as f64
}

#[test]
fn scattered_deletes_free_whole_pages_and_spare_the_vectors_that_a_reader_holds() {
    let (store, mut writer) = Store::open_in_memory();
    apply(&mut writer, &encode_creation(DIMENSION)).unwrap();
    insert_rows(&mut writer, 0..ROW_COUNT);
    let is_kept = |id: &u32| id % 5 < 2;
    delete_rows(&mut writer, (0..ROW_COUNT).filter(|id| !is_kept(id)));
    assert!(measure_page_ratio(&store) > 2.4);

    let snapshot = store.pin_latest();
    let table = snapshot.find_table(COLLECTION).unwrap();
    let read_vector = |id: u32| {
        table
            .read_vector(table.find_by_id(&id.to_string()).unwrap())
            .unwrap()
    };
    let held_vectors = Vec::from_iter(
        (0..ROW_COUNT)
            .filter(is_kept)
            .map(|id| (id, read_vector(id))),
    );
    finish_reclamation(&mut writer);
    assert!(measure_page_ratio(&store) < 1.02);
    insert_rows(&mut writer, ROW_COUNT..ROW_COUNT + 1000);
    assert!(
        held_vectors
            .iter()
            .all(|(id, vector)| **vector == [*id as f32; DIMENSION])
    );
    drop(held_vectors);
    drop(snapshot);

    finish_reclamation(&mut writer);
    let slot_count = get_slot_count(&store);
    insert_rows(&mut writer, ROW_COUNT + 1000..ROW_COUNT + 11_000);
    assert!(measure_page_ratio(&store) < 1.02);
    assert_eq!(get_slot_count(&store), slot_count);
    let snapshot = store.pin_latest();
    for id in 0..ROW_COUNT + 11_000 {
        let expected = (is_kept(&id) || id >= ROW_COUNT).then_some(id);
        assert_eq!(find_value(&snapshot, &id.to_string()), expected);
    }
}

#[test]
fn rows_keep_their_vectors_while_writes_and_readers_overlap_compactions() {
    let (store, mut writer) = Store::open_in_memory();
    apply(&mut writer, &encode_creation(DIMENSION)).unwrap();
    let (mut rng, mut values) = (StdRng::seed_from_u64(1), BTreeMap::new());
    let mut reader = None;
    for round in 0..3 {
        upsert_rows(&mut writer, 0..ROW_COUNT, round, DIMENSION);
        values.extend((0..ROW_COUNT).map(|id| (id, round)));
        let deleted_ids = Vec::from_iter((0..ROW_COUNT).filter(|_| rng.random_bool(0.8)));
        delete_rows(&mut writer, deleted_ids.iter().copied());
        deleted_ids.iter().for_each(|id| _ = values.remove(id));
        for _ in 0..60 {
            let ids = Vec::from_iter((0..200).map(|_| rng.random_range(0..ROW_COUNT)));
            if rng.random() {
                insert_rows(&mut writer, ids.iter().copied());
                values.extend(ids.iter().map(|&id| (id, id)));
            } else {
                delete_rows(&mut writer, ids.iter().copied());
                ids.iter().for_each(|id| _ = values.remove(id));
            }
            if rng.random_bool(0.2) {
                reader = reader.is_none().then(|| store.pin_latest());
            }
        }
        let snapshot = store.pin_latest();
        for id in 0..ROW_COUNT {
            assert_eq!(
                find_value(&snapshot, &id.to_string()),
                values.get(&id).copied()
            );
        }
    }
    drop(reader);
    finish_reclamation(&mut writer);
    // Up to 16,384 vacant slots stay among the rows.
    assert!(measure_page_ratio(&store) < 1.02 + 16_384.0 / values.len() as f64);
}
