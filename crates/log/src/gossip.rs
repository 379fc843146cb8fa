//! Spreads node reports on control messages, at no cost in messages.
//!
//! Every node attaches its own report. The leader, which exchanges heartbeats with all, attaches
//! everyone's. Reports carry an age instead of a time, so clocks need not agree.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use crate::config::ReplicaId;
use crate::host::read_boot_time;
use crate::space::Resource;
use crate::status::{NodeReport, PeerReport};
use crate::view::{ClusterView, is_quorum};

/// A member with no younger report is presumed to be down.
pub(crate) const MAX_LIVE_REPORT_AGE: Duration = Duration::from_secs(2);

/// A report on the wire.
#[derive(Serialize, Deserialize)]
pub(crate) struct GossipItem {
    replica: ReplicaId,
    /// Whether the node is admitted, which a standby can be too.
    is_voter: bool,
    next_index: Option<u64>,
    pub(crate) report: NodeReport,
    age: Duration,
}

#[derive(Clone, Copy, Default)]
struct StoredReport {
    is_voter: bool,
    /// The first entry that the node lacks; `None` while it cannot take entries.
    next_index: Option<u64>,
    report: NodeReport,
    /// On the local boot clock.
    sent_at: Duration,
    /// From a peer's last report that had a `next_index`.
    position: Option<MemberPosition>,
}

/// How far the log of another member reached.
#[derive(Clone, Copy)]
pub(crate) struct MemberPosition {
    /// The first entry that the member lacked.
    pub(crate) next_index: u64,
    /// Whether it needed a checkpoint, and has not come within the log retention since.
    pub(crate) is_in_transfer: bool,
    /// On the local boot clock.
    reported_at: Duration,
    /// The sum of its earlier silences in this transfer, so that a crash loop cannot hold the log forever.
    silent_time: Duration,
}

impl MemberPosition {
    fn new(next_index: u64, reported_at: Duration, previous: Option<Self>) -> Self {
        let transfer = previous.filter(|previous| previous.is_in_transfer);
        Self {
            next_index,
            is_in_transfer: transfer.is_some(),
            reported_at,
            silent_time: transfer.map_or(Duration::ZERO, |previous| {
                previous.sum_silences(reported_at)
            }),
        }
    }

    fn sum_silences(self, now: Duration) -> Duration {
        self.silent_time + now.saturating_sub(self.reported_at + MAX_LIVE_REPORT_AGE)
    }

    pub(crate) fn is_live(self) -> bool {
        read_boot_time() < self.reported_at + MAX_LIVE_REPORT_AGE
    }

    pub(crate) fn may_resume_transfer(self, max_silence: Duration) -> bool {
        self.is_in_transfer && self.sum_silences(read_boot_time()) < max_silence
    }
}

pub(crate) struct Gossip {
    replica: ReplicaId,
    view: watch::Receiver<ClusterView>,
    reports: Mutex<BTreeMap<ReplicaId, StoredReport>>,
    is_indexing_overloaded: AtomicBool,
    /// Whether the voters without a space alarm would be a quorum but for those with one.
    is_space_low: AtomicBool,
}

impl Gossip {
    pub(crate) fn new(replica: ReplicaId, view: watch::Receiver<ClusterView>) -> Self {
        Self {
            replica,
            view,
            reports: Mutex::new(BTreeMap::from([(replica, StoredReport::default())])),
            is_indexing_overloaded: AtomicBool::new(false),
            is_space_low: AtomicBool::new(false),
        }
    }

    pub(crate) fn set_local_report(&self, report: NodeReport) {
        self.reports.lock().entry(self.replica).or_default().report = report;
        let is_space_low = self.find_space_alarm().is_some() && !self.has_quorum_with_space();
        self.is_space_low.store(is_space_low, Ordering::Relaxed);
        self.update_overload();
    }

    pub(crate) fn set_is_voter(&self, is_voter: bool) {
        self.reports
            .lock()
            .entry(self.replica)
            .or_default()
            .is_voter = is_voter;
    }

    pub(crate) fn set_next_index(&self, next_index: Option<u64>) {
        self.reports
            .lock()
            .entry(self.replica)
            .or_default()
            .next_index = next_index;
    }

    /// Returns the last known positions of the other members that have space for more entries.
    pub(crate) fn list_member_positions(&self) -> Vec<(ReplicaId, MemberPosition)> {
        let reports = self.reports.lock().clone();
        let has_local_alarm = reports[&self.replica].report.space_alarm.is_some();
        let view = self.view.borrow();
        reports
            .into_iter()
            .filter(|(replica, _)| view.get_member(*replica).is_some())
            .filter(|(_, stored)| stored.report.space_alarm.is_none() || has_local_alarm)
            .filter_map(|(replica, stored)| Some((replica, stored.position?)))
            .collect()
    }

