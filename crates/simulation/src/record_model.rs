//! A model of replicas that move between two machines each, checked exhaustively with stateright.
//!
//! [`crate::model`] assumes that a flush record is its replica's latest. This model checks that
//! assumption: the production function [`find_valid_confirmations`] never admits a record under which
//! the replica has not had its latest fence.
//!
//! Any replica restarts at any time, on either machine. Up to a minority at once have returned to a
//! machine and have no new fence. An admission is one step, and so is a replica's confirmation of
//! all peers that are admitted.

use std::collections::BTreeMap;

use stateright::{Checker, Model, Property};
use tidegate_log::rejoin::{RecordReport, find_valid_confirmations};

const MAX_REPLICA_COUNT: usize = 5;

/// The production rule, or a weaker one that the checker must reject.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RecordRule {
    /// The rule as the log applies it.
    Production,
    /// A record needs no confirmation.
    Unconfirmed,
    /// A confirmation counts even if its sender's own record is not confirmed.
    TrustAllReports,
    /// A replica keeps its earlier confirmations when it is admitted.
    KeepConfirmations,
    /// A replica keeps all its confirmations if its own record is confirmed.
    KeepIfConfirmed,
}

/// The rule to check and the bounds of the search.
#[derive(Clone, Copy, Debug)]
pub struct RecordModel {
    /// The rule that admits a record.
    pub rule: RecordRule,
    /// The number of replicas, at most 5.
    pub replica_count: usize,
    /// Only this many replicas restart, which removes most renamings of a state.
    pub restarting_count: usize,
    /// The most restarts in all.
    pub max_restarts: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Record {
    has_fence: bool,
    /// The machine of each peer whose record is confirmed.
    confirmations: [Option<u8>; MAX_REPLICA_COUNT],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Replica {
    records: [Record; 2],
    machine: u8,
    last_admitted_machine: u8,
    is_admitted: bool,
    has_returned: bool,
}

impl Replica {
    fn get_record(&mut self) -> &mut Record {
        &mut self.records[usize::from(self.machine)]
    }
}

/// One state of the whole cluster.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    replicas: [Replica; MAX_REPLICA_COUNT],
    restart_count: u8,
    has_admitted_current_record: bool,
    has_admitted_superseded_record: bool,
}

/// One step of a replica. A mask has one bit for each replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// Restarts on this machine.
    Restart(u8),
    /// Confirms the records of the admitted peers.
    Confirm,
    /// Gets a rejoin entry that the peers in this mask have flushed.
    AdmitByEntry(u8),
    /// Gets reports from all peers.
    AdmitByReports,
    /// Uses its record, with reports from the peers in this mask.
    AdmitByRecord(u8),
}

const IS_SAFE: &str = "no superseded record is admitted";
const IS_USEFUL: &str = "a current record is admitted";

impl RecordModel {
    /// Returns the number of states, or the steps that admit a superseded record.
    ///
    /// # Panics
    ///
    /// If the rule is safe only because it admits no record at all.
    pub fn check(self) -> Result<usize, Vec<(usize, Action)>> {
        let checker = self
            .checker()
            .finish_when(stateright::HasDiscoveries::AnyFailures);
        let checker = checker.spawn_bfs().join();
        if let Some(path) = checker.discovery(IS_SAFE) {
            return Err(path.into_actions());
        }
        checker.assert_any_discovery(IS_USEFUL);
        Ok(checker.unique_state_count())
    }

    fn iter_members(&self, mask: u8) -> impl Iterator<Item = usize> + use<> {
        (0..self.replica_count).filter(move |index| mask >> index & 1 == 1)
    }

    /// Admits `index` with the help of the peers in `mask`, which revoke its other record.
    fn admit_by_peers(&self, state: &mut State, index: usize, mask: u8) {
        let machine = state.replicas[index].machine;
        for peer in self.iter_members(mask) {
            state.replicas[peer].get_record().confirmations[index].take_if(|m| *m != machine);
        }
        self.store_fence(&mut state.replicas[index], &BTreeMap::new());
    }

