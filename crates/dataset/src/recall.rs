//! Tie-aware recall.

use tidegate_kernels::Neighbor;

/// Returns the fraction of `expected` that was found, given the exact distances of distinct results.
///
/// Any result as near as the last expected row counts, so the choice among ties does not matter.
pub fn compute_recall(expected: &[Neighbor], distances: impl IntoIterator<Item = f32>) -> f64 {
    let Some(last) = expected.last() else {
        return 1.0;
    };
    let limit = last.distance + 1e-6 * last.distance.abs();
    let found_count = distances
        .into_iter()
        .filter(|&distance| distance <= limit)
        .count();
    found_count.min(expected.len()) as f64 / expected.len() as f64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn recall_counts_ties_and_rejects_farther_rows() {
        let expected = [
            Neighbor {
                row: 1,
                distance: -0.9,
            },
            Neighbor {
                row: 2,
                distance: -0.8,
            },
        ];
        assert_eq!(compute_recall(&expected, [-0.9, -0.8]), 1.0);
        assert_eq!(compute_recall(&expected, [-0.8, -0.79]), 0.5);
    }
}
