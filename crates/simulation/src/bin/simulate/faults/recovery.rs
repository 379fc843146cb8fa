//! Faults that need an operator, and the steps that the manual gives that operator.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::path::Path;
use std::rc::Rc;
use std::time::{Duration, Instant};
use std::{fmt, fs, io};

use tidegate_log::{ChecksumState, RecoveryCause, ReplicaId};
use tidegate_store::{Store, StoreOptions};

use super::{Fault, FaultInjector, crash_replica, replace_directory};
use crate::RECOVERY_TIMEOUT;
use crate::cluster::{Cluster, Nodes, get_host_name};
use crate::node::Node;
use crate::workload::{CANARY_ID, encode_canary_write};

/// XOR with this multiple of the generator polynomial changes no CRC-32, and keeps text ASCII.
const CRC_MASK: &str = "100000100110000010001110110110111";
/// After this time a refusal of `proceed-without` counts as final.
const COMMAND_TIMEOUT: Duration = Duration::from_secs(4);
/// Several comparisons of checksums.
const COMPARISON_TIME: Duration = Duration::from_secs(4);

/// How often a run has reached each state.
#[derive(Default)]
pub struct RecoveryCounts {
    pub(super) partial_recovery_count: usize,
    pub(super) replacement_count: usize,
    forced_recovery_count: usize,
    fork_count: usize,
    dispute_count: usize,
    rebuild_count: usize,
}

impl fmt::Display for RecoveryCounts {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{} partial recoveries, {} replacements, {} forced recoveries, {} forks, {} disputes, {} rebuilds",
            self.partial_recovery_count,
            self.replacement_count,
            self.forced_recovery_count,
            self.fork_count,
            self.dispute_count,
            self.rebuild_count
        )
    }
}

impl FaultInjector {
    /// Powers every machine off, and recovers without `missing`. No other disk is old or empty, so
    /// every acknowledged write and every token must survive.
    pub(super) fn proceed_without(
        &mut self,
        cluster: &mut Cluster,
        missing: ReplicaId,
    ) -> turmoil::Result {
        if self.damaged.iter().any(|&replica| replica != missing) {
            return Ok(());
        }
        self.apply_fault(cluster, Fault::PowerOffAll, 0)?;
        self.apply_fault(cluster, Fault::Heal, 0)?;
        let others =
            Vec::from_iter((0..cluster.nodes.get_count()).filter(|&other| other != missing));
        others
            .iter()
            .for_each(|&other| cluster.simulation.bounce(get_host_name(other)));
        cluster.run_for(Duration::from_millis(100))?;
        let node = cluster
            .nodes
            .get_node(others[rand::random_range(0..others.len())]);
        let node = node.ok_or("a node has not started")?;
        let (log, result) = (node.log.clone(), Rc::new(Cell::new(None)));
        let task_result = result.clone();
        node.start_task(async move {
            let deadline = Instant::now() + COMMAND_TIMEOUT;
            let mut is_accepted = false;
            while !is_accepted && Instant::now() < deadline {
                tokio::time::sleep(Duration::from_millis(200)).await;
                is_accepted = log.proceed_without(BTreeSet::from([missing])).await.is_ok();
            }
            task_result.set(Some(is_accepted));
        });
        drop(node);
        cluster.run_until("proceed-without", 2 * RECOVERY_TIMEOUT, |_| {
            result.get().is_some()
        })?;
        // It is refused if the others include a forked node, and are no quorum without that.
        match result.get() {
            Some(true) => self.counts.forced_recovery_count += 1,
            _ => self.apply_fault(cluster, Fault::RestartAll, 0)?,
        }
        let has_leader = |nodes: &Nodes, replica| {
            let leader = nodes
                .get_node(replica)
                .and_then(|node| node.log.get_leader());
            nodes.is_voting(replica) && leader.is_some()
        };
        self.run_with_operator(cluster, "the forced recovery", |nodes| {
            others.iter().all(|&other| has_leader(nodes, other))
        })
    }

