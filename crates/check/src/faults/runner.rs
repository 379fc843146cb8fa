//! Runs the workload against a local cluster while injecting a seeded schedule of faults.
//!
//! A round injects one fault, and sometimes more on top of it, holds them, and heals the cluster.
//! The next round may start while nodes are still recovering. Besides the history, the runner
//! checks liveness: a healthy majority must keep serving, and a healed cluster must recover unaided.
//!
//! In a sharded cluster a fault hits log nodes, index nodes or both, and often a change of the shard
//! map is in progress. Searches must continue while some replica has no victim.
//!
//! The leader is among the victims at least half of the time. Faults that destroy synced data hit only
//! a minority of the log nodes, but any number of index nodes. The log retention is 1 MiB by default,
//! so nodes often need a state transfer and crashes often interrupt checkpoints. At the end, every
//! node must be a ready voter and must serve a small write, a large write and a search.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use tokio::sync::Mutex;
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::heavy_clients::ClockJumps;
use super::inject::Fault;
use super::membership::MIN_REDUNDANT_VOTERS;
use super::power_loss::PowerLossSimulator;
use crate::cluster::{ClusterOptions, LocalCluster};
use crate::outcome::Outcome;
use crate::workload::{Workload, WorkloadOptions};

/// Longer than the default staleness bound, so that a cut-off node must stop answering.
const LONG_HOLD: Duration = Duration::from_secs(7);

/// Which faults a run injects, and for how long.
#[derive(Clone, Debug)]
pub struct Schedule {
    /// Each of these starts one round, in random order, before any is repeated.
    pub faults: Vec<Fault>,
    /// The run continues past one round for each fault until this much time has passed.
    pub minimum_duration: Duration,
    /// Whether to print each event on standard error as it happens.
    pub is_verbose: bool,
}

pub(super) struct Runner {
    pub cluster: LocalCluster,
    pub workload: Workload,
    pub power_loss: Option<PowerLossSimulator>,
    pub rng: StdRng,
    /// Each returns a description of its outcome.
    pub heavy_clients: JoinSet<Result<String>>,
    /// Held by the one heavy writer that may be retrying. It has the time at which the last one completed.
    pub heavy_write_retry: Arc<Mutex<Option<Instant>>>,
    pub clock_jumps: ClockJumps,
    pub schedule: Schedule,
    pub initial_replica_count: usize,
    start: Instant,
    events: Vec<String>,
    pub fault_counts: BTreeMap<Fault, u64>,
}

/// Starts a cluster in `directory`, runs the schedule under load, and checks the history.
///
/// An error means that the run could not start. Whatever goes wrong later is in the outcome.
pub async fn run_faults(
    cluster_options: ClusterOptions,
    workload_options: WorkloadOptions,
    schedule: Schedule,
    directory: &Path,
) -> Result<Outcome> {
    run_upgrade(cluster_options, None, workload_options, schedule, directory).await
}

