//! Tests of trees that learn a subspace, and of the rows that it does not represent.

use rand::prelude::*;
use tidegate_core::Metric;
use tidegate_dataset::TextLikeGenerator;
use tidegate_kernels::compute_dot;
use tidegate_store::Slot;

use super::PartitionIndex;
use super::subspace::Subspace;
use crate::conformance::fixture::{Fixture, Vectors, add_noise, generate_centers};
use crate::conformance::{MemoryImage, list_slots};
use crate::slot_set::SlotSet;
use crate::vector_index::{UpdateContext, VectorIndex};

const DIMENSION: usize = 768;
const ROW_COUNT: u32 = 17_000;
const MAX_SCORED_COUNT: usize = 25;
const QUERY_COUNT: usize = 100;

/// Returns text-like vectors. Those of each `seed` have their own axes.
fn generate_vectors(seed: u64, start: u64, count: usize) -> Vec<Vec<f32>> {
    let rows = TextLikeGenerator::new(DIMENSION, seed).generate_rows(start, count);
    rows.values.chunks(DIMENSION).map(<[f32]>::to_vec).collect()
}

fn generate_queries(seed: u64) -> Vec<Vec<f32>> {
    generate_vectors(seed, 1 << 40, QUERY_COUNT)
}

fn get_subspace(index: &PartitionIndex) -> Option<Subspace> {
    index.tree.load().subspace.clone()
}

/// Returns an index in the subspace of [`ROW_COUNT`] rows of seed 1. It lacks the `extra_rows` after those.
fn build_fixture(metric: Metric, extra_rows: Vec<Vec<f32>>) -> Fixture<PartitionIndex> {
    let rows = [generate_vectors(1, 0, ROW_COUNT as usize), extra_rows].concat();
    let mut fixture = Fixture::new(metric, rows);
    fixture.rows_per_effort = 3_000.0;
    fixture.insert(&list_slots(0..ROW_COUNT));
    assert!(get_subspace(&fixture.index).is_some());
    fixture
}

#[test]
fn a_stream_moves_to_a_subspace_while_its_rows_change() {
    let rows = generate_vectors(1, 0, ROW_COUNT as usize);
    let mut fixture = Fixture::<PartitionIndex>::new(Metric::Cosine, rows);
    fixture.rows_per_effort = 3_000.0;
    let slots = list_slots(0..ROW_COUNT);
    let (early_slots, late_slots) = slots.split_at(16_000);
    fixture.insert(early_slots);
    // Without steps of training, these leave the successor incomplete.
    (late_slots.chunks(500)).for_each(|slots| fixture.index.insert(slots, fixture.get_context()));
    fixture.visible.insert_all(late_slots);
    assert!(get_subspace(&fixture.index).is_none());
    let unprojected_count = fixture.count_scored_rows_at_work(&generate_queries(1), Some(3.0));
    assert!(
        unprojected_count <= 30,
        "a search in all dimensions scores {unprojected_count} rows"
    );
    let changed_slots = Vec::from_iter(slots.iter().copied().step_by(50));
    fixture.index.remove(&changed_slots, fixture.get_context());
    fixture.hide(&changed_slots);
    let new_vectors = generate_vectors(1, 1 << 30, changed_slots.len());
    for (slot, vector) in changed_slots.iter().zip(new_vectors) {
        fixture.vectors.0[slot.to_index()] = vector;
    }
    fixture.insert(&changed_slots[..changed_slots.len() / 2]);

    assert!(get_subspace(&fixture.index).is_some());
    fixture.assert_structure();
    let queries = generate_queries(1);
    fixture.assert_recall(&queries);
    let scored_count = fixture.count_scored_rows_at_work(&queries, Some(3.0));
    assert!(
        scored_count <= MAX_SCORED_COUNT,
        "a search scores {scored_count} rows"
    );
    for slot in fixture.visible.iter().step_by(25) {
        let hits = fixture.search(&fixture.vectors.0[slot.to_index()], Some(1.0), None);
        assert_eq!(hits[0].1, slot);
    }
}

