//! The collection that the alias denotes at every timestamp.

use super::report::{Promise, Report};
use super::writes::{Outcome, Write};
use crate::history::{ALIAS, Mutation, Timestamp};

pub(super) struct AliasModel {
    /// Each commit with the collection from then on, in order. While the alias does not exist, that
    /// is [`ALIAS`], a collection that never exists.
    targets: Vec<(Timestamp, u8)>,
    /// Above this timestamp, an unresolved write may have changed the alias.
    certain_through: Timestamp,
}

impl AliasModel {
    pub(super) fn build(writes: &[Write<'_>], report: &mut Report) -> Self {
        let mut model = Self {
            targets: vec![(0, ALIAS)],
            certain_through: Timestamp::MAX,
        };
        let mut deletes = Vec::new();
        for write in writes {
            match (write.mutation, write.outcome) {
                (&Mutation::SetAlias(target), Outcome::Committed(timestamp)) => {
                    model.targets.push((timestamp, target.unwrap_or(ALIAS)));
                    deletes.extend(target.is_none().then_some((timestamp, write)));
                }
                (Mutation::SetAlias(_), Outcome::Unresolved { lower_bound }) => {
                    model.certain_through = model.certain_through.min(lower_bound);
                }
                _ => {}
            }
        }
        model.targets.sort_unstable();
        report.add_to_statistic("alias_changes", model.targets.len() - 1);
        for (timestamp, write) in deletes {
            if model.resolve(ALIAS, timestamp - 1) == Some(ALIAS) {
                let reason = format!("the alias was deleted at {timestamp}, but did not exist");
                report.reject(Promise::Snapshot, write.first_copy, reason);
            }
        }
        model
    }

    /// Returns the collection that the number `name` denotes at `timestamp`, if that is known.
    pub(super) fn resolve(&self, name: u8, timestamp: Timestamp) -> Option<u8> {
        self.resolve_throughout(name, timestamp, timestamp)
    }

    /// Like [`Self::resolve`], if the alias did not change in `first..=last`.
    pub(super) fn resolve_throughout(
        &self,
        name: u8,
        first: Timestamp,
        last: Timestamp,
    ) -> Option<u8> {
        if name != ALIAS {
            return Some(name);
        }
        let [first_count, last_count] = [first, last].map(|timestamp| {
            self.targets
                .partition_point(|&(commit, _)| commit <= timestamp)
        });
        (first_count == last_count && last <= self.certain_through)
            .then(|| self.targets[last_count - 1].1)
    }
}
