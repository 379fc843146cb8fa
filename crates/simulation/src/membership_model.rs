//! A model of membership changes, old disks and reboots, checked exhaustively with stateright.
//!
//! [`crate::model`] assumes that a recovery asks the current voters. This model checks that assumption. A
//! cluster starts with its founders, and then adds, removes, replaces and re-adds voters, as far as
//! [`MembershipRecords::find_revivable_membership`] allows. Any quorum stores each entry, and the other
//! nodes fall behind. Before each change, the operator may update the seeds of one voter.
//!
//! In every state, all nodes reboot. Up to half of the voters and all retired nodes have old or empty
//! disks, and the retired nodes have no seeds. Each voter then runs [`Rejoin`], or does without the
//! silent voters where [`EvidenceRule`] allows it. The voters that lack a change also try that without a reboot.
//!
//! No voter may recover without a committed entry, and the voters must recover without the retired
//! nodes, and without as many standbys as they may. Elections, uncommitted entries and aliases of URLs are not modelled.

use std::collections::BTreeSet;

use stateright::{Checker, Model, Property};
use tidegate_log::ReplicaId;
use tidegate_log::rejoin::{
    DiskState, EvidenceRule, Fence, LogPosition, MemberReport, MembershipRecord, MembershipRecords,
    ProposedVoter, Rejoin, RoundConditions, count_dispensable_standbys, is_half_sufficient,
};

const MAX_NODE_COUNT: usize = 7;

/// A set of nodes, with one bit for each. A node's URL is its replica number.
pub type NodeMask = u8;

/// The production rule, or a weaker one that the checker must reject.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MembershipRule {
    /// The rule as the log applies it.
    Production,
    /// A recovery awaits no seed.
    IgnoreSeeds,
    /// A recovery awaits only the seeds of the node that runs it.
    IgnorePeerSeeds,
    /// Every change is accepted.
    SkipCheck,
    /// A change is checked only against the membership that it ends.
    CheckLastMembership,
    /// The final entry does not wait for the witnesses to store the joint entry.
    SkipJointWait,
    /// An addition has no joint entry, like a removal.
    SkipJointEntry,
    /// No removal has a joint entry.
    SkipJointRemoval,
    /// A change is checked as if every recovery awaited all of its voters.
    IgnoreSilentVoter,
    /// A recovery without some voters awaits no seed either.
    IgnoreSeedsWithSilentVoter,
    /// A recovery awaits no standby.
    IgnoreAllStandbys,
    /// A change is checked as if every recovery awaited all standbys among its seeds.
    IgnoreSilentStandbys,
}

/// Which nodes a membership lists as standbys.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standbys {
    /// None.
    None,
    /// The node that the next change adds, which an operator thus promotes.
    NextVoter,
    /// All that do not vote. Every change is a replacement, and nobody changes the seeds, which
    /// name the founders and this many standbys.
    Replacements {
        /// The number of standbys among the seeds.
        seed_count: usize,
    },
}

/// The rule to check and the bounds of the search.
#[derive(Clone, Copy, Debug)]
pub struct MembershipModel {
    /// The rule for changes and recoveries.
    pub rule: MembershipRule,
    /// The number of nodes, at most 7.
    pub node_count: usize,
    /// The number of voters in the first membership, which have each other as seeds.
    pub founder_count: usize,
    /// The most membership changes.
    pub max_changes: usize,
    /// How many of the first changes only add a voter.
    pub initial_addition_count: usize,
    /// Whether any quorum stores an entry, rather than all voters.
    pub has_lagging_voters: bool,
    /// The members without a vote.
    pub standbys: Standbys,
}

/// The old and new voters of a membership entry. They are equal unless it is a joint entry.
type Entry = [NodeMask; 2];

/// One state of the whole cluster.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    /// The committed entries.
    log: Vec<Entry>,
    /// The number of entries on each node's disk.
    log_lengths: [usize; MAX_NODE_COUNT],
    seeds: [NodeMask; MAX_NODE_COUNT],
    /// The seeds with which every voter runs, if they never change.
    fixed_seeds: Option<NodeMask>,
    /// The nodes that every entry lists, as standbys unless they vote.
    permanent_members: NodeMask,
    /// Whether each entry lists the voters of the next one.
    has_early_members: bool,
}

