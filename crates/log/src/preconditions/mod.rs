//! Conditions that no logged command can express, which the leader checks as it appends a command.
//!
//! The accepting node sends them as a *trailer*: the next command of the same batch, which the leader
//! removes. A trailer is encoded as a metadata update that always fails, so a leader of an earlier
//! build logs it without effect, and checks nothing. See `journal/decisions/log/leader-preconditions.md`.

mod deletions;
mod pending_filters;
mod refusal;
mod unapplied;

use std::collections::{BTreeMap, HashSet};
use std::sync::LazyLock;

use serde::{Deserialize, Serialize};
use tidegate_core::command::cost::MAX_COMMAND_COST;
use tidegate_core::command::restore::is_staging_name;
use tidegate_core::command::{MetadataUpdate, Operation};
use tidegate_core::limits::MAX_COLLECTIONS;
use tidegate_core::{ClusterIdentity, Command, Error, ErrorCode, Result, SessionToken, Timestamp};
use tidegate_store::Snapshot;

pub(crate) use self::deletions::{DeletionHistory, EntryDeletions};
use self::deletions::{list_upserts, may_delete_rows};
use self::pending_filters::{PendingChange, may_remove_rows};
use self::refusal::Refusals;
pub(crate) use self::unapplied::UnappliedBatches;
use crate::batch::{CommandBatch, CommandBatchBuilder};
use crate::context::Context;
use crate::queue::RETRY_AFTER_MS;
use crate::raft_types::CommandResults;
use crate::repeats::Repeats;

/// What must hold at a command's position in the log. The fields are part of the peer protocol.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Preconditions {
    /// The epoch, term and timestamp of each position of the caller's token, which must be valid.
    pub token_positions: Vec<(ClusterIdentity, u32, Timestamp)>,
    /// Whether [`MAX_COLLECTIONS`] applies to the collections that the command adds.
    pub is_count_limited: bool,
    /// The `text_attributes` that the collection must have.
    pub text_attributes: Option<Vec<String>>,
    /// No delete after this timestamp may cover a row that the command upserts.
    pub read_watermark: Option<Timestamp>,
    /// The id and the attributes of each upsert, if the command commits a staged write.
    pub staged_upserts: Vec<(String, String)>,
}

impl Preconditions {
    /// Requires that no forced recovery has lost a write of `token`.
    pub fn require_token(&mut self, token: &SessionToken) -> Result<()> {
        token.validate_positions(|term, timestamp| {
            self.token_positions
                .push((term.identity, term.term, timestamp));
            Ok(())
        })
    }

    /// Adds the upserts of `write`, for the command that commits its parts.
    pub fn add_staged_upserts(&mut self, write: &Command<'_>) {
        let upserts = list_upserts(write).into_iter();
        self.staged_upserts
            .extend(upserts.map(|(id, attributes)| (id.into(), attributes.into())));
    }

    pub(crate) fn encode_trailer(&self) -> Vec<u8> {
        let value = postcard::to_stdvec(self).expect("every sequence has a known length");
        encode_trailer(Some(&value))
    }
}

fn encode_trailer(value: Option<&[u8]>) -> Vec<u8> {
    let update = MetadataUpdate {
        key: "preconditions",
        expected_timestamp: Timestamp(u64::MAX),
        value,
    };
    let command = Command {
        request_id: None,
        collection: "",
        operation: Operation::SetMetadata(update),
    };
    command.encode()
}

/// Returns whether the encoded `command` has the [`Preconditions`] of the one before it.
pub(crate) fn is_trailer(command: &[u8]) -> bool {
    static EMPTY_TRAILER: LazyLock<Vec<u8>> = LazyLock::new(|| encode_trailer(None));
    // The last byte is the tag of the value.
    command.starts_with(&EMPTY_TRAILER[..EMPTY_TRAILER.len() - 1])
}

fn decode_trailer(trailer: &[u8]) -> Option<Preconditions> {
    match Command::decode(trailer).ok()?.operation {
        Operation::SetMetadata(update) => postcard::from_bytes(update.value?).ok(),
        _ => None,
    }
}

