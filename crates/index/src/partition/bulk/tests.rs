use std::borrow::Cow;
use std::sync::atomic::{AtomicUsize, Ordering};

use rand::prelude::*;
use rayon::ThreadPool;
use tidegate_core::Metric;
use tidegate_dataset::TextLikeGenerator;
use tidegate_store::Slot;

use super::MIN_ROW_COUNT;
use crate::conformance::fixture::{
    Fixture, add_noise, generate_centers, generate_data, scale_vector,
};
use crate::conformance::{MemoryImage, list_slots};
use crate::partition::PartitionIndex;
use crate::slot_set::SlotSet;
use crate::vector_index::{UpdateContext, VectorIndex, VectorSource};

const ROW_COUNT: usize = MIN_ROW_COUNT + 2_000;

fn create_pool() -> ThreadPool {
    let builder = rayon::ThreadPoolBuilder::new().num_threads(2);
    builder.build().unwrap()
}

/// Counts its reads, and refuses those of released slots.
struct CheckedVectors<'a> {
    vectors: &'a dyn VectorSource,
    readable_slots: &'a SlotSet,
    read_count: &'a AtomicUsize,
}

impl VectorSource for CheckedVectors<'_> {
    fn read_vector(&self, slot: Slot) -> Cow<'_, [f32]> {
        assert!(self.readable_slots.contains(slot), "{slot:?} was released");
        self.read_count.fetch_add(1, Ordering::Relaxed);
        self.vectors.read_vector(slot)
    }
}

/// Builds an index as the engine does. `expire_rows` can remove missing rows before each step of
/// training. Also returns the vectors read for each row.
fn build_index(
    metric: Metric,
    rows: Vec<Vec<f32>>,
    mut expire_rows: impl FnMut(&mut SlotSet),
) -> (Fixture<PartitionIndex>, f32) {
    let mut slots = SlotSet::from_iter(list_slots(0..rows.len() as u32));
    let (mut fixture, pool) = (Fixture::<PartitionIndex>::new(metric, rows), create_pool());
    let (index, read_count) = (&fixture.index, &AtomicUsize::new(0));
    loop {
        let vectors = &CheckedVectors {
            vectors: &fixture.vectors,
            readable_slots: &slots,
            read_count,
        };
        let context = UpdateContext {
            vectors,
            thread_pool: Some(&pool),
        };
        if !index.prepare_build(&slots, context) {
            for slots in Vec::from_iter(slots.iter()).chunks(4_096) {
                index.insert(slots, context);
            }
            assert!(!index.prepare_build(&SlotSet::default(), context));
            while index.maintain(context) || index.train(context) {}
            break;
        }
        expire_rows(&mut slots);
    }
    let reads_per_row = read_count.load(Ordering::Relaxed) as f32 / slots.count_slots() as f32;
    fixture.visible = slots;
    fixture.assert_structure();
    (fixture, reads_per_row)
}

/// Returns rows and queries in topics, of whose 192 dimensions only the first `rank` vary much.
fn generate_long_vectors(rank: usize) -> (Vec<Vec<f32>>, Vec<Vec<f32>>) {
    generate_data(192, ROW_COUNT, |_, vector| {
        scale_vector(&mut vector[rank..], 0.1)
    })
}

fn get_projected_dimension(index: &PartitionIndex) -> Option<usize> {
    let state = &index.generation.lock().state.bulk;
    let router = state.router.as_ref();
    router.map(|router| router.projection.get_output_dimension())
}

#[test]
fn a_build_reads_each_row_three_times_and_keeps_the_recall_under_every_metric() {
    for metric in [Metric::Cosine, Metric::Dot, Metric::L2] {
        let (mut rows, queries) = generate_long_vectors(48);
        for (index, row) in rows.iter_mut().enumerate() {
            scale_vector(row, 1.0 + (index % 7) as f32 / 10.0);
        }
        let (fixture, reads_per_row) = build_index(metric, rows, |_| {});
        assert!(reads_per_row < 3.7, "{metric:?}: {reads_per_row} reads");
        fixture.assert_recall(&queries);
    }
}

#[test]
fn a_flat_spectrum_keeps_all_dimensions_and_its_recall() {
    for (rank, expected_dimension) in [(48, 64), (192, 192)] {
        let (rows, queries) = generate_long_vectors(rank);
        let mut fixture = Fixture::<PartitionIndex>::new(Metric::Cosine, rows);
        insert_stream(
            &mut fixture,
            &list_slots(0..ROW_COUNT as u32),
            &create_pool(),
        );
        let dimension = get_projected_dimension(&fixture.index);
        assert_eq!(dimension, Some(expected_dimension));
        fixture.assert_recall(&queries);
    }
}

#[test]
fn a_build_skips_the_rows_that_expire_between_its_steps() {
    let (rows, queries) = generate_data(32, ROW_COUNT, |_, _| {});
    let (rng, mut step_count) = (&mut StdRng::seed_from_u64(1), 0);
    let (fixture, _) = build_index(Metric::Cosine, rows, |slots| {
        // The number of steps depends on the duration of k-means.
        step_count += 1;
        for _ in 0..2_000 / (step_count * step_count) {
            slots.remove(Slot::from_index(rng.random_range(0..ROW_COUNT)));
        }
    });
    assert!(step_count >= 3);
    fixture.assert_recall(&queries);
}

#[test]
fn a_build_whose_rows_all_expire_leaves_a_usable_index() {
    let (rows, queries) = generate_data(32, ROW_COUNT, |_, _| {});
    let (mut fixture, _) = build_index(Metric::Cosine, rows, SlotSet::clear);
    fixture.insert(&list_slots(0..3_000));
    fixture.assert_structure();
    fixture.assert_recall(&queries);
}

