//! The leader's check of a batch before it appends it.

use tidegate_core::{Command, Error};

use super::CommandPositions;
use crate::batch::{CommandBatch, CommandBatchBuilder};
use crate::context::Context;
use crate::raft_types::CommandResults;

/// The indexes, in ascending order, of the commands that were removed from a batch.
pub(crate) struct Refusals(Vec<usize>);

impl Refusals {
    /// Removes each command of `batch` that a conflicting change has overtaken since its position.
    pub(crate) fn remove_overtaken_commands(
        context: &Context,
        batch: &mut CommandBatch,
        mut positions: CommandPositions,
    ) -> Self {
        positions.retain(|&(_, position)| context.is_delayed(position));
        if positions.is_empty() {
            return Self(Vec::new());
        }
        let commands = Vec::from_iter(batch.iter());
        let snapshot = context.store.pin_latest();
        let (indexes, writes): (Vec<_>, Vec<_>) = positions
            .into_iter()
            .filter_map(|(index, position)| {
                let mut command = Command::decode(commands.get(index)?).ok()?;
                command.collection = snapshot.resolve_alias(command.collection);
                Some((index, (command, context.compute_cutoff_ms(position))))
            })
            .unzip();
        let conflicts = context.write_history.lock().find_conflicts(&writes);
        let indexes = indexes.into_iter().zip(conflicts);
        let refused =
            Vec::from_iter(indexes.filter_map(|(index, is_refused)| is_refused.then_some(index)));
        if !refused.is_empty() {
            let mut builder = CommandBatchBuilder::with_capacity(batch.get_size());
            for (index, command) in commands.iter().enumerate() {
                if refused.binary_search(&index).is_err() {
                    builder.push(|bytes| bytes.extend_from_slice(command));
                }
            }
            drop(writes);
            *batch = builder.finish();
        }
        Self(refused)
    }

    /// Returns the results of the original batch, given those of its remaining commands.
    pub(crate) fn merge_results(self, results: CommandResults) -> CommandResults {
        if self.0.is_empty() {
            return results;
        }
        let error = Error::overtaken_write();
        let (mut merged, mut results) = (Vec::new(), results.into_iter());
        for index in self.0 {
            merged.extend(results.by_ref().take(index - merged.len()));
            merged.push(Err(error.clone()));
        }
        merged.extend(results);
        merged
    }
}
