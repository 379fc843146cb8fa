use rand::prelude::*;

use super::layer::{Location, MAX_LIST_LENGTH};
use super::region_vectors::RegionVectors;
use super::tree::LEVEL_COUNT;
use super::*;
use crate::conformance::define_conformance_tests;
use crate::conformance::fixture::{
    Fixture, TestedIndex, add_noise, generate_centers, generate_data, scale_vector,
};
use crate::conformance::{MemoryImage, list_slots};
use crate::slot_set::BitSet;
use crate::vector_index::VectorSource;

impl TestedIndex for PartitionIndex {
    /// Nearly full lists split when their sizes fluctuate.
    const MAX_MEMORY_GROWTH: f64 = 1.2;

    fn create(dimension: usize, metric: Metric) -> Self {
        Self::new(dimension, metric)
    }

    /// Asserts that the entries of each layer are exactly those that its items' locations name.
    fn assert_structure(&self, slots: &SlotSet) {
        let Generation {
            tree,
            state: writer_state,
        } = &*self.generation.lock();
        assert!(writer_state.slots.iter().eq(slots.iter()));
        let is_owner = |&slot: &u32| {
            tree.copy_sets.get_owner(writer_state.copies.get_item(slot)) == Some(slot)
        };
        let slots = &slots.iter().map(u32::from).filter(is_owner).collect();
        let used_lists = writer_state.layers.each_ref().map(|state| {
            let draining_lists = state.training.draining_lists.iter().copied();
            BitSet::from_iter(state.live_lists.iter().chain(draining_lists))
        });
        for level in 0..LEVEL_COUNT {
            let (layer, state) = (&tree.layers[level], &writer_state.layers[level]);
            let items = level
                .checked_sub(1)
                .map_or(slots, |below| &used_lists[below]);
            let mut entry_count = 0;
            for item in items.iter() {
                let locations = state.get_locations(item);
                assert_ne!(
                    locations[0].get_list(),
                    locations[1].get_list(),
                    "level {level}, item {item}"
                );
                for location in locations
                    .into_iter()
                    .filter(|&location| location != Location::NONE)
                {
                    assert!(
                        used_lists[level].contains(location.get_list())
                            && state.lists[location.get_list() as usize]
                                .occupied
                                .contains(location.get_position())
                    );
                    assert!(location.get_position() < layer.get_length(location.get_list()));
                    let entry = layer.locate_entry(location);
                    assert!(layer.get_residual_norm(entry).is_finite());
                    let expected = if level == 0 {
                        writer_state.copies.get_item(item)
                    } else {
                        item
                    };
                    assert_eq!(layer.get_item(entry), expected);
                    entry_count += 1;
                }
            }
            assert_eq!(state.entry_count, entry_count);
            assert_eq!(
                state
                    .lists
                    .iter()
                    .map(|list| list.get_size())
                    .sum::<usize>(),
                entry_count
            );
        }
    }
}

define_conformance_tests!(PartitionIndex);

fn build_fixture(row_count: usize, inserted_count: u32) -> Fixture<PartitionIndex> {
    let mut fixture = Fixture::new(Metric::Cosine, generate_data(32, row_count, |_, _| {}).0);
    fixture.insert(Slot::from_numbers(&(0..inserted_count).collect::<Vec<_>>()));
    fixture
}

#[test]
fn concurrent_searches_never_miss_a_row_that_splits_and_merges_move() {
    let fixture = build_fixture(6000, 40);
    let changing: Vec<u32> = (40..6000).collect();
    std::thread::scope(|scope| {
        let writer = scope.spawn(|| {
            for _ in 0..8 {
                changing.chunks(50).for_each(|slots| {
                    fixture
                        .index
                        .insert(Slot::from_numbers(slots), fixture.get_context())
                });
                for slots in changing.chunks(50) {
                    fixture
                        .index
                        .remove(Slot::from_numbers(slots), fixture.get_context());
                    fixture.index.maintain(fixture.get_context());
                }
            }
        });
        for slot in (0..40).cycle().take_while(|_| !writer.is_finished()) {
            // Another vector than the row's own keeps the table of exact matches out of the search.
            let mut query = fixture.vectors.read_vector(Slot(slot)).to_vec();
            query[0] += 1e-3;
            let hits = fixture.search(&query, Some(1.0), Some(&SlotSet::from_iter([Slot(slot)])));
            assert_eq!(hits.first().map(|hit| hit.1), Some(Slot(slot)));
        }
    });
    fixture.assert_structure();
}