#[test]
fn an_image_restores_the_subspace_without_reading_a_vector() {
    let mut fixture = build_fixture(Metric::L2, Vec::new());
    let image = MemoryImage::from_index(&fixture.index);
    fixture.index = PartitionIndex::new(DIMENSION, Metric::L2);
    let slots = image.load_index(
        &fixture.index,
        &list_slots(0..ROW_COUNT),
        &Vectors(Vec::new()),
    );
    assert_eq!(slots.unwrap().count_slots(), ROW_COUNT as usize);
    fixture.assert_structure();
    assert!(get_subspace(&fixture.index).is_some());
    let recall = fixture.measure_recall_at_work(&generate_queries(1), Some(100.0));
    assert!(recall >= 0.99, "recall is {recall}");
}

#[test]
fn a_build_learns_its_subspace_before_the_first_row() {
    let vectors = &Vectors(generate_vectors(1, 0, ROW_COUNT as usize));
    let pool = rayon::ThreadPoolBuilder::new()
        .num_threads(2)
        .build()
        .unwrap();
    let context = UpdateContext {
        vectors,
        thread_pool: Some(&pool),
    };
    let slots = SlotSet::from_iter(list_slots(0..ROW_COUNT));
    for (metric, expected) in [(Metric::Cosine, true), (Metric::Dot, false)] {
        let index = PartitionIndex::new(DIMENSION, metric);
        while index.prepare_build(&slots, context) {}
        assert_eq!(get_subspace(&index).is_some(), expected, "{metric}");
    }
}

#[test]
fn rows_unlike_the_sample_keep_their_recall_and_then_get_new_axes() {
    let mut fixture = build_fixture(Metric::Cosine, generate_vectors(2, 0, ROW_COUNT as usize));
    fixture.assert_recall(&generate_queries(1));
    let (unlike_slots, unlike_queries) =
        (list_slots(ROW_COUNT..2 * ROW_COUNT), generate_queries(2));
    // The first are few enough to be outliers.
    for range in [0..1_000, 1_000..10_000] {
        fixture.insert(&unlike_slots[range]);
        fixture.assert_recall(&unlike_queries);
        fixture.assert_recall(&generate_queries(1));
    }
    fixture.remove(&list_slots(0..ROW_COUNT));
    fixture.insert(&unlike_slots[10_000..]);
    assert!(get_subspace(&fixture.index).is_some());
    fixture.assert_structure();
    fixture.assert_recall(&unlike_queries);
    let scored_count = fixture.count_scored_rows_at_work(&unlike_queries, Some(3.0));
    assert!(
        scored_count <= MAX_SCORED_COUNT,
        "a search scores {scored_count} rows"
    );
}

#[test]
fn near_duplicates_that_differ_outside_the_subspace_keep_their_recall() {
    const DUPLICATE_COUNT: usize = 1_500;
    let (rng, noises) = (&mut StdRng::seed_from_u64(2), [2e-2, 1e-3, 1e-5]);
    let groups = Vec::from_iter(generate_vectors(1, 0, noises.len()).into_iter().zip(noises));
    let mut draw_groups = |count: usize| {
        let draw_group = |(center, noise): &(Vec<f32>, f32)| {
            Vec::from_iter((0..count).map(|_| add_noise(rng, center, *noise)))
        };
        Vec::from_iter(groups.iter().map(draw_group))
    };
    let (rows, queries) = (
        draw_groups(DUPLICATE_COUNT).concat(),
        draw_groups(QUERY_COUNT / 2),
    );
    let slots = list_slots(ROW_COUNT..ROW_COUNT + rows.len() as u32);
    let mut fixture = build_fixture(Metric::L2, rows);
    fixture.insert(&slots);
    for (queries, noise) in queries.iter().zip(noises) {
        let recall = fixture.measure_recall(queries);
        assert!(recall >= 0.95, "recall at a noise of {noise} is {recall}");
    }
}

