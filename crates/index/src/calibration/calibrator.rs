//! The thread that gives every index its steps of calibration, at an even share of one core.
//!
//! A step takes a few milliseconds and opens its own view, so it delays neither a search on the
//! same core nor the reclamation of rows.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::thread;
use std::time::{Duration, Instant};

use cpu_time::ThreadTime;
use tidegate_core::Timestamp;
use tidegate_store::TableView;
use tidegate_store::disk::run_in_batches;

use super::sampler::{Sampler, choose_tree};
use super::trainer::{Trainer, Urgency};
use super::{IndexCalibration, TableSize, is_calibrated_eagerly};
use crate::collection::CollectionIndexes;
use crate::engine_state::EngineState;
use crate::partial::PartialIndex;
use crate::read::{ReadTarget, ReadView};
use crate::tenant::Structure;

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// Steps are spaced by their CPU time, but a fit or an exact scan must not suspend the audits for long.
const MAX_STEP_PERIOD: Duration = Duration::from_secs(1);
/// The share of a core for the routine steps of all indexes together.
const ROUTINE_CPU_SHARE: f64 = 0.02;
const UNCALIBRATED_CPU_SHARE: f64 = 1.0;
/// A busy index with an imprecise model gets that share on one thread for this many cores, up to the maximum.
const CORES_PER_SAMPLING_THREAD: usize = 3;
const MAX_SAMPLING_THREAD_COUNT: usize = 4;
/// The share at the full sampling rate: this much for each core, up to a maximum.
const FULL_RATE_CPU_SHARE_PER_CORE: f64 = 0.08;
const MAX_FULL_RATE_CPU_SHARE: f64 = 0.4;

/// What a step calibrates.
enum Target {
    Model(ModelTarget),
    CodeScans(Arc<CollectionIndexes>),
}

impl Target {
    /// Runs a step that deserves `share` if the index can serve, and returns the share of a core for the next one.
    fn run_step(&self, engine: &EngineState, share: f64) -> Option<f64> {
        match self {
            Self::Model(target) if share == UNCALIBRATED_CPU_SHARE => {
                target.run_urgent_steps(engine)
            }
            Self::Model(target) => target.run_step(engine),
            Self::CodeScans(indexes) => {
                let view = open_view(engine, indexes)?;
                let (managed, table) = (&indexes.vectors.structure, view.get_table().ok()?);
                let reader = view.read_attributes()?;
                let tenants = managed.tenants.as_ref();
                run_in_batches(|| managed.code_scans.run_step(table, &reader, tenants))?;
                find_code_scan_share(engine, indexes)
            }
        }
    }
}

/// Opens a view of the collection, unless `indexes` have been replaced.
fn open_view(engine: &EngineState, indexes: &CollectionIndexes) -> Option<ReadView> {
    let target = ReadTarget::Search {
        collection: &indexes.name,
        indexes: crate::IndexSet::VECTORS,
    };
    let view = ReadView::open(engine, target, Timestamp::ZERO).ok()?;
    std::ptr::eq(view.get_indexes()?, indexes).then_some(view)
}

fn find_code_scan_share(engine: &EngineState, indexes: &CollectionIndexes) -> Option<f64> {
    let rate = indexes.vectors.structure.code_scans.find_sampling_rate()?;
    Some(compute_share(engine, rate))
}

/// The vector index of a collection, all trees of its tenants, or one of its partial indexes.
struct ModelTarget {
    indexes: Arc<CollectionIndexes>,
    partial: Option<Arc<PartialIndex>>,
}

impl ModelTarget {
    fn get_calibration(&self) -> &IndexCalibration {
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
                vectors.structure.count_modeled_rows(
                    (table.get_row_count()).saturating_sub(vectors.get_backlog_row_count()),
                ),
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
        let mut trainer = calibration.trainer.lock();
        trainer.is_awaited = is_eager && engine.context.is_warming_up.load(Ordering::Relaxed);
        let urgency = trainer.find_urgency(calibration, row_count, change_count, is_eager)?;
        Some(match urgency {
            Urgency::Uncalibrated => UNCALIBRATED_CPU_SHARE,
            Urgency::Rate(rate) => compute_share(engine, rate),
        })
    }

    /// Like [`Self::run_step`]. If searches pay for several threads, those run steps for one poll.
    fn run_urgent_steps(&self, engine: &EngineState) -> Option<f64> {
        let paid_count = self.get_calibration().trainer.lock().paid_thread_count;
        let thread_count = paid_count
            .min(engine.context.options.thread_count / CORES_PER_SAMPLING_THREAD)
            .min(MAX_SAMPLING_THREAD_COUNT);
        if thread_count <= 1 {
            return self.run_step(engine);
        }
        let deadline = Instant::now() + POLL_INTERVAL;
        let run_steps = || loop {
            let share = self.run_step(engine);
            if share != Some(UNCALIBRATED_CPU_SHARE) || Instant::now() >= deadline {
                return share;
            }
        };
        thread::scope(|scope| {
            for _ in 1..thread_count {
                // It inherits the priority. If it cannot start, the other threads take longer.
                let _ = thread::Builder::new()
                    .name("index-calibrate".into())
                    .spawn_scoped(scope, run_steps);
            }
            run_steps()
        })
    }

