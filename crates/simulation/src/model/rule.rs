//! Drives the production rejoin module, or weakens it by forging some of its input.

use std::collections::HashSet;
use std::hash::{Hash, Hasher};
use std::sync::LazyLock;

use parking_lot::RwLock;
use tidegate_log::rejoin::{Fence, LogPosition, MemberReport, Rejoin};

use super::log::Log;

/// The production rule, or a weaker one that the checker must reject.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Rule {
    /// The rule as the log applies it.
    Production,
    /// No rule: a replica trusts its disk, as in plain Raft.
    TrustDisk,
    /// Reports from only N - quorum + 1 peers, the fewest that intersect every quorum.
    IntersectingPeers,
    /// One round of reports instead of two.
    SingleRound,
    /// The fence's term is neither stored nor reported.
    VolatileTerm,
    /// The flush record is in the data directory, so it is rolled back too.
    RecordOnDisk,
    /// The flush record has no fence: any disk that matches it is trusted.
    RecordWithoutFence,
    /// The flush record has only the end of the log, not the term.
    RecordWithoutTerm,
}

/// A member's term and the end of its log, which is `(term, length)`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Report {
    term: u8,
    log_end: (u8, u8),
}

impl Report {
    pub(super) fn new(term: u8, log: Log) -> Self {
        Self {
            term,
            log_end: (log.get_last_term(), log.get_length()),
        }
    }

    /// Returns the lower term and the lower log of both reports.
    pub(super) fn take_minimum(self, other: Self) -> Self {
        Self {
            term: self.term.min(other.term),
            log_end: self.log_end.min(other.log_end),
        }
    }

    fn get_last_log(self) -> Option<LogPosition> {
        let (term, length) = self.log_end;
        Some(LogPosition {
            term: term.into(),
            index: length.into(),
        })
    }
}

/// An interned [`Rejoin`], which is cheap to copy and to hash. A search meets only a few hundred.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Admission(&'static Rejoin);

impl Hash for Admission {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        std::ptr::hash(self.0, hasher);
    }
}

impl Admission {
    /// Returns the state after a start. Every replica takes the id 0, so that none is special.
    pub(super) fn start() -> Self {
        Self::intern(Rejoin::new(0))
    }

    /// Returns the one state that stands for every way of having obtained `fence`.
    pub(super) fn from_fence(Fence { term, last_log }: Fence) -> Self {
        let mut rejoin = Rejoin::new(0);
        while rejoin.get_fence().is_none() {
            let report = MemberReport {
                term,
                last_log,
                voters: [0].into(),
            };
            rejoin.record_report(rejoin.get_round(), 0, report);
        }
        Self::intern(rejoin)
    }

    pub(super) fn create_unrestricted() -> Self {
        Self::from_fence(Fence {
            term: 0,
            last_log: Some(Log::default().get_end()),
        })
    }

    pub(super) fn get_fence(self) -> Option<Fence> {
        self.0.get_fence()
    }

    pub(super) fn can_vote(self, term: u8, log: Log) -> bool {
        self.0.check_vote(term.into(), Some(log.get_end())).is_ok()
    }

    pub(super) fn can_append(self, term: u8) -> bool {
        self.0.check_append(term.into()).is_ok()
    }

    pub(super) fn record_rejoin_entry(self, position: LogPosition) -> Self {
        let mut rejoin = self.0.clone();
        rejoin.record_rejoin_entry(position);
        Self::intern(rejoin)
    }

    pub(super) fn record_previous_fence(self, fence: Fence) -> Self {
        let mut rejoin = self.0.clone();
        rejoin.record_previous_fence(fence);
        Self::intern(rejoin)
    }

    /// Delivers one report from each member.
    pub(super) fn record_round(self, reports: &[Report]) -> Self {
        let mut rejoin = self.0.clone();
        let (round, members) = (rejoin.get_round(), 0..reports.len() as u32);
        for (member, report) in members.clone().zip(reports) {
            let (term, last_log) = (report.term.into(), report.get_last_log());
            let report = MemberReport {
                term,
                last_log,
                voters: members.clone().collect(),
            };
            rejoin.record_report(round, member, report);
        }
        Self::intern(rejoin)
    }

    fn intern(rejoin: Rejoin) -> Self {
        static INTERNED: LazyLock<RwLock<HashSet<&'static Rejoin>>> =
            LazyLock::new(RwLock::default);
        if let Some(known) = INTERNED.read().get(&rejoin) {
            return Self(known);
        }
        let mut interned = INTERNED.write();
        let entry = interned
            .get(&rejoin)
            .copied()
            .unwrap_or_else(|| Box::leak(Box::new(rejoin)));
        interned.insert(entry);
        Self(entry)
    }
}