#[test]
fn blocks_that_a_paused_search_has_pinned_are_freed_afterwards() {
    let [unpinned_bytes, pinned_bytes] = [false, true].map(|is_pinned| {
        let mut fixture = build_fixture(20_000, 15_000);
        let epoch = is_pinned.then(|| fixture.index.tree.load().epochs.pin());
        fixture.insert(&list_slots(15_000..19_999));
        drop(epoch);
        fixture.insert(&[Slot(19_999)]);
        fixture.assert_structure();
        fixture.index.get_memory_bytes()
    });
    assert!(
        pinned_bytes < unpinned_bytes * 6 / 5,
        "{pinned_bytes} bytes, against {unpinned_bytes}"
    );
}

#[test]
fn a_paused_search_keeps_its_lists_and_blocks_no_update() {
    let mut fixture = build_fixture(5000, 200);
    let tree = fixture.index.tree.load_full();
    let read_lists = |lists: &BitSet<u32>| -> Vec<Vec<u32>> {
        let layer = &tree.layers[0];
        let read_list = |list| {
            layer
                .get_summary(list)
                .iter_entries()
                .filter(|&entry| !layer.get_residual_norm(entry).is_nan())
                .map(|entry| layer.get_item(entry))
                .collect()
        };
        lists.iter().map(read_list).collect()
    };
    let epoch = tree.epochs.pin();
    let lists: BitSet<u32> = fixture.index.generation.lock().state.layers[0]
        .live_lists
        .iter()
        .collect();
    let before = read_lists(&lists);
    fixture.insert(Slot::from_numbers(&(200..5000).collect::<Vec<_>>()));
    for (before, after) in before.iter().zip(read_lists(&lists)) {
        assert!(before.iter().all(|slot| after.contains(slot)));
    }
    assert!(
        fixture.index.generation.lock().state.layers[0]
            .unused_lists
            .is_empty()
    );

    drop(epoch);
    fixture.index.maintain(fixture.get_context());
    assert!(read_lists(&lists).iter().all(Vec::is_empty));
    fixture.assert_structure();
}

#[test]
fn a_fixed_small_share_of_the_lists_reaches_the_recall() {
    let (rows, queries) = generate_data(64, 30_000, |_, _| {});
    for metric in [Metric::Cosine, Metric::L2, Metric::Dot] {
        let fixture = Fixture::<PartitionIndex>::build(metric, rows.clone());
        let recall = fixture.measure_recall_at_work(&queries, Some(3.0));
        assert!(recall >= 0.95, "recall under {metric:?} is {recall}");
    }
}

#[test]
fn removing_most_rows_frees_their_lists_and_memory() {
    let mut fixture = build_fixture(20_000, 20_000);
    let memory_bytes = fixture.index.get_memory_bytes();
    fixture.remove(&list_slots(200..20_000));
    let list_count = fixture.index.generation.lock().state.layers[0]
        .live_lists
        .count_slots();
    assert!(list_count <= 400 / 64, "{list_count} lists");
    assert!(fixture.index.get_memory_bytes() < memory_bytes / 40);
    fixture.assert_structure();
}

#[test]
fn recall_holds_for_queries_whose_1000_nearest_rows_were_removed() {
    // The longer vectors have split codes.
    for (dimension, row_count) in [(64, 30_000), (768, 10_000)] {
        let (rows, queries) = generate_data(dimension, row_count, |_, _| {});
        let mut fixture = Fixture::<PartitionIndex>::build(Metric::Cosine, rows);
        let mut recall_sum = 0.0;
        for query in &queries[..20] {
            let slots = fixture.sort_slots_by_distance(query);
            fixture.remove(&slots[..1000]);
            recall_sum += fixture.measure_recall(std::slice::from_ref(query));
            fixture.insert(&slots[..1000]);
        }
        let recall = recall_sum / 20.0;
        assert!(
            recall >= 0.95,
            "recall at dimension {dimension} is {recall}"
        );
    }
}

