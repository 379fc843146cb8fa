//! Schedules the conversions of tenants and the deferred work of their trees, in short steps.

use std::collections::{HashMap, HashSet, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use rayon::ThreadPool;
use tidegate_scheduler::{WorkClass, run_with_pool};
use tidegate_store::TableView;

use super::conversion::Conversion;
use super::structure::{Kind, Structure, TenantRows};
use super::tree::TenantTree;
use super::{MIN_PARALLEL_ROW_COUNT, TenantIndex, run_tasks};
use crate::pipeline::tracked_index::Workload;
use crate::slot_set::SlotSet;
use crate::vector_index::UpdateContext;

/// The cost of a step of conversions on one thread, in rows encoded for a flat index. It takes a few
/// milliseconds.
const SERIAL_STEP_COST: usize = 1_024;
/// A step on the thread pool is sized to take this long. The tails grow meanwhile.
const PARALLEL_STEP_DURATION: Duration = Duration::from_millis(30);
/// A step visits no further tree after this long.
const TREE_STEP_DURATION: Duration = Duration::from_millis(3);
/// Conversions exceed the CPU share of maintenance while a flat index has this multiple of its limit.
const OVERDUE_SIZE_FACTOR: f32 = 1.5;

/// Distinct names of tenants, oldest first.
#[derive(Default)]
struct NameQueue {
    order: VecDeque<Arc<str>>,
    members: HashSet<Arc<str>>,
}

impl NameQueue {
    fn push_name(&mut self, name: &str) {
        if !self.members.contains(name) {
            let name = Arc::from(name);
            self.order.push_back(Arc::clone(&name));
            self.members.insert(name);
        }
    }

    fn pop_name(&mut self) -> Option<Arc<str>> {
        let name = self.order.pop_front()?;
        self.members.remove(&name);
        Some(name)
    }

    fn is_empty(&self) -> bool {
        self.order.is_empty()
    }
}

/// The work that is due.
#[derive(Default)]
pub(super) struct Schedule {
    /// Whether the rows that precede the change stream are being inserted. No tenant is converted until
    /// all have arrived, so each structure is built once.
    is_listing: bool,
    /// The tenants whose conversions have yet to start.
    due_tenants: NameQueue,
    /// The conversions that have started. The next step continues them, so there are few.
    conversions: HashMap<Arc<str>, Conversion>,
    overdue_tenants: HashSet<Arc<str>>,
    parallel_step_cost: usize,
    /// The trees that have deferred work, and those that may have training due.
    unmaintained_trees: NameQueue,
    untrained_trees: NameQueue,
}

impl Schedule {
    pub fn find_conversion(&mut self, name: &str) -> Option<&mut Conversion> {
        self.conversions.get_mut(name)
    }

    /// Returns whether only a step of conversions may replace the structure of the tenant `name`.
    pub fn is_converting(&self, name: &str) -> bool {
        self.is_listing || self.conversions.contains_key(name)
    }

    fn has_conversions(&self) -> bool {
        !self.conversions.is_empty() || !self.due_tenants.is_empty()
    }
}

impl TenantIndex {
    /// Notes the work that a change of the tenant `name` has made due. `is_outdated` tells whether its rows
    /// have left their centroid.
    pub(super) fn schedule_work(&self, schedule: &mut Schedule, name: &str, is_outdated: bool) {
        let (kind, planned_kind, row_count) = self.plan_kind(name);
        if (kind != planned_kind || is_outdated) && !schedule.conversions.contains_key(name) {
            schedule.due_tenants.push_name(name);
        }
        if kind == Kind::Tree {
            schedule.unmaintained_trees.push_name(name);
        } else if row_count as f32 > OVERDUE_SIZE_FACTOR * self.max_flat_row_count as f32
            && !schedule.overdue_tenants.contains(name)
        {
            schedule.overdue_tenants.insert(name.into());
        }
    }

    /// Lets the rows in `missing_slots` be listed by tenant. Once there is none, it does one step of the
    /// conversions that give them codes, and returns whether more are due.
    pub fn prepare_build(
        &self,
        missing_slots: &SlotSet,
        table: TableView<'_>,
        pool: &ThreadPool,
    ) -> bool {
        let schedule = &mut *self.schedule.lock();
        schedule.is_listing = missing_slots.find_end() > 0;
        !schedule.is_listing && self.advance_conversions(schedule, table, pool, true)
    }

    /// Does one step of deferred work, and returns what remains.
    pub fn maintain(&self, table: TableView<'_>, pool: &ThreadPool) -> Workload {
        let schedule = &mut *self.schedule.lock();
        let context = UpdateContext::new(&table);
        let mut is_due = self.visit_trees(&mut schedule.unmaintained_trees, |name, tree| {
            schedule.untrained_trees.push_name(name);
            tree.refresh_central_rows(table);
            tree.subset.do_deferred_work(context)
        });
        let is_overdue = !schedule.is_listing && !schedule.overdue_tenants.is_empty();
        if is_overdue {
            is_due |= self.advance_conversions(schedule, table, pool, true);
        }
        let outcome = WorkClass::Maintenance.try_run(|| {
            let train_tree = |_: &str, tree: &TenantTree| tree.subset.train(context);
            self.visit_trees(&mut schedule.untrained_trees, train_tree)
                | (!is_overdue
                    && !schedule.is_listing
                    && self.advance_conversions(schedule, table, pool, false))
        });
        match outcome {
            _ if is_due || !schedule.unmaintained_trees.is_empty() => Workload::Due,
            Ok(true) => Workload::Due,
            Err(_) if schedule.has_conversions() || !schedule.untrained_trees.is_empty() => {
                Workload::Deferred
            }
            _ => Workload::Idle,
        }
    }

    /// Passes trees of `queue` to `visit` for one step, and keeps those for which it returns `true`. Returns
    /// whether any is left.
    fn visit_trees(
        &self,
        queue: &mut NameQueue,
        mut visit: impl FnMut(&str, &TenantTree) -> bool,
    ) -> bool {
        let start_time = Instant::now();
        for _ in 0..queue.order.len() {
            let name = queue.pop_name().expect("the queue has a name");
            if let Some(structure) = self.directory.find_structure(&name)
                && let Some(tree) = structure.get_tree()
                && (self.directory).update_structure(&structure, || visit(&name, tree))
            {
                queue.push_name(&name);
            }
            if start_time.elapsed() >= TREE_STEP_DURATION {
                break;
            }
        }
        !queue.is_empty()
    }

    /// Returns a conversion that has started, or else starts the next one that is still due.
    fn take_conversion(
        &self,
        schedule: &mut Schedule,
        table: TableView<'_>,
    ) -> Option<(Arc<str>, Conversion)> {
        if let Some(started) = schedule.conversions.extract_if(|_, _| true).next() {
            return Some(started);
        }
        while let Some(name) = schedule.due_tenants.pop_name() {
            match self.plan_kind(&name) {
                (Kind::Tree, Kind::Tree, _) => {}
                (_, Kind::List, _) => self.convert_small_tenant(&name, table, None),
                // A flat index stays one if its centroid was outdated.
                (_, kind, _) => {
                    let slots = self.list_members(&name);
                    return Some((name, Conversion::new(slots, kind == Kind::Tree, table)));
                }
            }
            schedule.overdue_tenants.remove(&name);
        }
        None
    }

    /// Does one step of conversions, and returns whether more are due. Without `is_urgent`, only the training
    /// of a bulk build uses `pool`.
    fn advance_conversions(
        &self,
        schedule: &mut Schedule,
        table: TableView<'_>,
        pool: &ThreadPool,
        is_urgent: bool,
    ) -> bool {
        let step_cost = SERIAL_STEP_COST.max(usize::from(is_urgent) * schedule.parallel_step_cost);
        let (mut tasks, mut remaining_cost) = (Vec::new(), step_cost);
        while remaining_cost > 0
            && let Some((name, mut conversion)) = self.take_conversion(schedule, table)
        {
            if conversion.prepare_step(table, pool) {
                schedule.conversions.insert(name, conversion);
                break;
            }
            let (row_cost, row_count) = conversion.measure_work();
            let row_count = row_count.min(remaining_cost.div_ceil(row_cost));
            remaining_cost = remaining_cost.saturating_sub(row_count.max(1) * row_cost);
            tasks.push((name, conversion, row_count));
        }
        let start_time = Instant::now();
        let task_pool = (step_cost > SERIAL_STEP_COST && !tasks.is_empty()).then_some(pool);
        // The last task has only the rest of the step, however large its tenant is.
        let is_alone = tasks.len() == 1;
        let is_large = |task: &(_, _, usize)| is_alone || task.2 >= MIN_PARALLEL_ROW_COUNT;
        let insert_rows = || {
            run_tasks(tasks, task_pool, is_large, |task, pool| {
                let (name, mut conversion, row_count): (_, Conversion, _) = task;
                let structure = conversion.insert_rows(row_count, &self.origin, table, pool);
                (name, structure.ok_or(conversion))
            })
        };
        let results = match task_pool {
            Some(pool) => run_with_pool(pool, insert_rows),
            None => insert_rows(),
        };
        if is_urgent && remaining_cost == 0 {
            let scale = PARALLEL_STEP_DURATION.div_duration_f32(start_time.elapsed());
            schedule.parallel_step_cost = (step_cost as f32 * scale.min(4.0)) as usize;
        }
        for (name, result) in results {
            match result {
                Ok(structure) => self.finish_conversion(schedule, &name, structure),
                Err(conversion) => drop(schedule.conversions.insert(name, conversion)),
            }
        }
        schedule.has_conversions()
    }

    fn finish_conversion(&self, schedule: &mut Schedule, name: &str, structure: Arc<Structure>) {
        (self.directory).replace_rows(name, TenantRows::Coded(structure));
        schedule.overdue_tenants.remove(name);
        self.schedule_work(schedule, name, false);
    }
}