    fn admit_by_record(&self, state: &mut State, index: usize, mask: u8) -> Option<()> {
        let build_report = |member: usize| {
            let mut replica = state.replicas[member];
            let is_trusted = self.rule == RecordRule::TrustAllReports && member != index;
            let confirmations = (0..).zip(replica.get_record().confirmations);
            let report = RecordReport {
                record_id: Some(replica.machine.into()),
                is_admitted: replica.is_admitted || is_trusted,
                confirmations: confirmations
                    .filter_map(|(peer, m)| Some((peer, m?.into())))
                    .collect(),
            };
            (member as u32, report)
        };
        let reports: BTreeMap<_, _> = self
            .iter_members(mask | 1 << index)
            .map(build_report)
            .collect();
        let records = find_valid_confirmations(&reports, index as u32, self.replica_count / 2 + 1);
        let replica = &mut state.replicas[index];
        let is_confirmed = records.is_some() || self.rule == RecordRule::Unconfirmed;
        (is_confirmed && replica.get_record().has_fence).then_some(())?;
        match replica.machine == replica.last_admitted_machine {
            true => state.has_admitted_current_record = true,
            false => state.has_admitted_superseded_record = true,
        }
        let records = match self.rule {
            RecordRule::KeepIfConfirmed => reports[&(index as u32)].confirmations.clone(),
            _ => records.unwrap_or_default(),
        };
        self.store_fence(replica, &records);
        Some(())
    }

    fn store_fence(&self, replica: &mut Replica, latest_records: &BTreeMap<u32, u64>) {
        (replica.is_admitted, replica.has_returned) = (true, false);
        replica.last_admitted_machine = replica.machine;
        let record = replica.get_record();
        record.has_fence = true;
        for (peer, confirmation) in (0..).zip(&mut record.confirmations) {
            let is_latest = latest_records.get(&peer).copied() == confirmation.map(u64::from);
            if !is_latest && self.rule != RecordRule::KeepConfirmations {
                *confirmation = None;
            }
        }
    }
}

impl Model for RecordModel {
    type State = State;
    type Action = (usize, Action);

    fn init_states(&self) -> Vec<State> {
        let mut state = State::default();
        for (index, replica) in state.replicas[..self.replica_count].iter_mut().enumerate() {
            self.store_fence(replica, &BTreeMap::new());
            for peer in self.iter_members(!(1 << index)) {
                replica.get_record().confirmations[peer] = Some(0);
            }
        }
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Self::Action>) {
        for index in 0..self.replica_count {
            let mut add = |action| actions.push((index, action));
            if index < self.restarting_count && state.restart_count < self.max_restarts {
                (0..2).map(Action::Restart).for_each(&mut add);
            }
            if state.replicas[index].is_admitted {
                add(Action::Confirm);
                continue;
            }
            add(Action::AdmitByReports);
            for mask in (0..1u8 << self.replica_count).filter(|mask| mask >> index & 1 == 0) {
                add(Action::AdmitByRecord(mask));
                if mask.count_ones() as usize == self.replica_count / 2 + 1
                    && self
                        .iter_members(mask)
                        .all(|peer| state.replicas[peer].is_admitted)
                {
                    add(Action::AdmitByEntry(mask));
                }
            }
        }
    }

    fn next_state(&self, previous: &State, (index, action): Self::Action) -> Option<State> {
        let mut state = previous.clone();
        match action {
            Action::Restart(machine) => {
                state.restart_count += 1;
                let replica = &mut state.replicas[index];
                let has_moved = std::mem::replace(&mut replica.machine, machine) != machine;
                replica.has_returned |= has_moved && replica.get_record().has_fence;
                replica.is_admitted = false;
                let returned_count = state.replicas.iter().filter(|r| r.has_returned).count();
                (2 * returned_count < self.replica_count).then_some(())?;
            }
            Action::Confirm => {
                let confirmations = &mut state.replicas[index].get_record().confirmations;
                for peer in self.iter_members(!(1 << index)) {
                    if previous.replicas[peer].is_admitted {
                        confirmations[peer].get_or_insert(previous.replicas[peer].machine);
                    }
                }
            }
            Action::AdmitByEntry(mask) => self.admit_by_peers(&mut state, index, mask),
            Action::AdmitByReports => self.admit_by_peers(&mut state, index, !(1 << index)),
            Action::AdmitByRecord(mask) => self.admit_by_record(&mut state, index, mask)?,
        }
        (state != *previous).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(IS_SAFE, |_, state| !state.has_admitted_superseded_record),
            Property::<Self>::sometimes(IS_USEFUL, |_, state| state.has_admitted_current_record),
        ]
    }
}
