//! The model's state: replicas, and the history that the properties and late messages need.

use std::ops::{Index, IndexMut};

use arrayvec::ArrayVec;
use tidegate_log::rejoin::{FlushRecord, FlushedState};

use super::log::Log;
use super::rule::{Admission, Report, Rule};

const MAX_REPLICA_COUNT: usize = 7;

/// Term 0 has no leader.
const TERM_COUNT: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum Role {
    Follower,
    Candidate,
    Leader,
}

/// The progress of a replica that has restarted and not yet reached its fence.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Recovery {
    /// Whether the replica has restarted from an old disk.
    pub(super) is_damaged: bool,
    pub(super) round_count: u8,
    /// Whether the last action began the first round or lowered one of its reports.
    pub(super) has_report_fallen: bool,
    /// Until the replica has a fence, the length of each term's log when it restarted.
    lengths_at_restart: [u8; TERM_COUNT],
}

/// What one replica has heard from another.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct PeerRecord {
    /// For a candidate, 1 if the peer has voted. For a leader, the peer's acknowledged log length
    /// if that ends in the leader's term and is not yet committed.
    support: u8,
    /// The lowest report that the peer could have sent since the current round began.
    lowest_report: Report,
}

/// What a replica finds when it restarts.
pub(super) enum Disk {
    /// Everything that was flushed, as after a power loss.
    Current,
    /// Unflushed entries too, as after the death of the process alone.
    WithUnflushed,
    Old {
        term: u8,
        log: Log,
    },
}

/// The state of one replica.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Replica {
    /// As in openraft, a replica enters a term by voting or following in it, so it votes only in
    /// a higher one.
    pub(super) term: u8,
    pub(super) log: Log,
    /// The highest fence term on disk, or 0 once `term` has reached it.
    stored_fence_term: u8,
    /// Below the log's length only for entries that the replica appended as leader.
    flushed_length: u8,
    pub(super) role: Role,
    pub(super) admission: Admission,
    /// Until the replica has a fence, the one that its flush record has kept.
    pub(super) previous_admission: Option<Admission>,
    pub(super) recovery: Option<Recovery>,
    peers: [PeerRecord; MAX_REPLICA_COUNT],
}

impl Replica {
    pub(super) fn is_damaged(&self) -> bool {
        self.recovery.is_some_and(|recovery| recovery.is_damaged)
    }

    pub(super) fn advance_term(&mut self, term: u8) {
        if term > self.term {
            self.term = term;
            self.set_role(Role::Follower);
        }
    }

    pub(super) fn set_role(&mut self, role: Role) {
        self.role = role;
        self.peers.iter_mut().for_each(|peer| peer.support = 0);
    }

    fn get_flushed_state(&self, rule: Rule) -> FlushedState {
        FlushedState {
            cluster_id: None,
            term: match rule {
                Rule::RecordWithoutTerm => 0,
                _ => self.term.max(self.stored_fence_term).into(),
            },
            last_log: Some(self.log.get_prefix(self.flushed_length).get_end()),
        }
    }

    /// Replaces the state with that of `disk`, and compares it with the flush record.
    fn load_disk(&mut self, disk: &Disk, rule: Rule) {
        let previous_fence = self.previous_admission.and_then(Admission::get_fence);
        let mut record = FlushRecord {
            state: self.get_flushed_state(rule),
            fence: self.admission.get_fence().or(previous_fence),
        };
        if let Disk::Old { term, log } = *disk {
            (self.term, self.log) = (term, log);
            (self.flushed_length, self.stored_fence_term) = (log.get_length(), 0);
        }
        let earlier_state = self.get_flushed_state(rule);
        if let Disk::WithUnflushed = disk {
            self.flushed_length = self.log.get_length();
        }
        self.log = self.log.get_prefix(self.flushed_length);
        match rule {
            Rule::RecordOnDisk => record.state = earlier_state,
            Rule::RecordWithoutFence => record.fence = Admission::create_unrestricted().get_fence(),
            _ => {}
        }
        let fence = record.find_fence(&[earlier_state, self.get_flushed_state(rule)]);
        self.previous_admission = fence.map(Admission::from_fence);
    }

    pub(super) fn has_unflushed_entries(&self) -> bool {
        self.flushed_length < self.log.get_length()
    }

    fn get_report(&self) -> Report {
        Report::new(self.term.max(self.stored_fence_term), self.log)
    }

    /// Raft's append: replaces a conflicting suffix and keeps a matching one.
    pub(super) fn store_entries(&mut self, entries: Log) {
        if !self.log.starts_with(entries) {
            self.log = entries;
        }
        self.flushed_length = self
            .flushed_length
            .max(entries.get_length())
            .min(self.log.get_length());
    }
}

