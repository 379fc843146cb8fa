//! Decides which seeds a recovery awaits, and which membership changes are safe.
//!
//! A recovery of a membership needs answers from its voters and their seeds. A *witness* of an earlier
//! membership is a current voter that such a recovery awaits, and that has stored a later membership.
//! Its answer ends the recovery and its silence blocks it, unless it has lost its disk.
//!
//! **Invariant:** each earlier membership that has a current voter has more witnesses than a minority
//! of the current voters. So it cannot recover, whatever the state of the retired nodes.
//!
//! If that membership [can recover without any one voter](super::is_half_sufficient), the invariant
//! holds without each such voter and its seeds.
//!
//! From three voters on, its recovery must also await a majority of them, which is one more if their
//! number is even. Once they have all stored the change, half of the disks can then be old.
//!
//! The leader checks a change against the seeds with which the nodes are running, or the last known
//! seeds of a stopped node. It completes the change only after the witnesses have stored its first
//! entry. A URL that was removed before a membership is no witness of it, even if it is added again.
//!
//! # Awaited seeds
//!
//! An old disk does not know that the cluster has grown, so a recovery awaits the seeds of every
//! voter, except those that are known to have been removed. A node still asks each of its own seeds
//! once, because a removed one may have been added again. A seed that is not an advertised URL, such
//! as a DNS alias, is always awaited, because it may name another node by now.
//!
//! # Standbys
//!
//! An old disk does not know that a standby has been promoted either, so a standby among the seeds is
//! awaited too. A recovery [can do without a few](count_dispensable_standbys), and the invariant holds
//! without any such choice of them. That applies only to a standby that an earlier entry lists too, so
//! the node that a member command adds is always awaited, and counts as a witness of that command.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::{LogPosition, is_half_sufficient};
use crate::config::ReplicaId;

/// What is known of one membership entry.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct MembershipRecord<Url: Ord> {
    /// The URL of each voter and learner. Empty if only `other_urls` are known.
    pub member_urls: BTreeMap<ReplicaId, Url>,
    /// One set of voters, or two during a change.
    pub voter_sets: Vec<BTreeSet<ReplicaId>>,
    /// URLs that may have been removed earlier.
    pub other_urls: BTreeSet<Url>,
    /// The index of the preceding membership entry, known once this one has been applied.
    pub previous_index: Option<u64>,
}

/// The memberships that a node and its peers have seen.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct MembershipRecords<Url: Ord> {
    records: BTreeMap<LogPosition, MembershipRecord<Url>>,
}

/// A voter of the membership that a change would create.
#[derive(Clone, Debug)]
pub struct ProposedVoter<Url> {
    /// Its replica number.
    pub replica: ReplicaId,
    /// Its advertised URL.
    pub url: Url,
    /// Its seeds, each with the advertised URL of the node there.
    pub seeds: BTreeMap<Url, Url>,
    /// The newest membership that it is known to have committed.
    pub committed_membership: Option<LogPosition>,
}

/// An earlier membership that a change would leave with too few witnesses.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RevivableMembership {
    /// The voters of that membership.
    pub voters: BTreeSet<ReplicaId>,
    /// Why the witnesses are too few.
    pub cause: RevivalCause,
}

/// Why a membership has too few witnesses.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RevivalCause {
    /// These voters would not store the change, or have not reported their seeds.
    StoppedVoters(BTreeSet<ReplicaId>),
    /// The seeds of these of its voters name too few voters. Those of one would suffice.
    MissingSeeds(BTreeSet<ReplicaId>),
    /// It knows the URLs of these voters as removed or as standbys, so no seeds make it await them all.
    ReusedUrls(BTreeSet<ReplicaId>),
}

impl<Url: Ord> MembershipRecord<Url> {
    pub(crate) fn has_member_at(&self, url: &Url) -> bool {
        self.member_urls.values().any(|listed| listed == url)
    }

    fn iter_urls(&self) -> impl Iterator<Item = &Url> {
        self.member_urls.values().chain(&self.other_urls)
    }

    fn iter_voters(&self) -> impl Iterator<Item = (&ReplicaId, &Url)> {
        self.member_urls
            .iter()
            .filter(|(replica, _)| self.voter_sets.iter().any(|set| set.contains(replica)))
    }

    fn has_standby_at(&self, url: &Url) -> bool {
        self.has_member_at(url) && self.iter_voters().all(|voter| voter.1 != url)
    }