#[test]
fn recall_holds_with_split_codes_under_every_metric() {
    for metric in [Metric::Cosine, Metric::Dot, Metric::L2] {
        let (rows, queries) = generate_data(600, 5_000, |index, vector| {
            let scale = 1.0 + (index % 7) as f32 / 20.0;
            vector.iter_mut().for_each(|value| *value *= scale);
        });
        let fixture = Fixture::<PartitionIndex>::build(metric, rows);
        fixture.assert_structure();
        fixture.assert_recall(&queries);
    }
}

#[test]
fn extreme_magnitudes_are_indexed_and_found() {
    for metric in [Metric::Cosine, Metric::Dot, Metric::L2] {
        let (rows, _) = generate_data(64, 3000, |index, vector| {
            let scale = [tidegate_core::limits::MAX_COMPONENT_MAGNITUDE, 1.0, 1e-42][index % 3];
            vector.iter_mut().for_each(|value| *value *= scale);
        });
        let queries = [
            rows[0].clone(),
            rows[1].clone(),
            rows[3].clone(),
            rows[4].clone(),
        ];
        let fixture = Fixture::<PartitionIndex>::build(metric, rows);
        fixture.assert_structure();
        fixture.assert_recall(&queries);
    }
}

#[test]
fn load_rejects_another_dimension() {
    let fixture = build_fixture(10, 10);
    let image = MemoryImage::from_index(&fixture.index);
    let result = image.load_index(
        &PartitionIndex::new(64, Metric::Cosine),
        &[],
        &fixture.vectors,
    );
    assert!(result.unwrap_err().to_string().contains("expected [64,"));
}

#[test]
fn removals_move_the_last_entries_of_a_list_into_its_vacancies() {
    // Codes are split at this dimension, so an entry also has a refinement to move.
    let (rows, queries) = generate_data(512, 1_500, |_, _| {});
    let mut fixture = Fixture::<PartitionIndex>::build(Metric::Cosine, rows);
    let read_entries = |index: &PartitionIndex| {
        let state = &index.generation.lock().state.layers[0];
        let slots = (0..1_500).filter(|slot| slot % 4 != 0);
        let entries = slots.flat_map(|slot| {
            let locations = state.get_locations(slot).into_iter();
            locations
                .filter(|&location| location != Location::NONE)
                .map(move |location| {
                    let mut words = Vec::new();
                    let layer = &index.tree.load().layers[0];
                    layer.read_entry(layer.locate_entry(location), &mut words);
                    (slot, location.get_list(), words)
                })
        });
        entries.collect::<Vec<_>>()
    };
    let expected = read_entries(&fixture.index);
    for slot in (0..1_500).step_by(4) {
        fixture.hide(&[Slot(slot)]);
        fixture.index.remove(&[Slot(slot)], fixture.get_context());
    }
    assert!(read_entries(&fixture.index) == expected);
    fixture.assert_recall(&queries);

    let state = &fixture.index.generation.lock().state.layers[0];
    for list in state.live_lists.iter() {
        let length = fixture.index.tree.load().layers[0].get_length(list);
        let list_state = state.lists[list as usize];
        assert!(
            list_state.is_small || length <= list_state.get_size() + 17,
            "list {list}"
        );
    }
}

#[test]
fn rows_can_change_between_any_two_steps_of_training() {
    let (mut rows, queries) = generate_data(32, 7_000, |_, _| {});
    let mut replacements = rows.split_off(6_000);
    replacements
        .iter_mut()
        .step_by(3)
        .for_each(|vector| vector.clone_from(&rows[0]));
    let mut fixture = Fixture::<PartitionIndex>::new(Metric::Cosine, rows);
    fixture.visible.extend(list_slots(0..6_000));
    // With this budget, inserts do no step of their own.
    fixture.index.generation.lock().state.visit_budget = isize::MIN;
    fixture
        .index
        .insert(&list_slots(0..6_000), fixture.get_context());
    let mut slot = 0;
    while fixture.index.train(fixture.get_context()) {
        fixture.hide(&[Slot(slot + 1)]);
        fixture
            .index
            .remove(&[Slot(slot), Slot(slot + 1)], fixture.get_context());
        fixture.vectors.0[slot as usize] = replacements.pop().unwrap();
        fixture.index.insert(&[Slot(slot)], fixture.get_context());
        fixture.assert_structure();
        slot += 10;
    }
    assert!(slot > 300, "training took {} steps", slot / 10);
    fixture.assert_structure();
    fixture.assert_recall(&queries);
}

