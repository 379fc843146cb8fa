//! Tie-aware recall of sampled responses against the exact answer at each one's watermark.
//!
//! Rows with a write of unknown outcome are left out of the exact answers. As hits they count if
//! they score at least as high as the last row of the exact answer.
//!
//! Only a row that beats the worst hit can lower a recall, and a [bound](super::score_bound) excludes
//! most others.

use itertools::Itertools;
use rayon::prelude::*;
use tidegate_kernels::{compute_dot, compute_dot_matrix, normalize, run_vectorized};

use super::history::Lifetime;
use super::score_bound::{BOUND_TOLERANCE, PrincipalAxes};
use super::{History, K, Sample};
use crate::rows::Version;
use crate::vectors::{Vectors, compute_cosine};

const BLOCK_ROW_COUNT: usize = 512;
const BLOCK_QUERY_COUNT: usize = 128;
/// The rows from which the axes and the width of each bound are chosen.
const TRAINING_ROW_COUNT: u32 = 4096;
/// Bounds are compared with their threshold this many at a time.
const SCAN_LENGTH: usize = 32;
/// Scores that differ by less than this are tied.
const TIE_TOLERANCE: f32 = 2e-6;
/// Below every cosine. It ends the best scores of a tenant with fewer than `K` rows.
const NO_SCORE: f32 = -2.0;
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

fn create_unit_vectors(vectors: &Vectors, versions: impl Iterator<Item = Version>) -> Vec<f32> {
    let mut values = vectors.create_row_vectors(&Vec::from_iter(versions));
    values
        .chunks_mut(vectors.get_dimension())
        .for_each(normalize);
    values
}

/// Returns the recall of each sample. `samples` must be sorted by watermark.
pub(crate) fn compute_recalls(
    history: &History<'_>,
    vectors: &Vectors,
    samples: &[&Sample],
) -> Vec<f64> {
    if samples.is_empty() {
        return Vec::new();
    }
    let score_hits = |sample: &&Sample| {
        let rows = sample
            .hits
            .iter()
            .map(|(hit, _)| vectors.create_row_vector(hit.get_version()));
        Vec::from_iter(rows.map(|row| compute_cosine(&sample.query, &row)))
    };
    let hit_scores: Vec<_> = samples.par_iter().map(score_hits).collect();
    let find_worst = |scores: &Vec<f32>| match scores.len() {
        ..K => NO_SCORE,
        _ => scores.iter().copied().fold(f32::INFINITY, f32::min),
    };
    let thresholds = Vec::from_iter(hit_scores.iter().map(find_worst));
    let scorer = BlockScorer::new(vectors, samples, &thresholds);

    let mut lifetimes = history.list_written_lifetimes();
    // A block of similar lifetimes is live for a narrow range of samples and skips the others.
    lifetimes.par_sort_unstable_by_key(|lifetime| {
        (
            lifetime.commit_timestamp >> COMMIT_GROUP_SHIFT,
            lifetime.expiry_timestamp,
        )
    });
    let blocks = (lifetimes
        .into_iter()
        .chain(history.iter_unwritten_lifetimes()))
    .batching(|lifetimes| {
        Some(Vec::from_iter(lifetimes.take(BLOCK_ROW_COUNT))).filter(|block| !block.is_empty())
    });
    let create_tops = || Vec::from_iter(thresholds.iter().map(|&threshold| [threshold; K]));
    let tops = blocks
        .par_bridge()
        .fold(create_tops, |mut tops, block| {
            scorer.score_block(&block, &mut tops);
            tops
        })
        .reduce(create_tops, |mut tops, others| {
            for (top, other) in tops.iter_mut().zip(others) {
                other.into_iter().for_each(|score| insert_score(top, score));
            }
            tops
        });

    let recalls = hit_scores.iter().zip(tops).map(|(scores, top)| {
        let found = scores
            .iter()
            .filter(|&&score| score >= top[K - 1] - TIE_TOLERANCE);
        match top.partition_point(|&score| score > NO_SCORE) {
            0 => 1.0,
            expected_count => found.take(expected_count).count() as f64 / expected_count as f64,
        }
    });
    recalls.collect()
}

/// The samples whose bounds have one width, ordered by watermark.
struct SampleGroup {
    width: usize,
    sample_indexes: Vec<usize>,
    summaries: Vec<f32>,
}

struct BlockScorer<'a> {
    vectors: &'a Vectors,
    samples: &'a [&'a Sample],
    /// The unit query of each sample.
    queries: Vec<f32>,
    axes: PrincipalAxes,
    groups: Vec<SampleGroup>,
    /// The largest width below the dimension.
    max_width: usize,
}

