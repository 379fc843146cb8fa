//! CPU time and resident memory of the server processes and of the load generator.

use std::path::Path;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use sysinfo::{Pid, ProcessRefreshKind, ProcessesToUpdate, System};

#[derive(Clone, Debug, Deserialize)]
struct ClusterFile {
    nodes: Vec<ClusterNode>,
}

#[derive(Clone, Debug, Deserialize)]
struct ClusterNode {
    id: String,
    replica: u32,
    pid: u32,
}

/// One server process during the measurement.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ProcessUse {
    pub id: String,
    pub replica: u32,
    pub cores: f64,
    /// At the end of the measurement.
    pub memory_bytes: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ResourceUse {
    pub load_generator_cores: f64,
    /// The processes that ran throughout the measurement.
    pub servers: Vec<ProcessUse>,
}

pub(crate) struct ResourceMeter {
    nodes: Vec<ClusterNode>,
    started_at: Instant,
    start: System,
}

impl ResourceMeter {
    pub fn new(cluster_file: Option<&Path>) -> Result<Self> {
        let read_nodes = |path: &Path| -> Result<_> {
            let nodes = serde_json::from_slice::<ClusterFile>(&std::fs::read(path)?)?.nodes;
            let system = sample_processes(&nodes);
            let is_running = |node: &ClusterNode| system.process(Pid::from_u32(node.pid)).is_some();
            ensure!(nodes.iter().any(is_running), "none of its pids is running");
            Ok(nodes)
        };
        let nodes = cluster_file.map(|path| {
            read_nodes(path)
                .with_context(|| format!("cannot use --cluster-file {}", path.display()))
        });
        Ok(Self {
            nodes: nodes.transpose()?.unwrap_or_default(),
            started_at: Instant::now(),
            start: System::new(),
        })
    }

    pub fn start(&mut self) {
        self.start = sample_processes(&self.nodes);
        self.started_at = Instant::now();
    }

    /// Returns the use since [`Self::start`].
    pub fn measure_use(&self) -> ResourceUse {
        let end = sample_processes(&self.nodes);
        let elapsed_ms = self.started_at.elapsed().as_secs_f64() * 1000.0;
        let measure_process = |pid| {
            let pid = Pid::from_u32(pid);
            let (before, after) = (self.start.process(pid)?, end.process(pid)?);
            let cpu_ms = after
                .accumulated_cpu_time()
                .checked_sub(before.accumulated_cpu_time())?;
            Some((cpu_ms as f64 / elapsed_ms, after.memory()))
        };
        let servers = self.nodes.iter().filter_map(|node| {
            measure_process(node.pid).map(|(cores, memory_bytes)| ProcessUse {
                id: node.id.clone(),
                replica: node.replica,
                cores,
                memory_bytes,
            })
        });
        ResourceUse {
            load_generator_cores: measure_process(std::process::id()).unwrap_or_default().0,
            servers: servers.collect(),
        }
    }
}

fn sample_processes(nodes: &[ClusterNode]) -> System {
    let pids = nodes
        .iter()
        .map(|node| node.pid)
        .chain([std::process::id()]);
    let pids: Vec<_> = pids.map(Pid::from_u32).collect();
    let mut system = System::new();
    let details = ProcessRefreshKind::nothing()
        .without_tasks()
        .with_cpu()
        .with_memory();
    system.refresh_processes_specifics(ProcessesToUpdate::Some(&pids), false, details);
    system
}
