//! Tie-aware recall of sampled responses against the exact answer at each one's watermark.
//!
//! Rows with a write of unknown outcome are left out of the exact answers. As hits they count if
//! they score at least as high as the last row of the exact answer.

use rayon::prelude::*;
use tidegate_kernels::{compute_dot_matrix, normalize};

use super::history::Lifetime;
use super::{History, K, Sample};
use crate::vectors::{Vectors, compute_cosine};

const BLOCK_ROW_COUNT: usize = 512;
const BLOCK_QUERY_COUNT: usize = 128;
/// Scores that differ by less than this are tied.
const TIE_TOLERANCE: f32 = 2e-6;
/// Versions are grouped by their commit timestamp without this many low bits (about 8 s).
const COMMIT_GROUP_SHIFT: u32 = 33;

/// The `K` best scores, best first.
type TopScores = [f32; K];

fn insert_score(top: &mut TopScores, score: f32) {
    let rank = top.partition_point(|&other| other >= score);
    if rank < K {
        top.copy_within(rank..K - 1, rank + 1);
        top[rank] = score;
    }
}

/// Returns the recall of each sample. `samples` must be sorted by watermark.
pub(crate) fn compute_recalls(
    history: &History,
    vectors: &Vectors,
    samples: &[&Sample],
) -> Vec<f64> {
    let mut lifetimes = history.list_lifetimes();
    // A block of similar lifetimes is live for a narrow range of samples and skips the others.
    lifetimes.par_sort_unstable_by_key(|lifetime| {
        (
            lifetime.commit_timestamp >> COMMIT_GROUP_SHIFT,
            lifetime.expiry_timestamp,
        )
    });
    let mut queries: Vec<f32> = samples.iter().flat_map(|s| &s.query).copied().collect();
    queries
        .chunks_mut(vectors.get_dimension())
        .for_each(normalize);

    let create_tops = || vec![[f32::NEG_INFINITY; K]; samples.len()];
    let block_count = lifetimes.len().div_ceil(BLOCK_ROW_COUNT);
    let tops = lifetimes
        .par_chunks(BLOCK_ROW_COUNT)
        .with_min_len(
            block_count
                .div_ceil(8 * rayon::current_num_threads())
                .max(1),
        )
        .fold(create_tops, |mut tops, block| {
            score_block(block, vectors, samples, &queries, &mut tops);
            tops
        })
        .reduce(create_tops, |mut tops, others| {
            for (top, other) in tops.iter_mut().zip(others) {
                other.into_iter().for_each(|score| insert_score(top, score));
            }
            tops
        });

    let recalls = samples.par_iter().zip(tops).map(|(sample, top)| {
        let found = sample.hits.iter().filter(|(hit, _)| {
            let vector = vectors.create_row_vector(hit.get_version());
            compute_cosine(&sample.query, &vector) >= top[K - 1] - TIE_TOLERANCE
        });
        found.take(K).count() as f64 / K as f64
    });
    recalls.collect()
}

fn score_block(
    block: &[Lifetime],
    vectors: &Vectors,
    samples: &[&Sample],
    queries: &[f32],
    tops: &mut [TopScores],
) {
    let (first_commit, last_expiry) = block.iter().fold((u64::MAX, 0), |(first, last), life| {
        (
            first.min(life.commit_timestamp),
            last.max(life.expiry_timestamp),
        )
    });
    let start = samples.partition_point(|sample| sample.watermark < first_commit);
    let end = samples.partition_point(|sample| sample.watermark < last_expiry);
    if start >= end {
        return;
    }
    let dimension = vectors.get_dimension();
    let mut rows = vec![0.0; block.len() * dimension];
    for (lifetime, row) in block.iter().zip(rows.chunks_mut(dimension)) {
        vectors.fill_row_vector(lifetime.version, row);
        normalize(row);
    }
    let schema = vectors.settings.schema;
    let tenants = Vec::from_iter(
        block
            .iter()
            .map(|lifetime| schema.get_tenant(lifetime.version.row)),
    );
    let mut scores = Vec::new();
    for first in (start..end).step_by(BLOCK_QUERY_COUNT) {
        let count = BLOCK_QUERY_COUNT.min(end - first);
        scores.resize(count * block.len(), 0.0);
        let queries = &queries[first * dimension..][..count * dimension];
        compute_dot_matrix(dimension, queries, &rows, &mut scores);
        for (index, scores) in (first..).zip(scores.chunks(block.len())) {
            let (top, sample) = (&mut tops[index], samples[index]);
            // This test vectorizes, and after the first blocks it is rarely true.
            if !scores
                .iter()
                .fold(false, |any, &score| any | (score > top[K - 1]))
            {
                continue;
            }
            for ((&score, lifetime), &tenant) in scores.iter().zip(block).zip(&tenants) {
                if score > top[K - 1]
                    && tenant == sample.tenant
                    && lifetime.contains(sample.watermark)
                {
                    insert_score(top, score);
                }
            }
        }
    }
}
