//! The results against which a round measures recall.
//!
//! An exact pass costs as much as 60 searches for each query on 3M rows, which allows too few
//! samples for a narrow margin. So on a large collection a search with much more effort stands in
//! for it. An *audit* then passes over a random part of the rows, and counts those that this
//! *reference search* missed. That corrects the recall without bias, even for rows that the index
//! has lost.

use rand::prelude::*;
use tidegate_store::TableView;

use super::PROMISED_K;
use super::ground_truth::find_true_neighbors;
use super::ladder::{MAX_EFFORT, RecallSample, compute_audit_penalty};
use crate::read::top_hits::{Criteria, TopHits};
use crate::slot_set::SlotSet;
use crate::vector_index::Reranker;

/// An exact pass with more multiplications than this takes over half a second.
const MAX_EXACT_PASS_PRODUCTS: usize = 1 << 35;
/// A pass over more vector bytes than this may read them from disk.
const MAX_EXACT_PASS_BYTES: usize = 1 << 30;
/// The effort of a reference search over the calibrated one.
const REFERENCE_EFFORT_RATIO: f32 = 8.0;
/// A reference search is repeated with more effort if its misses, with the margin for their error,
/// take more than this from the recall. Otherwise they could keep every effort from passing.
const MAX_AUDIT_PENALTY: f64 = 0.02;
const RETRY_EFFORT_RATIO: f32 = 4.0;
/// The audit compares as many pairs as an exact pass for this many queries, so that one miss weighs
/// little. It reads a share of the rows within these limits, in runs of consecutive slots.
const AUDITED_QUERY_COUNT: f64 = 32.0;
const MIN_AUDITED_FRACTION: f64 = 1.0 / 16.0;
const MAX_AUDITED_FRACTION: f64 = 1.0 / 4.0;
const AUDIT_RUN_LENGTH: u32 = 64;

/// What the searches for one query are compared with.
#[derive(Clone, Copy)]
pub(super) struct Reference {
    /// The distance of the last hit.
    pub distance_bound: f32,
    /// An estimate of the share of the true neighbors that are not among the hits.
    pub missed_fraction: f64,
}

/// The queries of one round, and the rows among which they search.
pub(super) struct Sample<'a> {
    pub table: TableView<'a>,
    pub slots: &'a SlotSet,
    pub queries: &'a [Criteria<'a>],
    /// Searches the index with an effort.
    pub search: &'a dyn Fn(f32, &mut TopHits<'_>),
    pub is_cancelled: &'a dyn Fn() -> bool,
}

impl Sample<'_> {
    /// Returns the reference of each query, or `None` if cancelled. `effort` is the calibrated one.
    pub fn find_references(&self, effort: f32, rng: &mut impl Rng) -> Option<Vec<Reference>> {
        let value_count = self.slots.count_slots() * self.table.get_collection().settings.dimension;
        let is_exact_pass_cheap = value_count * size_of::<f32>() <= MAX_EXACT_PASS_BYTES
            && value_count * self.queries.len() <= MAX_EXACT_PASS_PRODUCTS;
        let mut effort = REFERENCE_EFFORT_RATIO * effort.max(1.0);
        while !is_exact_pass_cheap && effort <= 2.0 * MAX_EFFORT {
            let references = self.audit_searches(effort.min(MAX_EFFORT), rng)?;
            let mut samples = [RecallSample::default(); 2];
            for (query, reference) in self.queries.iter().zip(&references) {
                let is_real_query = query.excluded_slot.is_none();
                samples[usize::from(is_real_query)].add_recall(1.0, reference.missed_fraction);
            }
            if compute_audit_penalty(samples) <= MAX_AUDIT_PENALTY {
                return Some(references);
            }
            effort *= RETRY_EFFORT_RATIO;
        }
        let mut searches: Vec<_> = self.queries.iter().copied().map(TopHits::new).collect();
        find_true_neighbors(self.table, self.slots, &mut searches, self.is_cancelled).then(|| {
            let references = searches.iter().map(|hits| Reference {
                distance_bound: hits.get_distance_bound(),
                missed_fraction: 0.0,
            });
            references.collect()
        })
    }

    /// Returns the references that searches with `effort` give, or `None` if cancelled.
    fn audit_searches(&self, effort: f32, rng: &mut impl Rng) -> Option<Vec<Reference>> {
        let mut searches = Vec::new();
        for &criteria in self.queries {
            if (self.is_cancelled)() {
                return None;
            }
            let mut hits = TopHits::new(criteria);
            (self.search)(effort, &mut hits);
            searches.push(hits);
        }
        let audited_fraction = (AUDITED_QUERY_COUNT / self.queries.len() as f64)
            .clamp(MIN_AUDITED_FRACTION, MAX_AUDITED_FRACTION);
        let is_audited: Vec<bool> = (0..=self.table.get_slot_count() / AUDIT_RUN_LENGTH)
            .map(|_| rng.random_bool(audited_fraction))
            .collect();
        let slots = self.slots.iter();
        let slots = slots.filter(|slot| is_audited[(slot / AUDIT_RUN_LENGTH) as usize]);
        let unaudited: Vec<_> = searches
            .iter()
            .map(|hits| (hits.get_distance_bound(), hits.count_seen_slots()))
            .collect();
        find_true_neighbors(
            self.table,
            &slots.collect(),
            &mut searches,
            self.is_cancelled,
        )
        .then_some(())?;
        let references = searches.iter().zip(unaudited);
        let references = references.map(|(hits, (distance_bound, seen_count))| Reference {
            distance_bound,
            missed_fraction: (hits.count_seen_slots() - seen_count) as f64
                / (audited_fraction * PROMISED_K as f64),
        });
        Some(references.collect())
    }
}