impl<'a> BlockScorer<'a> {
    fn new(vectors: &'a Vectors, samples: &'a [&'a Sample], thresholds: &[f32]) -> Self {
        let dimension = vectors.get_dimension();
        let mut queries = Vec::from_iter(samples.iter().flat_map(|sample| &sample.query).copied());
        queries.chunks_mut(dimension).for_each(normalize);
        let stride = vectors.settings.row_count.div_ceil(TRAINING_ROW_COUNT) as usize;
        let rows = (0..vectors.settings.row_count).step_by(stride);
        let rows = create_unit_vectors(vectors, rows.map(|row| Version { row, revision: 0 }));
        let axes = PrincipalAxes::new(dimension, &rows);
        let widths = axes.select_widths(&rows, &queries, thresholds);
        let max_width = widths
            .iter()
            .copied()
            .filter(|&width| width < dimension)
            .max()
            .unwrap_or(0);
        let create_group = |(width, sample_indexes): (usize, Vec<usize>)| {
            let values = sample_indexes
                .iter()
                .flat_map(|index| &queries[index * dimension..][..dimension]);
            let values = Vec::from_iter(values.copied());
            let summaries = axes.summarize(&values, &axes.project(&values, max_width), width);
            SampleGroup {
                width,
                sample_indexes,
                summaries,
            }
        };
        let groups = (0..samples.len()).into_group_map_by(|&index| widths[index]);
        let groups = groups.into_iter().map(create_group).collect();
        Self {
            vectors,
            samples,
            queries,
            axes,
            groups,
            max_width,
        }
    }

    fn score_block(&self, block: &[Lifetime], tops: &mut [TopScores]) {
        let (first_commit, last_expiry) =
            block.iter().fold((u64::MAX, 0), |(first, last), life| {
                (
                    first.min(life.commit_timestamp),
                    last.max(life.expiry_timestamp),
                )
            });
        let [start, end] = [first_commit, last_expiry].map(|timestamp| {
            self.samples
                .partition_point(|sample| sample.watermark < timestamp)
        });
        if start >= end {
            return;
        }
        let (dimension, schema) = (self.vectors.get_dimension(), self.vectors.settings.schema);
        let rows = create_unit_vectors(self.vectors, block.iter().map(|lifetime| lifetime.version));
        let coordinates = self.axes.project(&rows, self.max_width);
        let tenants = Vec::from_iter(
            block
                .iter()
                .map(|lifetime| schema.get_tenant(lifetime.version.row)),
        );
        let mut bounds = vec![0.0; BLOCK_QUERY_COUNT * block.len()];
        for SampleGroup {
            width,
            sample_indexes,
            summaries,
        } in &self.groups
        {
            let [start, end] =
                [start, end].map(|limit| sample_indexes.partition_point(|&index| index < limit));
            let row_summaries = self.axes.summarize(&rows, &coordinates, *width);
            let summaries = summaries[start * width..end * width].chunks(BLOCK_QUERY_COUNT * width);
            for (indexes, summaries) in sample_indexes[start..end]
                .chunks(BLOCK_QUERY_COUNT)
                .zip(summaries)
            {
                let bounds = &mut bounds[..indexes.len() * block.len()];
                compute_dot_matrix(*width, summaries, &row_summaries, bounds);
                for (&index, bounds) in indexes.iter().zip(bounds.chunks(block.len())) {
                    let (top, sample) = (&mut tops[index], self.samples[index]);
                    let query = &self.queries[index * dimension..][..dimension];
                    visit_higher_bounds(bounds, top[K - 1] - BOUND_TOLERANCE, |row| {
                        if tenants[row] == sample.tenant && block[row].contains(sample.watermark) {
                            insert_score(
                                top,
                                compute_dot(query, &rows[row * dimension..][..dimension]),
                            );
                        }
                    });
                }
            }
        }
    }
}

/// Calls `visit` with the index of each of `bounds` that exceeds `threshold`, as few do.
fn visit_higher_bounds(bounds: &[f32], threshold: f32, mut visit: impl FnMut(usize)) {
    run_vectorized(
        #[inline(always)]
        || {
            let mut visit_chunk = |start: usize, chunk: &[f32]| {
                (start..)
                    .zip(chunk)
                    .filter(|&(_, &bound)| bound > threshold)
                    .for_each(|(index, _)| visit(index));
            };
            let (chunks, rest) = bounds.as_chunks::<SCAN_LENGTH>();
            for (index, chunk) in chunks.iter().enumerate() {
                if chunk
                    .iter()
                    .fold(false, |any, &bound| any | (bound > threshold))
                {
                    visit_chunk(index * SCAN_LENGTH, chunk);
                }
            }
            visit_chunk(bounds.len() - rest.len(), rest);
        },
    );
}