#[test]
fn training_is_paid_for_by_growth_and_not_by_replaced_rows() {
    const DEBT: isize = -1_000_000;
    let fixture = build_fixture(3_400, 3_000);
    let (index, context) = (&fixture.index, fixture.get_context());
    let get_budget = || index.generation.lock().state.visit_budget;
    index.generation.lock().state.visit_budget = DEBT;
    index.remove(&list_slots(0..200), context);
    index.insert(&list_slots(3_000..3_200), context);
    assert_eq!(get_budget(), DEBT);
    index.insert(&list_slots(3_200..3_400), context);
    assert!(get_budget() > DEBT);
}

#[test]
fn draining_reuses_the_clustered_vectors_except_those_of_reused_slots() {
    let mut fixture = build_fixture(6_000, 0);
    fixture.index.generation.lock().state.visit_budget = isize::MIN;
    fixture
        .index
        .insert(&list_slots(0..6_000), fixture.get_context());
    let is_draining = |index: &PartitionIndex| {
        !index.generation.lock().state.layers[0]
            .training
            .draining_lists
            .is_empty()
    };
    while !is_draining(&fixture.index) {
        assert!(fixture.index.train(fixture.get_context()));
    }
    let load_vectors = |fixture: &Fixture<PartitionIndex>, slots: &[u32]| {
        let Generation { tree, state } = &*fixture.index.generation.lock();
        let regions = &state.layers[0].training.draining_vectors;
        let known_values = RegionVectors::load_vectors(regions, tree, &fixture.vectors, 0, slots);
        [known_values, tree.load_vectors(&fixture.vectors, 0, slots)]
    };
    let slots = {
        let training = &fixture.index.generation.lock().state.layers[0].training;
        Vec::from_iter(
            training.draining_vectors[0]
                .positions
                .keys()
                .copied()
                .take(3),
        )
    };
    let [_, old_values] = load_vectors(&fixture, &slots);

    // Only a vector that is read again shows this change.
    slots
        .iter()
        .for_each(|&slot| fixture.vectors.0[slot as usize].reverse());
    fixture
        .index
        .remove(&[Slot(slots[1])], fixture.get_context());
    let [actual, new_values] = load_vectors(&fixture, &slots);
    let expected = [&old_values[..32], &new_values[32..64], &old_values[64..]];
    assert_eq!(actual, expected.concat());
}

#[test]
fn identical_vectors_share_their_entries_and_fill_a_result() {
    let (mut rows, queries) = generate_data(32, 11_000, |_, _| {});
    rows[1_000..].fill(queries[0].clone());
    let mut fixture = Fixture::<PartitionIndex>::build(Metric::L2, rows);
    assert!(fixture.index.generation.lock().state.layers[0].entry_count <= 2 * 1_001);
    for removed in [1_000..1_001, 1_001..10_990] {
        fixture.remove(&list_slots(removed));
        fixture.assert_structure();
        assert_eq!(fixture.search(&queries[0], Some(1.0), None)[9].0, 0.0);
    }
}

#[test]
fn a_burst_in_a_new_topic_is_found_before_any_maintenance() {
    let (rows, queries) = generate_data(32, 8_000, |index, vector| {
        if index >= 5_000 {
            vector
                .iter_mut()
                .for_each(|value| *value = 1.0 + 0.05 * *value);
        }
    });
    let mut fixture = Fixture::<PartitionIndex>::new(Metric::Cosine, rows);
    fixture.insert(&list_slots(0..5_000));
    const { assert!(3_000 > 4 * MAX_LIST_LENGTH) };
    fixture
        .index
        .insert(&list_slots(5_000..8_000), fixture.get_context());
    fixture.visible.extend(list_slots(5_000..8_000));
    fixture.assert_structure();
    fixture.assert_recall(&queries);
}