/// One state of the whole cluster.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    replicas: ArrayVec<Replica, MAX_REPLICA_COUNT>,
    /// The last log of each term's leader, if the term had one.
    pub(super) leader_logs: [Option<Log>; TERM_COUNT],
    /// How much of its log each term's leader has committed.
    committed_lengths: [u8; TERM_COUNT],
    pub(super) has_two_leaders_in_a_term: bool,
    pub(super) restart_count: u8,
    pub(super) full_restart_count: u8,
}

impl State {
    pub(super) fn new(replica_count: u8) -> Self {
        let replica = Replica {
            term: 0,
            log: Log::default(),
            stored_fence_term: 0,
            flushed_length: 0,
            role: Role::Follower,
            admission: Admission::create_unrestricted(),
            previous_admission: None,
            recovery: None,
            peers: Default::default(),
        };
        Self {
            replicas: std::iter::repeat_n(replica, replica_count.into()).collect(),
            leader_logs: [None; TERM_COUNT],
            committed_lengths: [0; TERM_COUNT],
            has_two_leaders_in_a_term: false,
            restart_count: 0,
            full_restart_count: 0,
        }
    }

    pub(super) fn get_leader_log(&self, term: u8) -> Option<Log> {
        self.leader_logs[usize::from(term)]
    }

    /// Returns this state with its replicas sorted, which makes most renamings of a state equal.
    pub(super) fn sort_replicas(&self) -> Self {
        let mut order: ArrayVec<usize, MAX_REPLICA_COUNT> = (0..self.replicas.len()).collect();
        order.sort_by_cached_key(|&index| {
            let Replica {
                term,
                log,
                flushed_length,
                role,
                admission,
                recovery,
                ..
            } = &self.replicas[index];
            let fence = admission
                .get_fence()
                .map(|fence| (fence.term, fence.last_log));
            let mut records: ArrayVec<_, MAX_REPLICA_COUNT> = self
                .replicas
                .iter()
                .map(|other| (other.term, other.role, other.peers[index]))
                .collect();
            records.sort_unstable();
            (term, log, flushed_length, role, fence, recovery, records)
        });
        let mut sorted = self.clone();
        for (replica, &index) in sorted.replicas.iter_mut().zip(&order) {
            *replica = self.replicas[index].clone();
            for (peer, &peer_index) in replica.peers.iter_mut().zip(&order) {
                *peer = self.replicas[index].peers[peer_index];
            }
        }
        sorted
    }

    pub(super) fn get_quorum(&self) -> usize {
        self.replicas.len() / 2 + 1
    }

    /// Counts the vote of `voter`, and makes `candidate` leader if that completes a quorum.
    pub(super) fn record_vote(&mut self, voter: u8, candidate: u8) {
        let peers = &mut self[candidate].peers;
        peers[usize::from(voter)].support = 1;
        if peers.iter().filter(|peer| peer.support != 0).count() >= self.get_quorum() {
            self[candidate].set_role(Role::Leader);
            let Replica { term, log, .. } = self[candidate];
            self.has_two_leaders_in_a_term |=
                self.leader_logs[usize::from(term)].replace(log).is_some();
        }
    }

    /// Tells the leader of `term`, if it still leads, that `replica` has flushed `entries`.
    pub(super) fn record_acknowledgement(&mut self, replica: u8, term: u8, entries: Log) {
        let quorum = self.get_quorum();
        let leader = self
            .replicas
            .iter_mut()
            .find(|leader| (leader.term, leader.role) == (term, Role::Leader));
        let Some(leader) = leader.filter(|_| entries.get_last_term() == term) else {
            return;
        };
        let support = &mut leader.peers[usize::from(replica)].support;
        *support = entries.get_length().max(*support);
        let mut lengths = leader.peers.map(|peer| peer.support);
        lengths.sort_unstable();
        let committed = &mut self.committed_lengths[usize::from(term)];
        *committed = lengths[MAX_REPLICA_COUNT - quorum].max(*committed);
        for peer in leader
            .peers
            .iter_mut()
            .filter(|peer| peer.support <= *committed)
        {
            peer.support = 0;
        }
    }

    pub(super) fn restart(&mut self, index: u8, disk: Disk, rule: Rule) {
        let lengths_at_restart = self
            .leader_logs
            .map(|log| log.unwrap_or_default().get_length());
        let replica = &mut self[index];
        let is_damaged = replica.is_damaged() || matches!(disk, Disk::Old { .. });
        replica.load_disk(&disk, rule);
        replica.set_role(Role::Follower);
        replica.recovery = Some(Recovery {
            is_damaged,
            round_count: 0,
            has_report_fallen: true,
            lengths_at_restart,
        });
        replica.admission = match rule {
            Rule::TrustDisk => Admission::create_unrestricted(),
            _ => Admission::start(),
        };
        if rule == Rule::SingleRound {
            self.finish_round(index, u8::MAX);
        }
        self.start_round(index);
    }