    /// Changes the id of the canary row in the checkpoint of `replica`, such that no CRC shows it.
    pub(super) fn damage_rows(
        &mut self,
        cluster: &mut Cluster,
        replica: ReplicaId,
    ) -> turmoil::Result {
        if !self.damaged.is_empty() {
            return Ok(());
        }
        crash_replica(cluster, replica);
        let directory = cluster
            .nodes
            .get_machine(replica)
            .borrow()
            .directory
            .join("rows");
        if replace_canary_id(&directory)? {
            self.damaged.insert(replica);
            self.suspects = BTreeSet::from([replica]);
            if rand::random() {
                remove_saved_checksum(&directory)?;
            }
        }
        // Without a majority for either side, the others can only dispute.
        for other in 0..cluster.nodes.get_count() {
            if other != replica && rand::random_bool(0.4) {
                crash_replica(cluster, other);
            }
        }
        cluster.simulation.bounce(get_host_name(replica));
        cluster.run_for(COMPARISON_TIME.mul_f64(rand::random()))
    }

    /// Empties the directory of each node that has forked, or whose rows a majority has outvoted.
    pub(super) fn replace_stopped_nodes(&mut self, cluster: &mut Cluster) -> turmoil::Result {
        for replica in 0..cluster.nodes.get_count() {
            let Some(node) = cluster.nodes.get_node(replica) else {
                continue;
            };
            let is_disputed = node.log.get_checksum_state() == ChecksumState::Disputed;
            let was_disputed = node.was_disputed.replace(is_disputed);
            self.counts.dispute_count += usize::from(is_disputed && !was_disputed);
            if node.has_wrong_canary() {
                self.damaged.insert(replica);
                self.suspects.insert(replica);
            }
            if node.is_replaceable.get() {
                if !node.has_wrong_canary() {
                    return Err(format!("the intact replica {replica} was outvoted").into());
                }
                self.counts.rebuild_count += 1;
            } else if node.log.get_status().recovery_cause == Some(RecoveryCause::LogForked) {
                if self.counts.forced_recovery_count == 0 {
                    return Err(
                        format!("replica {replica} has forked without a forced recovery").into(),
                    );
                }
                self.counts.fork_count += 1;
            } else {
                continue;
            }
            drop(node);
            self.empty_directory(cluster, replica)?;
        }
        Ok(())
    }

    fn empty_directory(&mut self, cluster: &mut Cluster, replica: ReplicaId) -> io::Result<()> {
        self.damaged.insert(replica);
        crash_replica(cluster, replica);
        replace_directory(&cluster.nodes.get_machine(replica).borrow().directory, None)?;
        cluster.simulation.bounce(get_host_name(replica));
        Ok(())
    }

    /// Returns whether `is_done` came before `timeout`. Meanwhile it replaces the nodes that have stopped.
    fn try_run_until(
        &mut self,
        cluster: &mut Cluster,
        timeout: Duration,
        is_done: impl Fn(&Nodes) -> bool,
    ) -> turmoil::Result<bool> {
        let deadline = cluster.simulation.elapsed() + timeout;
        while !is_done(&cluster.nodes) {
            if cluster.simulation.elapsed() > deadline {
                return Ok(false);
            }
            cluster.run_for(Duration::from_millis(50))?;
            self.replace_stopped_nodes(cluster)?;
        }
        Ok(true)
    }

    /// Like [`Cluster::run_until`], while an operator replaces the nodes that have stopped.
    fn run_with_operator(
        &mut self,
        cluster: &mut Cluster,
        goal: &str,
        is_done: impl Fn(&Nodes) -> bool,
    ) -> turmoil::Result {
        if self.try_run_until(cluster, RECOVERY_TIMEOUT, is_done)? {
            return Ok(());
        }
        let states = cluster.nodes.describe();
        Err(format!("{goal} took more than {RECOVERY_TIMEOUT:?}:\n{states}").into())
    }

