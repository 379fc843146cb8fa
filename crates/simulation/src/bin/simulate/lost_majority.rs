//! Loses a majority under load, and continues with the rest while further faults interrupt the command.
//!
//! The seed chooses the survivors, their lag, whether the others are down or only cut off, whether a
//! second group recovers too, and when the others return. A run fails unless in the end:
//!
//! - one group serves, with equal rows, and every other replica has stopped;
//! - it has every write through the reported timestamp, and every one that a survivor had applied;
//! - it refuses the token of each acknowledged write that it lacks.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::{Duration, Instant};

use rand::seq::SliceRandom;
use tidegate_core::{ClusterTerm, ErrorCode, Result, Timestamp};
use tidegate_log::{LogFaults, ReplicaId, ReplicatedLog};

use crate::RECOVERY_TIMEOUT;
use crate::cluster::{Cluster, Nodes, get_host_name};
use crate::faults::get_memory_directory;
use crate::scenarios::encode_write;

const WRITE_TIMEOUT: Duration = Duration::from_millis(500);
const MAX_ATTEMPT_COUNT: usize = 10;

type Group = BTreeSet<ReplicaId>;

struct AcknowledgedWrite {
    id: String,
    timestamp: Timestamp,
    term: ClusterTerm,
}

type Writes = Rc<RefCell<Vec<AcknowledgedWrite>>>;

/// The epoch that a command has begun, and the timestamp through which it has promised every write.
type Report = (u32, Timestamp);

