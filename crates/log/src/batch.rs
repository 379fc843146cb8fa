//! Batches of encoded commands, and the policy for how long to collect one.

use std::fmt;
use std::time::Duration;

use bytes::{Buf, Bytes};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

const LENGTH_BYTES: usize = size_of::<u32>();

/// Length-prefixed commands in one buffer, so that a batch costs one allocation on each node.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct CommandBatch {
    command_count: usize,
    pub(crate) bytes: Bytes,
}

impl CommandBatch {
    /// Returns the number of commands.
    pub fn get_command_count(&self) -> usize {
        self.command_count
    }

    pub(crate) fn get_size(&self) -> usize {
        self.bytes.len()
    }

    /// Returns the encoded commands, in order.
    pub fn iter(&self) -> impl Iterator<Item = &[u8]> {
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

/// Encodes commands directly into a [`CommandBatch`].
#[derive(Default)]
pub struct CommandBatchBuilder {
    command_count: usize,
    bytes: Vec<u8>,
}

impl CommandBatchBuilder {
    /// Reserves `capacity_bytes`. Each command takes 4 bytes besides its own.
    pub fn with_capacity(capacity_bytes: usize) -> Self {
        Self {
            command_count: 0,
            bytes: Vec::with_capacity(capacity_bytes),
        }
    }

    /// Adds the command that `encode` appends to its argument.
    pub fn push(&mut self, encode: impl FnOnce(&mut Vec<u8>)) {
        let start = self.bytes.len();
        self.bytes.extend([0; LENGTH_BYTES]);
        encode(&mut self.bytes);
        let length = (self.bytes.len() - start - LENGTH_BYTES) as u32;
        self.bytes[start..][..LENGTH_BYTES].copy_from_slice(&length.to_le_bytes());
        self.command_count += 1;
    }

    /// Returns the batch, without a copy.
    pub fn finish(self) -> CommandBatch {
        CommandBatch {
            command_count: self.command_count,
            bytes: self.bytes.into(),
        }
    }
}

/// One command, or a batch that a caller or another node collected.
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
    let mut first_parts = parts.clone();
    if let (Some(BatchPart::Batch(batch)), None) = (first_parts.next(), first_parts.next()) {
        return batch.clone();
    }
    let mut builder =
        CommandBatchBuilder::with_capacity(parts.clone().map(BatchPart::get_size).sum());
    for part in parts {
        match part {
            BatchPart::Command(command) => builder.push(|bytes| bytes.extend_from_slice(command)),
            BatchPart::Batch(batch) => {
                builder.command_count += batch.command_count;
                builder.bytes.extend_from_slice(&batch.bytes);
            }
        }
    }
    builder.finish()
}

/// Chooses the time between batches from the cluster's command rate.
///
/// An entry costs each replica an fsync and several thread wake-ups whatever its size, so a busy
/// cluster should make few entries. A quiet one should not wait at all. The interval is
/// proportional to the rate, which leaves a client that waits for each result unaffected.
#[derive(Default)]
pub(crate) struct Pacer {
    state: Mutex<PacerState>,
}

#[derive(Default)]
struct PacerState {
    sample_start: Duration,
    sample_command_count: usize,
    sample_bytes: usize,
    bytes_per_second: f64,
    interval: Duration,
}

impl Pacer {
    const MAX_INTERVAL: Duration = Duration::from_millis(4);
    /// Shorter waits are below the timer's resolution.
    const MIN_INTERVAL: Duration = Duration::from_millis(1);
    /// The rate, in commands a second, at which the interval reaches its maximum.
    const SATURATING_RATE: f64 = 8_000.0;
    const SAMPLE_PERIOD: Duration = Duration::from_millis(50);

    /// Records that `batch` was applied at `now`, on the boot clock.
    pub(crate) fn record_applied(&self, now: Duration, batch: &CommandBatch) {
        let mut state = self.state.lock();
        state.sample_command_count += batch.get_command_count();
        state.sample_bytes += batch.get_size();
        let elapsed = now.saturating_sub(state.sample_start);
        if elapsed >= Self::SAMPLE_PERIOD {
            let rate = state.sample_command_count as f64 / elapsed.as_secs_f64();
            *state = PacerState {
                sample_start: now,
                sample_command_count: 0,
                sample_bytes: 0,
                bytes_per_second: state.sample_bytes as f64 / elapsed.as_secs_f64(),
                interval: Self::MAX_INTERVAL.mul_f64((rate / Self::SATURATING_RATE).min(1.0)),
            };
        }
    }

    /// Returns the rate at which the log grew in the last sample period.
    pub(crate) fn get_bytes_per_second(&self) -> f64 {
        self.state.lock().bytes_per_second
    }

    /// Returns the least time between two batches, or `None` if they should be sent at once.
    pub(crate) fn get_interval(&self) -> Option<Duration> {
        Some(self.state.lock().interval).filter(|&interval| interval >= Self::MIN_INTERVAL)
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
        let pacer = Pacer::default();
        let intervals = [(1, 1_000), (2, 30_000), (3, 1)].map(|(seconds, command_count)| {
            let part = BatchPart::Command("x".into());
            let batch = join_parts(std::iter::repeat_n(&part, command_count));
            pacer.record_applied(Duration::from_secs(seconds), &batch);
            pacer.get_interval()
        });
        assert_eq!(intervals, [None, Some(Pacer::MAX_INTERVAL), None]);
    }
}