#[test]
fn an_offset_in_every_component_changes_neither_recall_nor_list_lengths() {
    for (metric, offset) in [(Metric::L2, 1e5), (Metric::Cosine, 300.0)] {
        let (rows, queries) = generate_data(64, 6_000, |_, vector| {
            vector
                .iter_mut()
                .for_each(|value| *value = offset + 100.0 * *value);
        });
        let fixture = Fixture::<PartitionIndex>::build(metric, rows);
        fixture.assert_recall(&queries);
        let sizes = list_trained_sizes(&fixture.index);
        let mean_size = sizes.iter().sum::<usize>() / sizes.len();
        // The target is 128, and k-means may drop a quarter of the clusters.
        assert!((115..172).contains(&mean_size), "{metric:?}: {sizes:?}");
    }
}

fn list_trained_sizes(index: &PartitionIndex) -> Vec<usize> {
    let state = &index.generation.lock().state.layers[0];
    Vec::from_iter(
        state
            .live_lists
            .iter()
            .filter_map(|list| state.training.get_trained_size(list)),
    )
}

#[test]
fn growth_never_causes_a_long_insert_or_a_peak_of_memory() {
    struct CountedVectors<'a>(&'a dyn VectorSource, AtomicUsize);
    impl VectorSource for CountedVectors<'_> {
        fn read_vector(&self, slot: Slot) -> std::borrow::Cow<'_, [f32]> {
            self.1.fetch_add(1, Ordering::Relaxed);
            self.0.read_vector(slot)
        }
    }
    let fixture = build_fixture(70_000, 0);
    let vectors = &CountedVectors(&fixture.vectors, AtomicUsize::new(0));
    let mut row_bytes = Vec::new();
    for end in (100..=70_000).step_by(100) {
        let context = UpdateContext {
            vectors,
            ..fixture.get_context()
        };
        fixture.index.insert(&list_slots(end - 100..end), context);
        let read_count = vectors.1.swap(0, Ordering::Relaxed);
        assert!(read_count < 20_000, "{read_count} reads at {end} rows");
        // In a smaller index, one region is a large share of the lists.
        if end >= 35_000 {
            row_bytes.push(fixture.index.get_memory_bytes() as f64 / f64::from(end));
        }
    }
    let mean = row_bytes.iter().sum::<f64>() / row_bytes.len() as f64;
    assert!(
        row_bytes.iter().all(|&bytes| bytes < 1.15 * mean),
        "{row_bytes:?}"
    );
    assert!(list_trained_sizes(&fixture.index).len() > 70_000 / 256);
}

#[test]
fn training_and_sweeps_survive_any_order_of_growth_and_mass_removal() {
    let (mut fixture, rng) = (build_fixture(8_000, 0), &mut StdRng::seed_from_u64(1));
    let mut row_count = 0;
    for _ in 0..40 {
        let next_count = (8_000.0 * rng.random::<f32>().powi(2)) as u32;
        let (index, context) = (&fixture.index, fixture.get_context());
        index.insert(&list_slots(row_count..next_count), context);
        index.remove(&list_slots(next_count..row_count), context);
        let epoch = rng.random_bool(0.3).then(|| index.tree.load().epochs.pin());
        for _ in 0..rng.random_range(0..60) {
            match rng.random_bool(0.9) {
                true => index.maintain(context),
                false => index.train(context),
            };
        }
        drop(epoch);
        row_count = next_count;
        fixture.visible = SlotSet::from_iter(list_slots(0..row_count));
        fixture.assert_structure();
    }
}

