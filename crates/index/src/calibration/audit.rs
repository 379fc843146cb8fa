//! Estimates the share of the true neighbors that reference searches miss.
//!
//! An exact answer costs as much as 60 searches on 3M rows, so a *reference search* with much more
//! work stands in for it. Each step of the audit compares one block of rows with the recent
//! references, and counts the rows that they should have returned. That corrects the recall without
//! bias, even for rows that the index has lost.

use tidegate_core::{Metric, Timestamp};
use tidegate_filter::Filter;
use tidegate_kernels::{
    ExactQuery, MIN_ACCURATE_SQUARED_NORM, compute_dot, compute_dot_matrix, normalize,
};
use tidegate_store::{Slot, TableView};

use super::queries::{MAX_TOTAL_FILTER_BYTES, SampledQuery, count_filter_bytes};
use crate::read::top_hits::{Neighbor, is_match};

/// Misses are counted for two *prefixes* of the hits: all of them, and the best one.
const PREFIX_COUNT: usize = 2;
/// An estimate needs comparisons that are worth this many exact answers.
const MIN_EXPOSURE: f64 = 8.0;
/// The vectors that one step reads.
const BLOCK_BYTES: usize = 128 << 10;
/// One reference is kept for this many bytes of vectors, so each meets a quarter of the rows, or
/// fewer beyond the maximum count.
const TABLE_BYTES_PER_REFERENCE: usize = 4 * BLOCK_BYTES;
const MAX_REFERENCE_COUNT: usize = 512;
/// Old comparisons fade, so that they weigh at most this many exact answers.
const MAX_EXPOSURE: f64 = 256.0;
/// Bounds the rounding error of an estimate, relative to the squared norms of the two vectors.
const RELATIVE_ERROR: f32 = 1e-5;
/// The golden ratio's fraction. Stepping by it spreads any run of blocks evenly over the table.
const POSITION_STEP: f64 = 0.618_033_988_749_895;

/// The result of a reference search.
pub(super) struct Reference {
    pub query: ExactQuery,
    pub k: usize,
    pub filter: Option<Filter>,
    /// The timestamp of the view that it searched.
    pub timestamp: Timestamp,
    /// The distance of the last hit of each prefix.
    pub distance_bounds: [f64; PREFIX_COUNT],
    /// The hits, and the row that was left out.
    pub known_slots: Vec<Slot>,
}

impl Reference {
    /// Describes the search for `query` on `table` that returned `hits`, which must not be empty.
    pub fn new(table: TableView<'_>, query: SampledQuery, hits: &[Neighbor]) -> Self {
        Self {
            query: ExactQuery::new(table.get_collection().settings.metric, &query.vector),
            k: query.k,
            filter: query.filter,
            timestamp: table.get_timestamp(),
            distance_bounds: [hits[hits.len() - 1].distance, hits[0].distance],
            known_slots: hits
                .iter()
                .map(|hit| hit.slot)
                .chain(query.excluded_slot)
                .collect(),
        }
    }
}

#[derive(Default)]
pub(super) struct Audit {
    references: Vec<Reference>,
    /// The size of the filter of each reference.
    filter_bytes: Vec<usize>,
    /// The result of [`Self::prepare_vector`] for each reference.
    vectors: Vec<f32>,
    squared_norms: Vec<f32>,
    /// Far from the origin, the expansion of a Euclidean distance into dot products loses precision.
    center: Vec<f32>,
    added_count: usize,
    /// Where the last block began, as a share of the slots.
    position: f64,
    /// The compared pairs of a reference and a row, in units of one exact answer.
    exposure: f64,
    /// For each prefix, a missed row adds `1 / length` to the first sum, and its square to the second.
    miss_sums: [[f64; 2]; PREFIX_COUNT],
}

impl Audit {
    /// Returns the share of the neighbors, or of the best ones, that references lack, less one standard error.
    pub fn estimate_missed_share(&self, is_best_hit: bool) -> f64 {
        let [sum, sum_of_squares] = self.miss_sums[usize::from(is_best_hit)];
        (sum - sum_of_squares.sqrt()).max(0.0) / self.exposure.max(MIN_EXPOSURE)
    }

    /// Multiplies the weight of all comparisons so far by `factor`.
    fn scale_weight(&mut self, factor: f64) {
        self.exposure *= factor;
        self.miss_sums
            .iter_mut()
            .flatten()
            .for_each(|sum| *sum *= factor);
    }