/// One step of a membership change.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// Commits a joint entry.
    StartChange {
        /// The new voters.
        voters: NodeMask,
        /// The old voter, if any, that first gets the old and new voters as seeds.
        prepared_nodes: NodeMask,
        /// The nodes that store the entry.
        storing_nodes: NodeMask,
    },
    /// Commits the final entry on these nodes.
    FinishChange(NodeMask),
    /// Commits a change that has no joint entry.
    CommitChange {
        /// The new voters.
        voters: NodeMask,
        /// As in [`Self::StartChange`].
        prepared_nodes: NodeMask,
        /// The nodes that store the entry.
        storing_nodes: NodeMask,
    },
}

const IS_SAFE: &str = "no voter recovers without a committed entry";
const IS_SAFE_WITH_HALF_INTACT: &str = "half of the voters on old disks do not recover";
const IS_CHANGE_VISIBLE: &str = "the voters that lack a committed change give no bound";
const IS_LIVE: &str = "the voters recover without the retired nodes";
const IS_USEFUL: &str = "every node becomes a voter, or the most replacements are made";

fn iter_nodes(mask: NodeMask) -> impl Iterator<Item = usize> + Clone {
    (0..MAX_NODE_COUNT).filter(move |node| mask >> node & 1 == 1)
}

/// Returns each single node of `mask`, and the empty set.
fn iter_choices(mask: NodeMask) -> impl Iterator<Item = NodeMask> {
    iter_nodes(mask).map(|node| 1 << node).chain([0])
}

fn iter_subsets(mask: NodeMask) -> impl Iterator<Item = NodeMask> {
    (0..=mask).filter(move |subset| subset & !mask == 0)
}

fn list_replicas(mask: NodeMask) -> BTreeSet<ReplicaId> {
    iter_nodes(mask).map(|node| node as ReplicaId).collect()
}

fn get_voters([old, new]: Entry) -> NodeMask {
    old | new
}

fn is_quorum(entry: Entry, nodes: NodeMask) -> bool {
    entry
        .iter()
        .all(|voters| 2 * (voters & nodes).count_ones() > voters.count_ones())
}

fn iter_quorums(entry: Entry) -> impl Iterator<Item = NodeMask> {
    iter_subsets(get_voters(entry)).filter(move |&subset| is_quorum(entry, subset))
}

/// Even positions are left for the entries that add standbys.
fn make_position(index: usize) -> LogPosition {
    LogPosition {
        term: 1,
        index: 2 * index as u64 + 1,
    }
}

fn get_index(position: LogPosition) -> usize {
    position.index as usize / 2
}

impl State {
    fn get_last_entry(&self) -> Entry {
        self.log[self.log.len() - 1]
    }

    fn append_entry(&mut self, entry: Entry, storing_nodes: NodeMask) {
        self.log.push(entry);
        for node in iter_nodes(storing_nodes) {
            self.log_lengths[node] = self.log.len();
        }
    }

    fn append_final_entry(&mut self, old: NodeMask, new: NodeMask, storing_nodes: NodeMask) {
        self.append_entry([new, new], storing_nodes);
        for node in iter_nodes(old & !new) {
            (self.seeds[node], self.log_lengths[node]) = (0, 0);
        }
    }

    /// Gives `prepared_nodes` and the new ones of `voters` the old and new voters as seeds.
    fn update_seeds(&mut self, prepared_nodes: NodeMask, voters: NodeMask) {
        let old = self.get_last_entry()[0];
        for node in iter_nodes(prepared_nodes | voters & !old) {
            self.seeds[node] = self.fixed_seeds.unwrap_or(old | voters);
        }
    }

    fn get_standbys(&self, index: usize) -> NodeMask {
        let next_entry = self.log.get(index + 1).filter(|_| self.has_early_members);
        let next_voters = next_entry.copied().map_or(0, get_voters);
        (self.permanent_members | next_voters) & !get_voters(self.log[index])
    }

    /// Returns how many of `nodes` a recovery of the entry at `index` can do without, as its standbys.
    fn count_dispensable_standbys(&self, index: usize, nodes: NodeMask) -> usize {
        let standby_count = (self.get_standbys(index) & nodes).count_ones() as usize;
        standby_count.min(count_dispensable_standbys(
            &self.log[index].map(list_replicas),
        ))
    }

    /// Returns those of `nodes` that have the whole log.
    fn get_current_nodes(&self, nodes: NodeMask) -> NodeMask {
        iter_nodes(nodes)
            .filter(|&node| self.log_lengths[node] == self.log.len())
            .fold(0, |current, node| current | 1 << node)
    }