/// Does the same as [`run_faults`], but with a `new_binary` it begins with a rolling upgrade to that.
pub async fn run_upgrade(
    mut cluster_options: ClusterOptions,
    new_binary: Option<&Path>,
    workload_options: WorkloadOptions,
    schedule: Schedule,
    directory: &Path,
) -> Result<Outcome> {
    let loses_data = schedule.faults.iter().any(|fault| fault.loses_data());
    let is_resized = schedule.faults.iter().any(|fault| fault.resizes_cluster());
    // Such a schedule adds voters before each fault that loses data.
    let may_grow = is_resized
        || cluster_options.sharding.is_none()
            && schedule
                .faults
                .iter()
                .any(|fault| fault.revives_membership());
    ensure!(
        !loses_data || may_grow || cluster_options.replica_count >= MIN_REDUNDANT_VOTERS,
        "faults that lose a node's data need at least 3 replicas, got {}",
        cluster_options.replica_count
    );
    ensure!(
        !is_resized || cluster_options.sharding.is_none(),
        "the faults `grow` and `shrink` need an unsharded cluster"
    );
    ensure!(
        cluster_options.sharding.is_some()
            || !schedule
                .faults
                .iter()
                .any(|fault| fault.changes_shard_map()),
        "faults that change the shard map need a sharded cluster"
    );
    let standby_count = cluster_options.standby_count;
    if let Some(fault) = (schedule.faults.iter()).find(|f| !f.allows_standby_count(standby_count)) {
        bail!("the fault {fault:?} cannot run with {standby_count} standbys");
    }
    if standby_count > 0 {
        // Many faults then last long enough to cause a replacement.
        (cluster_options.arguments).push("--member-timeout-s=1".to_owned());
    }
    let needs_library = schedule.faults.contains(&Fault::PowerLoss);
    let power_loss = needs_library
        .then(|| PowerLossSimulator::build(directory))
        .transpose()?;
    cluster_options.environment.extend(
        power_loss
            .iter()
            .flat_map(PowerLossSimulator::list_environment),
    );
    let cluster = LocalCluster::start(&cluster_options, directory).await?;
    let mut runner = Runner {
        rng: StdRng::seed_from_u64(workload_options.seed),
        workload: Workload::start(workload_options, cluster.list_endpoints()).await?,
        cluster,
        power_loss,
        heavy_clients: JoinSet::new(),
        heavy_write_retry: Arc::default(),
        clock_jumps: ClockJumps::default(),
        schedule,
        initial_replica_count: cluster_options.replica_count,
        start: Instant::now(),
        events: Vec::new(),
        fault_counts: BTreeMap::new(),
    };

    let result = runner.run_rounds(new_binary).await;
    let Runner {
        mut cluster,
        workload,
        events,
        fault_counts,
        ..
    } = runner;
    let (history, result) = match result {
        Ok(()) => workload.finish().await,
        Err(error) => (workload.abort(), Err(error)),
    };
    let result = cluster
        .check_processes()
        .and(cluster.check_logs())
        .and(cluster.stop())
        .and(result);
    Ok(Outcome {
        events,
        fault_counts,
        ..Outcome::check(history, result, Duration::ZERO)
    })
}

impl Runner {
    pub(super) fn note_event(&mut self, description: String) {
        let event = format!("{:8.2}s {description}", self.start.elapsed().as_secs_f64());
        if self.schedule.is_verbose {
            eprintln!("{event}");
        }
        self.events.push(event);
    }

    async fn run_rounds(&mut self, new_binary: Option<&Path>) -> Result<()> {
        let mut round_count = 0;
        let mut faults = self.schedule.faults.clone();
        if let Some(binary) = new_binary {
            // A cluster below version 5 waits for every voter.
            (self.schedule.faults).retain(|&fault| fault != Fault::RebootWithVotersDown);
            self.upgrade_nodes(binary).await?;
            self.schedule.faults.clone_from(&faults);
        }
        self.workload.require_current_version();
        while round_count < faults.len() || self.start.elapsed() < self.schedule.minimum_duration {
            let position = round_count % faults.len();
            if position == 0 {
                faults.shuffle(&mut self.rng);
            }
            self.run_round(faults[position]).await?;
            round_count += 1;
        }
        self.wait_for_recovery().await?;
        self.wait_for_heavy_clients().await?;
        self.probe_every_node().await?;
        if self.cluster.is_sharded() {
            self.wait_until_settled().await?;
        }
        Ok(())
    }

    pub(super) async fn wait_for_recovery(&mut self) -> Result<()> {
        self.cluster.wait_until_healthy().await?;
        self.note_event("healthy".into());
        self.workload.wait_for_progress(20).await
    }

    pub(super) async fn run_round(&mut self, fault: Fault) -> Result<()> {
        let starts_healthy = fault.needs_healthy_cluster() || self.rng.random_bool(0.7);
        if starts_healthy {
            self.wait_for_recovery().await?;
            if self.cluster.is_sharded() && self.rng.random() {
                self.start_resharding().await?;
                sleep(Duration::from_millis(self.rng.random_range(0..1000))).await;
            }
        }
        while fault.loses_data() && self.cluster.replica_count < MIN_REDUNDANT_VOTERS {
            self.add_voter().await?;
        }
        let victims = self.start_fault(fault).await?;
        // A resize changes the indexes, and has its own checks of progress.
        if starts_healthy
            && fault.spares_majority()
            && !fault.resizes_cluster()
            && self.is_minority(&victims)
        {
            let progress = self.workload.wait_for_progress(30).await;
            progress.with_context(|| {
                format!("{fault:?} on the minority {victims:?} stopped the cluster")
            })?;
            self.note_event("the majority serves".into());
        }
        self.hold_faults().await;

        let mut additions = self.schedule.faults.clone();
        additions.retain(|fault| !fault.needs_healthy_cluster());
        while self.rng.random_bool(0.3)
            && let Some(&addition) = additions.choose(&mut self.rng)
        {
            self.start_fault(addition).await?;
            self.hold_faults().await;
        }
        self.note_event("heal".into());
        self.cluster.heal().await?;
        // Without this pause the next fault could never meet a node that is part-way through start-up.
        sleep(Duration::from_millis(self.rng.random_range(0..500))).await;
        Ok(())
    }

