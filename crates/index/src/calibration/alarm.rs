//! Detects within a few samples that the recall has fallen below the promise.
//!
//! It is a cumulative sum (CUSUM) test. The ladder's mean would take thousands of samples.

use super::ladder::PROMISED_RECALL;

/// The sum grows while the mean recall is below this.
const REFERENCE_RECALL: f64 = PROMISED_RECALL - 0.005;
/// The sums, in standard deviations of one query's recall, from which samples are taken faster, and
/// at which the alarm is raised. A false alarm takes over 100,000 samples on average.
const SUSPICIOUS_DEVIATIONS: f64 = 15.0;
const ALARM_DEVIATIONS: f64 = 55.0;
const MIN_DEVIATION: f64 = 0.09;

#[derive(Default)]
pub(super) struct RecallAlarm {
    /// The standard deviation of one query's recall at the effort in use.
    pub recall_deviation: f64,
    deficit_sum: f64,
}

impl RecallAlarm {
    /// Adds the `recall` of one real query at the effort in use.
    pub fn add_recall(&mut self, recall: f64) {
        let deficit = (REFERENCE_RECALL - recall) / self.recall_deviation.max(MIN_DEVIATION);
        self.deficit_sum = (self.deficit_sum + deficit).max(0.0);
    }

    pub fn is_suspicious(&self) -> bool {
        self.deficit_sum >= SUSPICIOUS_DEVIATIONS
    }

    pub fn is_raised(&self) -> bool {
        self.deficit_sum >= ALARM_DEVIATIONS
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
        assert!(sample_count < 100, "{sample_count} samples");
    }
}
