//! A random schedule of crashes, lost and old disks, partitions, lag and clock jumps.

mod recovery;
mod silent_voters;

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io};

use rand::seq::IndexedRandom;
use tidegate_log::{LogFaults, ReplicaId};

use self::recovery::RecoveryCounts;
pub use self::recovery::get_damaged_canary_id;
use crate::cluster::{Cluster, Nodes, ZONE_COUNT, get_host_name};
use crate::{Arguments, RECOVERY_TIMEOUT};

/// Longer than an election timeout.
const ELECTION_WAIT: Duration = Duration::from_secs(2);

thread_local! {
    /// The replicas whose addition a node has acknowledged, which proves that it has committed.
    static ADDED_MEMBERS: RefCell<BTreeSet<ReplicaId>> = RefCell::default();
}

#[derive(Clone, Copy, Debug)]
enum Fault {
    /// Drops the process and its unflushed log.
    Crash,
    CrashAll,
    /// A crash that also erases the flush record.
    PowerOff,
    RestartAll,
    /// Copies the directory, for a later rollback.
    SaveDisk,
    RestartFromOldDisk,
    RestartFromEmptyDisk,
    /// Holds the messages between a random subset of the replicas and the rest.
    Partition,
    BlockInbound,
    BlockOutbound,
    DelayLog,
    DelayIndexing,
    MoveClock,
    FillDisk,
    HandOverLeadership,
    RemoveMember,
    AddMember,
    /// Exchanges one removable replica for another, which must have been removed.
    ReplaceMember,
    PowerOffAll,
    /// Powers every machine off, and starts a founder from its copy from before any membership change.
    StartAloneFromFirstDisk,
    StallDisk,
    /// Makes all round trips take 1 s, for long enough that the nodes lengthen their leases.
    SlowAllLinks,
    /// Powers every machine off, and runs `proceed-without` for one.
    ProceedWithout,
    /// Starts the stopped replicas, except one.
    RestartOthers,
    /// Powers off as many machines as the cluster must recover from without some of them.
    RecoverWithSilentVoters,
    /// Keeps a machine off, among otherwise healthy ones, until about the start of its replacement.
    LoseMachine,
    /// Changes a row in the checkpoint, such that no CRC shows it.
    DamageRows,
    /// Ends all faults except crashes and removals.
    Heal,
}

const FAULT_WEIGHTS: [(Fault, u32); 18] = [
    (Fault::Crash, 4),
    (Fault::CrashAll, 1),
    (Fault::PowerOff, 2),
    (Fault::RestartAll, 8),
    (Fault::SaveDisk, 4),
    (Fault::RestartFromOldDisk, 4),
    (Fault::RestartFromEmptyDisk, 3),
    (Fault::Partition, 3),
    (Fault::BlockInbound, 1),
    (Fault::BlockOutbound, 1),
    (Fault::DelayLog, 2),
    (Fault::DelayIndexing, 2),
    (Fault::MoveClock, 1),
    (Fault::FillDisk, 1),
    (Fault::HandOverLeadership, 2),
    (Fault::RemoveMember, 4),
    (Fault::AddMember, 4),
    (Fault::Heal, 8),
];

/// The further faults of `--earlier-memberships`.
const EARLIER_MEMBERSHIP_WEIGHTS: [(Fault, u32); 3] = [
    (Fault::ReplaceMember, 6),
    (Fault::PowerOffAll, 1),
    (Fault::StartAloneFromFirstDisk, 2),
];

/// Chooses and applies faults.
pub struct FaultInjector {
    weights: Vec<(Fault, u32)>,
    can_lose_all_disks: bool,
    /// The replicas below this number may be removed.
    removable_count: u32,
    founder_count: u32,
    standby_count: u32,
    /// The standbys that the leader has listed last.
    standbys: Vec<ReplicaId>,
    is_verbose: bool,
    /// Replicas that restarted from an old or empty disk and have not voted since, or have wrong rows.
    damaged: BTreeSet<ReplicaId>,
    /// Replicas that have had wrong rows since the last damage.
    suspects: BTreeSet<ReplicaId>,
    fault_count: usize,
    pub counts: RecoveryCounts,
}

