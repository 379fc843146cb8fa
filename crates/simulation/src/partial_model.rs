//! A model of rejoining while voters are silent, checked exhaustively with stateright.
//!
//! Raft is abstract, and a log has at most one entry. The production [`EvidenceRule`] decides
//! whether reports give a bound.
//!
//! # What can happen
//!
//! - Any replica restarts at any time, and forgets its vote, its entry, both or neither. Up to a
//!   minority at once are damaged in this way, each until its log reaches its fence.
//! - A candidate campaigns in any term, also one that no other replica has seen. Candidates and
//!   leaders keep the votes and acknowledgements that their senders have forgotten.
//! - A leader's entry can arrive at any later time, even after that leader is gone.
//! - Any replicas are silent. A report may hide that its disk is current, as after a reboot.
//! - Each replica raises its term at its own time. With `has_aged_reports`, each also answers the
//!   first recovery at its own time, and may restart before that round ends.
//!
//! The second round of a bound takes no time, because a later answer of the same run could only
//! raise the fence. So does the confirmation of a candidate's votes.
//!
//! [`crate::model`] has the other sources of a fence, and [`crate::membership_model`] the changes
//! of the voters.

use arrayvec::ArrayVec;
use stateright::{Checker, Model, Property};
use tidegate_log::rejoin::{DiskState, EvidenceRule, LogPosition, RunReport, RunReports};

const MAX_REPLICA_COUNT: usize = 7;
const MAX_CAMPAIGN_COUNT: usize = 3;
const MEMBERSHIP: LogPosition = LogPosition { term: 0, index: 0 };

/// The production rule, or a weaker one that the checker must reject.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum PartialRule {
    /// The rule as the log applies it.
    Production,
    /// A bound needs one current disk less.
    FewerDisks,
    /// One disk less than a minority is assumed to be old.
    SmallerMinority,
    /// The first bound is the fence, so no reporter leaves the term of a silent leader.
    SingleBound,
    /// The reporters store the highest term, not the next one.
    SameTerm,
    /// A candidate counts votes without a confirmation, as in plain Raft.
    UnconfirmedVotes,
    /// A report counts although its run has ended, as with a single round.
    IgnoreRuns,
}

/// The rule to check and the bounds of the search.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct PartialModel {
    /// The rule that admits a restarted replica.
    #[arg(long, value_enum, default_value_t = PartialRule::Production)]
    pub rule: PartialRule,
    /// The number of replicas. Four follow the rule of larger even numbers.
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u8).range(3..=7))]
    pub replica_count: u8,
    /// The highest term.
    #[arg(long, default_value_t = 3)]
    pub max_term: u8,
    /// The most campaigns.
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u8).range(1..=3))]
    pub max_campaigns: u8,
    /// The most restarts.
    #[arg(long, default_value_t = 1)]
    pub max_restarts: u8,
    /// Deliver the reports for the fence of the first restart one by one.
    #[arg(long)]
    pub has_aged_reports: bool,
    /// Start after a first leader has been elected and has appended its entry.
    #[arg(long)]
    pub has_first_leader: bool,
}

/// What one replica has given to one campaign.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Support {
    #[default]
    None,
    Vote,
    /// A vote of a run that has ended.
    UnconfirmableVote,
    Acknowledgement,
}

