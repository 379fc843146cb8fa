//! What the node that commits a `WriteRequest` shares with one that passes it on.

use crate::{Condition, WriteRequest};

impl WriteRequest {
    /// Returns whether the effect of the write depends on the stored rows.
    pub fn is_conditional(&self) -> bool {
        self.delete_if.is_some()
            || !(self.updates.is_empty()
                && self.conditions.is_empty()
                && self.delete_filter.is_empty())
    }

    /// Returns whether the cost of applying the write has no small bound.
    pub fn may_be_costly(&self) -> bool {
        self.upserts.len() + self.deletes.len() > 1 || self.is_conditional()
    }

    /// Returns a write whose condition never holds. With the `request_id` of another write, it
    /// returns that write's first result, or `FAILED_PRECONDITION` if that has not applied.
    pub fn create_outcome_query(collection: &str) -> Self {
        let condition = tidegate_core::command::Condition::UNSATISFIABLE;
        Self {
            collection: collection.to_owned(),
            conditions: vec![Condition {
                id: condition.id.to_owned(),
                commit_timestamp: condition.commit_timestamp.0,
            }],
            ..Self::default()
        }
    }
}
