//! Scripted runs whose checks hold only while no thread stalls, and so need a simulated clock.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::{Duration, Instant};

use tidegate_core::Command;
use tidegate_core::command::{Operation, Upsert, Write};
use tidegate_log::{ClusterSecret, LogConfig, LogFaults, LogStatus, ReplicaId};

use crate::RECOVERY_TIMEOUT;
use crate::cluster::{Cluster, Nodes, get_host_name};
use crate::history::{COLLECTION, History};
use crate::workload::start_workload;

/// Several election timeouts.
const OBSERVATION_PERIOD: Duration = Duration::from_secs(4);
/// Well within the lease, so only the comparison with its peers reveals a slow leader.
const SLOW_LINK_DELAY: Duration = Duration::from_millis(60);
/// With this delay, a reply arrives only when the default lease has ended.
const VERY_SLOW_LINK_DELAY: Duration = Duration::from_millis(500);
const VERY_SLOW_WRITE_TIMEOUT: Duration = Duration::from_secs(10);
const MISSED_WRITE_COUNT: usize = 18;
const PAUSE_DURATION: Duration = Duration::from_millis(300);
const PAUSE_INTERVAL: Duration = Duration::from_millis(1700);
const PAUSE_COUNT: usize = 9;
/// Longer than the shortest ping timeout, as under a CPU quota, and shorter than a failover.
const STALL_DURATION: Duration = Duration::from_millis(70);

/// A fault, and the expected reaction to it.
#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Scenario {
    /// A minority that does not hear the leader cannot depose it.
    PartitionedMinority,
    /// A leader on a slow link hands over, and its successor stays.
    SlowLeader,
    /// The leader stays when all links are slow.
    SlowLinks,
    /// Each leader in turn pauses under load, and most are replaced during their pause.
    PausedLeaders,
    /// The leader stays under load while all replicas have short, frequent stalls.
    FrequentStalls,
    /// A write through each replica commits at round trips of 1 s.
    VerySlowLinks,
    /// A follower gets most of the entries that it has missed from its zone, not from the leader.
    ReturningFollower,
    /// A minority continues after a forced recovery, and the other replicas stop when they return.
    LostMajority,
}