    pub(crate) fn set_is_in_transfer(&self, replica: ReplicaId, is_in_transfer: bool) {
        if let Some(position) = &mut self.reports.lock().entry(replica).or_default().position {
            position.is_in_transfer = is_in_transfer;
        }
    }

    /// Returns the first entry that a live member lacks, or one in a state transfer that has been
    /// silent for less than `max_silence` in total.
    pub(crate) fn find_first_needed_index(&self, max_silence: Duration) -> Option<u64> {
        self.list_member_positions()
            .into_iter()
            .filter(|(_, position)| position.is_live() || position.may_resume_transfer(max_silence))
            .map(|(_, position)| position.next_index)
            .min()
    }

    /// Returns whether `replica` is up, has space and runs its log.
    pub(crate) fn is_accepting_entries(&self, replica: ReplicaId) -> bool {
        self.find_live_item(replica)
            .is_some_and(|item| item.next_index.is_some() && item.report.space_alarm.is_none())
    }

    /// Returns whether `replica` is up and runs its log.
    pub(crate) fn is_running_log(&self, replica: ReplicaId) -> bool {
        self.find_live_item(replica)
            .is_some_and(|item| item.next_index.is_some())
    }

    /// Returns whether `replica` is up.
    pub(crate) fn is_reporting(&self, replica: ReplicaId) -> bool {
        self.find_live_item(replica).is_some()
    }

    fn find_live_item(&self, replica: ReplicaId) -> Option<GossipItem> {
        let item = self.collect_items(|other| other == replica).pop();
        item.filter(|item| item.age < MAX_LIVE_REPORT_AGE)
    }

    /// Returns the standbys that are up and admitted, serve reads and have space, the least lagging first.
    pub(crate) fn list_ready_standbys(&self) -> Vec<ReplicaId> {
        let mut items = self.collect_items(|_| true);
        let view = self.view.borrow();
        items.retain(|item| {
            view.is_standby(item.replica)
                && item.age < MAX_LIVE_REPORT_AGE
                && item.is_voter
                && item.report.is_ready
                && item.report.space_alarm.is_none()
        });
        items.sort_by_key(|item| item.report.lag_ms);
        items.into_iter().map(|item| item.replica).collect()
    }

    /// See [`is_indexing_overloaded`].
    pub(crate) fn is_indexing_overloaded(&self) -> bool {
        self.is_indexing_overloaded.load(Ordering::Relaxed)
    }

    pub(crate) fn get_local_report(&self) -> NodeReport {
        self.reports.lock()[&self.replica].report
    }

    /// Returns the live voters, each with its space alarm.
    pub(crate) fn list_space_alarms(&self) -> Vec<(ReplicaId, Option<Resource>)> {
        let items = self.collect_items(|_| true).into_iter();
        let view = self.view.borrow();
        items
            .filter(|item| item.age < MAX_LIVE_REPORT_AGE && view.is_voter(item.replica))
            .map(|item| (item.replica, item.report.space_alarm))
            .collect()
    }

    pub(crate) fn has_quorum_with_space(&self) -> bool {
        let alarms = self.list_space_alarms();
        let replicas = alarms
            .iter()
            .filter(|(_, alarm)| alarm.is_none())
            .map(|&(replica, _)| replica);
        is_quorum(&self.view.borrow().membership, &replicas.collect())
    }

    fn find_space_alarm(&self) -> Option<(ReplicaId, Resource)> {
        let mut alarms = self.list_space_alarms().into_iter();
        alarms.find_map(|(replica, alarm)| Some((replica, alarm?)))
    }

    /// Returns the alarm of a voter, if the voters without one are no quorum.
    pub(crate) fn find_blocking_space_alarm(&self) -> Option<(ReplicaId, Resource)> {
        let is_space_low = self.is_space_low.load(Ordering::Relaxed);
        is_space_low.then(|| self.find_space_alarm())?
    }

    pub(crate) fn get_peer_reports(&self) -> Vec<PeerReport> {
        let items = self.collect_items(|replica| replica != self.replica);
        let view = self.view.borrow();
        let convert = |item: GossipItem| {
            Some(PeerReport {
                member: view.get_member(item.replica)?.clone(),
                is_voter: item.is_voter && view.is_voter(item.replica),
                report: item.report,
                age: item.age,
            })
        };
        items.into_iter().filter_map(convert).collect()
    }

