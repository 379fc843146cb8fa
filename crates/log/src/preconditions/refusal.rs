//! The results of the commands that the leader removes from a batch before it appends it.

use tidegate_core::Error;

use crate::raft_types::CommandResults;

/// The indexes, in ascending order, of the commands that were removed from a batch, with their results.
#[derive(Default)]
pub(super) struct Refusals(Vec<(usize, Error)>);

impl Refusals {
    pub(super) fn new(refusals: Vec<(usize, Error)>) -> Self {
        Self(refusals)
    }

    /// Returns the results of the original batch, given those of its remaining commands.
    pub(super) fn merge_results(self, results: CommandResults) -> CommandResults {
        if self.0.is_empty() {
            return results;
        }
        let (mut merged, mut results) = (Vec::new(), results.into_iter());
        for (index, error) in self.0 {
            merged.extend(results.by_ref().take(index - merged.len()));
            merged.push(Err(error));
        }
        merged.extend(results);
        merged
    }
}
