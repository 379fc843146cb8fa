//! A model of Raft with restarts from old disks, checked exhaustively with stateright.
//!
//! Raft itself is abstract. Every decision about a restarted replica is made by the production
//! module [`tidegate_log::rejoin`].
//!
//! # What can happen
//!
//! - Any replica restarts at any time. Up to a minority at once come back with an older disk,
//!   which may be empty. Such a replica counts as damaged until its log reaches its fence.
//! - A leader sends entries before it flushes them. A power loss drops them, with or without a
//!   reboot, and the death of its process keeps them.
//! - A restarted replica uses its flush record at any time, or never, which is a reboot.
//! - Candidates and leaders keep counting the votes and acknowledgements of replicas that have
//!   since forgotten them.
//! - Any prefix of any leader's log can arrive at any later time, even after that leader is gone.
//! - A round of reports takes any length of time, and each member answers at the worst moment in
//!   it: the round delivers the lowest term and the lowest log that the member had. A higher report
//!   would only raise the fence, which forbids more.
//!
//! Partitions and message loss need no action, because no action is ever forced. A leader that is
//! cut off keeps its role and the acknowledgements that it has counted.
//!
//! # Not modelled
//!
//! Membership changes, operator waivers, snapshots, and liveness beyond the reachability of a
//! commit after every replica has restarted.

mod log;
mod rule;
mod state;

use stateright::{Checker, Model, Property};

use self::log::Log;
pub use self::rule::Rule;
use self::state::{Disk, Role, State};

/// The rule to check and the bounds of the search.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct RejoinModel {
    /// The rule that admits a restarted replica.
    #[arg(long, value_enum, default_value_t = Rule::Production)]
    pub rule: Rule,
    /// The number of replicas.
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u8).range(2..=7))]
    pub replica_count: u8,
    /// The highest term.
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u8).range(1..=4))]
    pub max_term: u8,
    /// The most entries in a log.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u8).range(1..=3))]
    pub max_log_length: u8,
    /// The most restarts of single replicas.
    #[arg(long, default_value_t = 2)]
    pub max_restarts: u8,
    /// The most restarts of all replicas at once.
    #[arg(long, default_value_t = 0)]
    pub max_full_restarts: u8,
    /// The most rounds of reports after a restart. A third round can lower the fence.
    #[arg(long, default_value_t = 2)]
    pub max_rounds: u8,
}

/// One step of the model. Replicas are named by their index.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "the variants' comments name the fields")]
pub enum Action {
    /// `candidate` starts an election in its next term.
    Campaign { candidate: u8 },
    /// `voter` votes for `candidate`.
    Vote { voter: u8, candidate: u8 },
    /// `leader` adds an entry to its log, without flushing it.
    Append { leader: u8 },
    /// `replica` flushes the first `length` entries of the leader of `term`, which may be itself.
    Replicate { replica: u8, term: u8, length: u8 },
    /// `replica` learns that an entry created after its restart is committed.
    AdmitByEntry { replica: u8 },
    /// `replica` takes the fence that its flush record has kept.
    AdmitByRecord { replica: u8 },
    /// `replica` completes a round of reports, without one from each bit of `unasked_members`.
    FinishRound { replica: u8, unasked_members: u8 },
    /// `replica` restarts with everything that it has flushed.
    Restart { replica: u8 },
    /// `replica` restarts with its unflushed entries too.
    RestartWithUnflushed { replica: u8 },
    /// `replica` restarts in `term`, with the first `length` entries of that term's leader.
    RestartFromOldDisk { replica: u8, term: u8, length: u8 },
    /// Every replica restarts with its current disk.
    RestartAll,
}

/// The result of a search.
#[derive(Debug)]
pub struct Outcome {
    /// The number of distinct states visited.
    pub state_count: usize,
    /// A violated property and a sequence of actions that violates it.
    pub counterexample: Option<(&'static str, Vec<Action>)>,
    /// Whether the cluster can recover after every allowed restart has happened.
    pub can_recover: bool,
}

const ONE_LEADER_PER_TERM: &str = "a term has at most one leader";
const COMMITS_SURVIVE: &str = "every later leader has every committed entry";
const CAN_RECOVER: &str = "the cluster recovers from the last restart";

impl RejoinModel {
    /// Visits every state within the bounds, or stops at the first counterexample.
    pub fn check(self, thread_count: usize) -> Outcome {
        let stop_condition = stateright::HasDiscoveries::AnyFailures;
        let checker = self
            .checker()
            .threads(thread_count)
            .finish_when(stop_condition);
        let checker = checker.symmetry_fn(State::sort_replicas).spawn_dfs().join();
        let find_counterexample = |name| Some((name, checker.discovery(name)?.into_actions()));
        Outcome {
            state_count: checker.unique_state_count(),
            counterexample: [ONE_LEADER_PER_TERM, COMMITS_SURVIVE]
                .into_iter()
                .find_map(find_counterexample),
            can_recover: checker.discovery(CAN_RECOVER).is_some(),
        }
    }

    fn list_rounds(&self, state: &State, replica: u8, actions: &mut Vec<Action>) {
        let unasked_count = match self.rule {
            Rule::IntersectingPeers => state.get_quorum() - 2,
            _ => 0,
        };
        let is_choice = |members: &u8| {
            members.count_ones() as usize == unasked_count && members >> replica & 1 == 0
        };
        let choices = (0..1 << self.replica_count).filter(is_choice);
        actions.extend(choices.map(|unasked_members| Action::FinishRound {
            replica,
            unasked_members,
        }));
    }

