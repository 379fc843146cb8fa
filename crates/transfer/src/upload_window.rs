//! Limits the unacknowledged bytes of an upload to what the link and the cluster complete quickly.
//!
//! The timeout of a batch also runs while it waits behind others, and so does that of an HTTP/2 ping.

use std::time::Duration;

const TARGET_LATENCY: Duration = Duration::from_secs(2);
const MIN_WINDOW_BYTES: usize = 32 << 10;
const MAX_WINDOW_BYTES: usize = 16 << 20;
const MAX_BATCH_BYTES: usize = 512 << 10;

pub(crate) struct UploadWindow {
    size_bytes: usize,
}

impl UploadWindow {
    pub fn new() -> Self {
        Self {
            size_bytes: MIN_WINDOW_BYTES,
        }
    }

    pub fn get_batch_bytes(&self) -> usize {
        self.size_bytes.min(MAX_BATCH_BYTES)
    }

    pub fn is_full(&self, pending_bytes: usize) -> bool {
        pending_bytes >= self.size_bytes
    }

    /// `pending_bytes` were unacknowledged just after the batch was sent. The window at most doubles
    /// in one round trip, because a link may pass a short burst faster than its steady rate.
    pub fn record_acknowledgement(
        &mut self,
        batch_bytes: usize,
        pending_bytes: usize,
        latency: Duration,
    ) {
        let target_bytes = pending_bytes as f64 * TARGET_LATENCY.div_duration_f64(latency);
        self.size_bytes = (target_bytes as usize)
            .min(self.size_bytes + batch_bytes)
            .clamp(MIN_WINDOW_BYTES, MAX_WINDOW_BYTES);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    #[test]
    fn simulated_link_of_any_rate_is_saturated_without_long_queues() {
        const ROUND_TRIP_SECONDS: f64 = 0.1;
        for bytes_per_second in [16e3, 250e3, 625e3, 10e6, 125e6] {
            let (mut window, mut batches) = (UploadWindow::new(), VecDeque::new());
            let (mut now, mut link_idle_time, mut pending_bytes, mut saved_bytes) =
                (0.0_f64, 0.0, 0, 0);
            for _ in 0..5000 {
                while !window.is_full(pending_bytes) {
                    let batch_bytes = window.get_batch_bytes();
                    pending_bytes += batch_bytes;
                    link_idle_time =
                        now.max(link_idle_time) + batch_bytes as f64 / bytes_per_second;
                    batches.push_back((batch_bytes, pending_bytes, now, link_idle_time));
                }
                let (batch_bytes, queued_bytes, send_time, arrival_time) =
                    batches.pop_front().unwrap();
                now = arrival_time + ROUND_TRIP_SECONDS;
                let latency = Duration::from_secs_f64(now - send_time);
                assert!(latency.as_secs() < 5, "{latency:?} at {bytes_per_second}");
                window.record_acknowledgement(batch_bytes, queued_bytes, latency);
                pending_bytes -= batch_bytes;
                saved_bytes += batch_bytes;
            }
            assert!(
                saved_bytes as f64 > 0.9 * now * bytes_per_second,
                "{bytes_per_second}"
            );
        }
    }
}