    /// Treats the first committed entry that is newer than the restart as the rejoin entry. A
    /// later one would give a higher fence, which only forbids more.
    pub(super) fn admit_by_entry(&mut self, index: u8) -> Option<()> {
        let recovery = self[index]
            .recovery
            .filter(|_| self[index].admission.get_fence().is_none())?;
        let entries = (1..TERM_COUNT).find_map(|term| {
            let log = self.leader_logs[term]?;
            let lengths = recovery.lengths_at_restart[term] + 1..=self.committed_lengths[term];
            lengths
                .map(|length| log.get_prefix(length))
                .find(|log| usize::from(log.get_last_term()) == term)
        })?;
        self[index].admission = self[index].admission.record_rejoin_entry(entries.get_end());
        Some(())
    }

    pub(super) fn admit_by_record(&mut self, index: u8) -> Option<()> {
        let fence = self[index].previous_admission?.get_fence()?;
        self[index].admission = self[index].admission.record_previous_fence(fence);
        Some(())
    }

    /// Delivers the round's lowest reports, but an empty one for each bit of `unasked_members`.
    pub(super) fn finish_round(&mut self, index: u8, unasked_members: u8) {
        let replica_count = self.replicas.len();
        let replica = &mut self[index];
        let reports: [Report; MAX_REPLICA_COUNT] =
            std::array::from_fn(|member| match unasked_members >> member & 1 {
                0 => replica.peers[member].lowest_report,
                _ => Report::default(),
            });
        replica.admission = replica.admission.record_round(&reports[..replica_count]);
        if let Some(recovery) = &mut replica.recovery {
            recovery.round_count += 1;
            recovery.has_report_fallen = false;
        }
        self.start_round(index);
    }

    pub(super) fn forget_fallen_reports(&mut self) {
        for recovery in self
            .replicas
            .iter_mut()
            .filter_map(|replica| replica.recovery.as_mut())
        {
            recovery.has_report_fallen = false;
        }
    }

    fn start_round(&mut self, index: u8) {
        for member in 0..self.replicas.len() {
            self[index].peers[member].lowest_report = self.replicas[member].get_report();
        }
    }

    /// After each action, ends the recovery of each replica whose log has reached its fence, and
    /// lowers the reports of the rounds in progress. What no longer matters is reset to zero.
    pub(super) fn settle_replicas(&mut self, rule: Rule, max_rounds: u8) {
        for replica in &mut self.replicas {
            let (Some(recovery), Some(fence)) =
                (&mut replica.recovery, replica.admission.get_fence())
            else {
                continue;
            };
            recovery.lengths_at_restart = [0; TERM_COUNT];
            replica.previous_admission = None;
            if rule != Rule::VolatileTerm {
                replica.stored_fence_term = replica.stored_fence_term.max(fence.term as u8);
            }
            if Some(replica.log.get_end()) >= fence.last_log {
                (replica.recovery, replica.admission) = (None, Admission::from_fence(fence));
            }
        }
        let reports: ArrayVec<_, MAX_REPLICA_COUNT> =
            self.replicas.iter().map(Replica::get_report).collect();
        for replica in &mut self.replicas {
            if replica.stored_fence_term <= replica.term {
                replica.stored_fence_term = 0;
            }
            let is_asking = replica
                .recovery
                .is_some_and(|recovery| recovery.round_count < max_rounds);
            let previous_peers = replica.peers;
            for (peer, &report) in replica.peers.iter_mut().zip(&reports) {
                peer.lowest_report = peer.lowest_report.take_minimum(if is_asking {
                    report
                } else {
                    Report::default()
                });
            }
            if let Some(recovery) = &mut replica.recovery {
                recovery.has_report_fallen |=
                    recovery.round_count == 0 && replica.peers != previous_peers;
            }
        }
    }

    pub(super) fn do_later_leaders_have_commits(&self) -> bool {
        (1..TERM_COUNT).all(|term| {
            let log = self.leader_logs[term].unwrap_or_default();
            let committed = log.get_prefix(self.committed_lengths[term]);
            self.leader_logs[term..]
                .iter()
                .flatten()
                .all(|log| log.starts_with(committed))
        })
    }

    /// Returns whether every replica has recovered and a leader has committed its whole log.
    pub(super) fn is_recovered(&self) -> bool {
        let has_committed = |replica: &Replica| {
            replica.role == Role::Leader
                && self.committed_lengths[usize::from(replica.term)]
                    == replica.log.get_length().max(1)
        };
        self.replicas.iter().any(has_committed)
            && self
                .replicas
                .iter()
                .all(|replica| replica.recovery.is_none())
    }
}

impl Index<u8> for State {
    type Output = Replica;

    fn index(&self, index: u8) -> &Replica {
        &self.replicas[usize::from(index)]
    }
}

impl IndexMut<u8> for State {
    fn index_mut(&mut self, index: u8) -> &mut Replica {
        &mut self.replicas[usize::from(index)]
    }
}
