//! The thread that gives every index its steps of calibration, at an even share of one core.
//!
//! A step takes about a millisecond and opens its own view, so it delays neither a search on the
//! same core nor the reclamation of rows.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tidegate_core::Timestamp;
use tidegate_store::TableView;

use super::progress::Urgency;
use super::sampler::Sampler;
use super::{Calibration, TableSize, is_calibrated_eagerly};
use crate::collection::CollectionIndexes;
use crate::engine::EngineState;
use crate::partial::PartialIndex;
use crate::read::search::Structure;
use crate::read::{ReadTarget, ReadView};

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// Steps are spaced by their wall time, which is long if the thread was descheduled or paused.
const MAX_STEP_PERIOD: Duration = Duration::from_secs(1);
/// The share of a core for the routine steps of all indexes together.
const ROUTINE_CPU_SHARE: f64 = 0.02;
const UNCALIBRATED_CPU_SHARE: f64 = 1.0;
const LOADING_CPU_SHARE: f64 = 0.05;
/// The share at the full sampling rate: this much for each core, up to a maximum.
const FULL_RATE_CPU_SHARE_PER_CORE: f64 = 0.08;
const MAX_FULL_RATE_CPU_SHARE: f64 = 0.4;

/// The vector index of a collection, or one of its partial indexes.
struct Target {
    indexes: Arc<CollectionIndexes>,
    partial: Option<Arc<PartialIndex>>,
}

impl Target {
    fn get_calibration(&self) -> &Calibration {
        match &self.partial {
            Some(partial) => &partial.calibration,
            None => &self.indexes.vectors.structure.calibration,
        }
    }

    /// Returns the rows in the main structure, and its change count.
    fn get_counts(&self, table: TableView<'_>) -> (usize, u64) {
        let vectors = &self.indexes.vectors;
        match &self.partial {
            Some(partial) => (partial.get_row_count(), partial.get_change_count()),
            None => (
                (table.get_row_count()).saturating_sub(vectors.get_backlog_row_count()),
                vectors.structure.get_change_count(),
            ),
        }
    }

    /// Returns the share of a core that the next step deserves, or `None` if none is due.
    fn find_cpu_share(&self, engine: &EngineState, table: TableView<'_>) -> Option<f64> {
        let options = &engine.context.options;
        let is_eager = self.partial.is_none() && is_calibrated_eagerly(table, options);
        let (calibration, (row_count, change_count)) =
            (self.get_calibration(), self.get_counts(table));
        let mut progress = calibration.progress.lock();
        let max_share = (FULL_RATE_CPU_SHARE_PER_CORE * options.thread_count as f64)
            .min(MAX_FULL_RATE_CPU_SHARE);
        let urgency = progress.find_urgency(calibration, row_count, change_count, is_eager)?;
        Some(match urgency {
            Urgency::Uncalibrated => UNCALIBRATED_CPU_SHARE,
            Urgency::Loading => LOADING_CPU_SHARE,
            Urgency::Rate(rate) => (rate * max_share).max(ROUTINE_CPU_SHARE),
        })
    }

    /// Runs one step if the index can serve, and returns the share of a core for the next one.
    fn run_step(&self, engine: &EngineState) -> Option<f64> {
        let filter = self.partial.as_ref().map(|partial| &*partial.filter);
        let target = ReadTarget::Search {
            collection: &self.indexes.name,
            has_filter: false,
        };
        let view = ReadView::open(engine, target, Timestamp::ZERO).ok()?;
        let table = view.get_table().ok()?;
        let is_own = |indexes: &&CollectionIndexes| std::ptr::eq(*indexes, &*self.indexes);
        let indexes = view.get_indexes().filter(is_own)?;
        let (row_count, change_count) = self.get_counts(table);
        // The misses of an index that lacks most rows say too little.
        if row_count == 0 || filter.is_none() && row_count < table.get_row_count() / 2 {
            return None;
        }
        let sampler = Sampler {
            table,
            indexes,
            structure: match &self.partial {
                Some(partial) => Structure::Partial(partial, 1.0),
                None => Structure::UNFILTERED,
            },
            filter,
            row_count,
        };
        let calibration = self.get_calibration();
        let mut progress = calibration.progress.lock();
        let extra_recall = engine.context.options.extra_recall;
        progress.run_step(calibration, sampler, change_count, extra_recall);
        progress.last_step_time = Some(Instant::now());
        drop(progress);
        self.find_cpu_share(engine, table)
    }
}