    /// Returns whether `reporters` give a bound with the first `length` entries, if all have `disk_state`.
    fn has_bound(&self, length: usize, reporters: NodeMask, disk_state: DiskState) -> bool {
        let [old, voters] = self.log[length - 1];
        let rule = EvidenceRule::new(make_position(length - 1), voters.count_ones() as usize);
        let reporter_count = (voters & reporters).count_ones() as usize;
        old == voters && rule.is_sufficient(&[disk_state; MAX_NODE_COUNT][..reporter_count])
    }

    /// Returns whether the running voters that lack the first entry of the last change give no bound.
    fn is_change_visible(&self) -> bool {
        let length = (self.log.len() / 2 * 2).saturating_sub(1);
        // A final entry has reset the removed nodes, which may have stored the joint entry.
        if length == 0 || self.log[length] != self.get_last_entry() {
            return true;
        }
        let lagging = (0..MAX_NODE_COUNT)
            .filter(|&node| self.log_lengths[node] <= length)
            .fold(0, |lagging, node| lagging | 1 << node);
        !self.has_bound(length, lagging, DiskState::Current)
    }

    /// Returns the nodes that the first `length` entries have removed.
    fn get_removed_nodes(&self, length: usize) -> NodeMask {
        let used = self.log[..length]
            .iter()
            .fold(0, |used, entry| used | entry[1]);
        used & !get_voters(self.log[length - 1]) & !self.get_standbys(length - 1)
    }

    /// With `has_repeated_sets`, every record looks like a joint one, whose recovery awaits all voters.
    fn build_history(
        &self,
        indexes: std::ops::Range<usize>,
        has_repeated_sets: bool,
    ) -> MembershipRecords<ReplicaId> {
        let mut history = MembershipRecords::default();
        for index in indexes {
            let members = list_replicas(get_voters(self.log[index]) | self.get_standbys(index));
            let mut record = MembershipRecord {
                member_urls: members.into_iter().map(|node| (node, node)).collect(),
                voter_sets: self.log[index].map(list_replicas).into(),
                previous_index: Some(0),
                ..MembershipRecord::default()
            };
            if !has_repeated_sets {
                record.voter_sets.dedup();
            }
            let position = make_position(index);
            history.insert_record(position, &record);
            // A standby joins with two entries.
            if self.get_standbys(index) != 0 && (index == 0 || self.has_early_members) {
                let index = position.index - 1;
                history.insert_record(LogPosition { index, ..position }, &record);
            }
        }
        history
    }
}

impl MembershipModel {
    /// Returns the number of states, or the steps after which a reboot can lose a committed entry.
    ///
    /// # Panics
    ///
    /// If the rule is safe only because it prevents recoveries or growth.
    pub fn check(self) -> Result<usize, Vec<Action>> {
        let checker = self
            .checker()
            .finish_when(stateright::HasDiscoveries::AnyFailures);
        let checker = checker.spawn_bfs().join();
        let mut properties = [IS_SAFE, IS_SAFE_WITH_HALF_INTACT, IS_CHANGE_VISIBLE].into_iter();
        if let Some(path) = properties.find_map(|property| checker.discovery(property)) {
            return Err(path.into_actions());
        }
        checker.assert_properties();
        Ok(checker.unique_state_count())
    }

    /// Returns the number of sequences of changes that are accepted while all seeds are current.
    ///
    /// # Panics
    ///
    /// If a minority that stops after such a sequence cannot be removed without a restart.
    pub fn check_minority_removal(self) -> usize {
        let (mut states, mut sequence_count) = (self.init_states(), 0);
        while let Some(mut state) = states.pop() {
            sequence_count += 1;
            state.seeds = [get_voters(state.get_last_entry()); MAX_NODE_COUNT];
            for running in iter_quorums(state.get_last_entry()) {
                assert!(
                    self.can_remove_stopped_voters(&state, running),
                    "running {running:b} in {state:?}"
                );
            }
            state.seeds.fill(NodeMask::MAX);
            let changes = self.list_next_voters(&state).into_iter();
            states
                .extend(changes.filter_map(|voters| self.complete_change(&state, voters, voters)));
        }
        sequence_count
    }

    /// Returns the number of sequences of replacements, in each of which only the replaced voter is stopped.
    ///
    /// # Panics
    ///
    /// If a replacement is refused.
    pub fn check_replacements_are_accepted(self) -> usize {
        let (mut states, mut sequence_count) = (self.init_states(), 0);
        while let Some(mut state) = states.pop() {
            sequence_count += 1;
            state
                .seeds
                .fill(state.fixed_seeds.expect("the seeds are fixed"));
            for voters in self.list_next_voters(&state) {
                let next = self.complete_change(&state, voters, voters);
                states.push(next.unwrap_or_else(|| panic!("voters {voters:b} after {state:?}")));
            }
        }
        sequence_count
    }

