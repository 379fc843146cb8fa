//! The leader's check of a batch before it appends it.

use std::collections::{BTreeMap, HashSet};

use tidegate_core::{Command, Error};
use tidegate_store::Snapshot;

use super::{CommandPositions, to_millis};
use crate::batch::{CommandBatch, CommandBatchBuilder};
use crate::context::Context;
use crate::host::read_boot_time;
use crate::raft_types::CommandResults;

/// The indexes, in ascending order, of the commands that were removed from a batch, with their results.
#[derive(Default)]
pub(crate) struct Refusals(Vec<(usize, Error)>);

impl Refusals {
    pub(crate) fn new(refusals: Vec<(usize, Error)>) -> Self {
        Self(refusals)
    }

    /// Converts the `positions` of the original batch to those of its remaining commands.
    pub(crate) fn adjust_positions(&self, positions: &mut CommandPositions) {
        positions.retain_mut(|(index, _)| {
            let search = self.0.binary_search_by_key(index, |refusal| refusal.0);
            search.map_err(|count| *index -= count).is_err()
        });
    }

    /// Removes each command of `batch` that a conflicting change has overtaken since its position.
    pub(crate) fn remove_overtaken_commands(
        context: &Context,
        batch: &mut CommandBatch,
        positions: CommandPositions,
    ) -> Self {
        let refused = find_overtaken_commands(context, batch, positions);
        if !refused.is_empty() {
            let mut builder = CommandBatchBuilder::with_capacity(batch.get_size());
            for (index, command) in batch.iter().enumerate() {
                if refused.binary_search(&index).is_err() {
                    builder.push(|bytes| bytes.extend_from_slice(command));
                }
            }
            *batch = builder.finish();
        }
        let add_error = |index| (index, Error::overtaken_write());
        Self(refused.into_iter().map(add_error).collect())
    }

    /// Returns the results of the original batch, given those of its remaining commands.
    pub(crate) fn merge_results(self, results: CommandResults) -> CommandResults {
        if self.0.is_empty() {
            return results;
        }
        let (mut merged, mut results) = (Vec::new(), results.into_iter());
        for (index, error) in self.0 {
            merged.extend(results.by_ref().take(index - merged.len()));
            merged.push(Err(error));
        }
        merged.extend(results);
        merged
    }
}

/// Returns the commands of `batch` with their aliases resolved, by index.
pub(crate) fn decode_commands<'a>(
    batch: &'a CommandBatch,
    snapshot: &'a Snapshot,
) -> impl Iterator<Item = (usize, Command<'a>)> {
    batch.iter().enumerate().filter_map(|(index, bytes)| {
        let mut command = Command::decode(bytes).ok()?;
        command.collection = snapshot.resolve_alias(command.collection);
        Some((index, command))
    })
}

/// Compares each delayed command of `batch` with all that precede it in the log: the applied
/// entries, the unapplied ones, and the earlier commands of `batch`.
fn find_overtaken_commands(
    context: &Context,
    batch: &CommandBatch,
    positions: CommandPositions,
) -> Vec<usize> {
    let now_ms = to_millis(read_boot_time());
    let cutoffs_ms: BTreeMap<_, _> = positions
        .into_iter()
        .map(|(index, position)| (index, context.compute_cutoff_ms(position)))
        .filter(|&(_, cutoff_ms)| cutoff_ms < now_ms)
        .collect();
    if cutoffs_ms.is_empty() {
        return Vec::new();
    }
    // A batch leaves this list only after it has entered the history, so the list is read first.
    let unapplied = context.unapplied_batches.list_batches();
    let snapshot = context.store.pin_latest();
    let commands = Vec::from_iter(decode_commands(batch, &snapshot));
    let delayed = commands
        .iter()
        .filter_map(|(index, command)| Some((command, *cutoffs_ms.get(index)?)));
    let mut changes = context.write_history.lock().find_last_changes(delayed);

    // An index node adds a `request_id`. A later copy applies nothing, so it needs no check.
    let mut request_ids = HashSet::new();
    let get_request_id =
        |command: &Command<'_>| command.request_id.filter(|_| !command.is_staged_part());
    for (batch, time_ms) in &unapplied {
        for (_, command) in decode_commands(batch, &snapshot) {
            changes.record_command(&command, *time_ms);
            request_ids.extend(get_request_id(&command));
        }
    }
    let mut refused = Vec::new();
    for (index, command) in &commands {
        let is_copy = (command.request_id).is_some_and(|id| request_ids.contains(&id));
        match cutoffs_ms.get(index) {
            _ if is_copy => {}
            Some(&cutoff_ms) if changes.has_conflict(command, cutoff_ms) => refused.push(*index),
            _ => {
                changes.record_command(command, now_ms);
                request_ids.extend(get_request_id(command));
            }
        }
    }
    refused
}
