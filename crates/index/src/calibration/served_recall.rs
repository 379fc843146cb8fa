//! Follows the recall of real searches at the efforts that they are served with.
//!
//! The recall of the samples at the effort chosen from them passes by construction. Here each query
//! is judged by the efforts from before it became a sample.

use super::alarm::RecallAlarm;

/// The mean is that of about this many searches.
const WINDOW_LENGTH: f64 = 256.0;
/// The standard deviation of the recall of one hit, at the promised mean.
const BEST_HIT_DEVIATION: f64 = 0.22;

#[derive(Default)]
pub(super) struct ServedRecall {
    /// Of all hits of the other searches, and of the best hit of those with a small `k`.
    missed_shares: [f64; 2],
    /// For the same two.
    pub alarms: [RecallAlarm; 2],
}

impl ServedRecall {
    /// Adds the `recall` of a search, which is that of its best hit if `is_small_k`.
    pub fn add_recall(&mut self, is_small_k: bool, recall: f64) {
        let share = &mut self.missed_shares[usize::from(is_small_k)];
        *share += (1.0 - recall - *share) / WINDOW_LENGTH;
        let alarm = &mut self.alarms[usize::from(is_small_k)];
        if is_small_k {
            alarm.recall_deviation = BEST_HIT_DEVIATION;
        }
        alarm.add_recall(recall);
        if let Some(recall) = alarm.find_fallen_recall() {
            *share = 1.0 - recall;
        }
    }

    /// Returns the higher of the two missed shares.
    pub fn get_missed_share(&self) -> f32 {
        self.missed_shares[0].max(self.missed_shares[1]) as f32
    }
}