impl FaultInjector {
    pub fn new(arguments: &Arguments) -> Self {
        let mut weights = FAULT_WEIGHTS.to_vec();
        if arguments.earlier_memberships {
            weights.extend(EARLIER_MEMBERSHIP_WEIGHTS);
        }
        if arguments.forced_recoveries {
            weights.extend([
                (Fault::ProceedWithout, 6),
                (Fault::StallDisk, 2),
                (Fault::SlowAllLinks, 1),
            ]);
        }
        if arguments.silent_voters {
            weights.extend([(Fault::PowerOffAll, 2), (Fault::RestartOthers, 12)]);
            // No replica recovers without a voter during a change of the voters.
            if arguments.removable_replicas == 0
                && arguments.founders.is_none()
                && arguments.standbys == 0
            {
                weights.push((Fault::RecoverWithSilentVoters, 4));
            }
        }
        if arguments.standbys > 0 {
            weights.extend([(Fault::LoseMachine, 8), (Fault::PowerOffAll, 1)]);
        }
        if arguments.damaged_rows {
            weights.push((Fault::DamageRows, 10));
        }
        Self {
            weights,
            can_lose_all_disks: arguments.lose_all_disks,
            removable_count: arguments.removable_replicas,
            founder_count: arguments.founders.unwrap_or(arguments.replicas),
            standby_count: arguments.standbys,
            standbys: Vec::from_iter(arguments.replicas - arguments.standbys..arguments.replicas),
            is_verbose: arguments.verbose,
            damaged: BTreeSet::new(),
            suspects: BTreeSet::new(),
            fault_count: 0,
            counts: RecoveryCounts::default(),
        }
    }

    pub fn get_fault_count(&self) -> usize {
        self.fault_count
    }

    pub fn inject_faults(&mut self, cluster: &mut Cluster, duration: Duration) -> turmoil::Result {
        for replica in 0..cluster.nodes.get_count() {
            self.apply_fault(cluster, Fault::SaveDisk, replica)?;
            let directory = &cluster.nodes.get_machine(replica).borrow().directory;
            replace_directory(&get_first_directory(directory), Some(directory))?;
        }
        for member in self.founder_count..cluster.nodes.get_count() {
            cluster.run_until("growth", RECOVERY_TIMEOUT, |nodes| {
                if rand::random_bool(0.1) {
                    change_membership(nodes, member, true);
                }
                nodes.is_voting(member)
            })?;
        }
        // A founder that has yet to receive its first entry has an empty disk too.
        let has_empty_log = |&replica: &ReplicaId| {
            let node = cluster.nodes.get_node(replica);
            node.is_some_and(|node| node.log.get_status().log_bytes == 0)
        };
        self.damaged
            .extend((0..self.founder_count).filter(has_empty_log));
        if self.can_lose_all_disks {
            // The faults could otherwise prevent every write, and the rollback would lose none.
            cluster.run_for(Duration::from_secs(1))?;
        }
        if let Some(&standby) = self.standbys.first() {
            self.require_replacement(cluster, standby)?;
        }
        let end = cluster.simulation.elapsed() + duration;
        while cluster.simulation.elapsed() < end {
            // Short gaps put one fault inside the recovery from another.
            let max_gap_ms = *[5, 100, 1200].choose(&mut rand::rng()).expect("not empty");
            cluster.run_for(Duration::from_millis(rand::random_range(1..max_gap_ms)))?;
            self.damaged
                .retain(|&replica| !cluster.nodes.is_voting(replica));
            self.replace_stopped_nodes(cluster)?;
            self.count_replacements(&cluster.nodes);
            let &(fault, _) = self
                .weights
                .choose_weighted(&mut rand::rng(), |entry| entry.1)?;
            let replica = cluster.nodes.choose_replica();
            let leader = cluster
                .nodes
                .get_node(replica)
                .and_then(|node| node.log.get_leader());
            let victim = leader.filter(|_| rand::random_bool(0.4)).unwrap_or(replica);
            if matches!(fault, Fault::StartAloneFromFirstDisk) {
                self.apply_fault(cluster, Fault::PowerOffAll, 0)?;
                self.apply_fault(cluster, fault, victim % self.founder_count)?;
                cluster.run_for(ELECTION_WAIT)?;
                self.apply_fault(cluster, Fault::RestartAll, 0)?;
            } else {
                self.apply_fault(cluster, fault, victim)?;
            }
            self.fault_count += 1;
        }
        if self.can_lose_all_disks {
            // The flush records would show the rollback, and the cluster would wait for an operator.
            self.apply_fault(cluster, Fault::PowerOffAll, 0)?;
            for replica in 0..cluster.nodes.get_count() {
                self.apply_fault(cluster, Fault::RestartFromOldDisk, replica)?;
            }
        }
        Ok(())
    }

