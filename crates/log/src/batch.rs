//! Batches of encoded commands, and the policy for how long to collect one.

use std::fmt;
use std::time::{Duration, Instant};

use bytes::{Buf, BufMut, Bytes};
use serde::{Deserialize, Serialize};

const LENGTH_BYTES: usize = size_of::<u32>();

/// Length-prefixed commands in one buffer, so that a batch costs one allocation on each node.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct CommandBatch {
    command_count: usize,
    bytes: Bytes,
}

impl CommandBatch {
    pub(crate) fn get_command_count(&self) -> usize {
        self.command_count
    }

    pub(crate) fn get_size(&self) -> usize {
        self.bytes.len()
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = &[u8]> {
        let mut remaining = &self.bytes[..];
        std::iter::from_fn(move || {
            let length = remaining.try_get_u32_le().ok()?;
            remaining.split_off(..length as usize)
        })
    }
}

impl fmt::Debug for CommandBatch {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} commands", self.command_count)
    }
}

/// One command, or a batch that another node collected.
pub(crate) enum BatchPart {
    Command(Bytes),
    Batch(CommandBatch),
}

impl BatchPart {
    /// Returns the bytes that the part adds to a batch.
    pub(crate) fn get_size(&self) -> usize {
        match self {
            Self::Command(command) => LENGTH_BYTES + command.len(),
            Self::Batch(batch) => batch.get_size(),
        }
    }

    pub(crate) fn get_command_count(&self) -> usize {
        match self {
            Self::Command(_) => 1,
            Self::Batch(batch) => batch.get_command_count(),
        }
    }
}

/// Joins `parts` into one batch.
pub(crate) fn join_parts<'a>(parts: impl Iterator<Item = &'a BatchPart> + Clone) -> CommandBatch {
    let mut bytes = Vec::with_capacity(parts.clone().map(BatchPart::get_size).sum());
    let mut command_count = 0;
    for part in parts {
        command_count += part.get_command_count();
        match part {
            BatchPart::Command(command) => {
                bytes.put_u32_le(command.len() as u32);
                bytes.extend_from_slice(command);
            }
            BatchPart::Batch(batch) => bytes.extend_from_slice(&batch.bytes),
        }
    }
    CommandBatch {
        command_count,
        bytes: bytes.into(),
    }
}

/// Chooses the time between batches from the cluster's command rate.
///
/// An entry costs each replica an fsync and several thread wake-ups whatever its size, so a busy
/// cluster should make few entries. A quiet one should not wait at all. The interval is
/// proportional to the rate, which leaves a client that waits for each result unaffected.
pub(crate) struct Pacer {
    sampled_at: Instant,
    sampled_command_count: u64,
    interval: Duration,
}

impl Pacer {
    const MAX_INTERVAL: Duration = Duration::from_millis(10);
    /// Shorter waits are below the timer's resolution.
    const MIN_INTERVAL: Duration = Duration::from_millis(1);
    /// The rate, in commands a second, at which the interval reaches its maximum.
    const SATURATING_RATE: f64 = 20_000.0;
    const SAMPLE_PERIOD: Duration = Duration::from_millis(50);

    pub(crate) fn new(now: Instant) -> Self {
        Self {
            sampled_at: now,
            sampled_command_count: 0,
            interval: Duration::ZERO,
        }
    }

    /// Returns the least time between two batches, given the commands applied up to `now`.
    pub(crate) fn compute_interval(&mut self, now: Instant, command_count: u64) -> Duration {
        let elapsed = now - self.sampled_at;
        if elapsed >= Self::SAMPLE_PERIOD {
            let rate = (command_count - self.sampled_command_count) as f64 / elapsed.as_secs_f64();
            self.interval = Self::MAX_INTERVAL.mul_f64((rate / Self::SATURATING_RATE).min(1.0));
            if self.interval < Self::MIN_INTERVAL {
                self.interval = Duration::ZERO;
            }
            self.sampled_at = now;
            self.sampled_command_count = command_count;
        }
        self.interval
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn joined_parts_keep_their_order() {
        let command = |text: &'static str| BatchPart::Command(text.into());
        let inner = join_parts([command("b"), command("")].iter());
        let batch = join_parts([command("a"), BatchPart::Batch(inner), command("cd")].iter());
        assert_eq!(batch.get_command_count(), 4);
        let expected: [&[u8]; 4] = [b"a", b"b", b"", b"cd"];
        assert_eq!(batch.iter().collect::<Vec<_>>(), expected);
    }

    #[test]
    fn interval_follows_the_command_rate() {
        let start = Instant::now();
        let mut pacer = Pacer::new(start);
        let at = |seconds| start + Duration::from_secs(seconds);
        assert_eq!(pacer.compute_interval(at(1), 1_000), Duration::ZERO);
        assert_eq!(pacer.compute_interval(at(2), 31_000), Pacer::MAX_INTERVAL);
        assert_eq!(pacer.compute_interval(at(3), 31_001), Duration::ZERO);
    }
}