    /// Runs one step if the index can serve, and returns the share of a core for the next one.
    fn run_step(&self, engine: &EngineState) -> Option<f64> {
        let view = open_view(engine, &self.indexes)?;
        let (table, indexes) = (view.get_table().ok()?, &*self.indexes);
        let (row_count, change_count) = self.get_counts(table);
        // The misses of an index that lacks most rows say too little.
        let managed = &indexes.vectors.structure;
        let total_count = managed.count_modeled_rows(table.get_row_count());
        if row_count == 0 || self.partial.is_none() && row_count < total_count / 2 {
            return None;
        }
        let tenant = match &managed.tenants {
            Some(tenants) => Some(choose_tree(tenants)?),
            None => None,
        };
        let sampler = Sampler {
            table,
            indexes,
            partial: self.partial.as_deref(),
            tree: tenant.as_deref().and_then(Structure::get_tree),
            row_count,
        };
        let calibration = self.get_calibration();
        run_in_batches(|| Trainer::sample_query(calibration, sampler, change_count));
        // A fit can take a tenth of a second, and a view would retain expired rows meanwhile.
        drop(view);
        let mut trainer = calibration.trainer.lock();
        trainer.update_model(calibration, row_count, engine.context.options.extra_recall);
        trainer.last_step_time = Some(Instant::now());
        drop(trainer);
        self.find_cpu_share(
            engine,
            engine.store.pin_latest().find_table(&self.indexes.name)?,
        )
    }
}

/// Returns the share of a core for `rate`, which is a share of the full sampling rate.
fn compute_share(engine: &EngineState, rate: f64) -> f64 {
    (rate * compute_full_rate_share(engine)).max(ROUTINE_CPU_SHARE)
}

fn compute_full_rate_share(engine: &EngineState) -> f64 {
    (FULL_RATE_CPU_SHARE_PER_CORE * engine.context.options.thread_count as f64)
        .min(MAX_FULL_RATE_CPU_SHARE)
}

/// Lists the indexes that are due for a step with their shares of a core, the most urgent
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
        partial_indexes.drop_unused_indexes(table.get_row_count(), &indexes.attributes);
        let partials = partial_indexes.list_indexes().into_iter().map(Some);
        for partial in [None].into_iter().chain(partials) {
            let target = ModelTarget {
                indexes: Arc::clone(indexes),
                partial,
            };
            let row_count = target.get_counts(table).0;
            let calibration = target.get_calibration();
            calibration
                .trainer
                .lock()
                .record_poll(row_count, calibration.get_search_count());
            let share = target.find_cpu_share(engine, table);
            targets.extend(share.map(|share| (Target::Model(target), share)));
        }
        let share = find_code_scan_share(engine, indexes);
        targets.extend(share.map(|share| (Target::CodeScans(Arc::clone(indexes)), share)));
    }
    // Taking turns would keep all of many new indexes uncalibrated until the last one is done.
    targets.sort_by_cached_key(|(target, share)| {
        let target = match target {
            Target::Model(target) => target,
            Target::CodeScans(indexes) => {
                return Some((
                    true,
                    indexes.vectors.structure.code_scans.get_last_step_time(),
                ));
            }
        };
        let has_priority = target.partial.is_none() && *share >= compute_full_rate_share(engine);
        let last_step_time = target.get_calibration().trainer.lock().last_step_time;
        (*share != UNCALIBRATED_CPU_SHARE).then_some((!has_priority, last_step_time))
    });
    targets
}

/// Targets that take turns within one CPU budget. A turn lasts until the next poll, so that each gets
/// the same time, although a step for 100 hits takes several times as long as one for 10.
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
    let get_queue_index = |share: f64| usize::from(share > ROUTINE_CPU_SHARE);
    let mut next_poll_time = Instant::now();
    while !engine.context.is_stopping() {
        if next_poll_time <= Instant::now() {
            queues.iter_mut().for_each(|queue| queue.targets.clear());
            for (target, share) in list_due_targets(engine) {
                queues[get_queue_index(share)]
                    .targets
                    .push_back((target, share));
            }
            next_poll_time = Instant::now() + POLL_INTERVAL;
        }
        let start_time = Instant::now();
        let next_queue = queues
            .iter_mut()
            .filter(|queue| !queue.targets.is_empty())
            .min_by_key(|queue| queue.next_step_time);
        match next_queue {
            Some(queue) if queue.next_step_time <= start_time => {
                let (target, share) = queue.targets.pop_front().expect("the queue has a target");
                let cpu_start_time = ThreadTime::now();
                let next_share = target.run_step(engine, share);
                let period = cpu_start_time.elapsed().div_f64(share);
                queue.next_step_time = start_time + period.min(MAX_STEP_PERIOD);
                if let Some(next_share) = next_share {
                    let targets = &mut queues[get_queue_index(next_share)].targets;
                    if share == UNCALIBRATED_CPU_SHARE && next_share != share {
                        targets.push_back((target, next_share));
                    } else {
                        targets.push_front((target, next_share));
                    }
                }
            }
            _ => {
                let step_time = next_queue.map_or(next_poll_time, |queue| queue.next_step_time);
                let timeout = step_time
                    .min(next_poll_time)
                    .saturating_duration_since(start_time);
                engine.context.calibrator_signal.wait_for(timeout);
            }
        }
    }
}