#[test]
fn a_descent_from_the_top_layer_places_and_finds_rows() {
    let (rows, queries) = generate_data(32, 10_000, |_, _| {});
    let mut fixture = Fixture::<PartitionIndex>::new(Metric::Cosine, rows);
    // Unused lists make the layer below the top as long as in a very large index.
    for _ in 0..1_000 {
        fixture.index.tree.load().layers[LEVEL_COUNT - 2].allocate_list();
    }
    fixture.insert(&list_slots(0..10_000));
    fixture.assert_structure();
    fixture.assert_recall(&queries);
}

#[test]
fn a_location_can_name_a_list_for_every_block() {
    let location = Location::new(u32::MAX / 16, MAX_LIST_LENGTH - 1);
    assert_eq!(
        (location.get_list(), location.get_position()),
        (u32::MAX / 16, MAX_LIST_LENGTH - 1)
    );
}

/// Returns the lists of `index` as release 0.1.0 saved them.
fn encode_legacy_file(index: &PartitionIndex) -> Vec<u8> {
    let Generation { tree, state, .. } = &*index.generation.lock();
    let (layer, mut centroid) = (&tree.layers[0], vec![0.0; tree.get_dimension()]);
    let mut words = vec![2, centroid.len() as u32];
    for list in state.layers[0].live_lists.iter() {
        let entries = layer.get_summary(list).iter_entries();
        let occupied = entries.filter(|&entry| !layer.get_residual_norm(entry).is_nan());
        let slots = Vec::from_iter(occupied.map(|entry| layer.get_item(entry)));
        layer.get_centroid(list).read(&mut centroid);
        if !slots.is_empty() {
            words.push(slots.len() as u32);
            words.extend(centroid.iter().map(|value| value.to_bits()).chain(slots));
        }
    }
    words
        .into_iter()
        .chain([0])
        .flat_map(u32::to_le_bytes)
        .collect()
}

#[test]
fn a_file_of_the_released_version_loads_and_is_then_trained() {
    let mut fixture = build_fixture(15_000, 5_000);
    let saved = encode_legacy_file(&fixture.index);
    fixture.index = PartitionIndex::new(32, Metric::Cosine);
    let slot_map = list_slots(0..5_000);
    fixture
        .index
        .load_legacy_file(&mut &saved[..], &slot_map, fixture.get_context())
        .unwrap();
    fixture.assert_structure();
    assert_eq!(list_trained_sizes(&fixture.index).len(), 0);
    fixture.insert(&list_slots(5_000..15_000));
    assert!(list_trained_sizes(&fixture.index).len() > 15_000 / 256);
    fixture.assert_structure();
}

#[test]
fn an_index_of_one_row_is_small() {
    let fixture = Fixture::<PartitionIndex>::build(Metric::Cosine, vec![vec![1.0; 768]]);
    assert!(fixture.index.get_memory_bytes() < 20 << 10);
}

#[test]
fn a_loaded_index_has_the_saved_groups() {
    let fixture = build_fixture(5_000, 5_000);
    let image = MemoryImage::from_index(&fixture.index);
    let loaded = PartitionIndex::new(32, Metric::Cosine);
    image
        .load_index(&loaded, &list_slots(0..5_000), &fixture.vectors)
        .unwrap();
    let [expected, actual] = [&fixture.index, &loaded].map(|index| {
        let Generation { tree, state } = &*index.generation.lock();
        let groups = state.layers[1].live_lists.iter();
        Vec::from_iter(
            groups.map(|group| tree.layers[1].get_centroid(group).compute_dot(&[1.0; 32])),
        )
    });
    assert!(expected.len() > 1);
    assert_eq!(actual, expected);
}

