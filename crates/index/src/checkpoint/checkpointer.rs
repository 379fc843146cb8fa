//! The thread that saves indexes, and the removal of outdated files.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::MutexGuard;
use tidegate_core::CollectionId;
use tidegate_scheduler::run_disk_job;
use tidegate_store::Snapshot;
use tidegate_store::file::TEMPORARY_SUFFIX;

use super::{
    SaveReason, SaveRequest, TEXT_EXTENSION, VECTOR_EXTENSION, list_index_files,
    measure_part_bytes, parse_collection_id, remove_path,
};
use crate::IndexSet;
use crate::engine_state::EngineState;
use crate::pipeline::Pipeline;
use crate::pipeline::tracked_index::TrackedIndex;

const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// Lets each index update its files. Returns the first error, after trying all of them.
fn save_indexes(engine: &EngineState, pipeline: &Pipeline, reason: SaveReason) -> io::Result<()> {
    #[cfg(feature = "generated-records")]
    if reason != SaveReason::Purge
        && tidegate_store::disk::generated::Switch::SkipIndexSaves.is_set()
    {
        return Ok(());
    }
    let collections = pipeline.feed.collections.load_full();
    let results = collections.keys().map(|&id| {
        // A purge need not wait for the paced saves of all other collections.
        let file_guard = engine.file_lock.lock();
        let result = save_collection(engine, pipeline, id, reason);
        MutexGuard::unlock_fair(file_guard);
        result
    });
    results.fold(Ok(()), io::Result::and)
}

fn save_collection(
    engine: &EngineState,
    pipeline: &Pipeline,
    id: CollectionId,
    reason: SaveReason,
) -> io::Result<()> {
    let applied_timestamp = engine.store.get_applied_timestamp();
    // The feed publishes the indexes for a `rebuild` request before its timestamp.
    let timestamp = pipeline.feed.get_received_timestamp();
    let indexes = pipeline.feed.collections.load().get(&id).map(Arc::clone);
    let row_count = (engine.store.pin_latest().get_table(id)).map(|table| table.get_row_count());
    let Some((indexes, row_count)) = indexes.zip(row_count) else {
        return Ok(());
    };
    // The store publishes a batch before the feed receives it.
    let last_expiry_timestamp = match timestamp < applied_timestamp {
        true => applied_timestamp,
        false => indexes.get_last_expiry_timestamp(),
    };
    let mut result = Ok(());
    for (member, index) in indexes.list_indexes() {
        let is_outdated = member == IndexSet::VECTORS && indexes.replacement.is_some();
        // A replacement gets the files of the serving index when it takes over.
        if IndexSet::REPLACEMENTS.contains(member) || is_outdated && reason != SaveReason::Purge {
            continue;
        }
        let request = SaveRequest {
            reason,
            collection: id,
            row_count: row_count.saturating_sub(index.get_backlog_row_count()) as u64,
            last_expiry_timestamp,
            // An image that is newer than a `rebuild` request would count as its result.
            timestamp: (!is_outdated).then_some(timestamp),
            pin_snapshot: &|| pin_snapshot(engine, pipeline, id, index),
        };
        result = result.and(match index.image.update(&index.structure, &request) {
            Ok(true) if member == IndexSet::VECTORS && !is_outdated => {
                engine.context.pending_rebuilds.record_save(id, timestamp)
            }
            updated => updated.map(drop),
        });
    }
    result
}

/// Pins the newest rows, or fails with [`io::ErrorKind::Interrupted`] if `index` no longer follows the
/// collection `id`. Expired rows are not removed from such an index, and other rows reuse their slots.
///
/// It also fails while a live row is substituted, which a loaded index would not know.
fn pin_snapshot(
    engine: &EngineState,
    pipeline: &Pipeline,
    id: CollectionId,
    index: &TrackedIndex,
) -> io::Result<Snapshot> {
    // The checks follow the pin, so that they cover every slot that was reused before it.
    let snapshot = engine.store.pin_latest();
    let is_current = pipeline.subscription.pin_retained().is_some()
        && (snapshot.get_table(id)).is_some_and(|table| table.list_substituted_slots().is_empty())
        && (pipeline.feed.collections.load().get(&id))
            .is_some_and(|indexes| indexes.iter().any(|other| std::ptr::addr_eq(other, index)));
    is_current
        .then_some(snapshot)
        .ok_or(io::ErrorKind::Interrupted.into())
}

