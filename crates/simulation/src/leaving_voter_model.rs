//! A model of a rejoin without some voters just after a removal or a replacement, checked exhaustively
//! with stateright.
//!
//! The log has a joint entry if the change needs one, its final entry, and one write. Each replica stores
//! them at its own time, and up to a minority of the new voters lose any of them. The restarted node may
//! get its voters from any replica, which need not know that the final entry is committed.
//! The production [`find_evidence_rule`] then decides whose reports give a bound.
//!
//! [`crate::partial_model`] has the terms, and [`crate::membership_model`] the earlier memberships.

use std::collections::BTreeSet;

use stateright::{Checker, Model, Property};
use tidegate_log::ReplicaId;
use tidegate_log::rejoin::{
    DiskState, EvidenceRule, LogPosition, RunReport, RunReports, find_evidence_rule,
    is_half_sufficient,
};

/// The indexes of the entries after the first membership.
const JOINT_INDEX: u8 = 1;
const FINAL_INDEX: u8 = 2;
const WRITE_INDEX: u8 = 3;

const COMMITS_SURVIVE: &str = "every bound has the committed write";
const CAN_RECOVER: &str = "a bound exists although a new voter is silent";

/// The production rule, or a weaker one that the checker must reject.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LeavingVoterRule {
    /// The rule as the log applies it.
    Production,
    /// The leaving voter reports like the others.
    CountLeavingVoter,
}

/// The rule to check and the change.
#[derive(Clone, Copy, Debug)]
pub struct LeavingVoterModel {
    /// The rule that selects the reporters.
    pub rule: LeavingVoterRule,
    /// The number of voters before the change. Replica 0 leaves.
    pub old_voter_count: u32,
    /// Whether a standby takes its vote.
    pub is_replacement: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Replica {
    last_index: u8,
    /// Exceeds `last_index` after a loss.
    acknowledged_index: u8,
}

/// One state of the whole cluster.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    replicas: Vec<Replica>,
    committed_index: u8,
}

/// Sets the end of a replica's log: it stores the next entry, or returns to an older disk.
pub type Action = (usize, u8);

fn make_position(index: u8) -> LogPosition {
    LogPosition {
        term: 1,
        index: index.into(),
    }
}

impl LeavingVoterModel {
    /// Returns the number of states, or the steps after which a bound lacks the committed write.
    ///
    /// # Panics
    ///
    /// If the rule is safe only because it never gives a bound.
    pub fn check(self) -> Result<usize, Vec<Action>> {
        let checker = (self.checker()).finish_when(stateright::HasDiscoveries::AnyFailures);
        let checker = checker.spawn_bfs().join();
        if let Some(path) = checker.discovery(COMMITS_SURVIVE) {
            return Err(path.into_actions());
        }
        checker.assert_properties();
        Ok(checker.unique_state_count())
    }

    fn count_replicas(&self) -> u32 {
        self.old_voter_count + u32::from(self.is_replacement)
    }

    /// Returns the voter sets of a log that ends at `index`.
    fn list_voter_sets(&self, index: u8) -> Vec<BTreeSet<ReplicaId>> {
        let [old, new] = [0..self.old_voter_count, 1..self.count_replicas()].map(Iterator::collect);
        let has_joint_entry =
            self.is_replacement || is_half_sufficient(self.old_voter_count as usize);
        match index {
            0 => vec![old],
            JOINT_INDEX if has_joint_entry => vec![old, new],
            _ => vec![new],
        }
    }

    /// Returns the end of the log of each bound that the final membership can give.
    fn list_bounds(&self, state: &State) -> Vec<u8> {
        let (membership, voter_sets) = (
            make_position(FINAL_INDEX),
            self.list_voter_sets(FINAL_INDEX),
        );
        let mut bounds = Vec::new();
        // A replica that does not know of the commit also names the voters of the previous entry.
        for awaited_voters in [voter_sets[0].clone(), (0..self.count_replicas()).collect()] {
            let rule = match self.rule {
                LeavingVoterRule::Production => {
                    find_evidence_rule(membership, &voter_sets, &awaited_voters)
                }
                LeavingVoterRule::CountLeavingVoter => {
                    Some(EvidenceRule::new(membership, awaited_voters.len()))
                }
            };
            // More reporters with the same logs only help, so exactly the longer logs are silent.
            for (max_index, is_after_reboot) in [FINAL_INDEX, WRITE_INDEX]
                .into_iter()
                .flat_map(|index| [(index, false), (index, true)])
            {
                let reporters = (awaited_voters.iter())
                    .map(|&voter| (voter, state.replicas[voter as usize]))
                    .filter(|(_, replica)| replica.last_index <= max_index);
                let reports = RunReports::from_iter(
                    reporters.map(|(voter, replica)| (voter, replica.report(is_after_reboot))),
                );
                let bound = rule.and_then(|rule| rule.find_bound(0, &reports, &reports));
                bounds.extend(bound.and_then(|bound| Some(bound.last_log?.index as u8)));
            }
        }
        bounds
    }
}

impl Replica {
    fn is_damaged(self) -> bool {
        self.last_index < self.acknowledged_index
    }

    fn report(self, is_after_reboot: bool) -> RunReport {
        RunReport {
            run_id: 0,
            disk_state: match is_after_reboot || self.is_damaged() {
                true => DiskState::Unverified,
                false => DiskState::Current,
            },
            term: 1,
            last_log: Some(make_position(self.last_index)),
            stable_membership: (self.last_index >= FINAL_INDEX).then(|| make_position(FINAL_INDEX)),
        }
    }
}

impl Model for LeavingVoterModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State {
            replicas: vec![Replica::default(); self.count_replicas() as usize],
            committed_index: 0,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let appended_index = WRITE_INDEX.min(state.committed_index + 1);
        for (replica, stored) in state.replicas.iter().enumerate() {
            // A damaged replica acknowledges nothing until it has a fence.
            let max_index = match stored.is_damaged() {
                true => stored.last_index,
                false => appended_index.min(stored.last_index + 1),
            };
            actions.extend((0..=max_index).map(|index| (replica, index)));
        }
    }

    fn next_state(&self, previous: &State, (replica, index): Action) -> Option<State> {
        let mut state = previous.clone();
        let stored = &mut state.replicas[replica];
        stored.last_index = index;
        stored.acknowledged_index = stored.acknowledged_index.max(index);
        // The disk of the leaving voter does not count toward the minority.
        let new_voters = &state.replicas[1..];
        let damaged_count = new_voters.iter().filter(|r| r.is_damaged()).count();
        (2 * damaged_count < new_voters.len()).then_some(())?;
        let next_index = state.committed_index + 1;
        let has_quorum = |voters: &BTreeSet<ReplicaId>| {
            let has_acknowledged =
                |&&voter: &&u32| state.replicas[voter as usize].acknowledged_index >= next_index;
            2 * voters.iter().filter(has_acknowledged).count() > voters.len()
        };
        if self.list_voter_sets(next_index).iter().all(has_quorum) {
            state.committed_index = next_index;
        }
        // The voters that stay are interchangeable.
        state.replicas[1..self.old_voter_count as usize].sort_unstable();
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(COMMITS_SURVIVE, |model, state| {
                state.committed_index < WRITE_INDEX
                    || !model.list_bounds(state).contains(&FINAL_INDEX)
            }),
            Property::<Self>::sometimes(CAN_RECOVER, |model, state| {
                state.replicas[1..]
                    .iter()
                    .any(|r| r.last_index == WRITE_INDEX)
                    && model.list_bounds(state).contains(&FINAL_INDEX)
            }),
        ]
    }
}