#[test]
fn vectors_whose_squares_underflow_cost_no_more_than_others() {
    for (metric, query_factor) in [
        (Metric::L2, 1e-30),
        (Metric::Dot, 1e-30),
        (Metric::Dot, 1.0),
    ] {
        let (mut rows, mut queries) = generate_data(64, 5_001, |_, _| {});
        let expected_count =
            Fixture::<PartitionIndex>::build(metric, rows.clone()).count_scored_rows(&queries);
        rows[..5_000]
            .iter_mut()
            .for_each(|row| scale_vector(row, 1e-30));
        queries
            .iter_mut()
            .for_each(|query| scale_vector(query, query_factor));
        let mut fixture = Fixture::<PartitionIndex>::new(metric, rows);
        let slots = list_slots(0..5_000);
        fixture.insert(&slots);
        for _ in 0..2 {
            fixture.assert_recall(&queries);
            let count = fixture.count_scored_rows(&queries);
            assert!(
                count < 2 * expected_count,
                "{metric:?}: {count} rows, expected {expected_count}"
            );
            let image = MemoryImage::from_index(&fixture.index);
            fixture.index = PartitionIndex::new(64, metric);
            image
                .load_index(&fixture.index, &slots, &fixture.vectors)
                .unwrap();
        }
        // With the present scale, the squares of this unit vector would overflow.
        fixture.insert(&[Slot(5_000)]);
        fixture.assert_structure();
        let mut query = fixture.vectors.0[5_000].clone();
        query[0] += 0.01;
        assert_eq!(fixture.search(&query, None, None)[0].1, Slot(5_000));
    }
}

#[test]
fn short_rows_in_the_direction_of_the_query_are_found_under_dot() {
    const CLUSTER_COUNT: usize = 6_000;
    let rng = &mut StdRng::seed_from_u64(1);
    let mut draw_vector = |center: &[f32], spread: f32| {
        Vec::from_iter(
            center
                .iter()
                .map(|value| value + rng.random_range(-spread..spread)),
        )
    };
    // The clusters lie in three bands. Each is still nearest to its own queries.
    let centers = Vec::from_iter(
        (0..CLUSTER_COUNT)
            .map(|index| draw_vector(&[0.0; 128], [0.87, 1.03, 1.22, 1.7][index % 4])),
    );
    let rows = Vec::from_iter(
        (0..12 * CLUSTER_COUNT).map(|index| draw_vector(&centers[index % CLUSTER_COUNT], 0.2)),
    );
    let fixture = Fixture::<PartitionIndex>::build(Metric::Dot, rows);
    let failures = (0..2_000).filter(|&cluster| {
        let hits = fixture.search(&draw_vector(&centers[cluster], 0.2), None, None);
        let own_hits = hits
            .iter()
            .filter(|hit| hit.1.to_index() % CLUSTER_COUNT == cluster);
        own_hits.count() < 5
    });
    let failure_count = failures.count();
    assert!(
        failure_count <= 4,
        "{failure_count} of 2,000 searches failed"
    );
}

#[test]
fn tiny_vectors_from_a_file_without_a_scale_get_one() {
    let vectors = generate_data(32, 2000, |_, vector| scale_vector(vector, 1e-25)).0;
    let mut fixture = Fixture::<PartitionIndex>::new(Metric::L2, vectors);
    let slots = list_slots(0..2000);
    fixture.insert(&slots);
    assert_eq!(fixture.index.tree.load().get_scale(), 1.0);
    let saved = encode_legacy_file(&fixture.index);
    let index = PartitionIndex::new(32, Metric::L2);
    let loaded_slots = index.load_legacy_file(&mut &saved[..], &slots, fixture.get_context());
    index.assert_structure(&loaded_slots.unwrap());
    assert!(index.tree.load().get_scale() > 1e20);
}

#[test]
fn one_long_row_does_not_end_a_search_early_under_dot() {
    let rng = &mut StdRng::seed_from_u64(1);
    // The hidden topic fills the first round, so the first hits come from the scan of their band.
    let mut topics = generate_centers(rng, 64, 2);
    topics[1] = add_noise(rng, &topics[0], 1.0);
    scale_vector(&mut topics[1], 0.4);
    let mut rows = Vec::from_iter(
        (0..30_000).map(|row| add_noise(rng, &topics[usize::from(row >= 6_000)], 0.1)),
    );
    scale_vector(&mut rows[0], 100.0);
    let queries = [(); 100].map(|()| add_noise(rng, &topics[0], 0.1));
    let mut fixture = Fixture::<PartitionIndex>::build(Metric::Dot, rows);
    // The neighbors of a row in isotropic noise are spread over most lists of its topic.
    fixture.rows_per_effort = 3_000.0;
    fixture.hide(&list_slots(1..6_000));
    fixture.assert_recall(&queries);
}
