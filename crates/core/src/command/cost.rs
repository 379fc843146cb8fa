//! Estimates how long a command occupies the thread that applies the log.
//!
//! A cost is a fixed function of rows and bytes, not a measurement, so every replica does the same
//! work for one budget. See `journal/decisions/serving/staged-writes.md`.

use std::time::Duration;

use super::staged::StagedAction;
use super::{Operation, Upsert, Write};

/// The highest cost of one command. A write that would exceed it is [staged](super::staged).
pub const MAX_COMMAND_COST: Duration = Duration::from_millis(4);

/// Finding one row by its id, and linking or expiring a version of it.
pub const ROW_COST: Duration = Duration::from_nanos(200);

/// Parsing and encoding JSON takes this many times as long as copying it.
const MERGE_COST_FACTOR: usize = 8;

/// Returns the cost of checking `size_bytes` and copying them to new memory.
pub fn estimate_copy_cost(size_bytes: usize) -> Duration {
    Duration::from_nanos(size_bytes as u64)
}

/// Returns the cost of one attribute update. `attribute_bytes` counts the row's and the update's.
pub fn estimate_update_cost(dimension: usize, attribute_bytes: usize) -> Duration {
    let vector_bytes = dimension * size_of::<f32>();
    2 * ROW_COST + estimate_copy_cost(vector_bytes + MERGE_COST_FACTOR * attribute_bytes)
}

impl Upsert<'_> {
    /// Returns the size of the id, the vector and the attributes.
    pub fn get_size_bytes(&self) -> usize {
        self.id.len() + self.vector.len() + self.attributes.len()
    }

    /// Returns the cost of applying the upsert.
    pub fn estimate_cost(&self) -> Duration {
        ROW_COST + estimate_copy_cost(self.get_size_bytes())
    }
}

impl Write<'_> {
    /// Returns the cost of applying the write.
    pub fn estimate_cost(&self) -> Duration {
        let upsert_cost: Duration = self.upserts.iter().map(Upsert::estimate_cost).sum();
        upsert_cost + ROW_COST * self.deletes.len() as u32
    }
}

impl Operation<'_> {
    /// Returns the cost of applying the operation. It needs no stored state.
    pub fn estimate_cost(&self) -> Duration {
        match self {
            Self::ChangeRows(changes) if changes.is_plain() => changes.write.estimate_cost(),
            Self::ChangeRows(changes) => changes.cost,
            Self::Staged(staged) => match staged.action {
                StagedAction::AddPart { part, .. } => estimate_copy_cost(part.len()),
                StagedAction::Prepare { budget } => budget,
                StagedAction::Commit { id_count, .. } => ROW_COST * id_count,
                StagedAction::Abort => ROW_COST,
            },
            // The others change only the catalog.
            _ => ROW_COST,
        }
    }
}
