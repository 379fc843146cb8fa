//! What a node remembers of earlier memberships, which its log may no longer contain.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;

use serde::{Deserialize, Serialize};
use tidegate_store::file::FileFormat;

use crate::config::LogConfig;
use crate::context::Context;
use crate::markers::Marker;
use crate::raft_types::{LogId, StoredMembership};
use crate::wal::Wal;

/// A summary of the memberships that this node and its peers have seen.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct MemberHistory {
    /// The newest membership that had a member at each URL.
    log_ids_by_url: BTreeMap<String, LogId>,
    /// The newest membership, and the size of its smaller set of voters.
    pub(crate) newest_voter_count: Option<(LogId, usize)>,
    /// The size of the smallest set of voters.
    pub(crate) min_voter_count: Option<usize>,
}

impl MemberHistory {
    const FORMAT: FileFormat = FileFormat {
        magic: *b"TGMEMBRS",
        version: 1,
    };

    /// Returns `None` if the file in `directory` is absent or damaged.
    pub(crate) fn read_file(directory: &Path) -> io::Result<Option<Self>> {
        match Marker::MemberHistory.read_value(directory, Self::FORMAT) {
            Err(error) if error.kind() == io::ErrorKind::InvalidData => Ok(None),
            result => result,
        }
    }

    /// Reads the history at a start. A sole voter forgets the URLs that are no longer its seeds,
    /// so that a copy of its disk waits for them if they become seeds again.
    pub(crate) fn load_for_start(config: &LogConfig) -> io::Result<Self> {
        let mut history = Self::read_file(&config.directory)?.unwrap_or_default();
        if Marker::SoleVoter.is_present(&config.directory)? {
            history
                .log_ids_by_url
                .retain(|url, _| config.seed_urls.contains(url));
        }
        Ok(history)
    }

    /// Returns the history of only `membership`, one of whose voters also answers at `alias_url`.
    pub(crate) fn from_membership(
        membership: &StoredMembership,
        alias_url: Option<&String>,
    ) -> Self {
        let Some(log_id) = *membership.log_id() else {
            return Self::default();
        };
        let urls = membership
            .nodes()
            .map(|(_, member)| &member.url)
            .chain(alias_url);
        let voter_sets = membership.membership().get_joint_config();
        let min_voter_count = voter_sets.iter().map(|voters| voters.len()).min();
        Self {
            log_ids_by_url: urls.map(|url| (url.clone(), log_id)).collect(),
            newest_voter_count: Some(log_id).zip(min_voter_count),
            min_voter_count,
        }
    }

    pub(crate) fn merge(&mut self, other: &Self) {
        for (url, &log_id) in &other.log_ids_by_url {
            let newest = self.log_ids_by_url.entry(url.clone()).or_insert(log_id);
            *newest = log_id.max(*newest);
        }
        self.newest_voter_count = self.newest_voter_count.max(other.newest_voter_count);
        self.min_voter_count = self
            .min_voter_count
            .into_iter()
            .chain(other.min_voter_count)
            .min();
    }

    /// Returns whether `url` is that of a member which was removed before `membership`, or an
    /// alias of one of its voters. Recovery does not wait for such a seed.
    pub(crate) fn is_redundant_seed(&self, url: &str, membership: &StoredMembership) -> bool {
        self.log_ids_by_url
            .get(url)
            .is_some_and(|&log_id| Some(log_id) <= *membership.log_id())
            && membership.nodes().all(|(_, member)| member.url != url)
    }

    /// Returns whether every member of `membership` is known from that or a later membership.
    pub(crate) fn contains_members(&self, membership: &StoredMembership) -> bool {
        membership
            .nodes()
            .all(|(_, member)| self.log_ids_by_url.get(&member.url) >= membership.log_id().as_ref())
    }
}

/// Fills an empty history, such as at the first start after an upgrade, from the entries in `wal`.
pub(crate) fn rebuild_missing_history(context: &Context, wal: &Wal) {
    if context.member_history.borrow().newest_voter_count.is_some() {
        return;
    }
    match wal.list_memberships(0) {
        Ok(memberships) => {
            for membership in &memberships {
                context.merge_member_history(&MemberHistory::from_membership(membership, None));
            }
        }
        // Entries before the checkpoint are unverified, and the node does not need them.
        Err(error) => tracing::warn!(%error, "cannot read the earlier memberships"),
    }
}

/// Adds each membership of the view to `context.member_history`, and stores every change.
pub(crate) async fn maintain_member_history(context: &Context) {
    let mut view = context.view.subscribe();
    let mut history = context.member_history.subscribe();
    let mut stored = MemberHistory::default();
    loop {
        let membership = view.borrow_and_update().membership.clone();
        context.merge_member_history(&MemberHistory::from_membership(&membership, None));
        let current = history.borrow_and_update().clone();
        if current != stored {
            let value = current.clone();
            let written = context.change_marker(move |directory| {
                Marker::MemberHistory.write_value(directory, MemberHistory::FORMAT, &value)
            });
            match written.await {
                Ok(()) => stored = current,
                Err(error) => tracing::warn!(%error, "cannot store the member history"),
            }
        }
        tokio::select! {
            biased;
            _ = view.changed() => {}
            _ = history.changed() => {}
        }
    }
}
