//! Tests that every kind of [`VectorIndex`](crate::vector_index::VectorIndex) must pass.

pub mod fixture;
mod image;

pub(crate) use self::image::MemoryImage;
use std::sync::atomic::{AtomicBool, Ordering};

use rand::prelude::*;
use tidegate_core::Metric;
use tidegate_store::Slot;

use self::fixture::{
    Fixture, TestedIndex, add_noise, generate_centers, generate_data, scale_vector,
};
use crate::slot_set::SlotSet;
use crate::vector_index::{UpdateContext, VectorSource};

/// Defines a `#[test]` for each function of this module, for the index type `$index`.
macro_rules! define_conformance_tests {
    ($index:ty) => {
        define_conformance_tests!(
            $index,
            reaches_recall_under_every_metric_and_dimension,
            dot_handles_norms_over_eight_orders_of_magnitude,
            l2_handles_clusters_far_from_the_origin_and_each_other,
            handles_many_tight_clusters,
            off_topic_queries_reach_the_recall_among_near_duplicates,
            queries_between_two_topics_reach_the_recall,
            identical_vectors_neither_trap_searches_nor_get_lost,
            every_row_is_found_by_its_own_vector_in_the_first_round,
            searches_past_the_1000_nearest_rows_when_they_are_invisible_or_removed,
            recall_holds_under_selective_filters,
            recall_and_memory_hold_under_churn,
            can_be_emptied_and_refilled,
            searches_and_saves_work_during_parallel_updates,
            loads_into_other_slots,
        );
    };
    ($index:ty, $($name:ident,)+) => {$(
        #[test]
        fn $name() {
            $crate::conformance::$name::<$index>();
        }
    )+};
}
pub(crate) use define_conformance_tests;

pub fn reaches_recall_under_every_metric_and_dimension<I: TestedIndex>() {
    for (dimension, row_count) in [(1, 1000), (2, 3000), (65, 3000), (4096, 300)] {
        for metric in [Metric::Cosine, Metric::Dot, Metric::L2] {
            let mut rng = StdRng::seed_from_u64(1);
            let (rows, queries) = generate_data(dimension, row_count, |_, vector| {
                scale_vector(vector, rng.random_range(0.7..1.4));
            });
            let fixture = Fixture::<I>::build(metric, rows);
            fixture.assert_recall(&queries[..30]);
            fixture.assert_structure();
        }
    }
}

pub fn queries_between_two_topics_reach_the_recall<I: TestedIndex>() {
    let mut rng = StdRng::seed_from_u64(9);
    let mut add_noise = |center: &[f32], noise: f32| {
        Vec::from_iter(
            center
                .iter()
                .map(|value| value + rng.random_range(-noise..noise)),
        )
    };
    let topics = [(); 12].map(|()| add_noise(&[0.0; 48], 1.0));
    let rows = Vec::from_iter((0..40_000).map(|row| add_noise(&topics[row % topics.len()], 0.4)));
    let queries = [(); 200].map(|()| {
        let [first, second] = [(); 2].map(|()| rows.choose(&mut rng).unwrap());
        Vec::from_iter(first.iter().zip(second).map(|(a, b)| (a + b) / 2.0))
    });
    for metric in [Metric::Cosine, Metric::Dot, Metric::L2] {
        let fixture = Fixture::<I>::build(metric, rows.clone());
        let recall = fixture.measure_recall(&queries);
        assert!(recall >= 0.95, "recall under {metric:?} is {recall}");
    }
}

pub fn dot_handles_norms_over_eight_orders_of_magnitude<I: TestedIndex>() {
    let mut rng = StdRng::seed_from_u64(2);
    let (mut rows, queries) = generate_data(32, 5000, |_, vector| {
        scale_vector(vector, 10f32.powf(rng.random_range(-4.0..4.0)));
    });
    rows.iter_mut().step_by(100).for_each(|row| row.fill(0.0));
    let mut fixture = Fixture::<I>::build(Metric::Dot, rows);
    fixture.assert_recall(&queries);

    // Short vectors must be reachable too, once the long ones are gone.
    let is_long = |slot: &Slot| {
        fixture
            .vectors
            .read_vector(*slot)
            .iter()
            .any(|value| value.abs() > 0.1)
    };
    let long_slots: Vec<Slot> = fixture.visible.iter().filter(is_long).collect();
    fixture.remove(&long_slots);
    fixture.assert_recall(&queries);
}

