//! Chooses the watermark of a search.
//!
//! Any watermark from the search's minimum to the newest commit gives a right answer. The choice
//! decides only whether the shards have reached it and still keep it.
//!
//! Copies and log nodes keep overwritten and deleted rows for 6 s, so that the watermark can follow
//! a lagging shard. They keep one for up to 10 minutes while searches use it. From 70% of its
//! memory, a node keeps only 1 s while such rows exceed 1/16 of its live rows, and a search at an
//! older watermark starts again.

use std::time::Duration;

use tidegate_core::{Timestamp, Watermark};
use tokio::time::Instant;

/// While commits arrive, a search reads this far behind the newest one. Nearly every copy has come
/// that far, so the search does not wait for the slowest change stream.
const MARGIN: Duration = Duration::from_millis(50);
/// The margin grows to the lag of a shard whose copies all lag, up to this. At a greater lag,
/// each search finds its watermark by a refused attempt.
const MAX_MARGIN: Duration = Duration::from_millis(800);
/// How long a larger margin stays in use.
const MARGIN_TTL: Duration = Duration::from_secs(2);

pub(super) struct WatermarkChooser {
    newest: Timestamp,
    /// The earliest time at which `newest` can have arrived.
    changed_at: Instant,
    observed_at: Instant,
    /// A margin above [`MARGIN`], and when it expires.
    raised_margin: Option<(Duration, Instant)>,
}

impl WatermarkChooser {
    pub fn new(now: Instant) -> Self {
        Self {
            newest: Timestamp::ZERO,
            changed_at: now,
            observed_at: now,
            raised_margin: None,
        }
    }

    /// Returns the watermark of a search without a minimum, on a node that knows of `newest`.
    pub fn choose(&mut self, newest: Timestamp, now: Instant) -> Timestamp {
        if std::mem::replace(&mut self.newest, newest) != newest {
            self.changed_at = self.observed_at;
        }
        self.observed_at = now;
        // Without this, a write to an idle cluster would be invisible until the log's next tick.
        let is_idle = now - self.changed_at >= MARGIN && self.get_margin(now) == MARGIN;
        if is_idle {
            newest
        } else {
            self.get_usual_watermark(now)
        }
    }

    /// Returns the watermark that a node has reached unless it lags.
    pub fn get_usual_watermark(&self, now: Instant) -> Timestamp {
        self.newest.saturating_sub(self.get_margin(now))
    }

    fn get_margin(&self, now: Instant) -> Duration {
        match self.raised_margin {
            Some((margin, expires_at)) if now < expires_at => margin,
            _ => MARGIN,
        }
    }

    /// Returns the watermark to try after the most advanced copy of a shard, which is at
    /// `reported`, has refused `refused`.
    pub fn adjust(&mut self, refused: Timestamp, reported: Watermark, now: Instant) -> Timestamp {
        let Watermark(reported) = reported;
        if reported < refused {
            let margin = self.newest.saturating_duration_since(reported) + MARGIN;
            if margin <= MAX_MARGIN {
                self.raised_margin = Some((margin, now + MARGIN_TTL));
            }
            return reported;
        }
        // The copy's history starts after `refused`.
        Some(reported.saturating_sub(MARGIN))
            .filter(|&later| later > refused)
            .unwrap_or(reported)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_margin_applies_only_while_commits_and_searches_are_frequent() {
        let start = Instant::now();
        let mut chooser = WatermarkChooser::new(start);
        let mut choose = |newest_ms, elapsed_ms| {
            let now = start + Duration::from_millis(elapsed_ms);
            chooser
                .choose(Timestamp::from_unix_millis(newest_ms), now)
                .to_unix_millis()
        };
        assert_eq!(choose(1000, 500), 1000);
        assert_eq!(choose(1010, 510), 960);
        assert_eq!(choose(1010, 540), 960);
        assert_eq!(choose(1010, 560), 1010);
    }
}