    /// Returns the voters of which a recovery after a reboot can do without any one.
    fn iter_dispensable_voters(&self) -> impl Iterator<Item = ReplicaId> {
        let voters = match &self.voter_sets[..] {
            [voters] if is_half_sufficient(voters.len()) => Some(voters),
            _ => None,
        };
        voters.into_iter().flatten().copied()
    }

    /// A sole voter may have moved to another URL.
    fn has_voter(&self, replica: ReplicaId, url: &Url) -> bool {
        let is_sole_voter = self.iter_voters().count() == 1;
        self.iter_voters()
            .any(|voter| *voter.0 == replica && (is_sole_voter || voter.1 == url))
    }
}

/// Returns how many silent standbys a recovery of `voter_sets` can do without: the size of the largest
/// minority. With more, too few witnesses could remain once standbys have replaced that many voters.
pub fn count_dispensable_standbys(voter_sets: &[BTreeSet<ReplicaId>]) -> usize {
    let voter_count = voter_sets.iter().map(BTreeSet::len).min().unwrap_or(0);
    voter_count.saturating_sub(1) / 2
}

/// Returns the size of the largest minority of `voter_count` voters, plus one.
fn count_required_witnesses(voter_count: usize) -> usize {
    voter_count.div_ceil(2)
}

/// Returns the size of a majority of `voter_count` voters, except for two: neither of those can
/// restart with other seeds without stopping writes.
fn count_required_awaited_voters(voter_count: usize) -> usize {
    match voter_count {
        2 => 1,
        _ => voter_count / 2 + 1,
    }
}

impl<Url: Ord + Clone> MembershipRecords<Url> {
    /// Adds what `record` says of the entry at `position`.
    pub fn insert_record(&mut self, position: LogPosition, record: &MembershipRecord<Url>) {
        let known = self
            .records
            .entry(position)
            .or_insert_with(|| record.clone());
        if known.member_urls.is_empty() {
            known.member_urls = record.member_urls.clone();
            known.voter_sets = record.voter_sets.clone();
        }
        known.other_urls.extend(record.other_urls.iter().cloned());
        known.previous_index = known.previous_index.or(record.previous_index);
    }

    /// Returns the records by the position of their entries.
    pub fn get_records(&self) -> &BTreeMap<LogPosition, MembershipRecord<Url>> {
        &self.records
    }

    /// Returns the position of the newest record that has `url`.
    pub fn find_newest_position(&self, url: &Url) -> Option<LogPosition> {
        self.records
            .iter()
            .rfind(|(_, record)| record.iter_urls().any(|known| known == url))
            .map(|(&position, _)| position)
    }

    /// Returns whether `url` is that of a member which was removed before `membership` at `position`.
    /// Recovery does not wait for such a seed.
    pub fn is_redundant_seed(
        &self,
        url: &Url,
        position: LogPosition,
        membership: &MembershipRecord<Url>,
    ) -> bool {
        self.find_newest_position(url)
            .is_some_and(|newest| newest <= position)
            && !membership.has_member_at(url)
    }

    /// Removes the standbys of `membership` at `position` from `silent_seeds`, if a recovery can do
    /// without all of them.
    pub fn remove_dispensable_standbys(
        &self,
        silent_seeds: &mut BTreeSet<Url>,
        position: LogPosition,
        membership: &MembershipRecord<Url>,
    ) {
        let is_dispensable =
            |url: &Url| membership.has_standby_at(url) && self.has_earlier_listing(url, position);
        let standby_count = silent_seeds
            .iter()
            .filter(|url| is_dispensable(url))
            .count();
        if standby_count <= count_dispensable_standbys(&membership.voter_sets) {
            silent_seeds.retain(|url| !is_dispensable(url));
        }
    }

    /// Returns whether an entry before `position` lists `url`, and is known to be committed. The leader
    /// that checks a change need not know of any other entry.
    pub fn has_earlier_listing(&self, url: &Url, position: LogPosition) -> bool {
        (self.iter_earlier_listings(url, position))
            .any(|(position, record)| position.index == 0 || record.previous_index.is_some())
    }

    fn iter_earlier_listings(
        &self,
        url: &Url,
        position: LogPosition,
    ) -> impl Iterator<Item = (&LogPosition, &MembershipRecord<Url>)> {
        (self.records.range(..position)).filter(|(_, record)| record.has_member_at(url))
    }