pub(crate) fn purge_files(engine: &EngineState) -> io::Result<()> {
    let pipeline = engine.pipeline.load_full();
    if engine.context.is_stopping() || !pipeline.is_ready() {
        return Err(io::Error::other("the indexes are not ready"));
    }
    let size_bytes = measure_part_bytes(&engine.context.directory)?;
    run_disk_job(size_bytes, || {
        save_indexes(engine, &pipeline, SaveReason::Purge)
    })?;
    remove_orphaned_files(engine)
}

/// Saves the indexes that have changed enough, until the engine stops and once more then.
pub(crate) fn run_checkpointer(engine: &EngineState) {
    let mut collection_ids = None;
    loop {
        engine.context.checkpointer_signal.wait_for(POLL_INTERVAL);
        let is_final = engine.context.is_stopping();
        // The image would lack the rows that the indexer's last step moves during the save.
        let _guard = is_final.then(|| engine.context.indexer_lock.lock());
        let pipeline = engine.pipeline.load_full();
        let collections = pipeline.feed.collections.load_full();
        let reason = if is_final {
            SaveReason::Shutdown
        } else {
            SaveReason::Interval
        };
        if (is_final || pipeline.is_ready())
            && let Err(error) = save_indexes(engine, &pipeline, reason)
        {
            tracing::warn!(%error, "could not save an index");
        }
        let ids = collections
            .iter()
            .map(|(&id, indexes)| (id, indexes.has_vectors));
        let current_ids = Some(ids.collect::<Vec<_>>());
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
    let _file_guard = engine.file_lock.lock();
    let snapshot = engine.store.pin_latest();
    for path in list_index_files(&engine.context.directory)? {
        let extension = path.extension().unwrap_or_default().to_string_lossy();
        let is_vector_file =
            extension.starts_with(VECTOR_EXTENSION) || extension == super::rebuilds::EXTENSION;
        let is_dropped = |id: CollectionId| match snapshot.get_table(id) {
            _ if is_vector_file && engine.context.is_sharded() => true,
            None => id.0 <= snapshot.get_timestamp(),
            Some(table) => {
                extension.starts_with(TEXT_EXTENSION)
                    && table.get_collection().text_attributes.is_empty()
            }
        };
        if path.to_string_lossy().ends_with(TEMPORARY_SUFFIX)
            || parse_collection_id(&path).is_some_and(is_dropped)
        {
            remove_path(&path)?;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use tidegate_core::command::Operation;
    use tidegate_core::{CollectionSettings, Command, Metric, Timestamp};
    use tidegate_store::{Store, StoreOptions};

    use super::*;
    use crate::context::{EngineContext, EngineOptions};

    #[test]
    fn the_save_of_a_replaced_index_gets_no_later_rows() {
        let directory = tempfile::tempdir().unwrap();
        let (store, mut writer) = Store::open(directory.path(), StoreOptions::default()).unwrap();
        let context = Arc::new(EngineContext::new(
            EngineOptions::default(),
            directory.path().join("indexes"),
            Default::default(),
        ));
        let engine = EngineState {
            pipeline: Arc::new(Pipeline::start(&store, &context)).into(),
            store,
            context,
            catch_up: Default::default(),
            file_lock: Default::default(),
        };
        let mut apply_operation = |operation| {
            let command = Command {
                request_id: None,
                collection: "notes",
                operation,
            };
            let mut results = writer.apply_batch(Timestamp(1), &[command.encode()]);
            results.remove(0).unwrap()
        };
        let settings = CollectionSettings::new(2, Metric::L2);
        let id = CollectionId(apply_operation(Operation::from_settings(settings)));
        apply_operation(Operation::from_text_attributes(vec!["title".into()]));
        let pipeline = engine.pipeline.load();
        let get_indexes = || Arc::clone(&pipeline.feed.collections.load()[&id]);
        let indexes = get_indexes();
        let find_error = |index: &TrackedIndex| {
            let result = pin_snapshot(&engine, &pipeline, id, index);
            result.err().map(|error| error.kind())
        };
        let text_index = indexes.text.as_deref().unwrap();
        assert_eq!(find_error(text_index), None);

        apply_operation(Operation::from_text_attributes(vec!["body".into()]));
        assert_eq!(find_error(text_index), Some(io::ErrorKind::Interrupted));
        assert_eq!(find_error(&*indexes.attributes), None);

        let current = get_indexes();
        pipeline.feed.replace_indexes(id, &current, |timestamp| {
            let snapshot = engine.store.pin_latest();
            let collection = snapshot.get_table(id).unwrap().get_collection();
            let mut updated =
                current.start_attribute_replacement(&engine.context, collection, timestamp);
            updated.attributes = updated.attribute_replacement.take().unwrap();
            updated
        });
        let actual = find_error(&*indexes.attributes);
        assert_eq!(actual, Some(io::ErrorKind::Interrupted));
    }
}