    /// Adds `reference`, in place of an old one if there are enough for the size of `table`.
    pub fn add_reference(&mut self, table: TableView<'_>, reference: Reference) {
        let mut vector = reference.query.get_vector().to_vec();
        if self.center.is_empty() {
            self.center.clone_from(&vector);
        }
        let squared_norm = self.prepare_vector(table, &mut vector);
        let table_bytes = table.get_slot_count() as usize * size_of_val(&vector[..]);
        let max_count = (table_bytes / TABLE_BYTES_PER_REFERENCE).clamp(1, MAX_REFERENCE_COUNT);
        while self.filter_bytes.iter().sum::<usize>() > MAX_TOTAL_FILTER_BYTES {
            self.references.remove(0);
            self.filter_bytes.remove(0);
            self.squared_norms.remove(0);
            self.vectors.drain(..vector.len());
        }
        let filter_bytes = count_filter_bytes(reference.filter.as_ref());
        if self.references.len() < max_count {
            self.filter_bytes.push(filter_bytes);
            self.references.push(reference);
            self.vectors.extend(vector);
            self.squared_norms.push(squared_norm);
        } else {
            let index = self.added_count % self.references.len();
            self.references[index] = reference;
            self.filter_bytes[index] = filter_bytes;
            self.vectors[index * vector.len()..][..vector.len()].copy_from_slice(&vector);
            self.squared_norms[index] = squared_norm;
        }
        self.added_count += 1;
    }

    /// Normalizes or centers `vector` for the matrix product, and returns its squared norm.
    fn prepare_vector(&self, table: TableView<'_>, vector: &mut [f32]) -> f32 {
        match table.get_collection().settings.metric {
            Metric::Cosine => normalize(vector),
            Metric::L2 => vector
                .iter_mut()
                .zip(&self.center)
                .for_each(|(value, offset)| *value -= offset),
            Metric::Dot => {}
        }
        compute_dot(vector, vector)
    }

    /// Compares the references with the rows of the next block that pass `filter`.
    pub fn audit_block(&mut self, table: TableView<'_>, filter: Option<&Filter>) {
        let settings = table.get_collection().settings;
        let slot_count = table.get_slot_count() as usize;
        let length = (BLOCK_BYTES / size_of::<f32>() / settings.dimension).min(slot_count);
        self.position = (self.position + POSITION_STEP).fract();
        let start = (self.position * slot_count as f64) as usize;
        let slots = (start..start + length).map(|slot| Slot::from_index(slot % slot_count));
        let slots = Vec::from_iter(slots);

        let (mut rows, mut vectors, mut timestamps) = (Vec::new(), Vec::new(), Vec::new());
        for (vector, &slot) in table.read_vectors(&slots).zip(&slots) {
            let Some((vector, lifetime)) = vector.zip(table.get_lifetime(slot)) else {
                continue;
            };
            timestamps.push(lifetime.commit_timestamp);
            if filter.is_none_or(|filter| is_match(table, slot, filter)) {
                let start = vectors.len();
                vectors.extend_from_slice(&vector);
                let squared_norm = self.prepare_vector(table, &mut vectors[start..]);
                rows.push((slot, vector, lifetime.commit_timestamp, squared_norm));
            }
        }
        let mut dots = vec![0.0; self.references.len() * rows.len()];
        compute_dot_matrix(settings.dimension, &self.vectors, &vectors, &mut dots);

        // A lower bound of the distance is norm_weight * (|query|² + |row|²) - dot_weight * dot.
        let (norm_weight, dot_weight) = match settings.metric {
            Metric::L2 => (1.0 - RELATIVE_ERROR, 2.0),
            Metric::Cosine | Metric::Dot => (-RELATIVE_ERROR, 1.0),
        };
        let row_terms: Vec<f32> = rows.iter().map(|row| norm_weight * row.3).collect();
        timestamps.sort_unstable();
        for (index, reference) in self.references.iter().enumerate() {
            // A reference cannot have missed a later row.
            let compared_count = timestamps.partition_point(|&other| other <= reference.timestamp);
            self.exposure += compared_count as f64 / table.get_row_count().max(1) as f64;
            // The last term admits the rows whose estimates have underflowed.
            let limit = reference.distance_bounds[0] as f32
                - norm_weight * self.squared_norms[index]
                + MIN_ACCURATE_SQUARED_NORM;
            let may_beat_bound = dots[index * rows.len()..]
                .iter()
                .zip(&row_terms)
                .map(|(dot, row_term)| row_term - dot_weight * dot < limit);
            if may_beat_bound.clone().fold(false, |any, next| any | next) {
                let misses = rows.iter().zip(may_beat_bound).filter(|pair| {
                    let (&(slot, ref vector, timestamp, _), may_beat_bound) = *pair;
                    may_beat_bound
                        && timestamp <= reference.timestamp
                        && !reference.known_slots.contains(&slot)
                        && reference.query.compute_precise_distance(vector)
                            < reference.distance_bounds[0]
                        && reference
                            .filter
                            .as_ref()
                            .is_none_or(|filter| is_match(table, slot, filter))
                });
                let distances = Vec::from_iter(
                    misses.map(|(row, _)| reference.query.compute_precise_distance(&row.1)),
                );
                for (prefix, [sum, sum_of_squares]) in self.miss_sums.iter_mut().enumerate() {
                    let length = [reference.k, 1][prefix];
                    let is_missed =
                        |distance: &&f64| **distance < reference.distance_bounds[prefix];
                    let missed_count = distances.iter().filter(is_missed).take(length).count();
                    *sum += missed_count as f64 / length as f64;
                    *sum_of_squares += missed_count as f64 / (length as f64).powi(2);
                }
            }
        }
        self.scale_weight((MAX_EXPOSURE / self.exposure).min(1.0));
    }
}

