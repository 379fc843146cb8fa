//! Makes queries of the hard kinds from stored rows, so that a model knows them before users send any.
//!
//! A model of stored rows alone has a recall of 0.5 under a filter that rejects the query's own topic.

use std::ops::Range;

use rand::prelude::*;
use tidegate_core::Metric;
use tidegate_kernels::normalize;
use tidegate_store::Slot;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::queries::{Origin, SampledQuery};
use super::trace::SampledIndex;
use super::{MAX_SAMPLED_K, MIN_SAMPLED_K};
use crate::read::top_hits::Neighbor;
use crate::stopping::FixedWork;

/// The relative frequency of each origin.
const ORIGIN_WEIGHTS: [(Origin, u32); 6] = [
    (Origin::StoredRow, 6),
    (Origin::NoisyRow, 4),
    (Origin::OffTopic, 2),
    (Origin::Mixture, 5),
    (Origin::IsolatedRow, 2),
    (Origin::HiddenTopic, 2),
];
const LARGE_K_PROBABILITY: f64 = 0.12;
const RANDOM_FILTER_PROBABILITY: f64 = 0.15;
const MATCH_FRACTIONS: Range<f64> = 0.03..0.7;
/// The length of the noise, over the longest distance to a few random rows.
const NOISE_LENGTHS: Range<f64> = 0.05..1.2;
const OFF_TOPIC_NOISE_LENGTHS: Range<f64> = 1.5..12.0;
const HIDDEN_TOPIC_NOISE_LENGTHS: Range<f64> = 0.1..0.6;
const DISTANCE_SAMPLE_COUNT: usize = 4;
const KEPT_NORM_PROBABILITY: f64 = 0.75;
/// The weight of each further row of a mixture, relative to the first.
const MIXTURE_WEIGHTS: Range<f64> = 0.5..1.4;
/// An isolated row is the one with the most distant neighbors among this many.
const ISOLATION_CANDIDATE_COUNT: usize = 24;
const HIDDEN_ROW_COUNTS: Range<f64> = 20.0..1_000.0;

/// A synthetic filter, which needs no attributes.
#[derive(Clone)]
pub(crate) struct RowMask {
    /// Rows that fail, in order.
    hidden_slots: Vec<Slot>,
    /// The share of the other rows that pass.
    match_fraction: f64,
    seed: u64,
}

impl RowMask {
    /// Returns whether `slot` passes.
    pub fn contains(&self, slot: Slot) -> bool {
        let hash = xxh3_64_with_seed(&slot.0.to_le_bytes(), self.seed);
        hash as f64 <= self.match_fraction * u64::MAX as f64
            && self.hidden_slots.binary_search(&slot).is_err()
    }
}

/// Returns a random search of `index`, or `None` if the drawn rows give no valid query.
pub(crate) fn draw_query(index: &dyn SampledIndex, rng: &mut SmallRng) -> Option<SampledQuery> {
    let origin = ORIGIN_WEIGHTS.choose_weighted(rng, |pair| pair.1).ok()?.0;
    let mut query = draw_stored_row(index, rng)?;
    let mut hidden_slots = Vec::new();
    match origin {
        Origin::Real | Origin::StoredRow => {}
        Origin::NoisyRow => {
            add_noise(index, &mut query, NOISE_LENGTHS, rng)?;
            if rng.random() {
                include_source_row(&mut query);
            }
        }
        Origin::OffTopic => add_noise(index, &mut query, OFF_TOPIC_NOISE_LENGTHS, rng)?,
        Origin::Mixture => {
            let extra_count = *[1, 1, 1, 2, 3].choose(rng)?;
            mix_rows(index, &mut query, extra_count, rng)?;
        }
        Origin::IsolatedRow => {
            query = draw_isolated_row(index, rng)?;
            mix_rows(index, &mut query, 1, rng)?;
        }
        Origin::HiddenTopic => {
            let count = draw_log_uniform(HIDDEN_ROW_COUNTS, rng) as usize;
            query.k = count.min(index.get_row_count() / 4 + 1);
            let neighbors = index.search(&query, &mut FixedWork(2.0), &[]);
            hidden_slots.extend(neighbors.iter().map(|hit| hit.slot));
            hidden_slots.sort_unstable();
            add_noise(index, &mut query, HIDDEN_TOPIC_NOISE_LENGTHS, rng)?;
        }
    }
    query.origin = origin;
    query.k = match rng.random_bool(LARGE_K_PROBABILITY) {
        true => *[MAX_SAMPLED_K / 3, MAX_SAMPLED_K].choose(rng)?,
        false => MIN_SAMPLED_K,
    };
    let match_fraction = match rng.random_bool(RANDOM_FILTER_PROBABILITY) {
        true => draw_log_uniform(MATCH_FRACTIONS, rng),
        false => 1.0,
    };
    query.match_fraction = match_fraction as f32;
    query.mask = (match_fraction < 1.0 || !hidden_slots.is_empty()).then(|| RowMask {
        hidden_slots,
        match_fraction,
        seed: rng.random(),
    });
    let norm = compute_norm(query.vector.iter().copied());
    (origin == Origin::StoredRow || norm > 0.0 && (norm.powi(2) as f32).is_finite())
        .then_some(query)
}

