//! Predicts from the distances of the lists how many of them a query needs.
//!
//! The *contrast* is the squared distance of the next list over that of the first. Where it is high,
//! the neighbors lie in few lists. It is less noisy than the yield of a scan, and complements it.

/// A scan covers its typical number of lists at this contrast, and fewer by this power above it.
const TYPICAL_CONTRAST: f32 = 1.3;
const CONTRAST_EXPONENT: i32 = 8;
const MAX_FACTOR: f32 = 4.0;

/// The contrast keeps growing with the rank of the list, and would cut long scans short.
const MAX_LIST_RANK: usize = 64;

/// The least factor when the last hit is the tenth row. The nearest lists say little about a later
/// hit, so the least factor grows with this power of its rank, up to 1.
const MIN_FACTOR: f32 = 0.25;
const MIN_FACTOR_EXPONENT: f32 = 0.4;

/// The best list is among this many, although lists are only roughly sorted.
const UNSORTED_LENGTH: usize = 16;

#[derive(Clone, Copy)]
pub(super) struct Contrast<'a> {
    squared_distances: &'a [f32],
    min_squared_distance: f32,
    min_factor: f32,
}

impl<'a> Contrast<'a> {
    /// Prepares for lists at the estimated `squared_distances`, roughly nearest first, and for a
    /// last hit that is expected at `hit_rank` among all rows. No factor is below `min_factor`.
    pub fn new(squared_distances: &'a [f32], hit_rank: f32, min_factor: f32) -> Self {
        let nearest = squared_distances.iter().take(UNSORTED_LENGTH).copied();
        let rank_factor = MIN_FACTOR * (hit_rank / 10.0).powf(MIN_FACTOR_EXPONENT);
        Self {
            squared_distances,
            min_squared_distance: nearest.fold(f32::MAX, f32::min).max(0.0),
            min_factor: rank_factor.max(min_factor).clamp(MIN_FACTOR, 1.0),
        }
    }

    /// Returns the factor on the number of lists to scan, when the next one has `list_rank`.
    pub fn compute_factor(&self, list_rank: usize) -> f32 {
        let distances = self.squared_distances;
        match distances
            .get(list_rank.min(MAX_LIST_RANK))
            .or(distances.last())
        {
            Some(&next) if next > 0.0 => (TYPICAL_CONTRAST * self.min_squared_distance / next)
                .powi(CONTRAST_EXPONENT)
                .clamp(self.min_factor, MAX_FACTOR),
            _ => 1.0,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_high_contrast_shortens_only_the_scans_for_near_hits() {
        let compute_factor =
            |distances: &[f32], hit_rank| Contrast::new(distances, hit_rank, 0.0).compute_factor(2);
        assert_eq!(compute_factor(&[1.1, 1.0, 1.3], 10.0), 1.0);
        assert_eq!(compute_factor(&[1.0, 1.0, 1.0], 10.0), MAX_FACTOR);
        assert_eq!(compute_factor(&[-0.1, 1.0, 2.0], 10.0), MIN_FACTOR);
        assert_eq!(compute_factor(&[-0.1, 1.0, 2.0], 1_000.0), 1.0);
        // Identical vectors, or no lists.
        assert_eq!(compute_factor(&[0.0, 0.0], 10.0), 1.0);
        assert_eq!(compute_factor(&[], 10.0), 1.0);
    }
}