#[cfg(test)]
mod tests {
    use tidegate_core::command::{Operation, Upsert, Write};
    use tidegate_core::{CollectionSettings, Command};
    use tidegate_dataset::Generator;
    use tidegate_store::Store;

    use super::*;
    use crate::read::top_hits::{Criteria, TopHits};
    use crate::vector_index::Reranker;

    #[test]
    fn an_audit_measures_the_neighbors_that_an_index_has_lost() {
        let (dimension, metric, generator) = (32, Metric::L2, Generator::new(32, 1));
        let (store, mut writer) = Store::open_in_memory();
        let mut apply = |millis: u64, operation: Operation<'_>| {
            let command = Command {
                request_id: None,
                collection: "rows",
                operation,
            };
            let timestamp = Timestamp::from_unix_millis(millis);
            let results = writer.apply_batch(timestamp, &[command.encode()]);
            assert!(results.iter().all(Result::is_ok), "{results:?}");
            store.pin_latest()
        };
        let settings = CollectionSettings::new(dimension, metric);
        apply(1, Operation::from_settings(settings));
        let rows = generator.generate_rows(0, 10_000);
        let ids: Vec<String> = (0..10_000).map(|row| row.to_string()).collect();
        let [searched, audited] = [(2, 0..9_000), (3, 9_000..10_000)].map(|(millis, range)| {
            let upserts = range.map(|row| Upsert::new(&ids[row], rows.get_row(row), "{}"));
            let write = Write {
                upserts: upserts.collect(),
                deletes: Default::default(),
            };
            apply(millis, Operation::from_write(write))
        });
        let table = searched.find_table("rows").unwrap();

        let queries = generator.generate_rows(1 << 30, 400);
        // A lost row counts if it beats the last hit, which is farther than the true last neighbor.
        for (lost_period, expected) in [(u32::MAX, 0.0..=0.0), (10, 0.08..=0.14)] {
            let slots = table.scan_slots();
            let indexed: Vec<Slot> = slots
                .filter(|slot| (slot.0 + 1) % lost_period != 0)
                .collect();
            let mut audit = Audit::default();
            for vector in queries.values.chunks(dimension) {
                let query = ExactQuery::new(metric, vector);
                let mut hits = TopHits::new(Criteria {
                    table,
                    query: &query,
                    k: 10,
                    filter: None,
                    excluded_slot: None,
                });
                hits.rerank(&indexed);
                let reference = Reference {
                    k: 10,
                    filter: None,
                    timestamp: table.get_timestamp(),
                    distance_bounds: [hits.get_precise_distance_bound(); PREFIX_COUNT],
                    known_slots: hits.into_neighbors().iter().map(|hit| hit.slot).collect(),
                    query,
                };
                audit.add_reference(table, reference);
                (0..3).for_each(|_| audit.audit_block(audited.find_table("rows").unwrap(), None));
            }
            let mean = audit.estimate_missed_share(false);
            assert!(expected.contains(&mean), "the miss rate is {mean}");
        }
    }
}
