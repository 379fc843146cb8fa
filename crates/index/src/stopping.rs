//! Decides how many lists a search scans, from the distance of its `k`-th hit so far.
//!
//! Lists are scanned nearest first, in rounds, and the candidates of each round are scored exactly.
//! The list of rank `n` is scanned while `n < E * (hit_distance / list_distance)^12`, where `E` follows
//! from the effort. A large `k`, a filter, deleted rows and an unusual query all raise `hit_distance`,
//! so none of them needs its own margin. `journal/stopping-rule.md` has the measurements.
//!
//! That rank says too little where many lists are about equally near, as between two large topics.
//! So at any effort, a search also goes well past the lists in which it has found its hits.
//!
//! The rule does not depend on how lists are stored or ranked. Both distances are squared Euclidean
//! distances from the point for which the lists were ranked: to the hit, and to the list's centroid.

const DISTANCE_RATIO_EXPONENT: f32 = 12.0;
/// At effort 1, a search scans the typical number of lists if the ratio of the distances is this.
const TYPICAL_DISTANCE_RATIO: f32 = 0.72;
/// The lists typically scanned for 10 hits at effort 1, per fourth root of the number of lists.
const LIST_COUNT_FACTOR: f32 = 4.0;
pub(crate) const MIN_LIST_COUNT: usize = 16;
/// A round multiplies the scanned lists by at most this, since it may find nearer hits.
const MAX_ROUND_GROWTH: usize = 8;
/// These find the length of a round to 2%.
const BISECTION_STEP_COUNT: usize = 7;

/// Returns the fewest lists to scan, if the lists that had the hits have `mean_hit_rank`.
pub(crate) fn compute_min_list_count(mean_hit_rank: f32) -> usize {
    /// Queries between two topics have a recall of about 0.95 at 6, and 0.975 at 8.
    const LISTS_PER_MEAN_HIT_RANK: f32 = 8.0;
    (LISTS_PER_MEAN_HIT_RANK * mean_hit_rank) as usize
}

#[derive(Clone, Copy)]
pub(crate) struct StoppingRule {
    effort: f32,
    typical_list_count: f32,
}

impl StoppingRule {
    /// Creates the rule for a search with `effort` in an index of `total_list_count` lists.
    pub fn new(effort: f32, total_list_count: usize) -> Self {
        let typical_list_count =
            LIST_COUNT_FACTOR * effort * (total_list_count as f32).sqrt().sqrt();
        Self {
            effort,
            typical_list_count,
        }
    }

    /// Returns the number of lists in the first round.
    pub fn get_first_round_length(self) -> usize {
        ((self.typical_list_count * 0.5) as usize).max(MIN_LIST_COUNT)
    }

    /// Returns the distance from which no list is scanned after `scanned_count`.
    fn compute_distance_limit(self, scanned_count: usize, hit_distance: f32) -> f32 {
        // The ratio falls as the rank grows, so the square makes the work about linear in the effort.
        let scale = self.typical_list_count * self.effort / scanned_count.max(1) as f32;
        hit_distance.max(0.0) / TYPICAL_DISTANCE_RATIO * scale.powf(DISTANCE_RATIO_EXPONENT.recip())
    }

    /// Returns how many more lists to scan after `scanned_count`. Zero ends the search.
    ///
    /// `count_lists(distance)` returns how many unscanned lists are nearer than `distance`.
    /// `hit_distance` is infinite while there are fewer than `k` hits.
    pub fn compute_round_length(
        self,
        scanned_count: usize,
        hit_distance: f32,
        count_lists: impl Fn(f32) -> usize,
    ) -> usize {
        let mut limit = self.compute_distance_limit(scanned_count, hit_distance);
        let (mut rank, mut count) = (scanned_count.max(1) as f32, count_lists(limit));
        // Find the highest rank whose distance limit admits at least that many lists.
        let mut rank_factor = MAX_ROUND_GROWTH as f32;
        let mut limit_factor = rank_factor.powf(-DISTANCE_RATIO_EXPONENT.recip());
        for _ in 0..BISECTION_STEP_COUNT {
            (rank_factor, limit_factor) = (rank_factor.sqrt(), limit_factor.sqrt());
            let next_count = count_lists(limit * limit_factor);
            if (scanned_count + next_count) as f32 >= rank * rank_factor {
                (rank, limit, count) = (rank * rank_factor, limit * limit_factor, next_count);
            }
        }
        count.min((rank * rank_factor) as usize - scanned_count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn count_scanned_lists(effort: f32, hit_distance: f32, unit: f32) -> usize {
        let distances = Vec::from_iter((1..=10_000).map(|rank| unit * (rank as f32).powf(0.08)));
        let rule = StoppingRule::new(effort, distances.len());
        let mut count = rule.get_first_round_length();
        loop {
            let count_lists =
                |limit| distances[count..].partition_point(|&distance| distance < limit);
            match rule.compute_round_length(count, unit * hit_distance, count_lists) {
                0 => return count,
                length => count += length,
            }
        }
    }

    #[test]
    fn a_more_distant_hit_takes_more_lists_at_any_scale() {
        for unit in [1e-20, 1.0, 1e20] {
            let counts = [0.0, 1.2, 1.5, f32::INFINITY]
                .map(|hit_distance| count_scanned_lists(1.0, hit_distance, unit));
            assert_eq!([counts[0], counts[3]], [20, 10_000]);
            assert!(counts.is_sorted_by(|a, b| 3 * a < *b), "{counts:?}");
        }
    }

    #[test]
    fn the_list_count_is_about_linear_in_the_effort() {
        let [low, high] = [1.0, 8.0].map(|effort| count_scanned_lists(effort, 1.3, 1.0));
        assert!((7 * low..9 * low).contains(&high), "{low} and {high}");
    }
}