pub fn l2_handles_clusters_far_from_the_origin_and_each_other<I: TestedIndex>() {
    let (rows, queries) = generate_data(32, 5000, |index, vector| {
        let offset = [1000.0, -3000.0, 0.0][index % 3];
        vector.iter_mut().for_each(|value| *value += offset);
    });
    Fixture::<I>::build(Metric::L2, rows).assert_recall(&queries);
}

pub fn handles_many_tight_clusters<I: TestedIndex>() {
    let (centers, _) = generate_data(48, 60, |_, _| {});
    let (rows, queries) = generate_data(48, 6000, |index, vector| {
        let center = &centers[if index < 6000 {
            index / 100
        } else {
            index % 60
        }];
        vector
            .iter_mut()
            .zip(center)
            .for_each(|(value, center)| *value = center + 0.01 * *value);
    });
    Fixture::<I>::build(Metric::Cosine, rows).assert_recall(&queries);
}

pub fn off_topic_queries_reach_the_recall_among_near_duplicates<I: TestedIndex>() {
    let rng = &mut StdRng::seed_from_u64(3);
    // In the partitioned index, a small group also has entries in the lists of other groups, and a
    // large one has far more rows than a search keeps as candidates.
    for (dimension, group_count) in [(128, 8), (384, 2)] {
        let centers = generate_centers(rng, dimension, group_count);
        let rows =
            Vec::from_iter((0..6000).map(|row| add_noise(rng, &centers[row % group_count], 0.001)));
        let queries = generate_centers(rng, dimension, 50);
        for metric in [Metric::Cosine, Metric::Dot, Metric::L2] {
            let recall = Fixture::<I>::build(metric, rows.clone()).measure_recall(&queries);
            assert!(
                recall >= 0.95,
                "recall under {metric:?} at dimension {dimension} is {recall}"
            );
        }
    }
}

pub fn identical_vectors_neither_trap_searches_nor_get_lost<I: TestedIndex>() {
    let (mut rows, queries) = generate_data(32, 6000, |_, _| {});
    let copy = rows[0].clone();
    rows[..1000].fill(copy.clone());
    let mut fixture = Fixture::<I>::build(Metric::Cosine, rows);
    for removed in [0..0, 0..1, 1..500] {
        fixture.remove(&list_slots(removed));
        fixture.assert_recall(&queries);
        fixture.assert_structure();
        for slot in [500, 777, 999] {
            let hits = fixture.search(&copy, Some(1.0), Some(&SlotSet::from_iter([Slot(slot)])));
            assert_eq!(hits[0].1, Slot(slot));
        }
    }
}

pub fn every_row_is_found_by_its_own_vector_in_the_first_round<I: TestedIndex>() {
    for metric in [Metric::Cosine, Metric::L2] {
        let (rows, _) = generate_data(64, 5000, |_, vector| scale_vector(vector, 3.0));
        let fixture = Fixture::<I>::build(metric, rows);
        for slot in fixture.visible.iter() {
            assert_eq!(
                fixture.search(&fixture.vectors.read_vector(slot), Some(1.0), None)[0].1,
                slot
            );
        }
    }
}

pub fn searches_past_the_1000_nearest_rows_when_they_are_invisible_or_removed<I: TestedIndex>() {
    let (rows, queries) = generate_data(32, 5000, |_, _| {});
    let mut fixture = Fixture::<I>::build(Metric::L2, rows);
    let slots = fixture.sort_slots_by_distance(&queries[0]);

    fixture.hide(&slots[..1000]);
    fixture.assert_recall(&queries[..1]);
    fixture.index.remove(&slots[..1000], fixture.get_context());
    assert!(fixture.measure_recall(&queries[..1]) >= 0.9);
    fixture.assert_recall(&queries);
}

pub fn recall_holds_under_selective_filters<I: TestedIndex>() {
    let (rows, queries) = generate_data(32, 5000, |_, _| {});
    let mut fixture = Fixture::<I>::build(Metric::Cosine, rows);
    for stride in [2, 10, 100] {
        fixture.visible = (0..5000).step_by(stride).map(Slot).collect();
        fixture.assert_recall(&queries);
    }
}

