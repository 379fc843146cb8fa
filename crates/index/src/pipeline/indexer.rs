//! The thread that moves rows from the backlogs into the main structures.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use rayon::ThreadPool;
use tidegate_scheduler::{WorkClass, is_serving};

use super::Pipeline;
use super::agenda::Agenda;
use super::pools::IndexPools;
use super::reclaimer::Reclaimer;
use super::tracked_index::{BATCH_ROWS, Step, Workload};
use crate::IndexSet;
use crate::engine_state::EngineState;

/// How often the indexer looks at work that becomes due with time.
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// While searches are served, the tails must not fill during another index's batch.
const SERVING_BATCH_DURATION: Duration = Duration::from_millis(30);
const CATCH_UP_BATCH_DURATION: Duration = Duration::from_millis(200);
/// This backlog exceeds any tail, so the collection's watermark waits, whatever the size of a batch.
const MIN_BULK_LOAD_ROWS: usize = 16_384;
/// Removal may take this long in a step, or else as long as insertion took.
const MIN_REMOVAL_DURATION: Duration = Duration::from_millis(20);

/// Runs until the engine stops.
pub(crate) fn run_indexer(engine: &EngineState, pools: &IndexPools) {
    let context = &engine.context;
    let _guard = context.indexer_lock.lock();
    let (mut reclaimer, mut agenda) = (Reclaimer::new(context), Agenda::default());
    while !context.is_stopping() {
        let pipeline = engine.pipeline.load_full();
        if pipeline.feed.is_reset() {
            engine
                .pipeline
                .store(Arc::new(Pipeline::start(&engine.store, context)));
            (reclaimer, agenda) = (Reclaimer::new(context), Agenda::default());
            context.notify_watermark_change();
            continue;
        }
        let delay = pipeline.feed.release_delayed_batches();
        let thread_pool = match is_serving() && pipeline.is_ready() {
            true => &pools.serving,
            false => &pools.bulk,
        };
        let workload = run_step(
            engine,
            &pipeline,
            &mut agenda,
            &mut reclaimer,
            [thread_pool, &pools.bulk],
        );
        drop(pipeline);
        match (workload, delay) {
            (Workload::Due, _) => {}
            (_, Some(delay)) => context
                .indexer_signal
                .wait_for(delay.clamp(POLL_INTERVAL / 20, POLL_INTERVAL)),
            (Workload::Deferred, None) => context
                .indexer_signal
                .wait_for(agenda.limit_wait(POLL_INTERVAL)),
            (Workload::Idle, None) => context.indexer_signal.wait_idle(),
        }
    }
}