#[cfg(test)]
mod tests {
    use tidegate_core::command::{Operation, Upsert, Write};
    use tidegate_core::{CollectionSettings, Command, Metric, Timestamp};
    use tidegate_dataset::Generator;
    use tidegate_kernels::ExactQuery;
    use tidegate_store::Store;

    use super::*;

    #[test]
    fn an_audit_measures_the_neighbors_that_an_index_has_lost() {
        let (dimension, metric, generator) = (8, Metric::L2, Generator::new(8, 1));
        let rows = generator.generate_rows(0, 6_400);
        let ids: Vec<String> = (0..6_400).map(|row| row.to_string()).collect();
        let upserts =
            (ids.iter().enumerate()).map(|(row, id)| Upsert::new(id, rows.get_row(row), "{}"));
        let operations = [
            Operation::CreateCollection(CollectionSettings { dimension, metric }),
            Operation::Write(Write {
                upserts: upserts.collect(),
                deletes: Default::default(),
            }),
        ];
        let commands = operations.map(|operation| {
            Command {
                request_id: None,
                collection: "rows",
                operation,
            }
            .encode()
        });
        let (store, mut writer) = Store::open_in_memory();
        let results = writer.apply_batch(Timestamp::from_unix_millis(1), &commands);
        assert!(results.iter().all(Result::is_ok), "{results:?}");
        let snapshot = store.pin_latest();
        let table = snapshot.find_table("rows").unwrap();

        let vectors = generator.generate_rows(1 << 30, 50);
        let vectors: Vec<_> = (0..50)
            .map(|row| ExactQuery::new(metric, vectors.get_row(row)))
            .collect();
        let queries = vectors.iter().map(|query| Criteria {
            table,
            query,
            k: PROMISED_K,
            filter: None,
            excluded_slot: None,
        });
        let (queries, slots): (Vec<_>, SlotSet) = (queries.collect(), table.scan_slots().collect());
        let rng = &mut StdRng::seed_from_u64(1);
        // A lost row counts if it beats the last hit, which is farther than the true last neighbor.
        for (lost_period, expected) in [(u32::MAX, 0.0..=0.0), (10, 0.08..=0.14)] {
            let indexed: Vec<u32> = slots
                .iter()
                .filter(|slot| (slot + 1) % lost_period != 0)
                .collect();
            let sample = Sample {
                table,
                slots: &slots,
                queries: &queries,
                search: &|_, hits| hits.rerank(&indexed),
                is_cancelled: &|| false,
            };
            let references = (0..40).flat_map(|_| sample.audit_searches(1.0, rng).unwrap());
            let mean = references.map(|other| other.missed_fraction).sum::<f64>() / 2_000.0;
            assert!(expected.contains(&mean), "missed fraction is {mean}");
        }
    }
}
