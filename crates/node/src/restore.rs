//! A node's part in a restore: its final command, and the removal of what a killed one leaves.

use std::collections::BTreeMap;
use std::sync::Weak;
use std::time::{Duration, Instant};

use tidegate_core::command::Operation;
use tidegate_core::command::restore::{
    RestoreCommit, RestoredAlias, RestoredCollection, parse_restore_id,
};
use tidegate_core::limits::{MAX_ALIASES, MAX_ATTRIBUTES_DEPTH, MAX_COLLECTIONS};
use tidegate_core::validation::{validate_collection_name, validate_name, validate_range};
use tidegate_core::{Command, Result};
use tidegate_log::Preconditions;
use tidegate_proto::{CommitRestoreRequest, DeleteCollectionRequest, WriteOptions, WriteRequest};
use tidegate_store::Snapshot;

use crate::LogNode;
use crate::writes::LogWrite;

/// Longer than `tidegate restore` retries a request, so a running restore fails first.
const IDLE_TIMEOUT: Duration = Duration::from_secs(180);
const CHECK_INTERVAL: Duration = Duration::from_secs(10);

/// An admin key restores every backup, and release 0.1.0 could store attributes of any depth.
pub(crate) fn get_max_attributes_depth(write: &WriteRequest) -> usize {
    let restore_id = parse_restore_id(&write.collection);
    match restore_id.is_some() && !is_restore_limited(&write.options) {
        true => usize::MAX,
        false => MAX_ATTRIBUTES_DEPTH,
    }
}

/// Returns [`WriteOptions::is_restore_limited`].
pub(crate) fn is_restore_limited(options: &Option<WriteOptions>) -> bool {
    options
        .as_ref()
        .is_some_and(|options| options.is_restore_limited)
}

/// Refuses to create the staging collection `name` beyond [`MAX_COLLECTIONS`] of them. They are
/// counted apart, so that a backup fits beside the collections that it replaces.
pub(crate) fn check_staging_count(snapshot: &Snapshot, name: &str) -> Result<()> {
    if snapshot.find_table(name).is_some() {
        return Ok(());
    }
    let field = "number of staging collections of restores without an admin key";
    validate_range(
        field,
        snapshot.count_staging_tables() + 1,
        1,
        MAX_COLLECTIONS,
    )
}

/// Refuses a restore that adds collections beyond [`MAX_COLLECTIONS`].
pub(crate) fn check_restored_count(
    snapshot: &Snapshot,
    request: &CommitRestoreRequest,
) -> Result<()> {
    let names = request
        .collections
        .iter()
        .map(|collection| &collection.name);
    match names
        .filter(|name| snapshot.find_table(name).is_none())
        .count()
    {
        0 => Ok(()),
        added_count => validate_range(
            "number of collections after a restore without an admin key",
            snapshot.count_tables() + added_count,
            1,
            MAX_COLLECTIONS,
        ),
    }
}

impl LogWrite for CommitRestoreRequest {
    fn encode_command(&self, request_id: Option<[u8; 16]>) -> Result<Vec<u8>> {
        let collections = self.collections.iter().map(|collection| {
            validate_collection_name(&collection.staging_name)?;
            validate_collection_name(&collection.name)?;
            Ok(RestoredCollection {
                staging_name: &collection.staging_name,
                name: &collection.name,
                row_count: collection.row_count,
            })
        });
        let commit = RestoreCommit {
            collections: collections.collect::<Result<_>>()?,
            is_replacing: self.replace,
        };
        let mut aliases = Vec::new();
        for (collection_index, collection) in self.collections.iter().enumerate() {
            let field = format_args!("number of collections[{collection_index}].aliases");
            validate_range(field, collection.aliases.len(), 0, MAX_ALIASES)?;
            for name in &collection.aliases {
                validate_name("alias", name)?;
                aliases.push(RestoredAlias {
                    name,
                    collection_index,
                });
            }
        }
        let operation = Operation::CommitRestore(commit, aliases);
        let command = Command {
            request_id,
            collection: "",
            operation,
        };
        Ok(command.encode())
    }

    fn get_preconditions(&self) -> Option<Preconditions> {
        Some(Preconditions {
            is_count_limited: is_restore_limited(&self.options),
            ..Preconditions::default()
        })
    }
}

/// The name and row count of each staging collection of one restore.
type RestoreProgress = Vec<(String, usize)>;

/// When the current progress of each restore was first observed.
#[derive(Default)]
struct RestoreTracker(BTreeMap<RestoreProgress, Instant>);