#[test]
fn a_build_handles_copies_near_duplicates_offsets_and_extreme_magnitudes() {
    let rng = &mut StdRng::seed_from_u64(1);
    let (mut rows, mut queries) = generate_data(64, ROW_COUNT, |_, _| {});
    let center = generate_centers(rng, 64, 1).remove(0);
    rows[..4_000].fill(queries[0].clone());
    rows[4_000..8_000].fill_with(|| add_noise(rng, &center, 1e-3));
    queries.extend((0..queries.len() / 2).map(|_| add_noise(rng, &center, 1e-3)));
    scale_vector(&mut rows[8_000], 1e12);
    scale_vector(&mut rows[8_001], 0.0);
    for vector in rows.iter_mut().chain(&mut queries) {
        vector.iter_mut().for_each(|value| *value += 3.0);
    }
    build_index(Metric::L2, rows, |_| {})
        .0
        .assert_recall(&queries);

    let (rows, queries) = generate_data(64, ROW_COUNT, |_, vector| scale_vector(vector, 1e-30));
    build_index(Metric::L2, rows, |_| {})
        .0
        .assert_recall(&queries);

    let (fixture, _) = build_index(Metric::Cosine, vec![center.clone(); ROW_COUNT], |_| {});
    assert_eq!(fixture.search(&center, Some(1.0), None).len(), 10);
}

#[test]
fn a_built_index_survives_a_save_and_a_load() {
    let (rows, queries) = generate_data(32, ROW_COUNT, |_, _| {});
    let (mut fixture, _) = build_index(Metric::Cosine, rows, |_| {});
    let image = MemoryImage::from_index(&fixture.index);
    fixture.index = PartitionIndex::new(32, Metric::Cosine);
    let slots = list_slots(0..ROW_COUNT as u32);
    let loaded_slots = image.load_index(&fixture.index, &slots, &fixture.vectors);
    let loaded_slots = loaded_slots.unwrap();
    let missing_slots = slots.iter().filter(|&&slot| !loaded_slots.contains(slot));
    let missing_slots = Vec::from_iter(missing_slots.copied());
    assert!(missing_slots.len() < ROW_COUNT / 100);
    fixture.insert(&missing_slots);
    fixture.assert_structure();
    fixture.assert_recall(&queries);
}

fn insert_stream(fixture: &mut Fixture<PartitionIndex>, slots: &[Slot], pool: &ThreadPool) {
    for slots in slots.chunks(1_500) {
        let context = UpdateContext {
            thread_pool: Some(pool),
            ..fixture.get_context()
        };
        fixture.index.insert(slots, context);
        fixture.index.maintain(fixture.get_context());
        fixture.visible.extend(slots.iter().copied());
    }
}

#[test]
fn a_stream_with_removals_and_new_topics_is_trained_by_areas_without_a_peak_of_memory() {
    const STREAM_LENGTH: u32 = 90_000;
    for metric in [Metric::Cosine, Metric::Dot] {
        // The last third of the rows lie in other dimensions than the projection has seen.
        let (rows, mut queries) = generate_data(128, STREAM_LENGTH as usize, |index, vector| {
            scale_vector(&mut vector[32..], 0.1);
            vector.rotate_right(usize::from(index >= 60_000) * 64);
            tidegate_kernels::normalize(vector);
        });
        let rng = &mut StdRng::seed_from_u64(1);
        queries.fill_with(|| add_noise(&mut rng.clone(), rows.choose(rng).unwrap(), 0.1));
        let (mut fixture, pool) = (Fixture::<PartitionIndex>::new(metric, rows), create_pool());
        let mut row_bytes = Vec::new();
        for start in (0..STREAM_LENGTH).step_by(3_000) {
            insert_stream(&mut fixture, &list_slots(start..start + 3_000), &pool);
            let removed_slots = list_slots(start / 2..start / 2 + 100);
            fixture.index.remove(&removed_slots, fixture.get_context());
            fixture.hide(&removed_slots);
            fixture.assert_structure();
            row_bytes.push(fixture.index.get_memory_bytes() as f32 / (start + 3_000) as f32);
        }
        let row_bytes = &row_bytes[row_bytes.len() / 2..];
        let mean = row_bytes.iter().sum::<f32>() / row_bytes.len() as f32;
        assert!(
            row_bytes.iter().all(|&bytes| bytes < 1.15 * mean),
            "{row_bytes:?}"
        );
        assert!(get_projected_dimension(&fixture.index).is_some());
        fixture.assert_recall(&queries);
    }
}

#[test]
fn a_stream_of_text_like_rows_leaves_few_entries_in_long_lists() {
    const DIMENSION: usize = 256;
    const STREAM_LENGTH: usize = 120_000;
    const MIN_LONG_LIST_SIZE: usize = 256;
    let rows = TextLikeGenerator::new(DIMENSION, 1).generate_rows(0, STREAM_LENGTH);
    let rows = rows.values.chunks(DIMENSION).map(<[f32]>::to_vec).collect();
    let mut fixture = Fixture::<PartitionIndex>::new(Metric::Cosine, rows);
    let slots = list_slots(0..STREAM_LENGTH as u32);
    insert_stream(&mut fixture, &slots, &create_pool());
    let layer = &fixture.index.generation.lock().state.layers[0];
    let sizes = layer.lists.iter().map(|list| list.get_size());
    let long_entry_count: usize = sizes.filter(|&size| size >= MIN_LONG_LIST_SIZE).sum();
    let share = long_entry_count as f32 / layer.entry_count as f32;
    assert!(share < 0.05, "long lists have {share} of the entries");
}