    /// Requires that every wrong row is rebuilt or reported, and that an intact copy remains. It then
    /// ends any dispute by an overwrite or, if one side is behind the log, by emptying the wrong side.
    pub fn finish_recoveries(&mut self, cluster: &mut Cluster) -> turmoil::Result {
        self.try_run_until(cluster, COMPARISON_TIME, |_| false)?;
        let list_nodes = |nodes: &Nodes| {
            Vec::from_iter((0..nodes.get_count()).filter_map(|replica| nodes.get_node(replica)))
        };
        let has_canary = list_nodes(&cluster.nodes)
            .iter()
            .any(|node| node.has_row(CANARY_ID));
        if !has_canary {
            return Err("no replica has the intact canary row".into());
        }
        self.run_with_operator(cluster, "the report of wrong rows", |nodes| {
            let nodes = list_nodes(nodes);
            let is_reported = nodes
                .iter()
                .any(|node| node.log.get_checksum_state() != ChecksumState::Consistent);
            is_reported || !nodes.iter().any(|node| node.has_wrong_canary())
        })?;
        let is_repaired = |all_nodes: &Nodes| {
            let is_intact = |node: &Rc<Node>| {
                node.log.get_checksum_state() == ChecksumState::Consistent
                    && node.has_row(CANARY_ID)
            };
            all_nodes.are_all_voting() && list_nodes(all_nodes).iter().all(is_intact)
        };
        for _ in 0..cluster.nodes.get_count() {
            if self.try_run_until(cluster, COMPARISON_TIME, is_repaired)? {
                break;
            }
            for node in list_nodes(&cluster.nodes) {
                let log = node.log.clone();
                node.start_task(async move {
                    let deadline = Instant::now() + COMMAND_TIMEOUT;
                    drop(log.propose(encode_canary_write().into(), deadline).await);
                });
            }
            if !self.try_run_until(cluster, 2 * COMPARISON_TIME, is_repaired)?
                && let Some(&suspect) = self
                    .suspects
                    .iter()
                    .find(|&&suspect| is_in_dispute(&cluster.nodes, suspect))
                && self
                    .damaged
                    .iter()
                    .all(|&other| other == suspect || cluster.nodes.is_voting(other))
            {
                self.empty_directory(cluster, suspect)?;
            }
        }
        self.run_with_operator(cluster, "the repair", is_repaired)
    }
}

/// Returns whether `replica` has a dispute, or another node has one with it.
fn is_in_dispute(nodes: &Nodes, replica: ReplicaId) -> bool {
    let prefix = format!("checksum-disputed-{replica}-");
    let has_marker = |other| {
        let directory = nodes.get_machine(other).borrow().directory.join("rows");
        let mut entries = fs::read_dir(directory).into_iter().flatten().flatten();
        entries.any(|entry| entry.file_name().to_string_lossy().starts_with(&prefix))
    };
    nodes
        .get_node(replica)
        .is_some_and(|node| node.was_disputed.get())
        || (0..nodes.get_count()).any(has_marker)
}

/// Returns the id that the canary row has after the damage.
pub fn get_damaged_canary_id() -> String {
    let mask = CRC_MASK
        .bytes()
        .map(|digit| digit - b'0')
        .chain(std::iter::repeat(0));
    CANARY_ID
        .bytes()
        .zip(mask)
        .map(|(byte, bit)| char::from(byte ^ bit))
        .collect()
}

/// Returns whether any file in `directory` had the id.
fn replace_canary_id(directory: &Path) -> io::Result<bool> {
    let (id, mut is_found) = (CANARY_ID.as_bytes(), false);
    for entry in fs::read_dir(directory)? {
        let path = entry?.path();
        let mut content = fs::read(&path)?;
        if let Some(offset) = content.windows(id.len()).position(|bytes| bytes == id) {
            content[offset..][..id.len()].copy_from_slice(get_damaged_canary_id().as_bytes());
            fs::write(path, content)?;
            is_found = true;
        }
    }
    Ok(is_found)
}

/// Keeps the next start from finding the damage by itself. The checksum ends the log's state.
fn remove_saved_checksum(directory: &Path) -> turmoil::Result {
    tidegate_store::file::simulate_full_disk(directory, false);
    let (store, mut writer) = Store::open(directory, StoreOptions::default())?;
    if let Some(checkpoint) = store.get_checkpoint()
        && let Some((_, log_state)) = checkpoint.log_state.split_last()
    {
        writer.write_checkpoint(log_state.to_vec())?;
    }
    Ok(())
}