/// Runs `scenario` on the new `cluster`, beside the workload.
pub fn run_scenario(cluster: &mut Cluster, scenario: Scenario) -> turmoil::Result {
    let nodes = cluster.nodes.clone();
    let replicas = 0..nodes.get_count();
    (cluster.simulation).set_max_message_latency(Duration::from_millis(1));
    for replica in replicas.clone() {
        nodes.get_machine(replica).borrow_mut().configure = Some(|config| {
            config.member.zone = "one".into();
            config.retention_bytes = LogConfig::DEFAULT_RETENTION_BYTES;
            config.cluster_secret = Some(ClusterSecret::new("0123456789abcdef").expect("16 bytes"));
        });
    }
    let history = Rc::new(RefCell::new(History::default()));
    let workload = start_workload(cluster, history.clone(), nodes.get_count());
    cluster.run_until("founding", RECOVERY_TIMEOUT, |nodes| {
        workload.has_started() && nodes.are_all_voting()
    })?;
    let leader = get_status(&nodes, 0).leader.ok_or("there is no leader")?;
    let followers = Vec::from_iter(replicas.clone().filter(|&replica| replica != leader));
    let delay_messages = |replica, delay| {
        nodes
            .get_machine(replica)
            .borrow_mut()
            .log_faults
            .peer_delay = delay
    };
    match scenario {
        Scenario::PartitionedMinority => {
            for &replica in &followers[..followers.len() / 2] {
                let faults = &mut nodes.get_machine(replica).borrow_mut().log_faults;
                (faults.blocked_inbound, faults.blocked_outbound) =
                    ([leader].into(), [leader].into());
            }
            check_term_is_stable(cluster, leader, &history)?;
            let node = nodes.get_node(followers[0]).expect("the follower runs");
            if node.log.is_cut_off() {
                return Err("a follower that reaches the other followers is cut off".into());
            }
            // A term that the minority raised without pre-votes reaches the leader only now.
            let term = get_status(&nodes, leader).term;
            for replica in replicas {
                nodes.get_machine(replica).borrow_mut().log_faults = LogFaults::default();
            }
            cluster.run_for(OBSERVATION_PERIOD)?;
            match get_status(&nodes, leader).term {
                actual if actual == term => Ok(()),
                actual => Err(format!("healing raised the term from {term} to {actual}").into()),
            }
        }
        Scenario::SlowLeader => {
            delay_messages(leader, SLOW_LINK_DELAY);
            cluster.run_until("the handover", RECOVERY_TIMEOUT, |nodes| {
                let current = get_status(nodes, followers[0]).leader;
                current.is_some_and(|current| current != leader)
            })?;
            check_term_is_stable(cluster, followers[0], &history)
        }
        Scenario::SlowLinks => {
            replicas.for_each(|replica| delay_messages(replica, SLOW_LINK_DELAY));
            check_term_is_stable(cluster, leader, &history)
        }
        Scenario::PausedLeaders => {
            workload.stop();
            start_write_load(&nodes, leader);
            let mut failover_count = 0;
            for _ in 0..PAUSE_COUNT {
                cluster.run_for(PAUSE_INTERVAL)?;
                let paused = get_status(&nodes, 0).leader.ok_or("there is no leader")?;
                pause_replica(cluster, paused, PAUSE_DURATION)?;
                let successor = get_status(&nodes, (paused + 1) % nodes.get_count()).leader;
                failover_count += usize::from(successor.is_some_and(|leader| leader != paused));
            }
            // A slow flush just before a pause lowers the write rate, which lengthens the timeout.
            if 2 * failover_count <= PAUSE_COUNT {
                return Err(
                    format!("{PAUSE_COUNT} pauses caused {failover_count} failovers").into(),
                );
            }
            Ok(())
        }
        Scenario::FrequentStalls => {
            workload.stop();
            // The ping timeout of an idle cluster exceeds the stalls.
            stall_replicas(cluster)?;
            start_write_load(&nodes, leader);
            let expected = get_status(&nodes, leader).term;
            stall_replicas(cluster)?;
            match get_status(&nodes, leader).term {
                actual if actual == expected => Ok(()),
                actual => Err(format!("the term rose from {expected} to {actual}").into()),
            }
        }
        Scenario::VerySlowLinks => {
            workload.stop();
            (replicas.clone()).for_each(|replica| delay_messages(replica, VERY_SLOW_LINK_DELAY));
            cluster.run_for(VERY_SLOW_WRITE_TIMEOUT)?;
            replicas
                .into_iter()
                .try_for_each(|replica| check_write_commits(cluster, replica))
        }
        Scenario::LostMajority => {
            workload.stop();
            crate::lost_majority::run_scenario(cluster)
        }
        Scenario::ReturningFollower => {
            workload.stop();
            check_follower_pulls_from_zone(cluster, leader, followers[0])
        }
    }
}

fn get_status(nodes: &Nodes, replica: ReplicaId) -> LogStatus {
    let node = nodes.get_node(replica).expect("the replica runs");
    node.log.get_status()
}

/// Sends 3,000 writes a second through `replica`, at which followers use their shortest ping timeout.
fn start_write_load(nodes: &Nodes, replica: ReplicaId) {
    let node = nodes.get_node(replica).expect("the replica runs");
    let log = node.log.clone();
    node.start_task(async move {
        let mut interval = tokio::time::interval(Duration::from_millis(1));
        loop {
            interval.tick().await;
            for id in ["a", "b", "c"] {
                let command = encode_write(&[id.into()]).into();
                tokio::spawn(log.propose(command, Instant::now() + RECOVERY_TIMEOUT));
            }
        }
    });
}

/// Holds all messages to and from `replica`, which its peers cannot tell from a pause.
fn set_is_paused(nodes: &Nodes, replica: ReplicaId, is_paused: bool) {
    let peers = BTreeSet::from_iter((0..nodes.get_count()).filter(|_| is_paused));
    let faults = &mut nodes.get_machine(replica).borrow_mut().log_faults;
    (faults.blocked_inbound, faults.blocked_outbound) = (peers.clone(), peers);
}

fn pause_replica(cluster: &mut Cluster, replica: ReplicaId, duration: Duration) -> turmoil::Result {
    set_is_paused(&cluster.nodes, replica, true);
    cluster.run_for(duration)?;
    set_is_paused(&cluster.nodes, replica, false);
    Ok(())
}

/// Stalls each replica in turn for [`STALL_DURATION`], until [`OBSERVATION_PERIOD`] has passed.
fn stall_replicas(cluster: &mut Cluster) -> turmoil::Result {
    let end = cluster.simulation.elapsed() + OBSERVATION_PERIOD;
    while cluster.simulation.elapsed() < end {
        for replica in 0..cluster.nodes.get_count() {
            pause_replica(cluster, replica, STALL_DURATION)?;
        }
    }
    Ok(())
}

