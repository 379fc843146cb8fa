use std::collections::BTreeSet;

use tidegate_core::Metric;
use tidegate_dataset::TextLikeGenerator;
use tidegate_store::Slot;

use crate::conformance::fixture::{Fixture, Vectors, generate_data};
use crate::conformance::{MemoryImage, list_slots};
use crate::partition::PartitionIndex;
use crate::partition::writer::Generation;
use crate::vector_index::{UpdateContext, VectorIndex};

const ROW_COUNT: u32 = 8_000;

/// Returns the slot, the centroid and the words of each entry, also for rows that share them.
fn list_entries(index: &PartitionIndex) -> BTreeSet<(Slot, Vec<u32>, Vec<u32>)> {
    let Generation { tree, state, .. } = &*index.generation.lock();
    let (layer, mut entries) = (&tree.layers[0], BTreeSet::new());
    for slot in state.slots.iter() {
        let owner = tree.copy_sets.get_owner(state.copies.get_item(slot.0));
        for location in state.layers[0].iter_locations(owner.unwrap()) {
            let (mut centroid, mut words) = (vec![0.0; tree.get_dimension()], Vec::new());
            layer.get_centroid(location.get_list()).read(&mut centroid);
            layer.read_entry(layer.locate_entry(location), &mut words);
            entries.insert((slot, bytemuck::cast_vec(centroid), words));
        }
    }
    entries
}

/// Grows an index, with removals and copies, and saves it after each step.
fn save_growing_index() -> (Fixture<PartitionIndex>, MemoryImage, Vec<Slot>) {
    let (mut rows, queries) = generate_data(32, ROW_COUNT as usize, |_, _| {});
    rows.iter_mut()
        .skip(199)
        .step_by(100)
        .for_each(|row| row.clone_from(&queries[0]));
    let mut fixture = Fixture::<PartitionIndex>::new(Metric::Cosine, rows);
    let (mut image, mut slot_map) = (MemoryImage::default(), list_slots(0..ROW_COUNT));
    for slots in slot_map.chunks_mut(500) {
        fixture.insert(slots);
        image.save_changes(&fixture.index, slots);
        fixture.remove(&slots[..100]);
        slots[..100].fill(Slot::NONE);
    }
    image.save_changes(&fixture.index, &[]);
    (fixture, image, slot_map)
}

#[test]
fn appended_saves_restore_every_entry_without_reading_a_vector() {
    let (mut fixture, image, slot_map) = save_growing_index();
    let expected = list_entries(&fixture.index);
    fixture.index = PartitionIndex::new(32, Metric::Cosine);
    let slots = image.load_index(&fixture.index, &slot_map, &Vectors(Vec::new()));
    assert!(slots.unwrap().iter().eq(fixture.visible.iter()));
    assert!(list_entries(&fixture.index) == expected);
    fixture.assert_structure();
}

#[test]
fn journaled_entries_follow_the_saved_ones_of_their_list() {
    const BASE_ROW_COUNT: u32 = ROW_COUNT - 200;
    let (rows, _) = generate_data(32, ROW_COUNT as usize, |_, _| {});
    let mut fixture = Fixture::<PartitionIndex>::new(Metric::Cosine, rows);
    let (mut image, slot_map) = (MemoryImage::default(), list_slots(0..ROW_COUNT));
    for slots in slot_map.chunks(BASE_ROW_COUNT as usize) {
        fixture.insert(slots);
        image.save_changes(&fixture.index, slots);
    }
    let loaded = PartitionIndex::new(32, Metric::Cosine);
    image
        .load_index(&loaded, &slot_map, &fixture.vectors)
        .unwrap();
    let Generation { tree, state, .. } = &*loaded.generation.lock();
    let (layer, lists) = (&tree.layers[0], &state.layers[0].live_lists);
    let starts_with_new_row =
        |&list: &u32| layer.get_item(layer.get_summary(list).get_entry(0)) >= BASE_ROW_COUNT;
    // A list that training has replaced since the base can start with any row.
    let count = lists.iter().filter(starts_with_new_row).count();
    assert!(count <= lists.count_slots() / 10, "{count} lists");
}

#[test]
fn a_load_makes_no_training_due() {
    let (fixture, image, slot_map) = save_growing_index();
    let loaded = PartitionIndex::new(32, Metric::Cosine);
    image
        .load_index(&loaded, &slot_map, &fixture.vectors)
        .unwrap();
    assert!(!loaded.train(UpdateContext {
        vectors: &fixture.vectors,
        thread_pool: None,
    }));
}

#[test]
fn a_save_after_a_load_writes_only_the_new_rows() {
    let (mut fixture, mut image, mut slot_map) = save_growing_index();
    fixture.index = PartitionIndex::new(32, Metric::Cosine);
    image
        .load_index(&fixture.index, &slot_map, &fixture.vectors)
        .unwrap();
    let part_count = image.parts.len();
    // A new row in a reused slot gets another identity.
    image
        .parts
        .iter_mut()
        .flat_map(|part| &mut part.slots)
        .for_each(|slot| slot.0 = slot.0.max(1));
    fixture.insert(&[Slot(0)]);
    slot_map[0] = Slot(0);
    image.save_changes(&fixture.index, &[Slot(0)]);
    let [part] = &image.parts[part_count..] else {
        panic!("expected one new part");
    };
    assert!(
        part.slots.len() < ROW_COUNT as usize / 4,
        "{} rows",
        part.slots.len()
    );

    let loaded = PartitionIndex::new(32, Metric::Cosine);
    image
        .load_index(&loaded, &slot_map, &Vectors(Vec::new()))
        .unwrap();
    assert!(list_entries(&loaded) == list_entries(&fixture.index));
}

