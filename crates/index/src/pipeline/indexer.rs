//! The thread that moves rows from the backlogs into the main structures.

use std::sync::Arc;
use std::time::{Duration, Instant};

use rayon::ThreadPool;

use super::Pipeline;
use super::reclaimer::Reclaimer;
use super::tracked_index::{BATCH_ROWS, Step, Workload};
use crate::engine::EngineState;

/// How often the indexer looks at work that becomes due with time.
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// While searches are served, the tails must not fill during another index's batch.
const SERVING_BATCH_DURATION: Duration = Duration::from_millis(30);
const CATCH_UP_BATCH_DURATION: Duration = Duration::from_millis(200);
/// From this backlog, a collection's watermark waits for many batches, whatever their size.
const MIN_BULK_LOAD_ROWS: usize = 65_536;
/// Removal may take this long in a step, or else as long as insertion took.
const MIN_REMOVAL_DURATION: Duration = Duration::from_millis(20);

/// Runs until the engine stops.
pub(crate) fn run_indexer(engine: &EngineState, thread_pool: &ThreadPool) {
    let context = &engine.context;
    let mut reclaimer = Reclaimer::new(context);
    while !context.is_stopping() {
        let pipeline = engine.pipeline.load_full();
        if pipeline.feed.is_reset() {
            engine
                .pipeline
                .store(Arc::new(Pipeline::start(&engine.store, context)));
            reclaimer = Reclaimer::new(context);
            context.notify_watermark_change();
            continue;
        }
        let delay = pipeline.feed.release_delayed_batches();
        let workload = run_step(engine, &pipeline, &mut reclaimer, thread_pool);
        drop(pipeline);
        match (workload, delay) {
            (Workload::Due, _) => {}
            (_, Some(delay)) => context
                .indexer_signal
                .wait_for(delay.clamp(POLL_INTERVAL / 20, POLL_INTERVAL)),
            (Workload::Deferred, None) => context.indexer_signal.wait_for(POLL_INTERVAL),
            (Workload::Idle, None) => context.indexer_signal.wait_idle(),
        }
    }
}

/// Gives every index one batch, then reclaims expired rows.
fn run_step(
    engine: &EngineState,
    pipeline: &Pipeline,
    reclaimer: &mut Reclaimer,
    thread_pool: &ThreadPool,
) -> Workload {
    let feed = &pipeline.feed;
    let start_time = Instant::now();
    engine.catch_up.set_ready(pipeline.is_ready());
    feed.free_retired_collections();
    feed.update_vector_indexes(&engine.store);
    let available_timestamp = feed.get_available_timestamp();
    let collections = feed.collections.load_full();
    let Some(snapshot) = pipeline.subscription.pin_retained() else {
        // The store is installing a checkpoint, and will report the reset.
        return Workload::Deferred;
    };
    let mut workload = Workload::Idle;
    for (&id, indexes) in collections.iter() {
        if engine.context.is_paused() {
            workload = Workload::Deferred;
            break;
        }
        let Some(table) = snapshot.get_table(id) else {
            continue;
        };
        // Long batches keep the thread pool busier, but would delay other collections.
        let is_bulk_load = indexes.vectors.get_backlog_row_count() >= MIN_BULK_LOAD_ROWS
            && collections.iter().all(|(&other_id, other)| {
                other_id == id || other.vectors.get_backlog_row_count() < BATCH_ROWS
            });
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
        let mut attribute_workload = Workload::Idle;
        let mut advance_attributes = || attribute_workload = indexes.attributes.advance(step).0;
        let (vector_workload, row_count) = if is_bulk_load {
            thread_pool.in_place_scope(|scope| {
                scope.spawn(|_| advance_attributes());
                indexes.vectors.advance(step)
            })
        } else {
            advance_attributes();
            indexes.vectors.advance(step)
        };
        workload = workload.max(attribute_workload).max(vector_workload);
        engine.catch_up.add_indexed_rows(row_count);
        if let Some(replacement) = &indexes.replacement {
            workload = workload.max(replacement.advance(step).0);
        }
        if indexes.is_replacement_ready(available_timestamp) {
            feed.promote_replacement(id, indexes);
        }
        if engine.context.is_stopping() {
            return workload;
        }
    }
    if feed.is_stalled() {
        feed.publish_watermarks();
    }
    let deadline = Instant::now() + start_time.elapsed().max(MIN_REMOVAL_DURATION);
    workload = workload.max(reclaimer.reclaim(
        pipeline,
        &snapshot,
        available_timestamp,
        thread_pool,
        deadline,
    ));
    engine.catch_up.set_ready(pipeline.is_ready());
    // Discarding expired rows can also move a watermark, which the next step publishes.
    if feed.is_stalled() {
        workload.max(Workload::Deferred)
    } else {
        workload
    }
}
