use rand::prelude::*;

use super::*;
use crate::conformance::define_conformance_tests;
use crate::conformance::fixture::{
    Fixture, TestedIndex, add_noise, generate_centers, generate_data, scale_vector,
};
use crate::vector_index::REMOVED_SLOT;

impl TestedIndex for GraphIndex {
    const MAX_MEMORY_GROWTH: f64 = 1.1;

    fn create(dimension: usize, metric: Metric) -> Self {
        Self::new(dimension, metric)
    }

    /// Asserts that every edge joins two nodes of its layer and is listed once at each end.
    fn assert_structure(&self, slots: &SlotSet) {
        let nodes = self.node_slots.lock();
        assert_eq!(self.get_entry_point().is_some(), slots.count_slots() > 0);
        for node in nodes.iter() {
            assert!(slots.contains(node));
            for layer in self.get_node_layers(node) {
                for neighbor in layer.iter_neighbors(node) {
                    assert!(nodes.contains(neighbor) && neighbor != node);
                    assert!(layer::get_level(neighbor) >= layer.get_level());
                    assert_eq!(
                        layer
                            .iter_neighbors(neighbor)
                            .filter(|&slot| slot == node)
                            .count(),
                        1
                    );
                }
            }
        }
    }
}

define_conformance_tests!(GraphIndex);

#[test]
fn identical_vectors_share_one_node() {
    let (mut rows, _) = generate_data(32, 600, |_, _| {});
    let copy = rows[0].clone();
    rows[..100].fill(copy);
    let fixture = Fixture::<GraphIndex>::build(Metric::Cosine, rows);
    assert_eq!(fixture.index.node_slots.lock().count_slots(), 501);
}

#[test]
fn means_of_two_rows_find_the_short_rows_that_most_nodes_link_to() {
    let rng = &mut StdRng::seed_from_u64(1);
    let topics = generate_centers(rng, 128, 1_000);
    let mut rows =
        Vec::from_iter((0..12_000).map(|row| add_noise(rng, &topics[row % topics.len()], 0.6)));
    for row in rows.iter_mut().step_by(401) {
        scale_vector(row, rng.random_range(0.3..0.6));
    }
    let queries = [(); 200].map(|()| {
        let [first, second] = [(); 2].map(|()| rows.choose(rng).unwrap());
        Vec::from_iter(first.iter().zip(second).map(|(a, b)| (a + b) / 2.0))
    });
    let fixture = Fixture::<GraphIndex>::build(Metric::L2, rows);
    fixture.assert_structure();
    fixture.assert_recall(&queries);
}

/// Returns a graph of rows whose norms vary widely, queries, and the `hub_count` slots that most
/// edges lead to: the shortest rows under `l2`, and the longest under `dot`.
fn build_graph_with_hubs(
    metric: Metric,
    hub_count: usize,
) -> (Fixture<GraphIndex>, Vec<Vec<f32>>, Vec<u32>) {
    let rng = &mut StdRng::seed_from_u64(2);
    let topics = generate_centers(rng, 128, 200);
    let (mut rows, mut scales) = (Vec::new(), Vec::new());
    for topic in topics.iter().cycle().take(12_000) {
        let scale = add_noise(rng, &[0.0; 3], 0.5).iter().sum::<f32>().exp();
        let mut row = add_noise(rng, topic, 0.8);
        scale_vector(
            &mut row,
            if metric == Metric::Dot {
                scale.recip()
            } else {
                scale
            },
        );
        rows.push(row);
        scales.push(scale);
    }
    let mut hubs = Vec::from_iter(0..rows.len() as u32);
    hubs.sort_by(|&a, &b| scales[a as usize].total_cmp(&scales[b as usize]));
    hubs.truncate(hub_count);
    hubs.sort_unstable();
    (
        Fixture::build(metric, rows),
        generate_centers(rng, 128, 200),
        hubs,
    )
}

#[test]
fn recall_holds_after_the_hubs_are_removed() {
    let recalls = [Metric::L2, Metric::Dot].map(|metric| {
        let (mut fixture, queries, hubs) = build_graph_with_hubs(metric, 6_000);
        hubs.chunks(100).for_each(|slots| fixture.remove(slots));
        fixture.assert_structure();
        fixture.measure_recall(&queries)
    });
    assert!(
        recalls.iter().all(|&recall| recall >= 0.95),
        "recalls are {recalls:?}"
    );
}

#[test]
fn recall_holds_after_a_load_without_most_rows() {
    let (rows, queries) = generate_data(64, 10_000, |_, _| {});
    let mut fixture = Fixture::<GraphIndex>::build(Metric::Cosine, rows);
    let mut saved = Vec::new();
    fixture.index.save(&mut saved).unwrap();
    let mut slot_map = Vec::from_iter(0..10_000);
    slot_map[..5_500].fill(REMOVED_SLOT);
    let expected = fixture.measure_recall_at_effort(&queries, 0.125);

    fixture.index = GraphIndex::new(64, Metric::Cosine);
    fixture.visible = (fixture.index)
        .load(&mut &saved[..], &slot_map, fixture.get_context())
        .unwrap();
    fixture.assert_structure();
    let recall = fixture.measure_recall_at_effort(&queries, 0.125);
    assert!(
        recall >= expected,
        "recall fell from {expected} to {recall}"
    );
}

#[test]
fn searches_work_at_every_small_size_even_if_no_row_is_visible() {
    let (rows, queries) = generate_data(8, 100, |_, _| {});
    let mut fixture = Fixture::<GraphIndex>::new(Metric::L2, rows);
    for slot in 0..100 {
        fixture.insert(&[slot]);
        assert_eq!(
            fixture.search(&queries[0], 0.125, None).len(),
            (slot as usize + 1).min(10)
        );
    }
    fixture.hide(&Vec::from_iter(0..100));
    for slot in 0..100 {
        fixture.index.remove(&[slot], fixture.get_context());
        assert!(fixture.search(&queries[0], 0.125, None).is_empty());
    }
}
