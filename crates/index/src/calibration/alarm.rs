//! Detects within a few samples that the recall has fallen below the promise.
//!
//! The test is a cumulative sum (CUSUM). A plain mean would take thousands of samples.

use super::PROMISED_RECALL;

/// The deficit grows while the mean recall is below this.
const REFERENCE_RECALL: f64 = PROMISED_RECALL + 0.001;
/// The deficits, in standard deviations of one query's recall, at which samples are taken at the full
/// rate and at which the alarm is raised. A false alarm takes over 100,000 samples on average.
const FULL_RATE_DEFICIT: f64 = 35.0;
const ALARM_DEFICIT: f64 = 60.0;
const MIN_DEVIATION: f64 = 0.09;

/// The standard deviation of the recall of one hit, at the promised mean.
const BEST_HIT_DEVIATION: f64 = 0.22;
/// A monitor takes every query that it can get above this deficit, and up to this sample count.
const SUSPICIOUS_DEFICIT: f64 = 6.0;
const MIN_SAMPLE_COUNT: usize = 32;
/// A monitor's mean is that of about this many searches.
const WINDOW_LENGTH: usize = 256;
/// Searches that miss less than this share could miss twice as much.
const SLACK_MISSED_SHARE: f64 = 0.02;

#[derive(Default)]
pub(super) struct RecallAlarm {
    /// The standard deviation of one query's recall.
    recall_deviation: f64,
    deficit: f64,
    /// The samples since the deficit was last zero, and the sum of their recalls.
    sample_count: f64,
    recall_sum: f64,
}

impl RecallAlarm {
    /// Adds the `recall` of one real query.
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
    fn find_fallen_recall(&self) -> Option<f64> {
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

/// Follows the recall of one kind of real search, under the rule that it is served with.
#[derive(Default)]
pub(super) struct RecallMonitor {
    pub alarm: RecallAlarm,
    missed_share: f64,
    sample_count: usize,
}

impl RecallMonitor {
    /// Adds the `recall` of a search, which is that of one hit if `is_best_hit`.
    pub fn add_recall(&mut self, is_best_hit: bool, recall: f64) {
        self.sample_count += 1;
        self.missed_share += (1.0 - recall - self.missed_share) / WINDOW_LENGTH as f64;
        self.alarm.recall_deviation = f64::from(is_best_hit) * BEST_HIT_DEVIATION;
        self.alarm.add_recall(recall);
        if let Some(recall) = self.alarm.find_fallen_recall() {
            self.missed_share = 1.0 - recall;
        }
    }

    pub fn get_missed_share(&self) -> f32 {
        self.missed_share as f32
    }

    /// Returns whether the samples so far are too few, or suggest a low recall.
    pub fn needs_samples(&self) -> bool {
        self.sample_count < MIN_SAMPLE_COUNT || self.alarm.deficit > SUSPICIOUS_DEFICIT
    }

    /// Returns whether `monitors` have shown that a less strict rule would reach the recall.
    pub fn have_slack(monitors: &[Self]) -> bool {
        monitors
            .iter()
            .any(|monitor| monitor.sample_count >= 3 * WINDOW_LENGTH)
            && monitors
                .iter()
                .all(|monitor| monitor.missed_share < SLACK_MISSED_SHARE)
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn only_a_recall_below_the_promise_raises_the_alarm() {
        let rng = &mut StdRng::seed_from_u64(1);
        let mut alarm = RecallAlarm::default();
        let mut count_samples = |missed_share: f64| {
            (1..50_000).find(|_| {
                // Misses cluster in some queries.
                let probability = -missed_share * rng.random::<f64>().ln();
                let hits = (0..10).filter(|_| rng.random::<f64>() >= probability);
                alarm.add_recall(hits.count() as f64 / 10.0);
                alarm.is_raised()
            })
        };
        assert_eq!(count_samples(0.04), None);
        let sample_count = count_samples(0.12).unwrap();
        assert!(sample_count < 150, "{sample_count} samples");
    }
}