/// Returns a distance bound that leaves some or none of `neighbors`, or `None` if they all tie.
pub(super) fn draw_distance_bound(neighbors: &[Neighbor], rng: &mut SmallRng) -> Option<f64> {
    let (best, last) = (neighbors.first()?.distance, neighbors.last()?.distance);
    let bound = best + rng.random_range(-0.5..1.0) * (last - best);
    // A Euclidean distance is never negative.
    (best < last).then_some(if best >= 0.0 { bound.abs() } else { bound })
}

fn draw_log_uniform(range: Range<f64>, rng: &mut SmallRng) -> f64 {
    rng.random_range(range.start.ln()..range.end.ln()).exp()
}

/// Returns the norm of `values`, even if their squares underflow in float32.
fn compute_norm(values: impl Iterator<Item = f32>) -> f64 {
    values
        .map(|value| f64::from(value).powi(2))
        .sum::<f64>()
        .sqrt()
}

/// Returns a search for the neighbors of a random row, which stands in for a new query.
fn draw_stored_row(index: &dyn SampledIndex, rng: &mut SmallRng) -> Option<SampledQuery> {
    let (slot, mut vector) = index.draw_row(rng)?;
    if index.get_metric() == Metric::Cosine {
        normalize(&mut vector);
    }
    Some(SampledQuery {
        vector: vector.into(),
        k: MIN_SAMPLED_K,
        match_fraction: 1.0,
        excluded_slot: Some(slot),
        origin: Origin::StoredRow,
        ..SampledQuery::default()
    })
}

fn draw_isolated_row(index: &dyn SampledIndex, rng: &mut SmallRng) -> Option<SampledQuery> {
    let candidates = (0..ISOLATION_CANDIDATE_COUNT).filter_map(|_| {
        let query = draw_stored_row(index, rng)?;
        let neighbor = index.search(&query, &mut FixedWork(1.0), &[]).pop()?;
        Some((neighbor.distance, query))
    });
    Some(
        candidates
            .max_by(|left, right| left.0.total_cmp(&right.0))?
            .1,
    )
}

/// Lets `query` find the row that it was made of.
fn include_source_row(query: &mut SampledQuery) {
    query.source_slots.extend(query.excluded_slot.take());
}

fn add_noise(
    index: &dyn SampledIndex,
    query: &mut SampledQuery,
    lengths: Range<f64>,
    rng: &mut SmallRng,
) -> Option<()> {
    // One other row may be a near-duplicate.
    let distances = (0..DISTANCE_SAMPLE_COUNT).filter_map(|_| {
        let other = draw_stored_row(index, rng)?.vector;
        Some(compute_norm(
            query.vector.iter().zip(&other).map(|(a, b)| a - b),
        ))
    });
    let distance = distances.reduce(f64::max)?;
    let width =
        draw_log_uniform(lengths, rng) * distance * (12.0 / query.vector.len() as f64).sqrt();
    let norm = compute_norm(query.vector.iter().copied());
    for value in &mut query.vector {
        *value += width as f32 * (rng.random::<f32>() - 0.5);
    }
    if rng.random_bool(KEPT_NORM_PROBABILITY) {
        set_norm(&mut query.vector, norm);
    }
    Some(())
}

/// Adds `extra_count` random rows to `query`. The result is their sum or mean, or has the first norm.
fn mix_rows(
    index: &dyn SampledIndex,
    query: &mut SampledQuery,
    extra_count: usize,
    rng: &mut SmallRng,
) -> Option<()> {
    include_source_row(query);
    let (first_norm, mut weight_sum) = (compute_norm(query.vector.iter().copied()), 1.0);
    for _ in 0..extra_count {
        let other = draw_stored_row(index, rng)?;
        let weight = draw_log_uniform(MIXTURE_WEIGHTS, rng);
        for (value, other) in query.vector.iter_mut().zip(&other.vector) {
            *value += weight as f32 * other;
        }
        weight_sum += weight;
        query.source_slots.extend(other.excluded_slot);
    }
    let norm = compute_norm(query.vector.iter().copied());
    set_norm(
        &mut query.vector,
        *[norm, norm / weight_sum, first_norm].choose(rng)?,
    );
    Some(())
}

fn set_norm(vector: &mut [f32], norm: f64) {
    let factor = (norm / compute_norm(vector.iter().copied())) as f32;
    vector.iter_mut().for_each(|value| *value *= factor);
}