/// Gives each index on the `agenda` one batch, then reclaims expired rows. Indexes that do not serve yet use `build_pool`.
fn run_step(
    engine: &EngineState,
    pipeline: &Pipeline,
    agenda: &mut Agenda,
    reclaimer: &mut Reclaimer,
    [thread_pool, build_pool]: [&ThreadPool; 2],
) -> Workload {
    let feed = &pipeline.feed;
    let start_time = Instant::now();
    engine.catch_up.set_ready(pipeline.is_ready());
    feed.free_retired_collections();
    feed.update_vector_indexes(&engine.store);
    agenda.add_collections(feed.take_due_collections());
    let available_timestamp = feed.get_available_timestamp();
    let collections = feed.collections.load_full();
    let Some(snapshot) = pipeline.subscription.pin_retained() else {
        // The store is installing a checkpoint, and will report the reset.
        return Workload::Deferred;
    };
    let due_ids = agenda.take_collections(start_time);
    let is_sweep = due_ids.is_none();
    // Only a sweep can tell that no work is left.
    let mut total_workload = if is_sweep {
        Workload::Idle
    } else {
        Workload::Deferred
    };
    let due_collections = due_ids
        .iter()
        .flatten()
        .filter_map(|id| collections.get_key_value(id));
    for (&id, indexes) in due_collections.chain(collections.iter().take_while(|_| is_sweep)) {
        if engine.context.is_paused() {
            total_workload = Workload::Deferred;
            break;
        }
        let Some(table) = snapshot.get_table(id) else {
            continue;
        };
        // Long batches, with all indexes at once, keep the thread pool busier. They would delay
        // the batches of other collections, unless those have none or nothing is served yet.
        let is_bulk_load = indexes.get_backlog_row_count() >= MIN_BULK_LOAD_ROWS
            && (!pipeline.is_ready()
                || collections.iter().all(|(&other_id, other)| {
                    other_id == id || other.vectors.get_backlog_row_count() < BATCH_ROWS
                }));
        let step = Step {
            table,
            available_timestamp,
            batch_duration: if pipeline.is_ready() && !is_bulk_load {
                SERVING_BATCH_DURATION
            } else {
                CATCH_UP_BATCH_DURATION
            },
            thread_pool,
        };
        let advance_all = |set, step| {
            indexes
                .select_indexes(set)
                .map(|index| index.advance(step).0)
                .fold(Workload::Idle, Workload::max)
        };
        let advance_others = || advance_all(IndexSet::SERVING - IndexSet::VECTORS, step);
        let advance_vectors = || indexes.vectors.advance(step);
        let (other_workload, (vector_workload, row_count)) = if is_bulk_load {
            repeat_during(thread_pool, advance_others, advance_vectors)
        } else {
            (advance_others(), advance_vectors())
        };
        let mut workload = other_workload.max(vector_workload);
        engine.catch_up.add_indexed_rows(row_count);
        if indexes.select_indexes(!IndexSet::SERVING).next().is_some() {
            let step = Step {
                thread_pool: build_pool,
                ..step
            };
            let build_indexes = || advance_all(!IndexSet::SERVING, step);
            let result = WorkClass::Maintenance.try_run(build_indexes);
            workload = workload.max(result.unwrap_or(Workload::Deferred));
        }
        if let Some(promoted) = indexes.promote_new_indexes(available_timestamp) {
            feed.replace_indexes(id, indexes, |_| promoted);
        } else if indexes.attribute_replacement.is_none()
            && indexes.attributes.structure.is_rebuild_due()
        {
            feed.replace_indexes(id, indexes, |timestamp| {
                indexes.start_attribute_replacement(
                    &engine.context,
                    table.get_collection(),
                    timestamp,
                )
            });
            workload = Workload::Due;
        }
        agenda.add_collections((workload == Workload::Due).then_some(id));
        total_workload = total_workload.max(workload);
        if engine.context.is_stopping() {
            return total_workload;
        }
    }
    if feed.is_stalled() {
        feed.publish_watermarks();
    }
    let deadline = Instant::now() + start_time.elapsed().max(MIN_REMOVAL_DURATION);
    let mut workload = total_workload;
    if is_sweep || reclaimer.is_in_round() {
        workload = workload.max(reclaimer.reclaim(
            pipeline,
            &snapshot,
            available_timestamp,
            thread_pool,
            deadline,
        ));
    }
    if is_sweep {
        agenda.record_sweep(collections.len(), Instant::now());
    }
    engine.catch_up.set_ready(pipeline.is_ready());
    // Discarding expired rows can also move a watermark, which the next step publishes.
    if feed.is_stalled() {
        workload.max(Workload::Deferred)
    } else {
        workload
    }
}