    /// Powers off a voter in the zone of `standby`, and waits until it is a standby itself.
    fn require_replacement(
        &mut self,
        cluster: &mut Cluster,
        standby: ReplicaId,
    ) -> turmoil::Result {
        let voter_count = cluster.nodes.get_count() - self.standby_count;
        let voter = standby % ZONE_COUNT;
        if voter_count < ZONE_COUNT {
            return Ok(());
        }
        cluster.run_until(
            "the standbys' admission",
            RECOVERY_TIMEOUT,
            Nodes::are_all_voting,
        )?;
        self.apply_fault(cluster, Fault::PowerOff, voter)?;
        cluster.run_until("the replacement", RECOVERY_TIMEOUT, |nodes| {
            let node = nodes.get_node(standby);
            node.is_some_and(|node| node.log.get_status().learners.contains(&voter))
        })?;
        self.count_replacements(&cluster.nodes);
        Ok(())
    }

    fn count_replacements(&mut self, nodes: &Nodes) {
        let statuses = (0..nodes.get_count())
            .filter_map(|replica| Some((replica, nodes.get_node(replica)?.log.get_status())));
        for (replica, status) in statuses.filter(|_| self.standby_count > 0) {
            if status.leader == Some(replica) && status.learners.len() == self.standbys.len() {
                self.counts.replacement_count += usize::from(status.learners != self.standbys);
                self.standbys = status.learners;
            }
        }
    }

    pub fn remove_faults(&mut self, cluster: &mut Cluster) -> turmoil::Result {
        self.apply_fault(cluster, Fault::Heal, 0)?;
        self.apply_fault(cluster, Fault::RestartAll, 0)
    }

    /// Occasionally asks for the addition of a removable replica that does not vote, or of a learner
    /// whose uncommitted promotion the first faults have undone.
    pub fn restore_members(&self, nodes: &Nodes) {
        let is_learner = |&member: &ReplicaId| {
            let node = nodes.get_node(member);
            node.is_some_and(|node| node.log.get_status().learners.contains(&member))
        };
        let mut added_members = self.founder_count.max(self.removable_count)..nodes.get_count();
        if let Some(learner) = added_members.find(is_learner)
            && rand::random_bool(0.1)
            && !ADDED_MEMBERS.with_borrow(|members| members.contains(&learner))
        {
            change_membership(nodes, learner, true);
        }
        if let Some(member) = nodes.choose_replica().checked_rem(self.removable_count)
            && !nodes.is_voting_member(member)
            && rand::random_bool(0.1)
        {
            change_membership(nodes, member, true);
        }
    }

