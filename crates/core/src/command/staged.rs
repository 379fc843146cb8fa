//! The commands that spread one costly write over several log entries.
//!
//! The accepting node adds the write in parts, has the replicas prepare it in steps of bounded cost,
//! and commits it. Only the commit changes rows. It has the effect that
//! [`ChangeRows`](super::Operation::ChangeRows) would have at its timestamp, however much was prepared.
//!
//! The steps copy rows into slots that no read sees, and test rows against the filter. The commit
//! tests again the rows that have changed meanwhile, and its time grows with the rows that it deletes.
//! A replica that restarts in between does the remaining work at the commit. The parts of a node
//! that has failed are removed when their lease ends.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::encoding::is_tagged_part;
use super::{Command, Operation, RowChanges, Write, serialize_bytes};
use crate::ClusterVersion;

/// A part ends with the row that takes it to this size.
const PART_BYTES: usize = 512 << 10;

/// One command of a staged write.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct StagedCommand<'a> {
    /// Random, and different for each copy of a request.
    pub write_id: u128,
    /// The action.
    pub action: StagedAction<'a>,
    /// Bounds the preparation and the commit, like [`RowChanges::max_row_bytes`].
    pub max_row_bytes: Option<usize>,
}

impl StagedCommand<'_> {
    /// The node that divides a write into parts has checked the version of their content.
    pub(super) fn get_required_version(&self) -> ClusterVersion {
        match self.action {
            StagedAction::AddPart { part, .. } if is_tagged_part(part) => ClusterVersion::V5,
            _ if self.max_row_bytes.is_some() => ClusterVersion::V3,
            _ => ClusterVersion::V2,
        }
    }
}

/// The action of a [`StagedCommand`]. Only a commit stores a result for the command's `request_id`.
/// Parts and steps have the id so that the leader can recognize a repeat.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum StagedAction<'a> {
    /// Stores a part. Parts may arrive in any order.
    AddPart {
        /// The position among the write's parts, from 0.
        index: u32,
        /// An output of [`RowChanges::encode_part`].
        #[serde(serialize_with = "serialize_bytes")]
        part: &'a [u8],
    },
    /// Does some of the commit's work in advance.
    Prepare {
        /// The [cost](super::cost) after which the step ends.
        budget: Duration,
    },
    /// Applies the parts as one write, and removes them.
    Commit {
        /// Unless this many parts are stored, the result is `UNAVAILABLE`.
        part_count: u32,
        /// The number of ids in the parts, which decides the cost.
        id_count: u32,
    },
    /// Removes the parts.
    Abort,
}

impl Command<'_> {
    /// Returns whether the command belongs to a staged write, and is not its commit.
    pub fn is_staged_step(&self) -> bool {
        matches!(
            self.operation,
            Operation::Staged(staged)
                if !matches!(staged.action, StagedAction::Commit { .. })
        )
    }

    /// Returns whether the command is a [`StagedAction::AddPart`].
    pub fn is_staged_part(&self) -> bool {
        matches!(
            self.operation,
            Operation::Staged(staged)
                if matches!(staged.action, StagedAction::AddPart { .. })
        )
    }
}

impl<'a> RowChanges<'a> {
    /// Returns the number of upserts, deletes, updates and conditions.
    pub fn count_ids(&self) -> usize {
        self.write.upserts.len()
            + self.write.deletes.len()
            + self.updates.len()
            + self.conditions.len()
            + self.conditional_deletes.len()
    }

    /// Divides the changes into parts, of which the first has every field that is not a list of rows.
    pub fn split_into_parts(&self) -> Vec<Self> {
        let first = Self {
            write: Write::default(),
            updates: Vec::new(),
            conditions: Vec::new(),
            conditional_deletes: Vec::new(),
            ..*self
        };
        let (mut parts, mut part_bytes) = (vec![first], self.get_filter_bytes());
        let mut add_item = |size_bytes: usize, push_item: &dyn Fn(&mut Self)| {
            if part_bytes >= PART_BYTES {
                parts.push(Self::default());
                part_bytes = 0;
            }
            part_bytes += size_bytes;
            push_item(parts.last_mut().expect("the first part exists"));
        };
        for &upsert in &self.write.upserts {
            add_item(upsert.get_size_bytes(), &|part| {
                part.write.upserts.push(upsert)
            });
        }
        for &id in &self.write.deletes {
            add_item(id.len(), &|part| part.write.deletes.push(id));
        }
        for &id in &self.conditional_deletes {
            add_item(id.len(), &|part| part.conditional_deletes.push(id));
        }
        for &update in &self.updates {
            let size_bytes = update.id.len() + update.attributes.len();
            add_item(size_bytes, &|part| part.updates.push(update));
        }
        for &condition in &self.conditions {
            add_item(condition.id.len(), &|part| part.conditions.push(condition));
        }
        parts
    }

    /// Returns the size of the filters' text.
    pub fn get_filter_bytes(&self) -> usize {
        let filters = [self.delete_filter, self.delete_if];
        filters.into_iter().flatten().map(str::len).sum()
    }

    /// Inverts [`Self::split_into_parts`].
    pub fn join_parts(parts: impl IntoIterator<Item = Self>) -> Self {
        let append_rows = |mut joined: Self, part: Self| {
            joined.write.upserts.extend(part.write.upserts);
            joined.write.deletes.extend(part.write.deletes);
            joined.conditional_deletes.extend(part.conditional_deletes);
            joined.updates.extend(part.updates);
            joined.conditions.extend(part.conditions);
            joined
        };
        parts.into_iter().reduce(append_rows).unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Timestamp;
    use crate::command::{AttributeUpdate, Condition, Upsert};

    #[test]
    fn parts_are_bounded_and_join_to_the_original() {
        let ids = Vec::from_iter((0..3000).map(|index| format!("{index:400}")));
        let ids = || ids.iter().map(String::as_str);
        let changes = RowChanges {
            write: Write {
                upserts: ids().map(|id| Upsert::new(id, &[1.0; 64], "{}")).collect(),
                deletes: ids().collect(),
            },
            updates: ids()
                .map(|id| AttributeUpdate {
                    id,
                    attributes: "{}",
                })
                .collect(),
            conditions: ids()
                .map(|id| Condition {
                    collection: None,
                    id,
                    commit_timestamp: Timestamp(7),
                    has_foreign_tenant: false,
                })
                .collect(),
            delete_filter: Some(r#"{"a":1}"#),
            conditional_deletes: ids().collect(),
            delete_if: Some(r#"{"b":1}"#),
            scope: Some(r#"{"c":1}"#),
            ..RowChanges::default()
        };
        for version in [ClusterVersion::V4, ClusterVersion::V5] {
            let parts = changes.split_into_parts();
            let parts = Vec::from_iter(parts.iter().map(|part| part.encode_part(version)));
            let joined = RowChanges::join_parts(parts.iter().map(|part| {
                assert!(part.len() < PART_BYTES * 11 / 10, "{} bytes", part.len());
                RowChanges::decode_part(part).unwrap()
            }));
            assert!(joined.encode_part(version) == changes.encode_part(version));
        }
    }
}
