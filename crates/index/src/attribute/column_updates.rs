//! Builds the [columns](super::column) that searches demand, and drops the others.

use std::sync::Arc;
use std::time::Instant;

use rayon::ThreadPool;
use rayon::prelude::*;

use super::column::Column;
use super::demand::FieldDemand;
use super::term::FieldId;
use super::{AttributeIndex, Selection};

/// A collection has at most this many columns, which bounds their memory.
const MAX_COLUMN_COUNT: usize = 8;

fn get_budget_share(_field: FieldId) -> f32 {
    1.0 / MAX_COLUMN_COUNT as f32
}

impl AttributeIndex {
    /// Counts a search that can test `conditions` on columns, and returns whether that requested any.
    pub(super) fn record_column_use(&self, conditions: &[Selection<'_>]) -> bool {
        let mut is_requested = false;
        for condition in conditions {
            condition.visit_scalar_fields(&mut |field| {
                is_requested |= self
                    .column_demand
                    .lock()
                    .record_search(field, get_budget_share);
            });
        }
        if is_requested {
            self.advance_revision();
        }
        is_requested
    }

    pub(super) fn is_column_update_due(&self) -> bool {
        self.find_due_column().is_some() || self.column_demand.lock().is_update_due(Instant::now())
    }

    /// Returns a field whose column is missing or due for a rebuild.
    fn find_due_column(&self) -> Option<FieldId> {
        let snapshot = self.published.load();
        self.column_demand.lock().iter_fields().find(|&field| {
            let column = snapshot.columns.iter().find(|column| column.field == field);
            column.is_none_or(|column| column.is_rebuild_due())
        })
    }

    /// Builds one column, and returns whether any was due. Only the thread that compacts may call it.
    pub fn update_columns(&self) -> bool {
        self.update_column_demand();
        let Some(field) = self.find_due_column() else {
            return false;
        };
        let runs = self.get_snapshot().runs.clone();
        let column = Column::build(field, &runs);
        self.publish_change(|snapshot| {
            // Meanwhile, runs can only have been appended.
            snapshot.runs[runs.len()..]
                .iter()
                .for_each(|run| column.insert(&run.run));
            snapshot.columns.retain(|other| other.field != field);
            snapshot.columns.push(Arc::new(column));
        });
        true
    }

    /// Builds the columns of `fields`, and demands them. Only the thread that inserts may call it.
    pub(super) fn restore_columns(&self, fields: &[FieldId], thread_pool: &ThreadPool) {
        let runs = &self.get_snapshot().runs;
        let build_column = |&field: &FieldId| Arc::new(Column::build(field, runs));
        let columns = thread_pool.install(|| fields.par_iter().map(build_column).collect());
        self.publish_change(|snapshot| snapshot.columns = columns);
        *self.column_demand.lock() = FieldDemand::from_fields(fields);
    }

    /// Drops the columns of unused fields.
    fn update_column_demand(&self) {
        let (mut demand, now) = (self.column_demand.lock(), Instant::now());
        if !demand.is_update_due(now) {
            return;
        }
        demand.update_demand(now, get_budget_share);
        let fields: Vec<_> = demand.iter_fields().collect();
        drop(demand);
        self.publish_change(|snapshot| {
            let is_unused = |column: &mut Arc<Column>| !fields.contains(&column.field);
            if snapshot.columns.extract_if(.., is_unused).count() > 0 {
                self.advance_revision();
            }
        });
    }
}