/// Fails unless `observer` keeps its term for [`OBSERVATION_PERIOD`], while writes commit in each second.
fn check_term_is_stable(
    cluster: &mut Cluster,
    observer: ReplicaId,
    history: &RefCell<History>,
) -> turmoil::Result {
    let expected = get_status(&cluster.nodes, observer).term;
    for _ in 0..OBSERVATION_PERIOD.as_secs() {
        let write_count = history.borrow().count_acknowledged_writes();
        cluster.run_for(Duration::from_secs(1))?;
        let actual = get_status(&cluster.nodes, observer).term;
        if actual != expected {
            return Err(format!("the term rose from {expected} to {actual}").into());
        }
        if history.borrow().count_acknowledged_writes() == write_count {
            return Err("no write has committed for 1 s".into());
        }
    }
    Ok(())
}

/// Fails unless one attempt of a write through `replica` commits within [`VERY_SLOW_WRITE_TIMEOUT`].
fn check_write_commits(cluster: &mut Cluster, replica: ReplicaId) -> turmoil::Result {
    let node = cluster.nodes.get_node(replica).expect("the replica runs");
    let is_committed = Rc::new(Cell::new(false));
    let (log, is_acknowledged) = (node.log.clone(), is_committed.clone());
    node.start_task(async move {
        let deadline = Instant::now() + VERY_SLOW_WRITE_TIMEOUT;
        let command = encode_write(&[replica.to_string()]);
        is_acknowledged.set(log.propose(command.into(), deadline).await.is_ok());
    });
    cluster.run_until("a write", VERY_SLOW_WRITE_TIMEOUT, |_| is_committed.get())
}

fn check_follower_pulls_from_zone(
    cluster: &mut Cluster,
    leader: ReplicaId,
    follower: ReplicaId,
) -> turmoil::Result {
    let nodes = cluster.nodes.clone();
    let get_machine = || nodes.get_machine(follower).borrow_mut();
    // The follower is a slow relay of the first write, and then stops.
    get_machine().log_faults.log_delivery_delay = Duration::from_secs(3600);
    cluster.run_for(Duration::from_secs(1))?;
    let node = cluster.nodes.get_node(leader).expect("the leader runs");
    let mut missed_bytes = 0;
    for round in 0..MISSED_WRITE_COUNT {
        let (log, command) = (node.log.clone(), encode_large_write(round));
        missed_bytes += command.len() as u64;
        node.start_task(async move {
            let deadline = Instant::now() + RECOVERY_TIMEOUT;
            log.propose(command.into(), deadline)
                .await
                .expect("the write commits");
        });
        cluster.run_until("a large write", RECOVERY_TIMEOUT, |_| {
            node.has_row(&format_large_id(round, 0))
        })?;
        if round == 0 {
            cluster.simulation.crash(get_host_name(follower));
            let mut machine = get_machine();
            (machine.node, machine.log_faults) = (None, LogFaults::default());
        }
    }
    let initial_bytes = node.log.get_status().sent_bytes;
    cluster.simulation.bounce(get_host_name(follower));
    cluster.run_until("the catch-up", RECOVERY_TIMEOUT, |nodes| {
        nodes.are_all_voting() && nodes.get_common_snapshot().is_some()
    })?;
    let sent_bytes = node.log.get_status().sent_bytes - initial_bytes;
    if sent_bytes >= missed_bytes / 2 {
        return Err(format!("the leader sent {sent_bytes} of {missed_bytes} missed bytes").into());
    }
    Ok(())
}

fn format_large_id(round: usize, row: usize) -> String {
    format!("{round}-{row:0240}")
}

/// Returns a write of about 500 KB.
fn encode_large_write(round: usize) -> Vec<u8> {
    encode_write(&Vec::from_iter(
        (0..2000).map(|row| format_large_id(round, row)),
    ))
}

pub fn encode_write(ids: &[String]) -> Vec<u8> {
    let command = Command {
        request_id: None,
        collection: COLLECTION,
        operation: Operation::from_write(Write {
            upserts: ids.iter().map(|id| Upsert::new(id, &[0.0], "{}")).collect(),
            ..Write::default()
        }),
    };
    command.encode()
}
