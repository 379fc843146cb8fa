//! Tests of the recall among rows that differ from most others.

use rand::prelude::*;
use tidegate_core::Metric;
use tidegate_store::Slot;

use super::PartitionIndex;
use crate::conformance::fixture::{Fixture, add_noise, generate_centers, scale_vector};
use crate::conformance::{MemoryImage, list_slots};
use crate::slot_filter::SlotFilter;
use crate::slot_set::SlotSet;

#[test]
fn the_first_round_finds_an_outlier_beside_a_large_topic() {
    const OUTLIER_COUNT: usize = 200;
    let rng = &mut StdRng::seed_from_u64(1);
    let topics = generate_centers(rng, 64, 4);
    let mut rows = generate_centers(rng, 64, OUTLIER_COUNT);
    let queries = Vec::from_iter(
        rows.iter()
            .zip(topics.iter().cycle())
            .map(|(row, topic)| Vec::from_iter(row.iter().zip(topic).map(|(a, b)| a + 0.8 * b))),
    );
    rows.extend((0..20_000).map(|row| add_noise(rng, &topics[row % topics.len()], 0.1)));
    let slots = list_slots(0..rows.len() as u32);
    let assert_best_hits = |fixture: &Fixture<PartitionIndex>| {
        let filter = SlotSet::from_iter(slots.iter().copied());
        let miss_count = queries.iter().zip(0..).filter(|&(query, slot)| {
            let hits = fixture.search(query, Some(1.0), (slot % 2 == 0).then_some(&filter));
            fixture.visible.contains(Slot(slot))
                && hits[0].1 != Slot(slot)
                && fixture.sort_slots_by_distance(query)[0] == Slot(slot)
        });
        assert_eq!(miss_count.count(), 0);
    };
    for metric in [Metric::Cosine, Metric::L2, Metric::Dot] {
        // Half of the outliers precede the topics, and the others follow them.
        let mut fixture = Fixture::<PartitionIndex>::new(metric, rows.clone());
        let (late_slots, early_slots) = slots.split_at(OUTLIER_COUNT / 2);
        early_slots
            .chunks(500)
            .for_each(|slots| fixture.insert(slots));
        fixture.insert(late_slots);
        assert_best_hits(&fixture);

        let image = MemoryImage::from_index(&fixture.index);
        fixture.index = PartitionIndex::new(64, metric);
        image
            .load_index(&fixture.index, &slots, &fixture.vectors)
            .unwrap();
        assert_best_hits(&fixture);

        // The index must not read the vector of a removed row.
        fixture.remove(late_slots);
        fixture.vectors.0[..late_slots.len()].fill(vec![f32::NAN; 64]);
        fixture.remove(&slots[10_000..]);
        assert_best_hits(&fixture);
    }
}

#[test]
fn means_of_two_rows_find_the_short_rows() {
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
    let fixture = Fixture::<PartitionIndex>::build(Metric::L2, rows);
    fixture.assert_structure();
    fixture.assert_recall(&queries);
}

#[test]
fn off_topic_queries_keep_their_recall_among_varied_norms() {
    let rng = &mut StdRng::seed_from_u64(3);
    let topics = generate_centers(rng, 384, 200);
    let rows = Vec::from_iter(topics.iter().cycle().take(12_000).map(|topic| {
        let exponent: f32 = add_noise(rng, &[0.0; 3], 1.0).iter().sum();
        add_noise(rng, topic, 0.3 * exponent.abs().exp())
    }));
    let fixture = Fixture::<PartitionIndex>::build(Metric::L2, rows);
    let recall = fixture.measure_recall(&generate_centers(rng, 384, 200));
    assert!(recall >= 0.97, "recall is {recall}");
}

/// Returns an index of rows whose norms vary widely, queries, and the `hub_count` slots that most
/// queries find: the shortest rows under `l2`, and the longest under `dot`.
fn build_index_with_hubs(
    metric: Metric,
    hub_count: usize,
) -> (Fixture<PartitionIndex>, Vec<Vec<f32>>, Vec<u32>) {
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
        let (mut fixture, queries, hubs) = build_index_with_hubs(metric, 6_000);
        hubs.chunks(100)
            .for_each(|slots| fixture.remove(Slot::from_numbers(slots)));
        fixture.assert_structure();
        fixture.measure_recall(&queries)
    });
    assert!(
        recalls.iter().all(|&recall| recall >= 0.95),
        "recalls are {recalls:?}"
    );
}

#[test]
fn the_first_round_finds_the_rest_of_a_topic_that_has_lost_most_of_its_rows() {
    const TOPIC_COUNT: usize = 50;
    let rng = &mut StdRng::seed_from_u64(1);
    let topics = generate_centers(rng, 64, TOPIC_COUNT);
    let rows = topics.iter().cycle().take(1_000 * TOPIC_COUNT);
    let rows = Vec::from_iter(rows.map(|topic| add_noise(rng, topic, 0.7)));
    let mut fixture = Fixture::<PartitionIndex>::build(Metric::Cosine, rows);
    for (topic, remaining_count) in [100, 100, 60, 30, 15].into_iter().enumerate() {
        let slots = (remaining_count..1_000).map(|row| Slot::from_index(row * TOPIC_COUNT + topic));
        fixture.remove(&Vec::from_iter(slots));
        let queries = [(); 50].map(|()| add_noise(rng, &topics[topic], 0.7));
        let recall = fixture.measure_recall_at_work(&queries, Some(1.0));
        assert!(
            recall >= 0.95,
            "recall is {recall} with {remaining_count} rows"
        );
    }
    fixture.assert_structure();
}

#[test]
fn a_search_does_not_end_within_a_large_topic_that_its_filter_excludes() {
    let rng = &mut StdRng::seed_from_u64(1);
    let topics = generate_centers(rng, 64, 100);
    // The other topics are so small that some of their rows have a second entry in the first.
    let mut rows = Vec::from_iter((0..12_000).map(|_| add_noise(rng, &topics[0], 2.2)));
    let excluded_slots = list_slots(0..rows.len() as u32);
    rows.extend((0..12_000).map(|row| add_noise(rng, &topics[1 + row % 99], 0.6)));
    let queries = [(); 50].map(|()| add_noise(rng, &topics[0], 2.2));
    let mut fixture = Fixture::<PartitionIndex>::build(Metric::L2, rows);
    fixture.hide(&excluded_slots);
    // The rule would end each search as soon as it has 10 hits.
    for filter in [None, Some(&fixture.visible as &dyn SlotFilter)] {
        let count_found_hits = |query: &Vec<f32>| {
            let expected = &fixture.sort_slots_by_distance(query)[..10];
            let hits = fixture.search(query, Some(1.0), filter);
            hits.iter().filter(|hit| expected.contains(&hit.1)).count()
        };
        let recall = queries.iter().map(count_found_hits).sum::<usize>() as f64 / 500.0;
        assert!(
            recall >= 0.95,
            "recall is {recall}, filter: {}",
            filter.is_some()
        );
    }
}
