//! Detects within a few samples that the recall has fallen below the promise.
//!
//! Both tests are cumulative sums (CUSUM). The ladder's mean would take thousands of samples. The test
//! of the recall decides. That of the distances responds sooner, but proves nothing about the recall.

use super::ladder::PROMISED_RECALL;

/// The deficit grows while the mean recall is below this.
const REFERENCE_RECALL: f64 = PROMISED_RECALL + 0.001;
/// The deficits, in standard deviations of one query's recall, at which samples are taken at the full
/// rate and at which the alarm is raised. A false alarm takes over 100,000 samples on average.
const FULL_RATE_DEFICIT: f64 = 35.0;
const ALARM_DEFICIT: f64 = 60.0;
const MIN_DEVIATION: f64 = 0.09;

/// Distances have shifted when their standard scores, less the slack for each, sum to the threshold.
const SHIFT_SLACK: f64 = 0.25;
const SHIFT_THRESHOLD: f64 = 24.0;
const MAX_STANDARD_SCORE: f64 = 3.0;
/// The test begins after this many distances, which also bounds the CPU for queries that keep shifting.
const BASELINE_COUNT: f64 = 1_000.0;

#[derive(Default)]
pub(super) struct RecallAlarm {
    /// The standard deviation of one query's recall at the effort in use.
    pub recall_deviation: f64,
    deficit: f64,
    /// The samples since the deficit was last zero, and the sum of their recalls.
    sample_count: f64,
    recall_sum: f64,
}

impl RecallAlarm {
    /// Adds the `recall` of one real query at the effort in use.
    pub fn add_recall(&mut self, recall: f64) {
        let deficit = (REFERENCE_RECALL - recall) / self.recall_deviation.max(MIN_DEVIATION);
        self.deficit = (self.deficit + deficit).max(0.0);
        (self.sample_count, self.recall_sum) = if self.deficit > 0.0 {
            (self.sample_count + 1.0, self.recall_sum + recall)
        } else {
            (0.0, 0.0)
        };
    }

    /// Returns the mean recall since it fell below the promise, if chance is unlikely to explain the fall.
    pub fn find_fallen_recall(&self) -> Option<f64> {
        (self.deficit >= FULL_RATE_DEFICIT).then(|| self.recall_sum / self.sample_count)
    }

    /// Returns the share of the full sampling rate that the deficit calls for.
    pub fn get_sampling_rate(&self) -> f64 {
        (self.deficit / FULL_RATE_DEFICIT).powi(2).min(1.0)
    }

    pub fn is_raised(&self) -> bool {
        self.deficit >= ALARM_DEFICIT
    }
}

/// Follows the distance of the last hit of real queries.
#[derive(Default)]
pub(super) struct ShiftDetector {
    count: f64,
    mean: f64,
    squared_deviation_sum: f64,
    /// The cumulative sums for a shift up and for a shift down.
    shift_sums: [f64; 2],
}

impl ShiftDetector {
    /// Adds `distance`. If the distances have shifted, it starts again and returns `true`.
    pub fn add_distance(&mut self, distance: f32) -> bool {
        if !distance.is_finite() {
            return false;
        }
        let deviation = f64::from(distance) - self.mean;
        if self.count >= BASELINE_COUNT {
            let variance = (self.squared_deviation_sum / self.count).max(f64::MIN_POSITIVE);
            let score =
                (deviation / variance.sqrt()).clamp(-MAX_STANDARD_SCORE, MAX_STANDARD_SCORE);
            for (sum, score) in self.shift_sums.iter_mut().zip([score, -score]) {
                *sum = (*sum + score - SHIFT_SLACK).max(0.0);
            }
        }
        self.count += 1.0;
        self.mean += deviation / self.count;
        self.squared_deviation_sum += deviation * (f64::from(distance) - self.mean);
        let has_shifted = self.shift_sums.iter().any(|&sum| sum >= SHIFT_THRESHOLD);
        if has_shifted {
            *self = Self::default();
        }
        has_shifted
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::super::ladder::tests::draw_curve;
    use super::*;

    #[test]
    fn only_harder_queries_raise_the_alarm() {
        let rng = &mut StdRng::seed_from_u64(1);
        let mut alarm = RecallAlarm::default();
        let mut count_samples = |difficulty: f32| {
            (1..50_000).find(|_| {
                alarm.add_recall(draw_curve(rng, difficulty).interpolate(1.0));
                alarm.is_raised()
            })
        };
        assert_eq!(count_samples(1.0), None);
        let sample_count = count_samples(4.0).unwrap();
        assert!(sample_count < 150, "{sample_count} samples");
    }

    #[test]
    fn each_shift_of_the_distances_is_reported_once() {
        let rng = &mut StdRng::seed_from_u64(1);
        let mut detector = ShiftDetector::default();
        let steps = [
            (0.0, 20_000, 0),
            (-0.3, 60, 1),
            (-0.3, 5_000, 0),
            (0.0, 60, 1),
        ];
        for (offset, count, expected) in steps {
            let shifts = (0..count).filter(|_| detector.add_distance(offset + rng.random::<f32>()));
            assert_eq!(shifts.count(), expected, "{offset}, {count}");
        }
    }
}