/// A term, and the term of a log's entry, which is 0 for an empty log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Position {
    term: u8,
    entry: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Report {
    position: Position,
    is_current: bool,
    has_run_ended: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Replica {
    position: Position,
    /// The entry of the fence. The fence's term is part of `position`.
    fence_entry: u8,
    /// While the replica has no fence, the term that reporters must store, or 0 before its first bound.
    min_term: Option<u8>,
    is_damaged: bool,
    /// Whether this is the run whose reports arrive one by one.
    has_aged_reports: bool,
    /// The answer that this replica has given to that run.
    aged_report: Option<Report>,
    /// The index of the campaign in which this replica is the candidate or the leader.
    campaign: Option<u8>,
    support: [Support; MAX_CAMPAIGN_COUNT],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Campaign {
    /// The term and the candidate's log.
    position: Position,
    is_elected: bool,
    is_committed: bool,
}

/// One state of the whole cluster. No replica refers to another, so sorting them is exact.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    replicas: ArrayVec<Replica, MAX_REPLICA_COUNT>,
    campaigns: ArrayVec<Campaign, MAX_CAMPAIGN_COUNT>,
    restart_count: u8,
}

/// One step of the model. A replica is named by its index in the sorted state before the step.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "the variants' comments name the fields")]
pub enum Action {
    /// The replica starts an election in `term`.
    Campaign { term: u8 },
    /// The replica votes in the election with the index `campaign`.
    Vote { campaign: u8 },
    /// The replica stores the log of the leader of `campaign`, which appends an entry if it can.
    Replicate { campaign: u8 },
    /// The replica gets the committed entry of its fence, as from any later leader.
    CatchUp,
    /// The replica restarts with what it keeps.
    Restart { keeps_term: bool, keeps_entry: bool },
    /// The replica stores `term`, which a recovering replica has requested.
    RaiseTerm { term: u8 },
    /// The replica answers the run whose reports arrive one by one.
    Report,
    /// The replica takes a bound from each bit of `reporters`. With `is_after_reboot`, none is admitted.
    TakeBound {
        reporters: u8,
        is_after_reboot: bool,
    },
}

/// A violated property, and the replica and action of each step that leads there.
pub type Counterexample = (&'static str, Vec<(u8, Action)>);

const ONE_LEADER_PER_TERM: &str = "a term has at most one leader";
const COMMITS_SURVIVE: &str = "no quorum can elect a log without a committed entry";
const COMMITS_ARE_RESTORED: &str = "a quorum has each committed entry, or is recovering it";
const CAN_RECOVER: &str = "every restarted replica gets a fence while another keeps its term";

impl Replica {
    fn get_report(&self) -> Report {
        Report {
            position: self.position,
            is_current: self.min_term.is_none() && self.position.entry >= self.fence_entry,
            has_run_ended: false,
        }
    }

    /// An admitted replica answers when it restarts or when the round ends, as no time in between
    /// would give a lower fence.
    fn needs_aged_report(&self) -> bool {
        (self.aged_report).map_or(!self.get_report().is_current, |report| report.has_run_ended)
    }

    fn can_vote(&self, candidate: Position) -> bool {
        self.min_term.is_none()
            && candidate.term > self.position.term
            && candidate.entry >= self.position.entry.max(self.fence_entry)
    }

    fn advance_term(&mut self, term: u8) {
        if term > self.position.term {
            (self.position.term, self.campaign) = (term, None);
        }
    }
}

impl Report {
    /// Returns the report as the production code takes it. No damage is detectable.
    fn to_run_report(self, is_after_reboot: bool) -> RunReport {
        RunReport {
            run_id: self.has_run_ended.into(),
            disk_state: match self.is_current && !is_after_reboot {
                true => DiskState::Current,
                false => DiskState::Unverified,
            },
            term: self.position.term.into(),
            last_log: Some(LogPosition {
                term: self.position.entry.into(),
                index: 0,
            }),
            stable_membership: Some(MEMBERSHIP),
        }
    }
}

impl State {
    fn is_quorum(&self, is_included: impl Fn(&Replica) -> bool) -> bool {
        2 * self.replicas.iter().filter(|r| is_included(r)).count() > self.replicas.len()
    }

    /// Elects and commits where a quorum allows it, and resets what no longer matters.
    fn settle(&mut self, rule: PartialRule) {
        for index in 0..self.campaigns.len() {
            let is_running = (self.replicas.iter()).any(|r| r.campaign == Some(index as u8));
            let is_counted = |replica: &Replica| match replica.support[index] {
                Support::None => false,
                Support::UnconfirmableVote => rule == PartialRule::UnconfirmedVotes,
                Support::Vote | Support::Acknowledgement => true,
            };
            let has_quorum = is_running && self.is_quorum(is_counted);
            let campaign = &mut self.campaigns[index];
            campaign.is_committed |= has_quorum && campaign.is_elected;
            campaign.is_elected |= has_quorum;
            if has_quorum || !is_running || campaign.is_committed {
                (self.replicas.iter_mut()).for_each(|r| r.support[index] = Support::None);
            }
            if !is_running && !campaign.is_elected {
                campaign.position = Position::default();
            }
        }
        let is_collecting = self.replicas.iter().any(|replica| replica.has_aged_reports);
        for replica in &mut self.replicas {
            replica.is_damaged &= !replica.get_report().is_current;
            replica.aged_report = replica.aged_report.filter(|_| is_collecting);
        }
        self.replicas.sort_unstable();
    }

    fn iter_leaders(&self) -> impl Iterator<Item = &Campaign> {
        self.campaigns.iter().filter(|campaign| campaign.is_elected)
    }

    fn has_one_leader_per_term(&self) -> bool {
        self.iter_leaders().all(|leader| {
            let has_same_term = |other: &&Campaign| other.position.term == leader.position.term;
            self.iter_leaders().filter(has_same_term).count() == 1
        })
    }

    /// Otherwise the loss of another minority can lose a commit, which takes more restarts to show.
    fn are_commits_restored(&self) -> bool {
        let mut commits = self.iter_leaders().filter(|leader| leader.is_committed);
        commits.all(|commit| {
            self.is_quorum(|replica| {
                replica.is_damaged
                    || replica.position.entry.max(replica.fence_entry) >= commit.position.entry
            })
        })
    }

    fn do_commits_survive(&self) -> bool {
        let mut commits = self.iter_leaders().filter(|leader| leader.is_committed);
        commits.all(|&Campaign { position, .. }| {
            let lacks_entry = |later: &Campaign| {
                later.position.term > position.term && later.position.entry != position.entry
            };
            let older_log = Position {
                term: u8::MAX,
                entry: position.entry - 1,
            };
            !self.iter_leaders().any(lacks_entry)
                && !self.is_quorum(|replica| replica.can_vote(older_log))
        })
    }
}

impl PartialModel {
    /// Returns the number of states, or the shortest counterexample.
    ///
    /// # Panics
    ///
    /// If the rule is safe only because no replica recovers without a silent one.
    pub fn check(self, thread_count: usize) -> Result<usize, Counterexample> {
        let checker = (self.checker().threads(thread_count))
            .finish_when(stateright::HasDiscoveries::AnyFailures);
        let checker = checker.spawn_bfs().join();
        for property in [ONE_LEADER_PER_TERM, COMMITS_SURVIVE, COMMITS_ARE_RESTORED] {
            if let Some(path) = checker.discovery(property) {
                return Err((property, path.into_actions()));
            }
        }
        checker.assert_properties();
        Ok(checker.unique_state_count())
    }

    fn get_evidence_rule(&self) -> EvidenceRule {
        let mut rule = EvidenceRule::new(MEMBERSHIP, self.replica_count.into());
        rule.required_disk_count -= usize::from(self.replica_count == 4);
        rule.required_disk_count -= usize::from(self.rule == PartialRule::FewerDisks);
        rule.max_old_disk_count -= usize::from(self.rule == PartialRule::SmallerMinority);
        rule
    }

    fn list_actions(&self, state: &State, replica: &Replica) -> Vec<Action> {
        let mut actions = Vec::new();
        if state.campaigns.len() < self.max_campaigns.into() {
            let terms = replica.position.term + 1..=self.max_term;
            actions.extend(terms.map(|term| Action::Campaign { term }));
        }
        for (campaign, Campaign { is_elected, .. }) in (0..).zip(&state.campaigns) {
            actions.push(match is_elected {
                true => Action::Replicate { campaign },
                false => Action::Vote { campaign },
            });
        }
        let has_fence_entry =
            |leader: &Campaign| leader.is_committed && leader.position.entry == replica.fence_entry;
        if replica.position.entry < replica.fence_entry && state.iter_leaders().any(has_fence_entry)
        {
            actions.push(Action::CatchUp);
        }
        if state.restart_count < self.max_restarts {
            for (keeps_term, keeps_entry) in [(true, true), (true, false), (false, false)] {
                actions.push(Action::Restart {
                    keeps_term,
                    keeps_entry,
                });
            }
        }
        for asker in &state.replicas {
            let Some(term @ 1..) = asker.min_term else {
                continue;
            };
            if replica.position.term < term {
                actions.push(Action::RaiseTerm { term });
            } else if asker.has_aged_reports && replica.needs_aged_report() {
                actions.push(Action::Report);
            }
        }
        if let Some(min_term) = replica.min_term {
            let can_report = |reporter: &Replica| {
                reporter.position.term >= min_term
                    || replica.has_aged_reports && reporter.aged_report.is_some()
            };
            let candidates = (state.replicas.iter().rev()).fold(0, |mask, reporter| {
                mask << 1 | u8::from(can_report(reporter))
            });
            let min_count = self.get_evidence_rule().required_disk_count as u32;
            // Of equal replicas, the first ones report.
            let repeats = (state.replicas.array_windows().rev())
                .fold(0, |mask, [a, b]| (mask | u8::from(a == b)) << 1);
            let is_choice = |mask: &u8| {
                mask & !candidates == 0
                    && mask.count_ones() >= min_count
                    && mask & repeats & !(mask << 1) == 0
            };
            for reporters in (1..=candidates).filter(is_choice) {
                actions.extend([false, true].map(|is_after_reboot| Action::TakeBound {
                    reporters,
                    is_after_reboot,
                }));
            }
        }
        actions
    }

    fn restart(&self, state: &mut State, index: usize, kept: Position) -> Option<()> {
        let asker = state.replicas.iter().find(|asker| asker.has_aged_reports);
        let min_term = asker
            .and_then(|asker| asker.min_term)
            .filter(|&term| term > 0);
        let replica = &mut state.replicas[index];
        if min_term.is_some_and(|term| replica.position.term >= term) {
            replica.aged_report.get_or_insert(replica.get_report());
        }
        replica.is_damaged |=
            kept != replica.position || replica.position.entry < replica.fence_entry;
        (replica.position, replica.fence_entry) = (kept, 0);
        (replica.min_term, replica.campaign) = (Some(0), None);
        replica.has_aged_reports = self.has_aged_reports && state.restart_count == 0;
        if let Some(report) = &mut replica.aged_report {
            report.has_run_ended = true;
        }
        for support in replica.support.iter_mut().filter(|s| **s == Support::Vote) {
            *support = Support::UnconfirmableVote;
        }
        state.restart_count += 1;
        let damaged_count = state.replicas.iter().filter(|r| r.is_damaged).count();
        (2 * damaged_count < state.replicas.len()).then_some(())
    }

    fn replicate(state: &mut State, index: usize, campaign_index: u8) -> Option<()> {
        let replica = &mut state.replicas[index];
        let leader = &mut state.campaigns[usize::from(campaign_index)].position;
        (replica.min_term.is_none() && leader.term >= replica.position.term).then_some(())?;
        if replica.campaign == Some(campaign_index) && leader.entry == 0 {
            leader.entry = leader.term;
        }
        replica.advance_term(leader.term);
        replica.campaign = replica.campaign.filter(|&own| own == campaign_index);
        if leader.entry != 0 {
            replica.position.entry = leader.entry;
        }
        if leader.entry == leader.term {
            replica.support[usize::from(campaign_index)] = Support::Acknowledgement;
        }
        Some(())
    }

    fn take_bound(
        &self,
        state: &mut State,
        index: usize,
        reporters: u8,
        is_after_reboot: bool,
    ) -> Option<()> {
        let min_term = state.replicas[index].min_term?;
        let has_aged_reports = state.replicas[index].has_aged_reports && min_term > 0;
        let (mut first, mut second) = (RunReports::new(), RunReports::new());
        for (voter, reporter) in (0..).zip(&state.replicas) {
            if reporters >> voter & 1 == 0 {
                continue;
            }
            let present = reporter.get_report();
            let earlier = (reporter.aged_report.filter(|_| has_aged_reports)).unwrap_or(present);
            let later = match self.rule {
                PartialRule::IgnoreRuns => earlier,
                _ => present,
            };
            first.insert(voter, earlier.to_run_report(is_after_reboot));
            second.insert(voter, later.to_run_report(is_after_reboot));
        }
        let bound = (self.get_evidence_rule()).find_bound(min_term.into(), &first, &second)?;
        let (replica, term) = (&mut state.replicas[index], bound.term as u8);
        if min_term == 0 && self.rule != PartialRule::SingleBound {
            let min_term = (term + u8::from(self.rule != PartialRule::SameTerm)).max(1);
            replica.min_term = Some(min_term);
            return (min_term <= self.max_term).then_some(());
        }
        replica.advance_term(term);
        replica.fence_entry = bound.last_log?.term as u8;
        (replica.min_term, replica.has_aged_reports) = (None, false);
        Some(())
    }
}

impl Model for PartialModel {
    type State = State;
    type Action = (u8, Action);

    fn init_states(&self) -> Vec<State> {
        let mut state = State {
            replicas: std::iter::repeat_n(Replica::default(), self.replica_count.into()).collect(),
            campaigns: ArrayVec::new(),
            restart_count: 0,
        };
        if self.has_first_leader {
            let position = Position { term: 1, entry: 1 };
            state.campaigns.push(Campaign {
                position,
                is_elected: true,
                is_committed: false,
            });
            state
                .replicas
                .iter_mut()
                .for_each(|replica| replica.advance_term(1));
            state.replicas[0].campaign = Some(0);
            Self::replicate(&mut state, 0, 0);
        }
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Self::Action>) {
        for (index, replica) in state.replicas.iter().enumerate() {
            if !state.replicas[..index].contains(replica) {
                let own_actions = self.list_actions(state, replica).into_iter();
                actions.extend(own_actions.map(|action| (index as u8, action)));
            }
        }
    }

    fn next_state(&self, previous: &State, (index, action): Self::Action) -> Option<State> {
        let (mut state, index) = (previous.clone(), usize::from(index));
        let replica = &mut state.replicas[index];
        match action {
            Action::Campaign { term } => {
                let position = Position {
                    term,
                    ..replica.position
                };
                replica.can_vote(position).then_some(())?;
                replica.position = position;
                replica.campaign = Some(state.campaigns.len() as u8);
                replica.support[state.campaigns.len()] = Support::Vote;
                state.campaigns.push(Campaign {
                    position,
                    is_elected: false,
                    is_committed: false,
                });
            }
            Action::Vote { campaign } => {
                let candidate = state.campaigns[usize::from(campaign)].position;
                // A campaign asks each voter once.
                let is_asked = replica.support[usize::from(campaign)] == Support::None;
                (is_asked && replica.can_vote(candidate)).then_some(())?;
                replica.advance_term(candidate.term);
                replica.support[usize::from(campaign)] = Support::Vote;
            }
            Action::Replicate { campaign } => Self::replicate(&mut state, index, campaign)?,
            Action::Restart {
                keeps_term,
                keeps_entry,
            } => {
                let kept = Position {
                    term: replica.position.term * u8::from(keeps_term),
                    entry: replica.position.entry * u8::from(keeps_entry),
                };
                self.restart(&mut state, index, kept)?;
            }
            Action::CatchUp => replica.position.entry = replica.fence_entry,
            Action::RaiseTerm { term } => replica.advance_term(term),
            Action::Report => replica.aged_report = Some(replica.get_report()),
            Action::TakeBound {
                reporters,
                is_after_reboot,
            } => {
                self.take_bound(&mut state, index, reporters, is_after_reboot)?;
            }
        }
        state.settle(self.rule);
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(ONE_LEADER_PER_TERM, |_, state| {
                state.has_one_leader_per_term()
            }),
            Property::<Self>::always(COMMITS_SURVIVE, |_, state| state.do_commits_survive()),
            Property::<Self>::always(COMMITS_ARE_RESTORED, |model, state| {
                // The other weaker rules must show an actual loss.
                !matches!(
                    model.rule,
                    PartialRule::Production | PartialRule::IgnoreRuns
                ) || state.are_commits_restored()
            }),
            Property::<Self>::sometimes(CAN_RECOVER, |model, state| {
                let mut replicas = state.replicas.iter();
                state.restart_count == model.max_restarts
                    && replicas.clone().all(|replica| replica.min_term.is_none())
                    && replicas
                        .any(|replica| replica.position.term == u8::from(model.has_first_leader))
            }),
        ]
    }
}