    fn apply_fault(
        &mut self,
        cluster: &mut Cluster,
        fault: Fault,
        replica: ReplicaId,
    ) -> turmoil::Result {
        if self.is_verbose {
            println!("{}", cluster.nodes.describe());
            println!(
                "{:?}: {fault:?} {replica}; damaged {:?}",
                cluster.simulation.elapsed(),
                self.damaged
            );
        }
        let nodes = cluster.nodes.clone();
        let (machine, replicas) = (nodes.get_machine(replica), 0..nodes.get_count());
        let directory = machine.borrow().directory.clone();
        let choose_subset =
            || -> BTreeSet<_> { replicas.clone().filter(|_| rand::random()).collect() };
        let delay = Duration::from_millis(rand::random_range(1..2000));
        match fault {
            Fault::Crash => crash_replica(cluster, replica),
            Fault::CrashAll => replicas.for_each(|replica| crash_replica(cluster, replica)),
            Fault::PowerOff => {
                crash_replica(cluster, replica);
                remove_directory(&get_memory_directory(&directory))?;
            }
            Fault::PowerOffAll => {
                for replica in replicas {
                    self.apply_fault(cluster, Fault::PowerOff, replica)?;
                }
            }
            Fault::RestartAll | Fault::RestartOthers => {
                let is_started =
                    |&other: &_| other != replica || matches!(fault, Fault::RestartAll);
                for name in replicas.filter(is_started).map(get_host_name) {
                    if !cluster.simulation.is_host_running(name.as_str()) {
                        cluster.simulation.bounce(name);
                    }
                }
            }
            // A later copy could hold every acknowledged write, and rolling back would lose none.
            Fault::SaveDisk
                if self.can_lose_all_disks && get_saved_directory(&directory).exists() => {}
            Fault::SaveDisk => {
                replace_directory(&get_saved_directory(&directory), Some(&directory))?
            }
            Fault::RestartFromOldDisk
            | Fault::RestartFromEmptyDisk
            | Fault::StartAloneFromFirstDisk => {
                let other_count = self
                    .damaged
                    .iter()
                    .filter(|&&other| other != replica)
                    .count();
                let min_voter_count = replicas
                    .len()
                    .saturating_sub((self.removable_count + self.standby_count) as usize);
                if self.can_lose_all_disks || 2 * (other_count + 1) < min_voter_count {
                    self.damaged.insert(replica);
                    crash_replica(cluster, replica);
                    let source = match fault {
                        Fault::RestartFromOldDisk => Some(get_saved_directory(&directory)),
                        Fault::StartAloneFromFirstDisk => Some(get_first_directory(&directory)),
                        _ => None,
                    };
                    replace_directory(&directory, source.as_deref())?;
                    cluster.simulation.bounce(get_host_name(replica));
                }
            }
            Fault::Partition => {
                let side = if rand::random() {
                    BTreeSet::from([replica])
                } else {
                    choose_subset()
                };
                for (&a, b) in side
                    .iter()
                    .flat_map(|a| replicas.clone().map(move |b| (a, b)))
                {
                    if !side.contains(&b) {
                        cluster.simulation.hold(get_host_name(a), get_host_name(b));
                    }
                }
            }
            Fault::BlockInbound => {
                machine.borrow_mut().log_faults.blocked_inbound = choose_subset()
            }
            Fault::BlockOutbound => {
                machine.borrow_mut().log_faults.blocked_outbound = choose_subset()
            }
            Fault::DelayLog => machine.borrow_mut().log_faults.log_delivery_delay = delay,
            Fault::DelayIndexing => machine.borrow_mut().indexing_delay = delay,
            Fault::MoveClock => {
                machine.borrow_mut().log_faults.clock_offset_ms =
                    rand::random_range(-60_000..60_000)
            }
            Fault::FillDisk => machine.borrow_mut().log_faults.is_disk_full = true,
            Fault::StallDisk => machine.borrow_mut().log_faults.is_disk_stalled = true,
            Fault::SlowAllLinks => {
                for replica in replicas {
                    nodes
                        .get_machine(replica)
                        .borrow_mut()
                        .log_faults
                        .peer_delay = Duration::from_millis(500);
                }
                cluster.run_for(Duration::from_millis(rand::random_range(4000..7000)))?;
            }
            Fault::ProceedWithout => self.proceed_without(cluster, replica)?,
            Fault::RecoverWithSilentVoters => self.recover_with_silent_voters(cluster)?,
            Fault::LoseMachine => {
                self.remove_faults(cluster)?;
                self.apply_fault(cluster, Fault::PowerOff, replica)?;
                cluster.run_for(Duration::from_millis(rand::random_range(2500..4500)))?;
            }
            Fault::DamageRows => self.damage_rows(cluster, replica)?,
            Fault::HandOverLeadership => {
                if let Some(node) = nodes.get_node(replica) {
                    let log = node.log.clone();
                    node.start_task(async move { log.hand_over_leadership().await });
                }
            }
            Fault::RemoveMember | Fault::AddMember => {
                if let Some(member) = replica.checked_rem(self.removable_count) {
                    change_membership(&nodes, member, matches!(fault, Fault::AddMember));
                }
            }
            Fault::ReplaceMember => {
                if let Some(member) = replica.checked_rem(self.removable_count)
                    && let Some(successor) = (0..self.removable_count)
                        .find(|&other| other != member && !nodes.is_voting_member(other))
                    && let Some(node) = nodes.get_node(nodes.choose_replica())
                {
                    let (log, url) = (
                        node.log.clone(),
                        nodes.list_urls().swap_remove(successor as usize),
                    );
                    node.start_task(async move { drop(log.replace_member(member, url).await) });
                }
            }
            Fault::Heal => {
                for a in replicas {
                    let mut machine = nodes.get_machine(a).borrow_mut();
                    (machine.log_faults, machine.indexing_delay) =
                        (LogFaults::default(), Duration::ZERO);
                    (0..a).for_each(|b| {
                        cluster
                            .simulation
                            .release(get_host_name(a), get_host_name(b))
                    });
                }
            }
        }
        Ok(())
    }
}

