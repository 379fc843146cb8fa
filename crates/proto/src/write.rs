//! Classifies a `WriteRequest`, for the node that commits it and for one that passes it on.

use crate::WriteRequest;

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
}