    /// Returns whether `victims` has a minority of the log nodes, and the index nodes of a minority
    /// of the replicas.
    fn is_minority(&self, victims: &[usize]) -> bool {
        let replica_count = self.cluster.replica_count;
        let (log_nodes, index_nodes): (Vec<_>, Vec<_>) =
            victims.iter().partition(|&&index| index < replica_count);
        let get_replica = |&index: &usize| self.cluster.nodes[index].description.replica;
        let replicas = BTreeSet::from_iter(index_nodes.into_iter().map(get_replica));
        log_nodes.len().max(replicas.len()) <= self.get_max_minority_size()
    }

    /// Any log node may vote, but the standbys do not enlarge the quorum.
    fn get_max_minority_size(&self) -> usize {
        (self.cluster.replica_count - self.cluster.standby_count - 1) / 2
    }

    /// Returns some index nodes of a minority of the replicas or, at times, of any. Their disks hold
    /// nothing that cannot be derived again, so any number of them may be damaged.
    fn select_index_victims(&mut self) -> Vec<usize> {
        let (nodes, replica_count) = (&self.cluster.nodes, self.cluster.replica_count);
        let get_replica = |index: usize| nodes[index].description.replica;
        let mut victims = Vec::from_iter(replica_count..nodes.len());
        if self.rng.random_bool(0.8) {
            let replicas = BTreeSet::from_iter(victims.iter().copied().map(get_replica));
            let minority_size = ((replica_count - 1) / 2).max(1);
            let selected = replicas
                .into_iter()
                .choose_multiple(&mut self.rng, minority_size);
            victims.retain(|&index| selected.contains(&get_replica(index)));
        }
        victims.shuffle(&mut self.rng);
        victims.truncate(self.rng.random_range(1..=victims.len()));
        victims
    }

    async fn hold_faults(&mut self) {
        let is_long = self.rng.random_bool(0.1);
        let short_hold = Duration::from_millis(self.rng.random_range(0..1500));
        sleep(if is_long { LONG_HOLD } else { short_hold }).await;
    }

    /// Returns whether this injection of `fault` hits the earliest members, whose logs have the
    /// most memberships. The first injection does, and then every second.
    pub(super) fn targets_earliest_members(&self, fault: Fault) -> bool {
        fault.revives_membership() && self.fault_counts[&fault] % 2 == 1
    }

    /// Injects `fault` into random nodes, among them the leader half of the time, and returns them.
    async fn start_fault(&mut self, fault: Fault) -> Result<Vec<usize>> {
        *self.fault_counts.entry(fault).or_default() += 1;
        let node_count = self.cluster.replica_count;
        let may_hit_majority = !fault.loses_data() && self.rng.random_bool(0.15);
        let maximum = if may_hit_majority {
            node_count
        } else {
            self.get_max_minority_size()
        };
        let mut victims = Vec::from_iter(0..node_count);
        victims.shuffle(&mut self.rng);
        let leader = self.cluster.find_leader().await;
        if self.rng.random() {
            victims.sort_by_key(|&index| Some(index) != leader);
        }
        if self.targets_earliest_members(fault) {
            victims = self.cluster.list_indexes_by_age();
        }
        victims.truncate(self.rng.random_range(1..=maximum.max(1)));
        if fault.changes_shard_map() {
            victims.clear();
        } else if self.cluster.is_sharded() && self.rng.random_bool(0.8) {
            if !fault.needs_log_victim() && self.rng.random() {
                victims.clear();
            }
            victims.extend(self.select_index_victims());
        }
        self.note_event(format!("{fault:?} on {victims:?}, leader {leader:?}"));
        self.inject_fault(fault, &victims).await?;
        Ok(victims)
    }
}