pub fn recall_and_memory_hold_under_churn<I: TestedIndex>() {
    const ROW_COUNT: usize = 3000;
    let (mut rows, queries) = generate_data(32, 6 * ROW_COUNT, |_, _| {});
    let replacements = rows.split_off(ROW_COUNT);
    let mut fixture = Fixture::<I>::build(Metric::Cosine, rows);
    let memory_bytes = fixture.index.get_memory_bytes();
    let mut rng = StdRng::seed_from_u64(3);
    for vectors in replacements.chunks(100) {
        let slots = (0..ROW_COUNT as u32)
            .map(Slot)
            .choose_multiple(&mut rng, vectors.len());
        fixture.remove(&slots);
        for (&slot, vector) in slots.iter().zip(vectors) {
            fixture.vectors.0[slot.to_index()].clone_from(vector);
        }
        fixture.insert(&slots);
    }
    fixture.assert_recall(&queries);
    fixture.assert_structure();
    let growth = fixture.index.get_memory_bytes() as f64 / memory_bytes as f64;
    assert!(
        growth <= I::MAX_MEMORY_GROWTH,
        "memory grew by a factor of {growth}"
    );
}

pub fn can_be_emptied_and_refilled<I: TestedIndex>() {
    let (rows, queries) = generate_data(16, 2000, |_, _| {});
    let mut fixture = Fixture::<I>::build(Metric::L2, rows);
    let slots: Vec<Slot> = fixture.visible.iter().collect();
    fixture.remove(&slots[50..]);
    fixture.assert_recall(&queries);
    fixture.remove(&slots[..50]);
    fixture.assert_structure();
    assert_eq!(fixture.search(&queries[0], Some(1.0), None), []);
    fixture.insert(&slots[1000..]);
    fixture.assert_recall(&queries);
    fixture.assert_structure();
}

pub fn searches_and_saves_work_during_parallel_updates<I: TestedIndex>() {
    let (rows, queries) = generate_data(32, 5000, |_, _| {});
    let mut fixture = Fixture::<I>::new(Metric::Cosine, rows);
    let pool = rayon::ThreadPoolBuilder::new()
        .num_threads(4)
        .build()
        .unwrap();
    let (stable, changing): (Vec<Slot>, Vec<Slot>) =
        (0..5000).map(Slot).partition(|slot| slot.0 % 2 == 0);
    fixture.visible.extend(stable.iter().copied());
    let context = UpdateContext {
        vectors: &fixture.vectors,
        thread_pool: Some(&pool),
    };
    fixture.index.insert(&stable, context);

    let is_done = AtomicBool::new(false);
    let mut image = MemoryImage::default();
    std::thread::scope(|scope| {
        scope.spawn(|| {
            for _ in 0..3 {
                fixture.index.insert(&changing, context);
                fixture.index.remove(&changing, context);
            }
            is_done.store(true, Ordering::Release);
        });
        let mut is_last = false;
        while !is_last {
            is_last = is_done.load(Ordering::Acquire);
            image.save_changes(&fixture.index, &changing);
            fixture.assert_recall(&queries);
        }
    });
    fixture.assert_structure();

    let slot_map: Vec<Slot> = (0..5000)
        .map(|slot| {
            if slot % 2 == 0 {
                Slot(slot)
            } else {
                Slot::NONE
            }
        })
        .collect();
    fixture.index = I::create(32, Metric::Cosine);
    let loaded = image
        .load_index(&fixture.index, &slot_map, &fixture.vectors)
        .unwrap();
    assert!(loaded.iter().eq(stable));
    fixture.assert_recall(&queries);
    fixture.assert_structure();
}

pub fn loads_into_other_slots<I: TestedIndex>() {
    let (mut rows, queries) = generate_data(32, 3000, |_, _| {});
    rows[..100].fill(queries[0].clone());
    let image = MemoryImage::from_index(&Fixture::<I>::build(Metric::L2, rows.clone()).index);

    rows.reverse();
    let mut fixture = Fixture::<I>::new(Metric::L2, rows);
    let slot_map: Vec<Slot> = list_slots((0..3000).rev());
    fixture.visible = image
        .load_index(&fixture.index, &slot_map, &fixture.vectors)
        .unwrap();
    assert_eq!(fixture.visible.count_slots(), 3000);
    fixture.assert_recall(&queries);
    fixture.assert_structure();
}

/// Returns the slots that have `numbers`.
pub(crate) fn list_slots(numbers: impl IntoIterator<Item = u32>) -> Vec<Slot> {
    numbers.into_iter().map(Slot).collect()
}