/// Lists the indexes that are due for a step with their shares of a core, the longest waiting
/// first. It also drops unused partial indexes, which needs the same periodic visit.
fn list_due_targets(engine: &EngineState) -> Vec<(Target, f64)> {
    let mut targets = Vec::new();
    let collections = engine.pipeline.load().feed.collections.load_full();
    for table in engine.store.pin_latest().list_tables() {
        let size = TableSize::classify(table, engine.context.options.exact_scan_bytes);
        let Some(indexes) = collections
            .get(&table.get_collection().id)
            .filter(|indexes| indexes.has_vectors && size != TableSize::Small)
        else {
            continue;
        };
        let partial_indexes = &indexes.vectors.structure.partial_indexes;
        partial_indexes.drop_unused_indexes(table.get_row_count());
        let partials = partial_indexes.list_indexes().into_iter().map(Some);
        for partial in partials.chain([None]) {
            let indexes = Arc::clone(indexes);
            let target = Target { indexes, partial };
            let row_count = target.get_counts(table).0;
            (target.get_calibration().progress.lock()).record_poll(row_count);
            let share = target.find_cpu_share(engine, table);
            targets.extend(share.map(|share| (target, share)));
        }
    }
    targets
        .sort_by_cached_key(|(target, _)| target.get_calibration().progress.lock().last_step_time);
    targets
}

/// Indexes that take turns within one CPU budget.
struct Queue {
    targets: VecDeque<(Target, f64)>,
    next_step_time: Instant,
}

/// Calibrates the vector indexes until the engine stops.
pub(crate) fn run_calibrator(engine: &EngineState) {
    // Routine steps have their own budget, so that neither kind starves the other.
    let mut queues = [(); 2].map(|()| Queue {
        targets: VecDeque::new(),
        next_step_time: Instant::now(),
    });
    let enqueue = |queues: &mut [Queue; 2], (target, share): (Target, f64)| {
        let queue = &mut queues[usize::from(share > ROUTINE_CPU_SHARE)];
        // Taking turns would keep all of many new indexes uncalibrated until the last one is done.
        if share == UNCALIBRATED_CPU_SHARE {
            queue.targets.push_front((target, share));
        } else {
            queue.targets.push_back((target, share));
        }
    };
    let mut next_poll_time = Instant::now();
    while !engine.context.is_stopping() {
        if next_poll_time <= Instant::now() {
            queues.iter_mut().for_each(|queue| queue.targets.clear());
            for entry in list_due_targets(engine) {
                enqueue(&mut queues, entry);
            }
            next_poll_time = Instant::now() + POLL_INTERVAL;
        }
        let start_time = Instant::now();
        let next_queue = (queues.iter_mut().filter(|queue| !queue.targets.is_empty()))
            .min_by_key(|queue| queue.next_step_time);
        match next_queue {
            Some(queue) if queue.next_step_time <= start_time => {
                let (target, share) = queue.targets.pop_front().expect("the queue has a target");
                let next_share = target.run_step(engine);
                let period = start_time.elapsed().div_f64(share);
                queue.next_step_time = start_time + period.min(MAX_STEP_PERIOD);
                if let Some(share) = next_share {
                    enqueue(&mut queues, (target, share));
                }
            }
            _ => {
                let step_time = next_queue.map_or(next_poll_time, |queue| queue.next_step_time);
                let timeout = (step_time.min(next_poll_time)).saturating_duration_since(start_time);
                engine.context.calibrator_signal.wait_for(timeout);
            }
        }
    }
}