    fn list_restarts(&self, state: &State, replica: u8, actions: &mut Vec<Action>) {
        actions.push(Action::Restart { replica });
        if state[replica].has_unflushed_entries() {
            actions.push(Action::RestartWithUnflushed { replica });
        }
        let is_other_damaged = |&other: &u8| other != replica && state[other].is_damaged();
        let damaged_count = (0..self.replica_count).filter(is_other_damaged).count() + 1;
        if damaged_count + state.get_quorum() > usize::from(self.replica_count) {
            return;
        }
        for term in 0..=state[replica].term {
            for length in 0..=state.get_leader_log(term).unwrap_or_default().get_length() {
                actions.push(Action::RestartFromOldDisk {
                    replica,
                    term,
                    length,
                });
            }
        }
    }

    fn campaign(&self, state: &mut State, candidate: u8) -> Option<()> {
        let replica = &mut state[candidate];
        let term = (replica.term + 1..=self.max_term)
            .find(|&term| replica.admission.can_vote(term, replica.log))?;
        replica.advance_term(term);
        replica.set_role(Role::Candidate);
        state.record_vote(candidate, candidate);
        Some(())
    }

    fn vote(&self, state: &mut State, voter: u8, candidate: u8) -> Option<()> {
        let (term, log) = (state[candidate].term, state[candidate].log);
        let replica = &mut state[voter];
        let is_granted = term > replica.term
            && log.get_end() >= replica.log.get_end()
            && replica.admission.can_vote(term, log);
        is_granted.then(|| replica.advance_term(term))?;
        state.record_vote(voter, candidate);
        Some(())
    }

    fn append(&self, state: &mut State, leader: u8) -> Option<()> {
        let replica = &mut state[leader];
        let term = replica.term;
        (replica.log.get_length() < self.max_log_length).then(|| replica.log.push(term))?;
        state.leader_logs[usize::from(term)] = Some(state[leader].log);
        Some(())
    }

    fn replicate(&self, state: &mut State, replica: u8, term: u8, length: u8) -> Option<()> {
        let entries = state.get_leader_log(term)?.get_prefix(length);
        let follower = &mut state[replica];
        (term >= follower.term && follower.admission.can_append(term)).then_some(())?;
        follower.advance_term(term);
        if follower.role == Role::Candidate {
            follower.set_role(Role::Follower);
        }
        follower.store_entries(entries);
        state.record_acknowledgement(replica, term, entries);
        Some(())
    }
}

impl Model for RejoinModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::new(self.replica_count)]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for replica in 0..self.replica_count {
            actions.push(Action::Campaign { candidate: replica });
            for other in 0..self.replica_count {
                if state[other].role == Role::Candidate {
                    actions.push(Action::Vote {
                        voter: replica,
                        candidate: other,
                    });
                }
            }
            if state[replica].role == Role::Leader {
                actions.push(Action::Append { leader: replica });
            }
            for term in state[replica].term..=self.max_term {
                let lengths = state
                    .get_leader_log(term)
                    .into_iter()
                    .flat_map(|log| 0..=log.get_length());
                actions.extend(lengths.map(|length| Action::Replicate {
                    replica,
                    term,
                    length,
                }));
            }
            if let Some(recovery) = state[replica].recovery {
                actions.push(Action::AdmitByEntry { replica });
                actions.push(Action::AdmitByRecord { replica });
                // Ending the first round later gives no lower fence, unless a report has just fallen.
                if recovery.round_count < self.max_rounds
                    && (recovery.round_count > 0 || recovery.has_report_fallen)
                {
                    self.list_rounds(state, replica, actions);
                }
            }
            if state.restart_count < self.max_restarts {
                self.list_restarts(state, replica, actions);
            }
        }
        if state.full_restart_count < self.max_full_restarts {
            actions.push(Action::RestartAll);
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = previous.clone();
        if !matches!(action, Action::FinishRound { .. }) {
            state.forget_fallen_reports();
        }
        match action {
            Action::Campaign { candidate } => self.campaign(&mut state, candidate)?,
            Action::Vote { voter, candidate } => self.vote(&mut state, voter, candidate)?,
            Action::Append { leader } => self.append(&mut state, leader)?,
            Action::Replicate {
                replica,
                term,
                length,
            } => self.replicate(&mut state, replica, term, length)?,
            Action::AdmitByEntry { replica } => state.admit_by_entry(replica)?,
            Action::AdmitByRecord { replica } => state.admit_by_record(replica)?,
            Action::RestartWithUnflushed { replica } => {
                state.restart_count += 1;
                state.restart(replica, Disk::WithUnflushed, self.rule);
            }
            Action::FinishRound {
                replica,
                unasked_members,
            } => state.finish_round(replica, unasked_members),
            Action::Restart { replica } => {
                state.restart_count += 1;
                state.restart(replica, Disk::Current, self.rule);
            }
            Action::RestartFromOldDisk {
                replica,
                term,
                length,
            } => {
                state.restart_count += 1;
                let log: Log = state
                    .get_leader_log(term)
                    .unwrap_or_default()
                    .get_prefix(length);
                state.restart(replica, Disk::Old { term, log }, self.rule);
            }
            Action::RestartAll => {
                state.full_restart_count += 1;
                (0..self.replica_count)
                    .for_each(|replica| state.restart(replica, Disk::Current, self.rule));
            }
        }
        state.settle_replicas(self.rule, self.max_rounds);
        (state != *previous).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(ONE_LEADER_PER_TERM, |_, state| {
                !state.has_two_leaders_in_a_term
            }),
            Property::<Self>::always(COMMITS_SURVIVE, |_, state| {
                state.do_later_leaders_have_commits()
            }),
            Property::<Self>::sometimes(CAN_RECOVER, |model, state| {
                (state.restart_count, state.full_restart_count)
                    == (model.max_restarts, model.max_full_restarts)
                    && state.is_recovered()
            }),
        ]
    }
}