    fn can_remove_stopped_voters(&self, state: &State, running: NodeMask) -> bool {
        let voters = get_voters(state.get_last_entry());
        voters & !running == 0
            || iter_nodes(voters & !running)
                .chain(iter_nodes(voters & running))
                .filter_map(|node| self.complete_change(state, voters & !(1 << node), running))
                .any(|state| self.can_remove_stopped_voters(&state, running))
    }

    /// Returns the state after the `running` nodes have changed to `voters`, unless that is refused.
    fn complete_change(&self, state: &State, voters: NodeMask, running: NodeMask) -> Option<State> {
        let has_quorum = is_quorum([voters; 2], running);
        (has_quorum && self.is_change_accepted(state, voters, running)).then(|| {
            let mut state = state.clone();
            state.append_entry([state.get_last_entry()[1], voters], running);
            state.append_entry([voters; 2], running);
            state
        })
    }

    /// Returns the voters after each change from `state` that is within the bounds.
    fn list_next_voters(&self, state: &State) -> Vec<NodeMask> {
        let (old, change_count) = (state.get_last_entry()[1], state.log.len() / 2);
        if change_count == self.max_changes {
            return Vec::new();
        }
        // The unused nodes are interchangeable, so only the first of them is added.
        let used = state.log.iter().fold(0, |used, entry| used | entry[1]);
        let candidates = (used << 1 | 1) & ((1 << self.node_count) - 1) & !old;
        let removable = if change_count < self.initial_addition_count {
            0
        } else {
            old
        };
        let may_resize = state.fixed_seeds.is_none();
        iter_choices(candidates)
            .flat_map(|added| iter_choices(removable).map(move |removed| old & !removed | added))
            .filter(|&voters| voters != 0 && voters != old)
            .filter(|voters| may_resize || voters.count_ones() == old.count_ones())
            .collect()
    }

    fn iter_storing_sets(&self, entry: Entry) -> impl Iterator<Item = NodeMask> {
        iter_quorums(entry)
            .filter(move |&nodes| self.has_lagging_voters || nodes == get_voters(entry))
    }

    fn is_change_accepted(&self, state: &State, voters: NodeMask, informed: NodeMask) -> bool {
        let first_index = match self.rule {
            MembershipRule::SkipCheck => return true,
            // Entries with even indexes have one set of voters.
            MembershipRule::CheckLastMembership => (state.log.len() - 1) / 2 * 2,
            _ => 0,
        };
        let entry_count = state.log.len();
        let mut state = state.clone();
        let current_voters = list_replicas(state.get_last_entry()[0]);
        // The new node is a standby by now.
        state.log.push([voters; 2]);
        if self.rule == MembershipRule::IgnoreSilentStandbys {
            (state.permanent_members, state.has_early_members) = (0, false);
        }
        let voters = Vec::from_iter(list_replicas(voters).into_iter().map(|replica| {
            let seeds = list_replicas(state.seeds[replica as usize]).into_iter();
            ProposedVoter {
                replica,
                url: replica,
                seeds: seeds.map(|seed| (seed, seed)).collect(),
                committed_membership: state.log_lengths[replica as usize]
                    .checked_sub(1)
                    .map(make_position),
            }
        }));
        let has_repeated_sets = self.rule == MembershipRule::IgnoreSilentVoter;
        state
            .build_history(first_index..entry_count, has_repeated_sets)
            .find_revivable_membership(
                &current_voters
                    .into_iter()
                    .map(|voter| (voter, voter))
                    .collect(),
                &voters,
                &list_replicas(informed),
            )
            .is_none()
    }

    /// Returns the seeds that `node` awaits although they are not `running`.
    fn find_silent_seeds(
        &self,
        state: &State,
        history: &MembershipRecords<ReplicaId>,
        running: NodeMask,
        node: usize,
    ) -> NodeMask {
        let (&position, newest) = history.get_records().last_key_value().expect("not empty");
        let seed_owners = match self.rule {
            MembershipRule::IgnoreSeeds => 0,
            MembershipRule::IgnorePeerSeeds => 1 << node,
            _ => get_voters(state.log[get_index(position)]) & running,
        };
        let seeds = iter_nodes(seed_owners).fold(0, |seeds, owner| seeds | state.seeds[owner]);
        let ignored_seeds = match self.rule {
            MembershipRule::IgnoreAllStandbys => state.get_standbys(get_index(position)),
            _ => 0,
        };
        let mut silent_seeds = list_replicas(seeds & !running & !ignored_seeds);
        silent_seeds.retain(|seed| !history.is_redundant_seed(seed, position, newest));
        history.remove_dispensable_standbys(&mut silent_seeds, position, newest);
        (silent_seeds.into_iter()).fold(0, |silent_seeds, seed| silent_seeds | 1 << seed)
    }

