//! What comparisons have shown about this node's rows, and its storage.
//!
//! Each marker is an empty file beside the row checkpoint. It needs no free block, cannot be torn,
//! and goes wherever the rows are moved.
//!
//! | File `checksum-*` | Ends when |
//! |---|---|
//! | `divergent` | The node is rebuilt, or after a restart a majority with another voter in it shares a later checksum. |
//! | `disputed` | The other replica or a majority shares a later checksum, or that replica is emptied or removed. |
//! | `unverified` | A majority of the other voters, or all voters, share the node's checksum. |
//! | `uncompared` | A majority shares its checksum, or every other voter has been compared or needs a state transfer. |
//! | `copied` | The next state transfer replaces it. |
//! | `load-mismatch` | A majority with another voter in it shares its checksum, or the rows are replaced. |
//!
//! Unverified rows count toward no majority against another replica, unless that replica has
//! `divergent` or `load-mismatch`.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::{fs, io};

use tidegate_core::Timestamp;
use tidegate_store::file::{create_corruption_error, sync_directory};

use super::ChecksumState;
use crate::config::ReplicaId;

const FILE_NAME_PREFIX: &str = "checksum-";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Dispute {
    pub(super) since: Timestamp,
    /// The [`super::Checksums::get_empty_start_id`] in the mismatched peer's last report that differed.
    /// A marker from before cluster version 3 has none.
    pub(super) empty_start_id: Option<u64>,
}

/// Each timestamp is that of a sample that differed. Only a later one can end the difference.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Markers {
    pub(super) divergent_since: Option<Timestamp>,
    /// The voters whose rows differ from this node's, with no majority for either.
    pub(super) disputes: BTreeMap<ReplicaId, Dispute>,
    /// The rows are a copy of a peer's, and would repeat its faults in a comparison.
    pub(super) is_unverified: bool,
    /// The rows are from before cluster version 3, and a dispute about them may have been forgotten.
    pub(super) is_uncompared: bool,
    /// The stored results of `request_id`s through this timestamp are a copy of a peer's.
    pub(super) copied_through: Option<Timestamp>,
    /// A start loaded other rows than its checkpoint was written from.
    pub(super) has_load_mismatch: bool,
}

impl Markers {
    pub(super) fn get_state(&self) -> ChecksumState {
        if self.divergent_since.is_some() || self.has_load_mismatch {
            ChecksumState::ChecksumMismatch
        } else if self.disputes.is_empty() {
            ChecksumState::Consistent
        } else {
            ChecksumState::Disputed
        }
    }

    pub(super) fn load(directory: &Path) -> io::Result<Self> {
        let mut markers = Self::default();
        for name in list_stored_names(directory)? {
            markers.parse_name(&name).ok_or_else(|| {
                create_corruption_error(&directory.join(&name), "it names no checksum marker")
            })?;
        }
        Ok(markers)
    }

    /// Replaces the markers in `directory` durably. A crash leaves at least the old or the new ones.
    pub(super) fn save(&self, directory: &Path) -> io::Result<()> {
        let (names, stored_names) = (self.format_names(), list_stored_names(directory)?);
        for name in names.difference(&stored_names) {
            fs::File::create(directory.join(name))?;
        }
        sync_directory(directory)?;
        for name in stored_names.difference(&names) {
            fs::remove_file(directory.join(name))?;
        }
        sync_directory(directory)
    }

    fn parse_name(&mut self, name: &str) -> Option<()> {
        let parse_timestamp = |text: &str| text.parse().ok().map(Timestamp);
        match Vec::from_iter(name.strip_prefix(FILE_NAME_PREFIX)?.split('-'))[..] {
            ["divergent", since] => self.divergent_since = Some(parse_timestamp(since)?),
            ["disputed", replica, since, ref start_id @ ..] if start_id.len() <= 1 => {
                let empty_start_id = start_id.first().map(|text| text.parse());
                let dispute = Dispute {
                    since: parse_timestamp(since)?,
                    empty_start_id: empty_start_id.transpose().ok()?,
                };
                self.disputes.insert(replica.parse().ok()?, dispute);
            }
            ["copied", through] => self.copied_through = Some(parse_timestamp(through)?),
            ["unverified"] => self.is_unverified = true,
            ["uncompared"] => self.is_uncompared = true,
            ["load", "mismatch"] => self.has_load_mismatch = true,
            _ => return None,
        }
        Some(())
    }

    fn format_names(&self) -> BTreeSet<String> {
        self.disputes
            .iter()
            .map(|(replica, dispute)| match dispute.empty_start_id {
                Some(start_id) => format!("disputed-{replica}-{}-{start_id}", dispute.since.0),
                None => format!("disputed-{replica}-{}", dispute.since.0),
            })
            .chain(
                self.divergent_since
                    .map(|since| format!("divergent-{}", since.0)),
            )
            .chain(
                self.copied_through
                    .map(|through| format!("copied-{}", through.0)),
            )
            .chain(self.is_unverified.then(|| "unverified".into()))
            .chain(self.is_uncompared.then(|| "uncompared".into()))
            .chain(self.has_load_mismatch.then(|| "load-mismatch".into()))
            .map(|suffix| format!("{FILE_NAME_PREFIX}{suffix}"))
            .collect()
    }
}

fn list_stored_names(directory: &Path) -> io::Result<BTreeSet<String>> {
    let mut names = BTreeSet::new();
    for entry in fs::read_dir(directory)? {
        let name = entry?.file_name().into_string().ok();
        names.extend(name.filter(|name| name.starts_with(FILE_NAME_PREFIX)));
    }
    Ok(names)
}