impl RestoreTracker {
    /// Given the name and row count of all collections, returns the staging collections of the
    /// restores that have made no progress for [`IDLE_TIMEOUT`].
    fn find_abandoned<'a>(
        &mut self,
        collections: impl IntoIterator<Item = (&'a str, usize)>,
        now: Instant,
    ) -> Vec<String> {
        let mut restores = BTreeMap::<_, RestoreProgress>::new();
        for (name, row_count) in collections {
            if let Some(restore_id) = parse_restore_id(name) {
                restores
                    .entry(restore_id)
                    .or_default()
                    .push((name.to_owned(), row_count));
            }
        }
        let (previous, mut abandoned_names) = (std::mem::take(&mut self.0), Vec::new());
        for progress in restores.into_values() {
            let observed_at = previous.get(&progress).copied().unwrap_or(now);
            if now - observed_at >= IDLE_TIMEOUT {
                abandoned_names.extend(progress.iter().map(|(name, _)| name.clone()));
            }
            self.0.insert(progress, observed_at);
        }
        abandoned_names
    }
}

/// Deletes abandoned staging collections while the node leads. Runs until the node is dropped.
///
/// A deletion can at worst fail a restore that was only paused, since its commit then finds no
/// staging collection.
pub(crate) async fn delete_abandoned_collections(node: Weak<LogNode>) {
    let mut tracker = RestoreTracker::default();
    while let Some(node) = node.upgrade() {
        let names = {
            let snapshot = node.replica.store.pin_latest();
            let is_leader = node.replica.log.get_leader() == Some(node.member.replica);
            let tables = snapshot.list_tables().take_while(|_| is_leader);
            let collections =
                tables.map(|table| (&*table.get_collection().name, table.get_row_count()));
            tracker.find_abandoned(collections, Instant::now())
        };
        for collection in names {
            tracing::info!(collection, "deleting a collection of an abandoned restore");
            let request = DeleteCollectionRequest {
                collection,
                // No later restore uses the name, so a late deletion is harmless.
                options: Some(WriteOptions {
                    at_least_once: true,
                    ..WriteOptions::default()
                }),
            };
            if let Err(error) = node.commit(request).await {
                tracing::warn!(%error, "could not delete a collection of an abandoned restore");
                break;
            }
        }
        drop(node);
        tokio::time::sleep(CHECK_INTERVAL).await;
    }
}

#[cfg(test)]
mod tests {
    use tidegate_core::command::restore::format_staging_name;

    use super::*;

    #[test]
    fn a_limited_restore_replaces_all_collections_and_adds_none() {
        let (store, mut writer) = tidegate_store::Store::open_in_memory();
        let get_staging_name = |index| format_staging_name(Default::default(), index);
        let settings = tidegate_core::CollectionSettings::new(1, tidegate_core::Metric::L2);
        let mut create_collection = |collection: &str| {
            let command = Command {
                request_id: None,
                collection,
                operation: Operation::from_settings(settings),
            };
            assert!(writer.apply_batch(Default::default(), &[command.encode()])[0].is_ok());
        };
        for index in 0..MAX_COLLECTIONS {
            create_collection(&index.to_string());
            check_staging_count(&store.pin_latest(), &get_staging_name(index)).unwrap();
            create_collection(&get_staging_name(index));
        }
        let snapshot = store.pin_latest();
        check_staging_count(&snapshot, &get_staging_name(0)).unwrap();
        check_staging_count(&snapshot, &get_staging_name(MAX_COLLECTIONS)).unwrap_err();

        let create_request = |first: usize| CommitRestoreRequest {
            collections: Vec::from_iter((first..first + MAX_COLLECTIONS).map(|index| {
                tidegate_proto::RestoredCollection {
                    name: index.to_string(),
                    ..Default::default()
                }
            })),
            ..Default::default()
        };
        check_restored_count(&snapshot, &create_request(0)).unwrap();
        check_restored_count(&snapshot, &create_request(1)).unwrap_err();
    }

    #[test]
    fn restore_is_abandoned_only_when_none_of_its_collections_grows() {
        let [full, growing] = [0, 1].map(|index| format_staging_name(Default::default(), index));
        let killed = format_staging_name("f".repeat(32).parse().unwrap(), 0);
        let (mut tracker, start) = (RestoreTracker::default(), Instant::now());
        let mut find_abandoned = |row_count, elapsed| {
            let collections = [
                ("notes", 5),
                (".restore-notes-1", 5),
                (&full, 9),
                (&growing, row_count),
                (&killed, 3),
            ];
            tracker.find_abandoned(collections, start + elapsed)
        };
        assert!(find_abandoned(0, Duration::ZERO).is_empty());
        assert!(find_abandoned(1, IDLE_TIMEOUT / 2).is_empty());
        assert_eq!(find_abandoned(1, IDLE_TIMEOUT), [&*killed]);
        assert_eq!(
            find_abandoned(1, IDLE_TIMEOUT * 2),
            [&*full, &growing, &killed]
        );
    }
}
