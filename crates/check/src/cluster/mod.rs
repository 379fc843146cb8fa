//! A cluster of real server processes on this machine, started with `tidegate cluster up`.

mod membership;
mod node;
mod ports;
mod shards;

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use futures::future::{join_all, try_join_all};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
pub use node::{Node, NodeDescription};
pub use ports::PortReservation;
use serde::Deserialize;
use serde_json::{Value, json};
use tidegate_client::CredentialArgs;

use crate::transport::Endpoint;
use crate::wait::wait_until;

/// How to start a [`LocalCluster`].
#[derive(Clone)]
pub struct ClusterOptions {
    /// The `tidegate` binary.
    pub binary: PathBuf,
    /// The number of replicas.
    pub replica_count: usize,
    /// The number of further replicas that start as standbys. The cluster must not be sharded.
    pub standby_count: usize,
    /// The numbers of shards, and of copies in each replica, if the cluster is sharded.
    pub sharding: Option<(usize, usize)>,
    /// Further arguments of `cluster up`, which passes those it does not know to every node.
    pub arguments: Vec<String>,
    /// Environment variables of every node.
    pub environment: Vec<(String, PathBuf)>,
    /// What clients need if `arguments` turn on TLS or API keys.
    pub credentials: CredentialArgs,
}

impl ClusterOptions {
    /// Returns the options of a cluster with default settings that accepts injected faults.
    pub fn new(binary: impl Into<PathBuf>, replica_count: usize) -> Self {
        let arguments = vec!["--enable-fault-injection".to_owned()];
        Self {
            binary: binary.into(),
            replica_count,
            standby_count: 0,
            sharding: None,
            arguments,
            environment: Vec::new(),
            credentials: CredentialArgs::default(),
        }
    }

    /// Gives each replica `shard_count` x `copy_count` index nodes.
    pub fn with_shards(mut self, shard_count: usize, copy_count: usize) -> Self {
        self.sharding = Some((shard_count, copy_count));
        self
    }

    /// Keeps so little log that a node which is down for seconds needs a state transfer, and
    /// checkpoints so often that crashes interrupt checkpoints.
    pub fn with_small_log(mut self) -> Self {
        self.arguments
            .extend(["--log-retention-mib", "1"].map(str::to_owned));
        self
    }
}

/// A running cluster. Dropping it kills its processes and leaves its directory. In debug builds, the
/// drop panics if [`stop`](Self::stop) fails.
pub struct LocalCluster {
    /// The nodes, in the order of `cluster.json`: the log nodes, and then any index nodes.
    pub nodes: Vec<Node>,
    /// The number of log nodes.
    pub replica_count: usize,
    /// How many of the log nodes have no vote.
    pub standby_count: usize,
    /// Above the number of every replica that has been retired.
    next_replica: u32,
    launcher: Option<Child>,
    reservation: PortReservation,
    /// The directory of the nodes' logs, until `stop` has checked them.
    log_directory: Option<PathBuf>,
}

#[derive(Deserialize)]
struct ClusterFile {
    nodes: Vec<NodeDescription>,
}

impl LocalCluster {
    /// Starts a cluster in `directory` and waits until every node is ready.
    pub async fn start(options: &ClusterOptions, directory: &Path) -> Result<Self> {
        let (shard_count, copy_count) = options.sharding.unwrap_or_default();
        ensure!(
            options.standby_count == 0 || options.sharding.is_none(),
            "standby_count must be 0 in a sharded cluster, got {}",
            options.standby_count
        );
        let replica_count = options.replica_count + options.standby_count;
        let node_count = replica_count * (1 + shard_count * copy_count);
        let reservation = PortReservation::new(node_count)?;
        let sharding_arguments = [
            format!("--shards={shard_count}"),
            format!("--copies={copy_count}"),
        ];
        let log_path = directory.join("launcher.log");
        let log = File::create(&log_path).with_context(|| format!("cannot create {log_path:?}"))?;
        let launcher = Command::new(&options.binary)
            .args([
                "cluster",
                "up",
                "--replicas",
                &options.replica_count.to_string(),
            ])
            .args(
                sharding_arguments
                    .iter()
                    .filter(|_| options.sharding.is_some()),
            )
            // Earlier releases lack the flag.
            .args(
                (options.standby_count > 0)
                    .then(|| format!("--standbys={}", options.standby_count)),
            )
            .args([
                "--base-port",
                &reservation.ports.start.to_string(),
                "--data-dir",
            ])
            .arg(directory)
            .args(&options.arguments)
            .envs(options.environment.iter().cloned())
            .stdin(Stdio::null())
            .stdout(log.try_clone()?)
            .stderr(log)
            .spawn()
            .with_context(|| format!("cannot run {:?}", options.binary))?;
        let mut cluster = Self {
            nodes: Vec::new(),
            launcher: Some(launcher),
            replica_count,
            standby_count: options.standby_count,
            next_replica: replica_count as u32,
            reservation,
            log_directory: Some(directory.to_owned()),
        };

        let text = wait_until("cluster.json", async || {
            match cluster
                .launcher
                .as_mut()
                .context("no launcher")?
                .try_wait()?
            {
                Some(_) => Ok(None),
                None => Ok(Some(fs::read(directory.join("cluster.json"))?)),
            }
        });
        let Some(text) = text.await? else {
            bail!("`cluster up` exited:\n{}", fs::read_to_string(log_path)?);
        };
        for description in serde_json::from_slice::<ClusterFile>(&text)?.nodes {
            cluster.nodes.push(Node::adopt(
                description,
                directory,
                options.environment.clone(),
                options.credentials.clone(),
            )?);
        }
        cluster.wait_until_healthy().await?;
        Ok(cluster)
    }