/// Returns the commands of `batch` with their aliases resolved, by index.
fn decode_commands<'a>(
    batch: &'a CommandBatch,
    snapshot: &'a Snapshot,
) -> impl Iterator<Item = (usize, Command<'a>)> {
    batch.iter().enumerate().filter_map(|(index, bytes)| {
        let mut command = Command::decode(bytes).ok()?;
        command.collection = snapshot.resolve_alias(command.collection);
        Some((index, command))
    })
}

/// Why a command is not appended.
enum Failure {
    /// Its outcome query takes its place, so that no other copy of it applies later.
    Logged(Error),
    /// Its `request_id` stays unused.
    Unlogged(Error),
}

impl Failure {
    /// The node sends the command again, because the result depends on an unapplied one.
    fn create_undecided() -> Self {
        let message = "the write was not applied: it depends on concurrent changes";
        Self::Unlogged(Error::overloaded(message, RETRY_AFTER_MS))
    }
}

/// The state at the end of the leader's log. Aliases in commands are resolved.
struct LogEnd<'a> {
    context: &'a Context,
    snapshot: &'a Snapshot,
    /// The commands that may follow `snapshot`.
    unapplied: Vec<Command<'a>>,
}

impl LogEnd<'_> {
    /// `sent_name` is the collection of `command` before its alias was resolved.
    fn check_command(
        &self,
        command: &Command<'_>,
        sent_name: &str,
        preconditions: &Preconditions,
    ) -> Result<(), Failure> {
        let Context {
            identity,
            freshness,
            ..
        } = self.context;
        for &(token, term, timestamp) in &preconditions.token_positions {
            let result = identity.check_token(token.with_term(term), timestamp, freshness);
            result.map_err(|error| match error.code {
                ErrorCode::InvalidToken => Failure::Unlogged(error),
                _ => Failure::Unlogged(Error::unavailable(error.message)),
            })?;
        }
        if preconditions.is_count_limited {
            self.check_collection_count(command)?;
        }
        if let Some(expected) = &preconditions.text_attributes {
            self.check_text_attributes([sent_name, command.collection], expected)?;
        }
        if let Some(watermark) = preconditions.read_watermark {
            let mut upserts = list_upserts(command);
            let staged = preconditions.staged_upserts.iter();
            upserts.extend(staged.map(|(id, attributes)| (&**id, &**attributes)));
            self.check_deletions([sent_name, command.collection], &upserts, watermark)?;
        }
        Ok(())
    }

    /// Returns the names of the collections that `command` adds to the applied ones.
    fn list_added_names<'c>(&self, command: &Command<'c>) -> Vec<&'c str> {
        let mut names = match &command.operation {
            operation if operation.is_creation() => {
                vec![command.collection]
            }
            Operation::CommitRestore(commit, _) => {
                Vec::from_iter(commit.collections.iter().map(|restored| restored.name))
            }
            _ => Vec::new(),
        };
        names.retain(|name| self.snapshot.find_table(name).is_none());
        names
    }

    /// Staging collections are counted apart from the others.
    fn check_collection_count(&self, command: &Command<'_>) -> Result<(), Failure> {
        let mut names = HashSet::<&str>::from_iter(self.list_added_names(command));
        let is_staging = is_staging_name(command.collection);
        let applied_count = match is_staging {
            true => self.snapshot.count_staging_tables(),
            false => self.snapshot.count_tables(),
        };
        let own_count = names.len();
        let others = (self.unapplied.iter()).flat_map(|other| self.list_added_names(other));
        names.extend(others.filter(|name| is_staging_name(name) == is_staging));
        if own_count == 0 || applied_count + names.len() <= MAX_COLLECTIONS {
            return Ok(());
        }
        let is_drop = |other: &Command<'_>| other.operation == Operation::DropCollection;
        if applied_count + own_count <= MAX_COLLECTIONS || self.unapplied.iter().any(is_drop) {
            return Err(Failure::create_undecided());
        }
        Err(Failure::Logged(Error::invalid_argument(format!(
            "the number of {}collections would be {}; the limit is {MAX_COLLECTIONS}",
            if is_staging { "staging " } else { "" },
            applied_count + own_count
        ))))
    }

    fn check_text_attributes(
        &self,
        [sent_name, collection]: [&str; 2],
        expected: &[String],
    ) -> Result<(), Failure> {
        let table = self.snapshot.find_table(collection);
        let may_change_names = |other: &Command<'_>| {
            let is_same_collection = other.collection == collection;
            match other.operation {
                _ if other.operation.is_creation() => is_same_collection && table.is_none(),
                Operation::DefineCollection(_)
                | Operation::DropCollection
                | Operation::DeleteAlias => is_same_collection,
                Operation::SetAlias(name) => is_same_collection || name == sent_name,
                Operation::CommitRestore(..) => true,
                _ => false,
            }
        };
        if self.unapplied.iter().any(may_change_names) {
            return Err(Failure::create_undecided());
        }
        // Without the collection, the command itself fails.
        let Some(table) = table else {
            return Ok(());
        };
        let actual = &table.get_collection().text_attributes;
        if actual[..] == *expected {
            return Ok(());
        }
        let message = format!("expected_text_attributes is {expected:?}, but they are {actual:?}");
        let error = Error::new(ErrorCode::FailedPrecondition, message);
        Err(Failure::Logged(error))
    }

    fn check_deletions(
        &self,
        names: [&str; 2],
        upserts: &[(&str, &str)],
        watermark: Timestamp,
    ) -> Result<(), Failure> {
        // The snapshot cannot tell which collection a command behind such a change names.
        let is_alias_change = |other: &Command<'_>| {
            matches!(
                other.operation,
                Operation::SetAlias(_) | Operation::DeleteAlias
            ) && other.collection == names[1]
        };
        if self.unapplied.iter().any(is_alias_change) {
            return Err(Failure::create_undecided());
        }
        let mut unapplied = EntryDeletions::default();
        // A part deletes nothing, and it is applied before its commit is sent.
        for other in (self.unapplied.iter()).filter(|other| !other.is_staged_part()) {
            unapplied.add_command(other, other.collection);
        }
        let ids = HashSet::from_iter(upserts.iter().map(|&(id, _)| id));
        let history = self.context.deletion_history.lock();
        let deletions = history.list_deletions(names, watermark, unapplied);
        let changes = Vec::from_iter(
            (self.unapplied.iter())
                .filter(|other| other.collection == names[1])
                .filter_map(|other| PendingChange::from_command(other, &ids, &history)),
        );
        // The store publishes an entry before the history records the rows that it has removed.
        let is_history_behind = history.get_timestamp() < self.snapshot.get_timestamp();
        drop(history);
        if may_delete_rows(&deletions, upserts, MAX_COMMAND_COST) {
            return Err(Failure::Logged(Error::deleted_since_read()));
        }
        let table = self.snapshot.find_table(names[1]);
        if changes.iter().any(PendingChange::has_filter)
            && (is_history_behind || may_remove_rows(&changes, table, &ids))
        {
            return Err(Failure::create_undecided());
        }
        Ok(())
    }
}

