//! The simulated machines and network.

use std::cell::RefCell;
use std::io;
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use tidegate_log::host::{self, Simulator, Socket};
use tidegate_log::{LogConfig, LogFaults, ReplicaId};
use tidegate_store::Snapshot;

use crate::node::{self, Node};

pub const PORT: u16 = 7420;
/// A replica is in the zone of its number modulo this.
pub const ZONE_COUNT: u32 = 3;

/// Simulated time starts at 0, and clocks are moved by up to a minute either way.
pub const BASE_CLOCK_OFFSET_MS: i64 = 1_800_000_000_000;

struct Turmoil;

impl Simulator for Turmoil {
    fn connect(&self, address: String) -> BoxFuture<'static, io::Result<Box<dyn Socket>>> {
        async { Ok(Box::new(turmoil::net::TcpStream::connect(address).await?) as _) }.boxed()
    }

    fn draw_flush_delay(&self) -> Duration {
        // A rare slow flush lets the other replicas commit an entry before the leader has it.
        Duration::from_millis(rand::random_range(
            1..if rand::random_bool(0.01) { 150 } else { 4 },
        ))
    }

    fn read_boot_time(&self) -> Duration {
        get_time()
    }
}

/// Returns the simulated time, or 0 outside a machine.
pub fn get_time() -> Duration {
    turmoil::sim_elapsed().unwrap_or_default()
}

pub fn get_host_name(replica: ReplicaId) -> String {
    format!("node{replica}")
}

/// One machine. Its faults outlast restarts.
#[derive(Default)]
pub struct Machine {
    pub directory: PathBuf,
    pub node: Option<Rc<Node>>,
    pub log_faults: LogFaults,
    pub indexing_delay: Duration,
    /// The lowest replica that starts as a standby, if the cluster has any.
    pub first_standby: Option<ReplicaId>,
    /// Changes the settings of the log at each start.
    pub configure: Option<fn(&mut LogConfig)>,
}

/// The machines, by replica. Clones share them.
#[derive(Clone)]
pub struct Nodes(Rc<[RefCell<Machine>]>);

impl Nodes {
    pub fn get_count(&self) -> u32 {
        self.0.len() as u32
    }

    pub fn get_machine(&self, replica: ReplicaId) -> &RefCell<Machine> {
        &self.0[replica as usize]
    }

    pub fn get_node(&self, replica: ReplicaId) -> Option<Rc<Node>> {
        self.get_machine(replica).borrow().node.clone()
    }

    pub fn choose_replica(&self) -> ReplicaId {
        rand::random_range(0..self.get_count())
    }

    pub fn list_urls(&self) -> Vec<String> {
        (0..self.get_count())
            .map(|replica| format!("http://{}:{PORT}", get_host_name(replica)))
            .collect()
    }

    /// In a cluster with standbys, it suffices that the replica could be promoted.
    pub fn is_voting(&self, replica: ReplicaId) -> bool {
        let has_standbys = self.get_machine(replica).borrow().first_standby.is_some();
        self.get_node(replica).is_some_and(|node| {
            let status = node.log.get_status();
            status.is_voter || (has_standbys && status.recovery_cause.is_none())
        })
    }

    /// Returns whether every replica runs, and lists `expected` voters.
    pub fn has_voter_count(&self, expected: u32) -> bool {
        (0..self.get_count()).all(|replica| {
            (self.get_node(replica))
                .is_some_and(|node| node.log.list_voters().len() as u32 == expected)
        })
    }

    /// A replica that was removed while it was cut off still counts itself as a voter.
    pub fn is_voting_member(&self, replica: ReplicaId) -> bool {
        let is_listed = |node: Rc<Node>| {
            node.log
                .get_status()
                .members
                .iter()
                .any(|member| member.replica == replica)
        };
        self.is_voting(replica)
            && (0..self.get_count())
                .filter_map(|other| self.get_node(other))
                .all(is_listed)
    }

    pub fn are_all_voting(&self) -> bool {
        (0..self.get_count()).all(|replica| self.is_voting_member(replica))
    }

    /// Returns one line for each replica.
    pub fn describe(&self) -> String {
        let describe_replica = |replica| {
            format!(
                "  {replica}: {}",
                self.get_node(replica)
                    .map_or("down".into(), |node| node.describe())
            )
        };
        (0..self.get_count())
            .map(describe_replica)
            .collect::<Vec<_>>()
            .join("\n")
    }

    /// Returns the rows that every replica has, if all are running and agree.
    pub fn get_common_snapshot(&self) -> Option<Snapshot> {
        let pin = |replica| Some(self.get_node(replica)?.store.pin_latest());
        let first = pin(0)?;
        let digest = first.compute_digest();
        let agrees = |replica| pin(replica).is_some_and(|other| other.compute_digest() == digest);
        (1..self.get_count()).all(agrees).then_some(first)
    }
}

/// The simulation and its machines.
pub struct Cluster {
    pub simulation: turmoil::Sim<'static>,
    pub nodes: Nodes,
}

impl Cluster {
    pub fn start(directory: &Path, replica_count: u32, seed: u64) -> Self {
        host::install_simulator(&Turmoil);
        let mut simulation = turmoil::Builder::new()
            .rng_seed(seed)
            .simulation_duration(Duration::MAX)
            .max_message_latency(Duration::from_millis(rand::random_range(1..30)))
            .tcp_capacity(1 << 16)
            .enable_random_order()
            .build();
        let create_machine = |replica| {
            let directory = directory.join(get_host_name(replica));
            RefCell::new(Machine {
                directory,
                ..Machine::default()
            })
        };
        let nodes = Nodes((0..replica_count).map(create_machine).collect());
        for replica in 0..replica_count {
            let nodes = nodes.clone();
            simulation.host(get_host_name(replica), move || {
                node::run_node(nodes.clone(), replica)
            });
        }
        Self { simulation, nodes }
    }

    pub fn run_for(&mut self, duration: Duration) -> turmoil::Result {
        let end = self.simulation.elapsed() + duration;
        while self.simulation.elapsed() < end {
            self.simulation.step()?;
        }
        Ok(())
    }

    /// Runs until `is_done`, and fails with the state of each replica after `timeout`.
    pub fn run_until(
        &mut self,
        goal: &str,
        timeout: Duration,
        is_done: impl Fn(&Nodes) -> bool,
    ) -> turmoil::Result {
        let deadline = self.simulation.elapsed() + timeout;
        while !is_done(&self.nodes) {
            if self.simulation.elapsed() > deadline {
                let states = self.nodes.describe();
                return Err(format!("{goal} took more than {timeout:?}:\n{states}").into());
            }
            self.run_for(Duration::from_millis(50))?;
        }
        Ok(())
    }
}