    /// Returns a cluster that was stopped in `directory`, once its ports are free. They must start
    /// where those of a [`PortReservation`] do.
    pub async fn from_stopped_nodes(nodes: Vec<NodeDescription>, directory: &Path) -> Result<Self> {
        let (_, first_port) = nodes[0]
            .url
            .rsplit_once(':')
            .context("the URL has no port")?;
        let reservation = PortReservation::wait_for_block(first_port.parse()?).await?;
        let replica_count = nodes.iter().filter(|node| !node.is_index_node()).count();
        let nodes = nodes
            .into_iter()
            .map(|node| Node::from_stopped(node, directory));
        Ok(Self {
            nodes: nodes.collect::<Result<_>>()?,
            replica_count,
            standby_count: 0,
            next_replica: replica_count as u32,
            launcher: None,
            reservation,
            log_directory: Some(directory.to_owned()),
        })
    }

    /// Returns the connections to every node.
    pub fn list_endpoints(&self) -> Vec<Arc<Endpoint>> {
        self.nodes
            .iter()
            .map(|node| node.endpoint.clone())
            .collect()
    }

    /// Fails if a node has exited without being stopped.
    pub fn check_processes(&mut self) -> Result<()> {
        self.nodes.iter_mut().try_for_each(Node::check_process)
    }

    /// Fails if a node has ever logged a panic.
    pub fn check_logs(&self) -> Result<()> {
        for node in &self.nodes {
            let log = node.read_log();
            let mut new_lines = log.lines().skip(node.accepted_line_count);
            if let Some(line) = new_lines.find(|line| line.contains("checksum mismatch")) {
                bail!(
                    "node {} found rows that differ:\n{line}",
                    node.description.id
                );
            }
            check_no_panic(&node.description.id, &log)?;
        }
        Ok(())
    }

    /// Kills every process. The first call fails if any node, even a removed one, has logged a panic.
    pub fn stop(&mut self) -> Result<()> {
        self.nodes.clear();
        if let Some(launcher) = &mut self.launcher
            && let Ok(None) = launcher.try_wait()
        {
            let _ = kill(Pid::from_raw(launcher.id() as i32), Signal::SIGTERM);
            let _ = launcher.wait();
        }
        (self.log_directory.take()).map_or(Ok(()), |directory| check_log_files(&directory))
    }

    /// Returns the index of a running node that reports itself as the leader, if there is one.
    pub async fn find_leader(&self) -> Option<usize> {
        let claims = self.nodes[..self.replica_count]
            .iter()
            .map(|node| async move {
                node.is_running()
                    && node
                        .endpoint
                        .get_status()
                        .await
                        .is_ok_and(|status| status["leader_id"] == node.description.id)
            });
        join_all(claims)
            .await
            .into_iter()
            .position(|is_leader| is_leader)
    }

    /// Waits for a leader and returns its index.
    pub async fn wait_for_leader(&self) -> Result<usize> {
        wait_until("a leader", async || {
            self.find_leader().await.context("no node leads")
        })
        .await
    }