    /// Returns the fence that `node` gets from the `running` nodes, whose longest log is that of `history`.
    fn run_recovery(
        &self,
        state: &State,
        history: &MembershipRecords<ReplicaId>,
        running: NodeMask,
        node: usize,
    ) -> Option<Fence> {
        let (&position, newest) = history.get_records().last_key_value()?;
        let mut rejoin = Rejoin::new(node as ReplicaId);
        rejoin.set_conditions(RoundConditions {
            is_suspended: self.find_silent_seeds(state, history, running, node) != 0,
            min_log: None,
        });
        rejoin.record_voters(
            Some(position),
            newest.voter_sets.iter().flatten().copied().collect(),
        );
        // The third pass ends a second round that began in the middle of the first pass.
        for peer in (0..3).flat_map(|_| iter_nodes(running)) {
            let last_index = state.log_lengths[peer].checked_sub(1);
            let report = MemberReport {
                term: 1,
                last_log: last_index.map(make_position),
                voters: list_replicas(last_index.map_or(0, |index| get_voters(state.log[index]))),
            };
            rejoin.record_report(rejoin.get_round(), peer as ReplicaId, report);
        }
        rejoin.get_fence()
    }

    /// Returns whether a voter recovers with only `length` entries, although `intact` keep their disks.
    /// With `may_skip_voters`, it may do so without some voters.
    fn can_revive_prefix(
        &self,
        state: &State,
        length: usize,
        intact: NodeMask,
        may_skip_voters: bool,
    ) -> bool {
        let voters = get_voters(state.get_last_entry());
        let old_voters = get_voters(state.log[length - 1]);
        let mut state = state.clone();
        // A longer log ends the revival, so the worst case is that exactly the other nodes run.
        let mut running = 0;
        for node in 0..self.node_count {
            if intact >> node & 1 == 0 {
                state.log_lengths[node] = if old_voters >> node & 1 == 1 {
                    length
                } else {
                    0
                };
            }
            running |= NodeMask::from(state.log_lengths[node] <= length) << node;
        }
        let history = std::cell::LazyCell::new(|| state.build_history(0..length, false));
        let has_bound = |reporters| {
            may_skip_voters && state.has_bound(length, reporters, DiskState::Unverified)
        };
        // A voter that is silent by choice hides its seeds.
        let can_skip_voter = |node: usize| {
            iter_choices(old_voters & running & !(1 << node)).any(|silent| {
                has_bound(running & !silent)
                    && (self.rule == MembershipRule::IgnoreSeedsWithSilentVoter
                        || self.find_silent_seeds(&state, &history, running & !silent, node)
                            & !old_voters
                            == 0)
            })
        };
        iter_nodes(voters & old_voters & running).any(|node| {
            can_skip_voter(node) || self.run_recovery(&state, &history, running, node).is_some()
        })
    }

    fn is_safe(&self, state: &State) -> bool {
        iter_quorums(state.get_last_entry()).all(|intact| {
            !(1..state.log.len()).any(|length| self.can_revive_prefix(state, length, intact, true))
        })
    }

    /// Returns whether any half of four or more voters prevents a revival, once it has stored the whole log.
    fn is_safe_with_half_intact(&self, state: &State) -> bool {
        let [old, voters] = state.get_last_entry();
        let mut state = state.clone();
        state.log_lengths.fill(state.log.len());
        let mut halves =
            iter_subsets(voters).filter(|subset| 2 * subset.count_ones() == voters.count_ones());
        old != voters
            || voters.count_ones() == 2
            || halves.all(|intact| {
                // No seeds make a recovery await the URLs that it knows as removed, or every standby.
                !(1..state.log.len())
                    .filter(|&length| {
                        let awaited = intact & !state.get_removed_nodes(length);
                        awaited.count_ones() as usize
                            > state.count_dispensable_standbys(length - 1, awaited)
                    })
                    .any(|length| self.can_revive_prefix(&state, length, intact, false))
            })
    }

