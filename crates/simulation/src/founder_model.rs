//! A model of a founder that returns to its disk from the time when it was the only voter, checked
//! exhaustively with stateright.
//!
//! The cluster adds, removes and replaces voters, and any quorum stores each entry. All other disks are
//! intact, also those of removed nodes, but any nodes are silent and no seed is awaited. The founder's flush record
//! names its last lost entry, and the production [`can_commit_alone`] decides whether that bounds its fence.

use std::collections::BTreeSet;

use stateright::{Checker, Model, Property};
use tidegate_log::ReplicaId;
use tidegate_log::rejoin::can_commit_alone;

const NODE_COUNT: u32 = 4;
const FOUNDER: ReplicaId = 0;
const IS_SAFE: &str = "the founder does not recover without a committed entry";
const DROPS_BOUND: &str = "the founder's lost entry does not bound its fence";

/// The production rule, or a weaker one that the checker must reject.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FounderRule {
    /// The rule as the log applies it.
    Production,
    /// The lost entry bounds the fence only while some voter set is the founder alone.
    IgnoreBoundWithOnePeer,
}

/// The rule to check and the bounds of the search.
#[derive(Clone, Copy, Debug)]
pub struct FounderModel {
    /// The rule for the lost entry.
    pub rule: FounderRule,
    /// The most entries, the founding included.
    pub max_entry_count: usize,
}

type VoterSets = Vec<BTreeSet<ReplicaId>>;

/// One state of the whole cluster.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    /// The voter sets after each committed entry. A write repeats those of the previous entry.
    log: Vec<VoterSets>,
    /// The number of entries that each node has stored.
    log_lengths: [usize; NODE_COUNT as usize],
}

/// Commits an entry with these voter sets on these nodes.
pub type Action = (VoterSets, BTreeSet<ReplicaId>);

fn list_voters(voter_sets: &VoterSets) -> BTreeSet<ReplicaId> {
    voter_sets.iter().flatten().copied().collect()
}

fn iter_node_sets() -> impl Iterator<Item = BTreeSet<ReplicaId>> {
    (0..1 << NODE_COUNT).map(|mask| (0..NODE_COUNT).filter(|n| mask >> n & 1 == 1).collect())
}

impl FounderModel {
    /// Returns the number of states, or the entries after which the founder can lose one.
    ///
    /// # Panics
    ///
    /// If the rule is safe only because it always keeps the bound.
    pub fn check(self) -> Result<usize, Vec<Action>> {
        let checker = (self.checker()).finish_when(stateright::HasDiscoveries::AnyFailures);
        let checker = checker.spawn_bfs().join();
        if let Some(path) = checker.discovery(IS_SAFE) {
            return Err(path.into_actions());
        }
        checker.assert_properties();
        Ok(checker.unique_state_count())
    }

    fn has_bound(&self, voter_sets: &VoterSets) -> bool {
        match self.rule {
            FounderRule::Production => can_commit_alone(voter_sets, FOUNDER),
            FounderRule::IgnoreBoundWithOnePeer => voter_sets.contains(&[FOUNDER].into()),
        }
    }

    /// Returns the length of the log that the founder recovers with the `running` nodes, if it does.
    fn run_recovery(&self, state: &State, running: &BTreeSet<ReplicaId>) -> Option<usize> {
        let get_length = |&node: &ReplicaId| match node {
            FOUNDER => 1,
            _ => state.log_lengths[node as usize],
        };
        let voter_sets = &state.log[running.iter().map(get_length).max()?.checked_sub(1)?];
        let voters = list_voters(voter_sets);
        (voters.contains(&FOUNDER) && voters.is_subset(running)).then_some(())?;
        let length = voters.iter().map(get_length).max()?;
        let is_blocked = self.has_bound(voter_sets) && length < state.log_lengths[FOUNDER as usize];
        (!is_blocked).then_some(length)
    }
}

impl Model for FounderModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State {
            log: vec![vec![[FOUNDER].into()]],
            log_lengths: [1, 0, 0, 0],
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        if state.log.len() == self.max_entry_count {
            return;
        }
        let current = &state.log[state.log.len() - 1];
        let all_voters = list_voters(current);
        // A command adds one node, removes one, or does both. It may follow an interrupted one.
        let targets = iter_node_sets().filter(|voters| {
            !voters.is_empty()
                && voters.difference(&all_voters).count() <= 1
                && all_voters.difference(voters).count() <= 1
        });
        let entries = targets.map(
            |voters| match current.iter().any(|set| voters.is_subset(set)) {
                true => vec![voters],
                false => [current.clone(), vec![voters]].concat(),
            },
        );
        let final_entry = vec![current[current.len() - 1].clone()];
        for entry in BTreeSet::from_iter(entries.chain([current.clone(), final_entry])) {
            let has_quorum = |nodes: &BTreeSet<ReplicaId>| {
                (entry.iter()).all(|voters| 2 * voters.intersection(nodes).count() > voters.len())
            };
            actions.extend((iter_node_sets().filter(has_quorum)).map(|n| (entry.clone(), n)));
        }
    }

    fn next_state(&self, previous: &State, (entry, storing_nodes): Action) -> Option<State> {
        let mut state = previous.clone();
        state.log.push(entry);
        for node in storing_nodes {
            state.log_lengths[node as usize] = state.log.len();
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(IS_SAFE, |model, state| {
                let mut lengths = iter_node_sets().filter_map(|n| model.run_recovery(state, &n));
                lengths.all(|length| length == state.log.len())
            }),
            Property::<Self>::sometimes(DROPS_BOUND, |model, state| {
                !model.has_bound(&state.log[state.log.len() - 1])
            }),
        ]
    }
}
