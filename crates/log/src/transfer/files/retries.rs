//! Decides how long a partial download waits for a source that fails.
//!
//! Another source has other files, so a change discards the download. The wait therefore lasts as
//! long as repeating the download would, which costs at most twice the better choice.

use std::io;
use std::time::Duration;

use super::directory::PartialDownload;
use crate::catch_up::is_interruption;

const MAX_FAILURE_TIME: Duration = Duration::from_secs(600);
/// A longer interval between two chunks is a stall, which a new download would not repeat.
const MAX_CHUNK_TIME: Duration = Duration::from_secs(1);

/// The failed attempts of one download.
#[derive(Default)]
pub(crate) struct DownloadRetries {
    /// The time that the chunks took.
    download_time: Duration,
    /// The duration of the attempts since the last progress. A node that is itself paused or cut
    /// off gets no request from the leader, and so makes none.
    failure_time: Duration,
    /// Whether the last failure may recur with the same checkpoint.
    pub(super) needs_new_offer: bool,
}

impl DownloadRetries {
    /// Returns whether the next attempt should use the source of `download`.
    pub(crate) fn should_keep_source(
        &self,
        download: PartialDownload,
        bytes_per_second: u64,
    ) -> bool {
        // `download_time` omits the attempts before a restart.
        let min_seconds = download.size_bytes as f64 / bytes_per_second as f64;
        let timeout = self.download_time.max(Duration::from_secs_f64(min_seconds));
        self.failure_time < timeout.min(MAX_FAILURE_TIME)
    }

    pub(super) fn record_chunk(&mut self, duration: Duration) {
        self.download_time += duration.min(MAX_CHUNK_TIME);
    }

    /// Records an attempt of `duration` that changed the download from `before` to `after`.
    pub(crate) fn record_failure(
        &mut self,
        error: &io::Error,
        duration: Duration,
        before: Option<PartialDownload>,
        after: PartialDownload,
    ) {
        let before = before.filter(|before| before.source == after.source);
        self.needs_new_offer = !is_interruption(error);
        if error.kind() == io::ErrorKind::InvalidData {
            self.failure_time = MAX_FAILURE_TIME;
        } else if after.size_bytes > before.map_or(0, |before| before.size_bytes) {
            self.failure_time = Duration::ZERO;
        } else {
            self.failure_time += duration;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io::ErrorKind::{ConnectionAborted, InvalidData};

    use super::*;

    #[test]
    fn a_source_is_kept_for_as_long_as_its_download_took() {
        const BYTES_PER_SECOND: u64 = 10;
        let (mut retries, mut before) = (DownloadRetries::default(), None);
        for (source, size_bytes, chunk_count, seconds, kind, expected) in [
            // The receiver was paused for most of this attempt.
            (1, 100, 50, 500, ConnectionAborted, true),
            (1, 100, 0, 49, ConnectionAborted, true),
            (1, 101, 1, 1, ConnectionAborted, true),
            (1, 101, 0, 50, ConnectionAborted, true),
            (1, 101, 0, 1, ConnectionAborted, false),
            (2, 1_000_000, 1, 1, ConnectionAborted, true),
            (2, 1_000_000, 0, 599, ConnectionAborted, true),
            (2, 1_000_000, 0, 1, ConnectionAborted, false),
            (3, 100, 50, 50, InvalidData, false),
        ] {
            let after = PartialDownload { source, size_bytes };
            let duration = Duration::from_secs(seconds);
            (0..chunk_count).for_each(|_| retries.record_chunk(duration / chunk_count));
            retries.record_failure(&kind.into(), duration, before.replace(after), after);
            assert_eq!(
                retries.should_keep_source(after, BYTES_PER_SECOND),
                expected
            );
        }
    }
}