    /// Waits until every running node is ready and has answered a strong read itself, and every
    /// running log node votes or could be promoted.
    pub async fn wait_until_healthy(&mut self) -> Result<()> {
        wait_until("every node to be a ready voter", async || {
            if let Err(crash) = self.check_processes() {
                return Ok(Err(crash));
            }
            let running = self.nodes.iter().filter(|node| node.is_running());
            let checks = running.map(|node| check_health(node, self.standby_count > 0));
            try_join_all(checks).await?;
            Ok(Ok(()))
        })
        .await?
    }

    /// Kills the nodes at `indexes` at the same moment.
    pub async fn kill_nodes(&mut self, indexes: &[usize]) -> Result<()> {
        self.check_processes()?;
        indexes
            .iter()
            .for_each(|&index| self.nodes[index].send_signal(Signal::SIGKILL));
        for &index in indexes {
            self.nodes[index].wait_for_exit().await?;
        }
        Ok(())
    }

    /// Kills the nodes at `indexes` and removes their flush records, as a reboot does.
    pub async fn reboot_nodes(&mut self, indexes: &[usize]) -> Result<()> {
        self.kill_nodes(indexes).await?;
        for &index in indexes {
            self.nodes[index]
                .list_flush_records()?
                .iter()
                .try_for_each(fs::remove_file)?;
        }
        Ok(())
    }

    /// Blocks peer traffic from node `source` to node `destination` wherever `is_blocked` says so.
    pub async fn block_links(&mut self, is_blocked: impl Fn(usize, usize) -> bool) -> Result<()> {
        let ids = Vec::from_iter(self.nodes.iter().map(|node| node.description.id.clone()));
        let select_ids = |is_selected: &dyn Fn(usize) -> bool| -> Value {
            (0..ids.len())
                .filter(|&peer| is_selected(peer))
                .map(|peer| ids[peer].as_str())
                .collect()
        };
        // Both ends block the link, so it stays blocked when one of them restarts.
        let updates = self.nodes.iter_mut().enumerate().map(|(index, node)| {
            node.inject_faults(json!({
                "blocked_outbound": select_ids(&|peer| peer != index && is_blocked(index, peer)),
                "blocked_inbound": select_ids(&|peer| peer != index && is_blocked(peer, index)),
            }))
        });
        try_join_all(updates).await.map(drop)
    }

    /// Cuts the nodes at `indexes` off from the others. Clients still reach them.
    pub async fn isolate_nodes(&mut self, indexes: &[usize]) -> Result<()> {
        self.block_links(|source, destination| {
            indexes.contains(&source) != indexes.contains(&destination)
        })
        .await
    }

    /// Resumes and restarts every node and ends every injected fault. It does not wait for recovery.
    pub async fn heal(&mut self) -> Result<()> {
        self.check_processes()?;
        for node in &mut self.nodes {
            node.resume();
            node.restart()?;
        }
        try_join_all(self.nodes.iter_mut().map(Node::clear_faults))
            .await
            .map(drop)
    }
}

async fn check_health(node: &Node, may_be_standby: bool) -> Result<()> {
    let endpoint = &node.endpoint;
    let status = endpoint.get_status().await?;
    let is_promotable =
        may_be_standby && status["is_standby"] == true && status["recovery_cause"].is_null();
    ensure!(
        (status["is_voter"] == true || is_promotable || node.description.is_index_node())
            && status["is_ready"] == true,
        "the status is {status}"
    );
    let options = json!({"consistency": "strong", "on_lag": "wait"});
    endpoint
        .send_control(crate::transport::Method::GET, "/v1/collections", options)
        .await
        .map(drop)
}

/// Fails if a `.log` file in `directory` records a panic.
pub fn check_log_files(directory: &Path) -> Result<()> {
    for entry in fs::read_dir(directory).with_context(|| format!("cannot list {directory:?}"))? {
        let path = entry?.path();
        if path.extension().is_some_and(|extension| extension == "log") {
            let log = fs::read(&path)?;
            let node_id = path.file_stem().unwrap_or_default().to_string_lossy();
            check_no_panic(&node_id, &String::from_utf8_lossy(&log))?;
        }
    }
    Ok(())
}

fn check_no_panic(node_id: &str, log: &str) -> Result<()> {
    for (line, message) in log.lines().zip(log.lines().skip(1).chain([""])) {
        ensure!(
            !line.contains("panicked at"),
            "node {node_id} panicked:\n{line}\n{message}"
        );
    }
    Ok(())
}

impl Drop for LocalCluster {
    fn drop(&mut self) {
        let result = self.stop();
        debug_assert!(result.is_ok() || std::thread::panicking(), "{result:?}");
    }
}
