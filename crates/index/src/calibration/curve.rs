//! The recall of one query at geometrically spaced efforts, the *levels*.

pub(super) const MIN_EFFORT: f32 = 0.125;
pub(super) const MAX_EFFORT: f32 = 64.0;
const LEVELS_PER_DOUBLING: usize = 4;
pub(super) const LEVEL_COUNT: usize = 9 * LEVELS_PER_DOUBLING + 1;

/// Returns the effort of `level`, which may lie between two levels.
pub(super) fn get_effort(level: f32) -> f32 {
    MIN_EFFORT * (level / LEVELS_PER_DOUBLING as f32).exp2()
}

/// The inverse of [`get_effort`], limited to the levels.
pub(super) fn get_level(effort: f32) -> f32 {
    (effort.clamp(MIN_EFFORT, MAX_EFFORT) / MIN_EFFORT).log2() * LEVELS_PER_DOUBLING as f32
}

/// A value for each level.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Curve(pub [f64; LEVEL_COUNT]);

impl Default for Curve {
    fn default() -> Self {
        Self([0.0; LEVEL_COUNT])
    }
}

impl Curve {
    /// Returns the recalls of a query whose recall is 1 from `reference_level` on. That is
    /// [`LEVEL_COUNT`] for an exact reference.
    ///
    /// Recall mostly rises with the effort, so `measure_recall(effort)` is not called for the levels
    /// between two with the same recall. That is slightly optimistic, because a low effort can cause
    /// a retry that a higher one does not. So the two levels around `current_effort` are always measured.
    pub fn measure(
        current_effort: f32,
        reference_level: usize,
        mut measure_recall: impl FnMut(f32) -> f64,
    ) -> Self {
        let current_level = (get_level(current_effort) as usize).min(reference_level - 1);
        let mut levels = vec![0, current_level, current_level + 1, reference_level];
        levels.dedup();
        let mut recalls = [1.0; LEVEL_COUNT + 1];
        for &level in &levels[..levels.len() - 1] {
            recalls[level] = measure_recall(get_effort(level as f32));
        }
        let mut ranges: Vec<_> = levels.windows(2).map(|pair| (pair[0], pair[1])).collect();
        while let Some((low, high)) = ranges.pop() {
            if recalls[low] == recalls[high] {
                let recall = recalls[low];
                recalls[low..high].fill(recall);
            } else if high - low > 1 {
                // Lower levels are cheaper to measure, and recall changes mostly there.
                let middle = low + (high - low).div_ceil(3);
                recalls[middle] = measure_recall(get_effort(middle as f32));
                ranges.extend([(low, middle), (middle, high)]);
            }
        }
        Self(std::array::from_fn(|level| recalls[level]))
    }

    /// Returns the value at `effort`, interpolated between levels.
    pub fn interpolate(&self, effort: f32) -> f64 {
        let level = get_level(effort);
        let [low, high] = [level.floor(), level.ceil()].map(|level| self.0[level as usize]);
        low + (high - low) * f64::from(level.fract())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_rising_recall_is_measured_exactly_with_few_searches() {
        for (thresholds, max_call_count) in [(&[][..], 3), (&[0.9], 8), (&[0.6, 0.7, 5.0], 14)] {
            let get_recall = |effort: f32| {
                let missed = thresholds.iter().filter(|&&threshold| effort < threshold);
                1.0 - 0.1 * missed.count() as f64
            };
            let mut call_count = 0;
            let curve = Curve::measure(1.1, get_level(8.0) as usize, |effort| {
                call_count += 1;
                get_recall(effort)
            });
            let expected = std::array::from_fn(|level| get_recall(get_effort(level as f32)));
            assert_eq!(curve, Curve(expected));
            assert!(call_count <= max_call_count, "{call_count} searches");
        }
    }
}