/// Upserts new rows through `replica` until it crashes.
fn start_writer(nodes: &Nodes, replica: ReplicaId, writes: &Writes) {
    let Some(node) = nodes.get_node(replica) else {
        return;
    };
    let (log, writes) = (node.log.clone(), writes.clone());
    node.start_task(async move {
        loop {
            let id = format!("{:016x}", rand::random::<u64>());
            let command = encode_write(std::slice::from_ref(&id)).into();
            let result = log.propose(command, Instant::now() + WRITE_TIMEOUT).await;
            if let (Ok(timestamp), Some(term)) = (result, log.get_write_term()) {
                writes.borrow_mut().push(AcknowledgedWrite {
                    id,
                    timestamp,
                    term,
                });
            }
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    });
}

/// Crashes `replica`, and erases its flush record if `is_reboot`.
fn stop_replica(cluster: &mut Cluster, replica: ReplicaId, is_reboot: bool) -> turmoil::Result {
    cluster.simulation.crash(get_host_name(replica));
    let mut machine = cluster.nodes.get_machine(replica).borrow_mut();
    machine.node = None;
    if is_reboot {
        std::fs::remove_dir_all(get_memory_directory(&machine.directory))?;
    }
    Ok(())
}

fn restart_replica(cluster: &mut Cluster, replica: ReplicaId) -> turmoil::Result {
    stop_replica(cluster, replica, rand::random())?;
    cluster.simulation.bounce(get_host_name(replica));
    cluster.run_for(Duration::from_millis(10))
}

/// Blocks the links between `group` and `others`.
fn isolate_group(nodes: &Nodes, group: &Group, others: &Group) {
    for (side, peers) in [(group, others), (others, group)] {
        for &replica in side {
            let faults = &mut nodes.get_machine(replica).borrow_mut().log_faults;
            faults.blocked_inbound.extend(peers);
            faults.blocked_outbound.extend(peers);
        }
    }
}

fn remove_faults(cluster: &mut Cluster) {
    for replica in 0..cluster.nodes.get_count() {
        cluster.nodes.get_machine(replica).borrow_mut().log_faults = LogFaults::default();
        if cluster.nodes.get_node(replica).is_none() {
            cluster.simulation.bounce(get_host_name(replica));
        }
    }
}

/// Returns whether all of `group` vote, have a leader, and have applied the same rows.
fn is_serving(nodes: &Nodes, group: &Group) -> bool {
    let compute_digest = |&replica: &ReplicaId| {
        let node = nodes.get_node(replica)?;
        let status = node.log.get_status();
        (status.is_voter && status.leader.is_some())
            .then(|| node.store.pin_latest().compute_digest())
    };
    let digests = BTreeSet::from_iter(group.iter().map(compute_digest));
    digests.len() == 1 && !digests.contains(&None)
}

async fn run_command(log: ReplicatedLog, missing: Group) -> Result<Option<Report>> {
    let Some(plan) = log.plan_minority_recovery(missing).await? else {
        return Ok(None);
    };
    let kept_timestamp = plan.kept_timestamp;
    Ok(Some((log.recover_minority(plan).await?, kept_timestamp)))
}

/// Starts the command on a random replica of `group`. Returns its result, which a crash also ends.
fn start_command(nodes: &Nodes, group: &Group) -> Rc<RefCell<Option<Report>>> {
    let missing = &Group::from_iter(0..nodes.get_count()) - group;
    let coordinator = group.iter().nth(rand::random_range(0..group.len()));
    let node = coordinator.and_then(|&replica| nodes.get_node(replica));
    let (node, report) = (node.expect("the survivors run"), Rc::default());
    let (log, task_report): (_, Rc<RefCell<_>>) = (node.log.clone(), Rc::clone(&report));
    node.start_task(async move {
        let result = run_command(log, missing).await;
        *task_report.borrow_mut() = result.ok().flatten();
    });
    report
}

/// Repeats the command until `group` serves, or all replicas do. The first attempts are interrupted by a
/// crash or a second command, or if `can_heal` by the return of the others. Returns the last report.
fn recover_group(
    cluster: &mut Cluster,
    group: &Group,
    can_heal: bool,
) -> turmoil::Result<Option<Report>> {
    let nodes = cluster.nodes.clone();
    let interruption_count = rand::random_range(0..3);
    for attempt_index in 0..MAX_ATTEMPT_COUNT {
        let mut reports = vec![start_command(&nodes, group)];
        if attempt_index < interruption_count {
            // The plan waits for the silent members. The steps follow within about a second.
            let is_stepping = |nodes: &Nodes| {
                let has_recovery = |&replica: &ReplicaId| {
                    let directory = &nodes.get_machine(replica).borrow().directory;
                    directory.join("log/minority-recovery").exists()
                };
                group.iter().any(has_recovery) || Rc::strong_count(&reports[0]) == 1
            };
            if rand::random_bool(0.8) {
                cluster.run_until("the first step", RECOVERY_TIMEOUT, is_stepping)?;
            }
            cluster.run_for(Duration::from_millis(rand::random_range(0..500)))?;
            match rand::random_range(0..4) {
                0 => reports.push(start_command(&nodes, group)),
                1 if can_heal => remove_faults(cluster),
                _ => {
                    for &replica in group.iter().filter(|_| rand::random()) {
                        restart_replica(cluster, replica)?;
                    }
                }
            }
        }
        cluster.run_until("the command", 6 * RECOVERY_TIMEOUT, |_| {
            reports.iter().all(|report| Rc::strong_count(report) == 1)
        })?;
        cluster.run_for(Duration::from_secs(3))?;
        let has_leader = |&replica: &ReplicaId| {
            let node = nodes.get_node(replica);
            node.is_some_and(|node| node.log.get_leader().is_some())
        };
        if group.iter().all(has_leader) {
            return Ok(reports.iter().filter_map(|report| report.take()).max());
        }
    }
    Err(format!("{group:?} has no leader:\n{}", nodes.describe()).into())
}

/// Runs the scenario on a founded `cluster` of at least 5 replicas.
pub fn run_scenario(cluster: &mut Cluster) -> turmoil::Result {
    let (nodes, writes) = (cluster.nodes.clone(), Writes::default());
    let mut replicas = Vec::from_iter(0..nodes.get_count());
    let all = Group::from_iter(replicas.clone());
    replicas.shuffle(&mut rand::rng());
    let mut take_minority = || {
        let count = rand::random_range(1..=all.len() / 2);
        Group::from_iter(replicas.drain(..count))
    };
    let first = take_minority();
    let second = rand::random_bool(0.3).then(take_minority);
    let groups = Vec::from_iter([first.clone()].into_iter().chain(second));
    let survivors = Group::from_iter(groups.iter().flatten().copied());

    (cluster.simulation).set_max_message_latency(Duration::from_millis(30));
    all.iter()
        .for_each(|&replica| start_writer(&nodes, replica, &writes));
    cluster.run_for(Duration::from_secs(1))?;
    for &replica in &survivors {
        let faults = &mut nodes.get_machine(replica).borrow_mut().log_faults;
        faults.log_delivery_delay = Duration::from_millis(rand::random_range(0..500));
    }
    cluster.run_for(Duration::from_secs(1))?;
    for group in &groups {
        isolate_group(&nodes, group, &(&all - group));
    }
    if rand::random() {
        let is_reboot = rand::random();
        for &replica in &(&all - &survivors) {
            stop_replica(cluster, replica, is_reboot)?;
        }
    }
    cluster.run_for(Duration::from_secs(2))?;
    let list_applied_ids = |group: &Group| {
        let nodes = Vec::from_iter(group.iter().flat_map(|&replica| nodes.get_node(replica)));
        let mut ids = Vec::from_iter(writes.borrow().iter().map(|write| write.id.clone()));
        ids.retain(|id| nodes.iter().any(|node| node.has_row(id)));
        BTreeSet::from_iter(ids)
    };
    let mut outcomes = Vec::new();
    for group in &groups {
        let applied_ids = list_applied_ids(group);
        for &replica in group {
            if rand::random_bool(0.3) {
                restart_replica(cluster, replica)?;
            }
        }
        let report = recover_group(cluster, group, groups.len() == 1)?;
        group
            .iter()
            .for_each(|&replica| start_writer(&nodes, replica, &writes));
        outcomes.push((group, applied_ids, report));
    }
    cluster.run_for(Duration::from_secs(1))?;
    remove_faults(cluster);

    // All replicas serve if they returned before the command had begun.
    let find_serving_group = |nodes: &Nodes| {
        let is_stopped = |&replica: &ReplicaId| {
            let node = nodes.get_node(replica);
            node.is_some_and(|node| node.log.is_log_forked())
        };
        let mut candidates = groups.iter().chain([&all]);
        candidates.find(|&group| (&all - group).iter().all(is_stopped) && is_serving(nodes, group))
    };
    cluster.run_until("the stop of all but one group", RECOVERY_TIMEOUT, |nodes| {
        find_serving_group(nodes).is_some()
    })?;
    let serving = find_serving_group(&nodes).expect("it was awaited");
    let acknowledged_writes = writes.take();
    cluster.run_until("further writes", RECOVERY_TIMEOUT, |_| {
        writes.borrow().len() > 20
    })?;
    // A node refuses the token of an unknown epoch once a quorum has confirmed its own.
    let node = serving.first().and_then(|&replica| nodes.get_node(replica));
    let node = node.expect("the replica serves");
    for write in &acknowledged_writes {
        drop(node.log.check_token(write.term, write.timestamp));
    }
    cluster.run_for(Duration::from_secs(3))?;

    let outcome = outcomes.iter().find(|outcome| outcome.0 == serving);
    let epoch = node.log.get_write_term().map(|term| term.identity.epoch);
    for write in &acknowledged_writes {
        let is_promised = outcome.is_none_or(|(_, applied_ids, report)| {
            Some(write.term.identity.epoch) == epoch
                || applied_ids.contains(&write.id)
                || report.is_some_and(|(_, kept_timestamp)| {
                    write.term.identity.epoch == 0 && write.timestamp <= kept_timestamp
                })
        });
        let error = node.log.check_token(write.term, write.timestamp).err();
        let is_correct = match (node.has_row(&write.id), error.map(|error| error.code)) {
            (true, None) => true,
            // The lost majority may have committed it in a later term.
            (_, Some(ErrorCode::InvalidToken)) => !is_promised,
            _ => false,
        };
        if !is_correct {
            return Err(format!(
                "the write at {} in {:?} has is_promised {is_promised}, has_row {} and {:?}",
                write.timestamp,
                write.term,
                node.has_row(&write.id),
                node.log.check_token(write.term, write.timestamp)
            )
            .into());
        }
    }
    Ok(())
}
