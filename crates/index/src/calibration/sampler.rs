//! Measures one query on a view of an index.

use std::cell::OnceCell;

use rand::prelude::*;
use tidegate_filter::Filter;
use tidegate_kernels::{ExactQuery, compute_dot};
use tidegate_store::TableView;

use super::audit::Reference;
use super::curve::{Curve, LEVEL_COUNT, MAX_EFFORT, get_effort, get_level};
use super::queries::SampledQuery;
use super::strata::StratumEfforts;
use super::{MIN_SAMPLED_K, PREFIX_COUNT, SearchClass, get_prefix_length};
use crate::collection::CollectionIndexes;
use crate::partial::PartialIndex;
use crate::read::search::Structure;
use crate::read::top_hits::{Difficulty, Neighbor, TopHits, is_match};

/// Most slots of a table can be unused after many deletes.
const MAX_DRAW_COUNT: usize = 10_000;

/// The least weight of the second row of a mixture, relative to the first.
const MIN_MIXTURE_WEIGHT: f32 = 0.7;

/// A reference search has at least this many times the effort that its stratum requires.
const STRATUM_REFERENCE_RATIO: f32 = 3.0;
/// The same for a graph, whose recall rises more slowly. Beyond the highest effort, its reference is exact.
const GRAPH_REFERENCE_RATIO: f32 = 16.0;

/// What one query says about the index.
pub(super) struct Measurement {
    pub reference: Reference,
    /// The recall of each prefix of the hits of the reference.
    pub curves: [Curve; PREFIX_COUNT],
    /// What the first attempt of a real search would show, for all hits and for the first 10.
    pub difficulties: [Difficulty; 2],
    /// The effort that the strata and the groups require of that search.
    pub required_effort: f32,
    /// Whether too few samples are like it to justify a low effort.
    pub is_outlier: bool,
}

/// An index in an open view.
#[derive(Clone, Copy)]
pub(super) struct Sampler<'a> {
    pub table: TableView<'a>,
    pub indexes: &'a CollectionIndexes,
    pub partial: Option<&'a PartialIndex>,
    pub class: SearchClass,
    /// The rows in the main structure.
    pub row_count: usize,
}