/// Runs `task` on the calling thread. Meanwhile `thread_pool` runs `advance` at least once, and
/// again while it has work due. Restoring a vector index is one long step that leaves cores idle.
fn repeat_during<T>(
    thread_pool: &ThreadPool,
    advance: impl Fn() -> Workload + Sync,
    task: impl FnOnce() -> T,
) -> (Workload, T) {
    let is_finished = AtomicBool::new(false);
    let mut workload = Workload::Idle;
    let output = thread_pool.in_place_scope(|scope| {
        scope.spawn(|_| {
            workload = advance();
            while workload == Workload::Due && !is_finished.load(Ordering::Relaxed) {
                workload = advance();
            }
        });
        let output = task();
        is_finished.store(true, Ordering::Relaxed);
        output
    });
    (workload, output)
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicUsize;
    use std::sync::mpsc;

    use tidegate_core::command::{Operation, Upsert, Write};
    use tidegate_core::{CollectionSettings, Command, Metric, Timestamp};
    use tidegate_store::{Store, StoreOptions};

    use super::*;
    use crate::context::{EngineContext, EngineOptions};

    fn create_pool() -> ThreadPool {
        let builder = rayon::ThreadPoolBuilder::new().num_threads(1);
        builder.build().unwrap()
    }

    /// Applies `operations` to a new collection, and indexes their rows while the pool's only
    /// thread is blocked.
    fn assert_rows_are_indexed_without_pool(operations: Vec<Operation<'_>>) {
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
        let creation = Operation::from_settings(CollectionSettings::new(2, Metric::L2));
        for operation in [creation].into_iter().chain(operations) {
            let command = Command {
                request_id: None,
                collection: "notes",
                operation,
            };
            let mut results = writer.apply_batch(Timestamp(1), &[command.encode()]);
            results.remove(0).unwrap();
        }

        let (pool, pipeline) = (create_pool(), engine.pipeline.load());
        let (sender, receiver) = mpsc::channel();
        let (start_sender, start_receiver) = mpsc::channel();
        pool.spawn(move || {
            start_sender.send(()).unwrap();
            let _ = receiver.recv_timeout(Duration::from_secs(120));
            drop(receiver);
        });
        start_receiver.recv().unwrap();
        let (mut reclaimer, mut agenda) = (Reclaimer::new(&engine.context), Agenda::default());
        while run_step(&engine, &pipeline, &mut agenda, &mut reclaimer, [&pool; 2]) == Workload::Due
        {
        }
        assert!(sender.send(()).is_ok(), "the indexer waited for the pool");
        for indexes in pipeline.feed.collections.load().values() {
            assert!((indexes.iter()).all(|index| index.get_backlog_row_count() < BATCH_ROWS));
        }
    }

    fn create_rows(row_count: u16) -> Vec<(String, [f32; 2])> {
        Vec::from_iter((0..row_count).map(|number| (number.to_string(), [number.into(), 1.0])))
    }

    fn create_write(rows: &[(String, [f32; 2])]) -> Operation<'_> {
        let upserts = (rows.iter()).map(|(id, vector)| Upsert::new(id, vector, r#"{"title":"a"}"#));
        Operation::from_write(Write {
            upserts: upserts.collect(),
            ..Write::default()
        })
    }

    #[test]
    fn a_backlog_does_not_wait_for_a_pool_of_one_thread() {
        assert_rows_are_indexed_without_pool(vec![create_write(&create_rows(5000))]);
    }

    #[test]
    fn the_build_of_a_small_index_does_not_wait_for_the_pool() {
        let rows = create_rows(500);
        let text_attributes = Operation::from_text_attributes(vec!["title".into()]);
        assert_rows_are_indexed_without_pool(vec![create_write(&rows), text_attributes]);
    }

    #[test]
    fn due_work_is_repeated_while_the_task_runs() {
        let (sender, receiver) = mpsc::channel();
        let step_count = AtomicUsize::new(0);
        let advance = || match step_count.fetch_add(1, Ordering::Relaxed) {
            ..3 => Workload::Due,
            _ => sender.send(()).map(|()| Workload::Idle).unwrap(),
        };
        let result = repeat_during(&create_pool(), advance, || {
            receiver.recv_timeout(Duration::from_secs(240))
        });
        assert_eq!(result, (Workload::Idle, Ok(())));
        assert_eq!(step_count.into_inner(), 4);
    }

    #[test]
    fn repetition_ends_with_the_task() {
        assert_eq!(
            repeat_during(&create_pool(), || Workload::Due, || 7),
            (Workload::Due, 7)
        );
    }
}