/// See `journal/bugs/near-duplicates-make-searches-slow.md`.
#[test]
#[should_panic(expected = "a search among near-duplicates scores")]
fn a_search_among_near_duplicates_scores_few_of_them() {
    /// A search can score this many rows in its target time of 3 ms.
    const MAX_SCORED_DUPLICATE_COUNT: usize = 3_000;
    let (rng, center) = (&mut StdRng::seed_from_u64(2), &generate_vectors(1, 0, 1)[0]);
    let mut rows = Vec::from_iter((0..12_010).map(|_| add_noise(rng, center, 2e-2)));
    let queries = rows.split_off(12_000);
    let slots = list_slots(ROW_COUNT..ROW_COUNT + rows.len() as u32);
    let mut fixture = build_fixture(Metric::Cosine, rows);
    fixture.insert(&slots);
    fixture.assert_recall(&queries);
    let scored_count = fixture.count_scored_rows_at_work(&queries, None);
    assert!(
        scored_count <= MAX_SCORED_DUPLICATE_COUNT,
        "a search among near-duplicates scores {scored_count} rows"
    );
}

#[test]
fn the_origin_and_the_axes_do_not_reveal_a_sampled_vector() {
    // The private vector is long, unlike all others, and has copies in most of the sample.
    let mut long_vector = generate_centers(&mut StdRng::seed_from_u64(3), DIMENSION, 1).remove(0);
    let mut sample = generate_vectors(1, 0, 3_000);
    long_vector.iter_mut().for_each(|value| *value *= 1_000.0);
    sample.extend(vec![long_vector; 4_000]);
    let subspace = Subspace::train(DIMENSION, &sample.concat(), 256).unwrap();
    let origin_norm = compute_dot(&subspace.zero_head, &subspace.zero_head).sqrt();
    assert!(origin_norm < 1.0, "the origin has a norm of {origin_norm}");
    // Random axes would leave two thirds of it.
    let remainder_share = subspace.measure_remainder_share(&sample[3_000]);
    assert!(remainder_share > 0.5, "{remainder_share}");
}

#[test]
fn groups_of_similar_rows_that_are_far_from_their_centroids_keep_their_recall() {
    const GROUP_COUNT: usize = 20;
    let centers = generate_vectors(1, 1 << 32, GROUP_COUNT);
    let draw_members = |start: u64, count: usize| {
        let offsets = generate_vectors(1, start, count).into_iter();
        Vec::from_iter(offsets.zip(centers.iter().cycle()).map(|(offset, center)| {
            Vec::from_iter(
                center
                    .iter()
                    .zip(offset)
                    .map(|(value, offset)| value + 0.1 * offset),
            )
        }))
    };
    let (rows, queries) = (
        draw_members(1 << 33, 4_000),
        draw_members(1 << 34, QUERY_COUNT),
    );
    let slots = list_slots(ROW_COUNT..ROW_COUNT + rows.len() as u32);
    let mut fixture = build_fixture(Metric::Cosine, rows);
    fixture.insert(&slots);
    let recall = fixture.measure_recall_at_work(&queries, Some(3.0));
    assert!(recall >= 0.97, "recall is {recall}");
}

#[test]
fn hidden_rows_and_copies_are_not_estimated_hits() {
    let copies = generate_vectors(1, 0, 3_000);
    let slots = list_slots(ROW_COUNT..ROW_COUNT + copies.len() as u32);
    let mut fixture = build_fixture(Metric::Cosine, copies);
    fixture.insert(&slots);
    let hidden_slots = (0..ROW_COUNT).filter(|slot| slot % 3 > 0).map(Slot);
    fixture.hide(&Vec::from_iter(hidden_slots));
    let recall = fixture.measure_recall_at_work(&generate_queries(1), Some(100.0));
    assert!(recall >= 0.98, "recall is {recall}");
}

#[test]
fn rows_whose_neighbors_differ_in_all_dimensions_have_no_subspace() {
    let rng = &mut StdRng::seed_from_u64(1);
    let topics = generate_centers(rng, DIMENSION, 50);
    let clustered = Vec::from_iter((0..2_000).map(|row| add_noise(rng, &topics[row % 50], 0.2)));
    let copies = Vec::from_iter(generate_vectors(1, 0, 200).into_iter().cycle().take(2_000));
    for rows in [generate_centers(rng, DIMENSION, 2_000), clustered, copies] {
        assert!(Subspace::train(DIMENSION, &rows.concat(), 256).is_none());
    }
}