    /// Returns the other voters that are up and not recovering.
    pub(crate) fn list_live_voters(&self) -> Vec<ReplicaId> {
        let reports = self.get_peer_reports().into_iter();
        let live = reports.filter(|peer| peer.is_voter && peer.age < MAX_LIVE_REPORT_AGE);
        live.map(|peer| peer.member.replica).collect()
    }

    /// Returns the reports to attach to an outgoing message.
    pub(crate) fn export(&self) -> Vec<GossipItem> {
        let is_leader = self.view.borrow().leader == Some(self.replica);
        self.collect_items(|replica| is_leader || replica == self.replica)
    }

    /// Keeps those of `items` that are newer than the stored reports.
    pub(crate) fn import(&self, items: &[GossipItem]) {
        let now = read_boot_time();
        let mut reports = self.reports.lock();
        for item in items.iter().filter(|item| item.replica != self.replica) {
            let stored = reports.entry(item.replica).or_default();
            let sent_at = now.saturating_sub(item.age);
            if sent_at >= stored.sent_at {
                let position = item
                    .next_index
                    .map(|index| MemberPosition::new(index, sent_at, stored.position));
                *stored = StoredReport {
                    is_voter: item.is_voter,
                    next_index: item.next_index,
                    report: item.report,
                    sent_at,
                    position: position.or(stored.position),
                };
            }
        }
        drop(reports);
        self.update_overload();
    }

    fn collect_items(&self, is_included: impl Fn(ReplicaId) -> bool) -> Vec<GossipItem> {
        let now = read_boot_time();
        let reports = self.reports.lock();
        let included = reports.iter().filter(|(replica, _)| is_included(**replica));
        let items = included.map(|(&replica, stored)| GossipItem {
            replica,
            is_voter: stored.is_voter,
            next_index: stored.next_index,
            report: stored.report,
            age: match replica == self.replica {
                true => Duration::ZERO,
                false => now.saturating_sub(stored.sent_at),
            },
        });
        items.collect()
    }

    fn update_overload(&self) {
        let items = self.collect_items(|_| true);
        let view = self.view.borrow();
        let live_reports = items
            .iter()
            .filter(|item| item.age < MAX_LIVE_REPORT_AGE && view.is_voter(item.replica))
            .map(|item| item.report);
        let is_overloaded =
            is_indexing_overloaded(live_reports, view.membership.voter_ids().count());
        self.is_indexing_overloaded
            .store(is_overloaded, Ordering::Relaxed);
    }
}

/// Returns whether writes must wait for the indexes: those of half of the ready voters are behind, or
/// those of a majority of `voter_count`. A voter that is down or not ready takes no reads, so it cannot
/// replace a lagging one. See `journal/decisions/log/index-backpressure.md`.
fn is_indexing_overloaded(
    live_reports: impl Iterator<Item = NodeReport> + Clone,
    voter_count: usize,
) -> bool {
    let ready_count = live_reports
        .clone()
        .filter(|report| report.is_ready)
        .count();
    let behind = live_reports.filter(|report| report.is_index_behind);
    let ready_behind_count = behind.clone().filter(|report| report.is_ready).count();
    2 * ready_behind_count >= ready_count.max(1) || 2 * behind.count() > voter_count
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn writes_wait_for_half_of_the_ready_voters_or_a_majority_of_all() {
        // One character for each voter: current, behind, unready and behind, or down.
        for (states, expected) in [
            ("c", false),
            ("b", true),
            ("u", true),
            ("d", false),
            ("ccb", false),
            ("cbb", true),
            ("cuu", true),
            ("ccd", false),
            ("cbd", true),
            ("cud", false),
            ("cccccccbbbbb", false),
            ("ccccccbbbbbb", true),
            ("cccccbbbdddd", false),
            ("cccccbbuuudd", false),
            ("ccccbbbbdddd", true),
            ("ccccbbbddddd", false),
        ] {
            let live_states = states.chars().filter(|&state| state != 'd');
            let reports = live_states.map(|state| NodeReport {
                is_ready: state != 'u',
                is_index_behind: state != 'c',
                ..NodeReport::default()
            });
            let actual = is_indexing_overloaded(reports, states.len());
            assert_eq!(actual, expected, "{states}");
        }
    }

    #[test]
    fn the_silences_of_one_transfer_add_up() {
        let mut position = None;
        for (seconds, is_in_transfer, expected_seconds) in [
            (100, true, 0),
            (101, true, 0),
            (111, true, 8),
            (121, false, 16),
            (200, true, 0),
        ] {
            let current = MemberPosition::new(0, Duration::from_secs(seconds), position);
            assert_eq!(current.silent_time.as_secs(), expected_seconds);
            position = Some(MemberPosition {
                is_in_transfer,
                ..current
            });
        }
    }
}