    fn is_live(&self, state: &State) -> bool {
        let voters = get_voters(state.get_last_entry());
        let history = state.build_history(0..state.log.len(), false);
        let last_index = state.log.len() - 1;
        let standbys = iter_nodes(state.get_standbys(last_index))
            .skip(state.count_dispensable_standbys(last_index, NodeMask::MAX));
        let running = standbys.fold(voters, |running, node| running | 1 << node);
        iter_nodes(voters).all(|node| {
            self.run_recovery(state, &history, running, node)
                .is_some_and(|fence| fence.last_log == Some(make_position(state.log.len() - 1)))
        })
    }
}

impl Model for MembershipModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut state = State::default();
        let founders = (1 << self.founder_count) - 1;
        state.append_entry([founders; 2], founders);
        if self.founder_count > 1 {
            state.seeds[..self.founder_count].fill(founders);
        }
        match self.standbys {
            Standbys::None => {}
            Standbys::NextVoter => state.has_early_members = true,
            Standbys::Replacements { seed_count } => {
                state.permanent_members = (1 << self.node_count) - 1;
                state.fixed_seeds = Some((1 << (self.founder_count + seed_count)) - 1);
                state.update_seeds(founders, founders);
            }
        }
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let [old, new] = state.get_last_entry();
        if old != new {
            return actions.extend(self.iter_storing_sets([new, new]).map(Action::FinishChange));
        }
        for voters in self.list_next_voters(state) {
            let needs_old_quorum = is_half_sufficient(old.count_ones() as usize)
                && self.rule != MembershipRule::SkipJointRemoval;
            let is_single_entry = voters & !old == 0 && !needs_old_quorum
                || self.rule == MembershipRule::SkipJointEntry && old & !voters == 0;
            let preparable_nodes = state.fixed_seeds.map_or(old & voters, |_| 0);
            for prepared_nodes in iter_choices(preparable_nodes) {
                if is_single_entry {
                    actions.extend(self.iter_storing_sets([voters; 2]).map(|storing_nodes| {
                        Action::CommitChange {
                            voters,
                            prepared_nodes,
                            storing_nodes,
                        }
                    }));
                    continue;
                }
                actions.extend(self.iter_storing_sets([old, voters]).map(|storing_nodes| {
                    Action::StartChange {
                        voters,
                        prepared_nodes,
                        storing_nodes,
                    }
                }));
            }
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = previous.clone();
        let [old, new] = state.get_last_entry();
        match action {
            Action::StartChange {
                voters,
                prepared_nodes,
                storing_nodes,
            } => {
                state.update_seeds(prepared_nodes, voters);
                // The voters that do not store the entry stop just after this check.
                self.is_change_accepted(&state, voters, voters)
                    .then_some(())?;
                // A new node first catches up as a learner.
                for node in iter_nodes(voters & !old) {
                    state.log_lengths[node] = state.log.len();
                }
                state.append_entry([old, voters], storing_nodes);
            }
            Action::FinishChange(storing_nodes) => {
                let informed = state.get_current_nodes(new) | storing_nodes;
                let is_accepted = self.rule == MembershipRule::SkipJointWait
                    || self.is_change_accepted(&state, new, informed);
                is_accepted.then_some(())?;
                state.append_final_entry(old, new, storing_nodes);
            }
            Action::CommitChange {
                voters,
                prepared_nodes,
                storing_nodes,
            } => {
                state.update_seeds(prepared_nodes, voters);
                for node in iter_nodes(voters & !old) {
                    state.log_lengths[node] = state.log.len();
                }
                let informed = state.get_current_nodes(voters);
                self.is_change_accepted(&state, voters, informed)
                    .then_some(())?;
                // The entry counts twice, so that every change has two indexes.
                state.append_entry([voters; 2], storing_nodes);
                state.append_final_entry(old, voters, storing_nodes);
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(IS_SAFE, Self::is_safe),
            Property::always(IS_SAFE_WITH_HALF_INTACT, Self::is_safe_with_half_intact),
            Property::<Self>::always(IS_CHANGE_VISIBLE, |_, state| state.is_change_visible()),
            Property::always(IS_LIVE, Self::is_live),
            Property::<Self>::sometimes(IS_USEFUL, |model, state| match model.standbys {
                Standbys::Replacements { .. } => state.log.len() > 2 * model.max_changes,
                _ => state.get_last_entry() == [(1 << model.node_count) - 1; 2],
            }),
        ]
    }
}