    /// Returns a membership for which a change from `current_voter_urls` to `voters` would break the module's
    /// invariant, if only `informed_voters` store that change.
    pub fn find_revivable_membership(
        &self,
        current_voter_urls: &BTreeMap<ReplicaId, Url>,
        voters: &[ProposedVoter<Url>],
        informed_voters: &BTreeSet<ReplicaId>,
    ) -> Option<RevivableMembership> {
        let required_count = count_required_witnesses(voters.len());
        let current_voters = BTreeSet::from_iter(current_voter_urls.keys().copied());
        let mut removed_voters = current_voter_urls.clone();
        removed_voters.retain(|&replica, _| voters.iter().all(|voter| voter.replica != replica));
        // What a disk from the time of `record` knows.
        let mut known = Self {
            records: BTreeMap::new(),
        };
        let mut check_recovery = |position, record: &MembershipRecord<Url>, silent_voter| {
            known.insert_record(position, record);
            let select_voters = |is_selected: &dyn Fn(&ProposedVoter<Url>) -> bool| {
                let selected = voters.iter().filter(|voter| is_selected(voter));
                let replicas = selected.map(|voter| voter.replica);
                BTreeSet::from_iter(replicas.filter(|&replica| Some(replica) != silent_voter))
            };
            let remaining_voters =
                select_voters(&|voter| record.has_voter(voter.replica, &voter.url));
            if remaining_voters.is_empty() {
                return None;
            }
            let is_awaited = |seed: &Url| !known.is_redundant_seed(seed, position, record);
            let mut awaited_urls = BTreeSet::from_iter(record.iter_voters().map(|(_, url)| url));
            for voter in voters
                .iter()
                .filter(|voter| remaining_voters.contains(&voter.replica))
            {
                let seeds = voter
                    .seeds
                    .iter()
                    .filter(|(seed, url)| is_awaited(seed) && is_awaited(url));
                awaited_urls.extend(seeds.map(|(_, url)| url));
            }
            let awaited = select_voters(&|voter| {
                awaited_urls.contains(&voter.url) || remaining_voters.contains(&voter.replica)
            });
            let possible_witnesses = select_voters(&|voter| is_awaited(&voter.url));
            let former_standbys = select_voters(&|voter| {
                record.has_standby_at(&voter.url)
                    && self
                        .iter_earlier_listings(&voter.url, position)
                        .next()
                        .is_some()
            });
            let count_indispensable = |replicas: &BTreeSet<ReplicaId>| {
                let standby_count = replicas.intersection(&former_standbys).count();
                replicas.len() - standby_count.min(count_dispensable_standbys(&record.voter_sets))
            };
            let possible_count = count_indispensable(&possible_witnesses);
            let awaited_count = count_indispensable(&awaited);
            // A removed voter of `record` also costs it the witnesses that only its seeds name.
            let loses_seeds = removed_voters
                .iter()
                .any(|(&replica, url)| record.has_voter(replica, url))
                && !(&possible_witnesses & &current_voters).is_subset(&awaited);
            let max_removed_witnesses = removed_voters
                .values()
                .filter(|url| is_awaited(url))
                .count();
            // The invariant holds before the change, so this needs no witness to be running.
            let retained_count = match loses_seeds || remaining_voters.is_disjoint(&current_voters)
            {
                true => 0,
                false => count_required_witnesses(current_voters.len())
                    .saturating_sub(max_removed_witnesses),
            };
            // No seeds can make up for URLs that were removed.
            let required_awaited_count = match silent_voter {
                Some(_) => required_count,
                None => possible_count
                    .clamp(required_count, count_required_awaited_voters(voters.len())),
            };
            let witnesses = select_voters(&|voter| {
                awaited.contains(&voter.replica)
                    && (informed_voters.contains(&voter.replica)
                        || voter.committed_membership > Some(position))
            });
            let cause = if count_indispensable(&witnesses).max(retained_count) >= required_count
                && awaited_count.max(retained_count) >= required_awaited_count
            {
                return None;
            } else if awaited_count >= required_awaited_count {
                RevivalCause::StoppedVoters(&awaited - &witnesses)
            } else if possible_count >= required_count {
                match remaining_voters.is_disjoint(informed_voters) {
                    true => RevivalCause::StoppedVoters(remaining_voters.clone()),
                    false => RevivalCause::MissingSeeds(&remaining_voters & informed_voters),
                }
            } else {
                let reused = select_voters(&|voter| !is_awaited(&voter.url));
                RevivalCause::ReusedUrls(&reused | &former_standbys)
            };
            Some(RevivableMembership {
                voters: record.iter_voters().map(|(&replica, _)| replica).collect(),
                cause,
            })
        };
        self.records.iter().find_map(|(&position, record)| {
            let silent_voters = record.iter_dispensable_voters().map(Some);
            (std::iter::once(None).chain(silent_voters))
                .find_map(|silent_voter| check_recovery(position, record, silent_voter))
        })
    }
}