/// Sends the request through any replica. It may fail, or be interrupted by a later fault.
fn change_membership(nodes: &Nodes, member: ReplicaId, is_addition: bool) {
    let Some(node) = nodes.get_node(nodes.choose_replica()) else {
        return;
    };
    let (log, url) = (
        node.log.clone(),
        nodes.list_urls().swap_remove(member as usize),
    );
    node.start_task(async move {
        if !is_addition {
            drop(log.remove_member(member).await);
        } else if log.add_member(url).await.is_ok() {
            ADDED_MEMBERS.with_borrow_mut(|members| members.insert(member));
        }
    });
}

fn crash_replica(cluster: &mut Cluster, replica: ReplicaId) {
    cluster.simulation.crash(get_host_name(replica));
    cluster.nodes.get_machine(replica).borrow_mut().node = None;
}

/// Returns the shared memory of the machine whose disk is `directory`.
pub fn get_memory_directory(directory: &Path) -> PathBuf {
    directory.with_extension("memory")
}

fn remove_directory(directory: &Path) -> io::Result<()> {
    if directory.exists() {
        fs::remove_dir_all(directory)?;
    }
    Ok(())
}

fn get_first_directory(directory: &Path) -> PathBuf {
    directory.with_extension("first")
}

fn get_saved_directory(directory: &Path) -> PathBuf {
    directory.with_extension("saved")
}

/// Makes `destination` a copy of `source`, or an empty directory.
fn replace_directory(destination: &Path, source: Option<&Path>) -> io::Result<()> {
    remove_directory(destination)?;
    fs::create_dir(destination)?;
    for entry in source.map(fs::read_dir).transpose()?.into_iter().flatten() {
        let entry = entry?;
        let copy = destination.join(entry.file_name());
        match entry.file_type()?.is_dir() {
            true => replace_directory(&copy, Some(&entry.path()))?,
            false => drop(fs::copy(entry.path(), copy)?),
        }
    }
    Ok(())
}