impl Sampler<'_> {
    /// Returns the filter that every row of the index passes.
    pub fn get_index_filter(&self) -> Option<&Filter> {
        self.partial.map(|partial| &*partial.filter)
    }

    /// Returns the index, for a search whose filter keeps `match_fraction` of its rows.
    pub fn get_structure(&self, match_fraction: f32) -> Structure<'_> {
        match self.partial {
            Some(partial) => Structure::Partial(partial, match_fraction),
            None => Structure::Full(None, match_fraction),
        }
    }

    /// Returns a search for the neighbors of a random row of the table. Queries of a partial index can
    /// come from anywhere, and those from outside are the hardest.
    pub fn draw_row(&self, rng: &mut impl Rng) -> Option<SampledQuery> {
        let slot_count = self.table.get_slot_count();
        (0..MAX_DRAW_COUNT.min(slot_count as usize)).find_map(|_| {
            let slot = rng.random_range(0..slot_count);
            Some(SampledQuery {
                vector: self.table.get_vector(slot)?.into(),
                k: self.class.get_sampled_k(MIN_SAMPLED_K),
                is_small_k: false,
                filter: None,
                match_fraction: 1.0,
                excluded_slot: Some(slot),
                held_out_slot: Some(slot),
            })
        })
    }

    /// Returns a search in a direction between two random rows, with the norm of the first.
    ///
    /// Returns `None` for a graph. It can miss the second row at any effort, so its mixtures would
    /// turn ordinary searches with a small `k` into exact scans.
    pub fn draw_mixture(&self, rng: &mut impl Rng) -> Option<SampledQuery> {
        if self.get_structure(1.0).is_graph(self.indexes) {
            return None;
        }
        let (first, second) = (self.draw_row(rng)?, self.draw_row(rng)?);
        let compute_norm = |vector: &[f32]| compute_dot(vector, vector).sqrt();
        let norm = compute_norm(&first.vector);
        let weight =
            rng.random_range(MIN_MIXTURE_WEIGHT..1.0) * norm / compute_norm(&second.vector);
        let pairs = first.vector.iter().zip(&second.vector);
        let mut vector: Box<[f32]> = pairs.map(|(value, other)| value + weight * other).collect();
        let factor = norm / compute_norm(&vector);
        vector.iter_mut().for_each(|value| *value *= factor);
        factor.is_normal().then_some(SampledQuery {
            vector,
            is_small_k: true,
            excluded_slot: None,
            held_out_slot: None,
            ..first
        })
    }

    /// Returns the result of a search with at least `reference_effort`, and the recalls against it.
    pub fn measure_query(
        &self,
        sample: SampledQuery,
        [current_effort, reference_effort]: [f32; 2],
        stratum_efforts: &StratumEfforts,
    ) -> Measurement {
        let SampledQuery {
            k,
            is_small_k,
            excluded_slot,
            match_fraction,
            ..
        } = sample;
        let structure = self.get_structure(match_fraction);
        let (table, filter) = (self.table, self.get_index_filter());
        let mut tail = (self.indexes.vectors.backlog).copy_tail(table.get_timestamp());
        tail.retain(|&slot| filter.is_none_or(|filter| is_match(table, slot, filter)));
        let metric = table.get_collection().settings.metric;
        let query = ExactQuery::new(metric, &sample.vector);
        let results = [const { OnceCell::new() }; LEVEL_COUNT + 1];
        let search = |level: usize| -> &([Difficulty; 2], Vec<Neighbor>) {
            results[level].get_or_init(|| {
                let mut hits = TopHits::new(sample.create_criteria(table, &query));
                hits.held_out_slot = sample.held_out_slot;
                if level == LEVEL_COUNT {
                    // On this thread, so that the scan counts towards the CPU share of calibration.
                    (0..table.get_slot_count()).for_each(|slot| hits.submit(slot));
                } else {
                    structure.search(self.indexes, &tail, get_effort(level as f32), &mut hits);
                }
                (
                    [hits.compute_difficulty(), hits.compute_top_10_difficulty()],
                    hits.into_neighbors(),
                )
            })
        };
        let get_distance = |level: usize, rank: usize| {
            (search(level).1.get(rank - 1)).map_or(f64::INFINITY, |hit| hit.distance)
        };
        let mut reference_level = get_level(reference_effort).ceil() as usize;
        let initial_effort = current_effort.max(stratum_efforts.get_initial_effort(is_small_k));
        let difficulties @ [difficulty, top_10_difficulty] =
            search(get_level(initial_effort).round() as usize).0;
        let group_effort = stratum_efforts.find_group_effort(is_small_k, top_10_difficulty);
        let uncovered_effort = structure.get_uncovered_effort(self.indexes, current_effort);
        let required_effort = (stratum_efforts.get_required_effort(is_small_k, difficulty))
            .max(group_effort.unwrap_or(uncovered_effort))
            .max(initial_effort);
        let is_outlier = group_effort.is_none() || stratum_efforts.is_outlier(difficulty);
        // The audit checks the first references, but hardly notices those of a rare kind of search.
        if stratum_efforts.coverage.is_some() {
            let graph_effort = GRAPH_REFERENCE_RATIO * required_effort;
            reference_level = reference_level.max(match structure.is_graph(self.indexes) {
                true if is_outlier || graph_effort > MAX_EFFORT => LEVEL_COUNT,
                true => get_level(graph_effort) as usize,
                false => get_level(STRATUM_REFERENCE_RATIO * required_effort) as usize,
            });
        }
        let hits = &search(reference_level).1;
        // Rows in the tail are always found, and say nothing about the main structure.
        let miss_weight = 1.0 + tail.len() as f64 / self.row_count as f64;
        let ranks: [_; PREFIX_COUNT] = std::array::from_fn(|prefix| get_prefix_length(prefix, k));
        let curves = ranks.map(|rank| {
            let distance_bound = get_distance(reference_level, rank);
            Curve::measure(current_effort, reference_level, |effort| {
                // A row as near as the last hit counts, whichever of several ties it is.
                let found_count = search(get_level(effort).round() as usize)
                    .1
                    .partition_point(|hit| hit.distance <= distance_bound);
                1.0 - miss_weight * hits.len().min(rank).saturating_sub(found_count) as f64
                    / rank as f64
            })
        });
        let reference = Reference {
            distance_bounds: ranks.map(|rank| get_distance(reference_level, rank)),
            known_slots: (hits.iter().map(|hit| hit.slot).chain(excluded_slot)).collect(),
            query,
            k,
            filter: sample.filter,
            timestamp: table.get_timestamp(),
        };
        Measurement {
            reference,
            curves,
            difficulties,
            required_effort,
            is_outlier,
        }
    }
}
