//! The thread that saves vector indexes, and the removal of outdated files.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tidegate_core::{CollectionId, Timestamp};
use tidegate_store::TableView;
use tidegate_store::file::TEMPORARY_SUFFIX;

use super::{MIN_CHANGE_COUNT, open_file, parse_collection_id, save};
use crate::collection::CollectionIndexes;
use crate::engine_state::EngineState;
use crate::pipeline::Pipeline;

const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// Passes each vector index that is still maintained to `visit`, with a snapshot of its slots
/// and the timestamp through which the indexes reflect every `rebuild` request.
fn visit_indexes(
    engine: &EngineState,
    pipeline: &Pipeline,
    mut visit: impl FnMut(&CollectionIndexes, TableView<'_>, Timestamp),
) {
    for (&id, indexes) in pipeline.feed.collections.load_full().iter() {
        let snapshot = engine.store.pin_latest();
        // The store publishes a request before the feed receives it.
        let timestamp = snapshot
            .get_timestamp()
            .min(pipeline.feed.get_received_timestamp());
        let is_current = pipeline.subscription.pin_retained().is_some()
            && (pipeline.feed.collections.load().get(&id))
                .is_some_and(|current| Arc::ptr_eq(current, indexes));
        if let Some(table) = snapshot.get_table(id).filter(|_| is_current) {
            visit(indexes, table, timestamp);
        }
    }
}

/// Saves the index and updates its schedule. Returns whether it succeeded.
fn attempt_save(
    engine: &EngineState,
    indexes: &CollectionIndexes,
    table: TableView<'_>,
    timestamp: Timestamp,
) -> bool {
    let managed = &indexes.vectors.structure;
    let (change_count, start_time) = (managed.get_change_count(), Instant::now());
    let class_count = managed.calibration.count_sampled_classes();
    let result = if indexes.replacement.is_some() {
        // A file that is newer than a `rebuild` request would count as its result.
        open_file(&managed.checkpoint_path)
            .and_then(|(_, header)| save(managed, table, header.timestamp))
    } else {
        save(managed, table, timestamp).and_then(|()| {
            (engine.context.pending_rebuilds).record_save(table.get_collection().id, timestamp)
        })
    };
    let mut schedule = managed.checkpoint_schedule.lock();
    schedule.last_save = Some((Instant::now(), start_time.elapsed()));
    match &result {
        Ok(()) => {
            schedule.saved_change_count = change_count;
            schedule.saved_class_count = class_count;
        }
        Err(error) => {
            tracing::warn!(collection = %table.get_collection().name, %error, "could not save an index")
        }
    }
    result.is_ok()
}

pub(crate) fn purge_files(engine: &EngineState) -> io::Result<()> {
    let _file_guard = engine.file_lock.lock();
    let pipeline = engine.pipeline.load_full();
    if engine.context.is_stopping() || !pipeline.is_ready() {
        return Err(io::Error::other("the indexes are not ready"));
    }
    let mut outdated_paths = Vec::new();
    visit_indexes(engine, &pipeline, |indexes, table, timestamp| {
        let managed = &indexes.vectors.structure;
        let change_count = Some(managed.get_change_count());
        let is_purged = managed.checkpoint_schedule.lock().purged_change_count == change_count;
        if is_purged || engine.context.is_sharded() || !managed.checkpoint_path.exists() {
            return;
        }
        if table.get_row_count() as u64 >= MIN_CHANGE_COUNT
            && attempt_save(engine, indexes, table, timestamp)
        {
            managed.checkpoint_schedule.lock().purged_change_count = change_count;
        } else {
            outdated_paths.push(managed.checkpoint_path.clone());
        }
    });
    outdated_paths.iter().try_for_each(std::fs::remove_file)?;
    remove_orphaned_files(engine)
}

/// Saves the indexes that have changed enough, until the engine stops and once more then.
pub(crate) fn run_checkpointer(engine: &EngineState) {
    let mut collection_ids = None;
    loop {
        engine.context.checkpointer_signal.wait_for(POLL_INTERVAL);
        let _file_guard = engine.file_lock.lock();
        let is_final = engine.context.is_stopping();
        let pipeline = engine.pipeline.load_full();
        let collections = pipeline.feed.collections.load_full();
        visit_indexes(engine, &pipeline, |indexes, table, timestamp| {
            let managed = &indexes.vectors.structure;
            let (change_count, row_count) = (managed.get_change_count(), table.get_row_count());
            if (is_final || pipeline.is_ready())
                && indexes.replacement.is_none()
                && (managed.checkpoint_schedule.lock()).is_save_due(
                    change_count,
                    row_count,
                    managed.calibration.count_sampled_classes(),
                    is_final,
                )
            {
                attempt_save(engine, indexes, table, timestamp);
            }
        });
        let indexed = collections
            .iter()
            .filter(|(_, indexes)| indexes.has_vectors);
        let current_ids = Some(indexed.map(|(&id, _)| id).collect::<Vec<_>>());
        if collection_ids != current_ids {
            collection_ids = current_ids;
            if let Err(error) = remove_orphaned_files(engine) {
                tracing::warn!(%error, "could not remove the indexes of dropped collections");
            }
        }
        if is_final {
            return;
        }
    }
}

/// Removes the files of dropped indexes, and those that a crash left unfinished.
fn remove_orphaned_files(engine: &EngineState) -> io::Result<()> {
    let snapshot = engine.store.pin_latest();
    let entries = match std::fs::read_dir(&engine.context.directory) {
        // An engine that started on a full disk has no directory.
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
        entries => entries?,
    };
    for entry in entries {
        let path = entry?.path();
        let is_dropped = |id: CollectionId| {
            engine.context.is_sharded()
                || (id.0 <= snapshot.get_timestamp() && snapshot.get_table(id).is_none())
        };
        if path.to_string_lossy().ends_with(TEMPORARY_SUFFIX)
            || parse_collection_id(&path).is_some_and(is_dropped)
        {
            std::fs::remove_file(path)?;
        }
    }
    Ok(())
}
