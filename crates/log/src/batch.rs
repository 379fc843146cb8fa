//! Batches of encoded commands.

use std::fmt;

use bytes::{Buf, Bytes};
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
}