/// What the check of its preconditions has changed in a batch.
#[derive(Default)]
pub(crate) struct CheckedBatch {
    removed: Refusals,
    /// The cause of each outcome query, by its index in the original batch.
    queries: BTreeMap<usize, Error>,
}

impl CheckedBatch {
    /// Removes the trailers from `batch`, and refuses the commands whose preconditions fail.
    /// The caller must append `batch` without a wait.
    pub(crate) fn check_preconditions(
        context: &Context,
        batch: &mut CommandBatch,
        repeats: &Repeats,
    ) -> Self {
        if !batch.iter().any(is_trailer) {
            return Self::default();
        }
        // A batch leaves this list only after it has been applied, so the list is read first.
        let batches = context.unapplied_batches.list_batches();
        let snapshot = context.store.pin_latest();
        let commands = (batches.iter()).flat_map(|batch| decode_commands(batch, &snapshot));
        let mut end = LogEnd {
            context,
            snapshot: &snapshot,
            unapplied: commands.map(|(_, command)| command).collect(),
        };
        let first_copies = end.unapplied.iter().filter(|other| !other.is_staged_step());
        let request_ids = HashSet::<_>::from_iter(first_copies.filter_map(|copy| copy.request_id));

        let encoded = Vec::from_iter(batch.iter());
        let (mut removed, mut queries) = (Vec::new(), BTreeMap::new());
        let mut builder = CommandBatchBuilder::with_capacity(batch.get_size());
        let mut commands = decode_commands(batch, &snapshot).peekable();
        for (index, &bytes) in encoded.iter().enumerate() {
            let command = commands.next_if(|(other_index, _)| *other_index == index);
            if is_trailer(bytes) {
                removed.push((index, Error::unavailable("a trailer has no result")));
                continue;
            }
            let Some((_, command)) = command else {
                builder.push(|output| output.extend_from_slice(bytes));
                continue;
            };
            // A later copy applies nothing, and must get the result of the first.
            let is_copy = repeats.contains_key(&index)
                || (command.request_id).is_some_and(|id| request_ids.contains(&id));
            let trailer = encoded.get(index + 1).filter(|next| is_trailer(next));
            let result = match trailer
                .filter(|_| !is_copy)
                .map(|next| decode_trailer(next))
            {
                None => Ok(()),
                Some(Some(preconditions)) => {
                    let sent_name = Command::decode_collection(bytes).unwrap_or_default();
                    end.check_command(&command, sent_name, &preconditions)
                }
                Some(None) => Err(Failure::Unlogged(Error::unavailable(
                    "the leader cannot decode the preconditions of the write",
                ))),
            };
            match result {
                Ok(()) => {
                    builder.push(|output| output.extend_from_slice(bytes));
                    end.unapplied.push(command);
                }
                Err(Failure::Logged(error)) => {
                    builder.push(|output| output.extend(command.to_outcome_query().encode()));
                    queries.insert(index, error);
                }
                Err(Failure::Unlogged(error)) => removed.push((index, error)),
            }
        }
        drop((commands, end));
        *batch = builder.finish();
        let removed = Refusals::new(removed);
        Self { removed, queries }
    }