#[test]
fn a_lost_part_loses_only_its_own_rows() {
    let (mut fixture, mut image, slot_map) = save_growing_index();
    let live_slots = fixture.visible.clone();
    for index in 0..image.parts.len() {
        let part = image.parts.remove(index);
        fixture.index = PartitionIndex::new(32, Metric::Cosine);
        fixture.visible = image
            .load_index(&fixture.index, &slot_map, &fixture.vectors)
            .unwrap();
        fixture.assert_structure();
        let mut lost_slots = live_slots.clone();
        lost_slots.subtract(&fixture.visible);
        // The entries that were journaled for the part's lists are lost with them.
        assert!(lost_slots.count_slots() <= 2 * part.slots.len());
        image.parts.insert(index, part);
    }
}

#[test]
fn saves_and_purges_leave_no_entry_of_an_expired_row() {
    let (rows, _) = generate_data(32, ROW_COUNT as usize, |_, _| {});
    assert_expired_entries_are_erased(rows, 7_000);
}

#[test]
fn saves_and_purges_leave_no_projected_entry_of_an_expired_row() {
    let rows = TextLikeGenerator::new(768, 1).generate_rows(0, 18_000);
    let rows = rows.values.chunks(768).map(<[f32]>::to_vec).collect();
    let loaded = assert_expired_entries_are_erased(rows, 17_000);
    assert!(loaded.tree.load().subspace.is_some());
}

/// Saves `rows`, the first `base_count` as a base, and purges a third. Returns the index that the image loads.
fn assert_expired_entries_are_erased(rows: Vec<Vec<f32>>, base_count: usize) -> PartitionIndex {
    let (dimension, mut slot_map) = (rows[0].len(), list_slots(0..rows.len() as u32));
    let mut fixture = Fixture::<PartitionIndex>::new(Metric::Cosine, rows);
    let mut image = MemoryImage::default();
    image.expired_slots = slot_map.iter().copied().step_by(6).collect();
    // The second save journals its rows.
    for slots in slot_map.chunks(base_count) {
        fixture.insert(slots);
        image.save_changes(&fixture.index, slots);
    }
    let (expired, expected): (BTreeSet<_>, BTreeSet<_>) = list_entries(&fixture.index)
        .into_iter()
        .partition(|entry| entry.0.0 % 3 == 0);
    let expired_entries = BTreeSet::from_iter(expired.iter().map(|entry| &entry.2[..]));
    for part in &mut image.parts {
        // A purge erases the other half of the rows.
        for slot in part.slots.iter_mut().filter(|slot| slot.0 % 6 == 3) {
            *slot = Slot::NONE;
        }
        *part = PartitionIndex::erase_rows(std::mem::take(part)).unwrap();
        part.slots
            .iter_mut()
            .filter(|slot| **slot == Slot::NONE)
            .for_each(|slot| *slot = Slot(0));
        let words = bytemuck::pod_collect_to_vec::<u8, u32>(&part.arrays[4]);
        let mut entries = words.chunks_exact(expired.first().unwrap().2.len());
        assert!(!entries.any(|entry| expired_entries.contains(entry)));
    }

    slot_map
        .iter_mut()
        .step_by(3)
        .for_each(|slot| *slot = Slot::NONE);
    let loaded = PartitionIndex::new(dimension, Metric::Cosine);
    image
        .load_index(&loaded, &slot_map, &Vectors(Vec::new()))
        .unwrap();
    assert!(list_entries(&loaded) == expected);
    loaded
}

#[test]
fn no_saved_centroid_is_a_copy_of_a_row() {
    // Under `dot`, the long vector is alone in its band.
    for metric in [Metric::Cosine, Metric::Dot] {
        let mut rows = generate_data(64, 3_000, |_, _| {}).0;
        let vector = Vec::from_iter((0..64).map(|index| [20.0, -20.0][index % 3 % 2]));
        rows[..100].fill(vector);
        let mut fixture = Fixture::<PartitionIndex>::build(metric, rows);
        let image = MemoryImage::from_index(&fixture.index);
        fixture.index = PartitionIndex::new(64, metric);
        let slots = list_slots(0..3_000);
        let slot_map = [&[Slot::NONE; 100], &slots[100..]].concat();
        (image.load_index(&fixture.index, &slot_map, &fixture.vectors)).unwrap();
        fixture.hide(&slots[..100]);
        fixture.assert_structure();

        let tree = fixture.index.tree.load();
        let vector = tree.load_vectors(&fixture.vectors, 0, &[0]);
        let query = tidegate_kernels::ExactQuery::new(Metric::Cosine, &vector);
        for (level, layer) in tree.layers.iter().enumerate() {
            let lists = Vec::from_iter(0..layer.get_list_count());
            for centroid in tree.load_centroids(level, &lists).chunks(64) {
                let cosine = -query.compute_distance(centroid);
                assert!(cosine < 0.7, "{metric:?}, level {level}: cosine {cosine}");
            }
        }
    }
}