    /// Returns the results of the original batch, given those of the changed one.
    pub(crate) fn merge_results(self, results: CommandResults) -> CommandResults {
        let mut results = self.removed.merge_results(results);
        for (index, cause) in self.queries {
            // The store's error describes the condition or the collection of the query. A repeat gets
            // that error, so a write to a missing collection keeps it.
            if let Some(Err(error)) = results.get_mut(index)
                && !(error.code == ErrorCode::NotFound && cause.is_deleted_since_read())
                && matches!(
                    error.code,
                    ErrorCode::FailedPrecondition | ErrorCode::NotFound
                )
            {
                (error.code, error.message) = (cause.code, cause.message);
            }
        }
        results
    }
}

impl crate::ReplicatedLog {
    /// Returns the latest timestamp, at least `watermark`, through which this replica finds no delete
    /// that covers an upsert of the encoded `write`. The leader then has few deletes left to test.
    pub async fn advance_read_watermark(
        &self,
        write: bytes::Bytes,
        watermark: Timestamp,
    ) -> Timestamp {
        /// The test runs on a thread of its own.
        const COST_FACTOR: u32 = 50;
        let (deletions, applied_timestamp) = {
            let snapshot = self.context.store.pin_latest();
            let name = Command::decode_collection(&write).unwrap_or_default();
            let history = self.context.deletion_history.lock();
            let names = [name, snapshot.resolve_alias(name)];
            (
                history.list_deletions(names, watermark, EntryDeletions::default()),
                history.get_timestamp().min(snapshot.get_timestamp()),
            )
        };
        if deletions.is_empty() {
            return watermark;
        }
        let test_deletions = move || {
            let budget = COST_FACTOR * MAX_COMMAND_COST;
            Command::decode(&write)
                .is_ok_and(|write| !may_delete_rows(&deletions, &list_upserts(&write), budget))
        };
        match crate::host::spawn_blocking(test_deletions).await {
            Ok(true) => watermark.max(applied_timestamp),
            _ => watermark,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_trailer_that_an_earlier_build_logs_changes_nothing() {
        let preconditions = Preconditions {
            read_watermark: Some(Timestamp(7)),
            ..Preconditions::default()
        };
        let trailer = preconditions.encode_trailer();
        assert!(is_trailer(&trailer));
        assert_eq!(decode_trailer(&trailer), Some(preconditions));
        let (store, mut writer) = tidegate_store::Store::open_in_memory();
        let result = writer.apply_batch(Timestamp(1), &[trailer]).remove(0);
        assert_eq!(result.unwrap_err().code, ErrorCode::FailedPrecondition);
        assert!(store.pin_latest().get_metadata("preconditions").is_none());
    }
}
