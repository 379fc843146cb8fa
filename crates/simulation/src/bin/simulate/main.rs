//! Runs a cluster under faults in one thread, on a simulated network and clock, and checks the
//! history of its writes and reads. The same seed and build give the same run.
//!
//! The log (openraft, the log files, the peer protocol, rejoin and state transfer), the row store
//! and the gate are the production code. The indexes are a queue of row store snapshots, and
//! requests from sessions and between gates are function calls.
//!
//! `mad-turmoil` replaces libc's clock and entropy for the whole process, so each seed runs in a
//! process of its own.
//!
//! Faults arrive about four times a simulated second while eight sessions write and read. A run fails if:
//!
//! - an acknowledged write is lost or applied twice, or a refused write is applied;
//! - a write is ordered before one that was acknowledged before it started;
//! - a read's watermark is below its token, its staleness bound or, for a strong read, any earlier
//!   acknowledged write;
//! - a read's rows differ from the rows at its watermark;
//! - 30 s after the last fault, a replica does not vote, writes do not commit or the replicas' rows differ.

mod cluster;
mod faults;
mod history;
mod lost_majority;
mod node;
mod scenarios;
mod transfer;
mod workload;

use std::cell::RefCell;
use std::process::{Command, ExitCode};
use std::rc::Rc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use clap::Parser;
use rand::SeedableRng;
use rand::rngs::StdRng;

use crate::cluster::Cluster;
use crate::faults::FaultInjector;
use crate::history::History;
use crate::scenarios::{Scenario, run_scenario};

/// How long a cluster with no faults may take to elect a leader and bring every replica up to date.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(30);

/// Simulate a cluster under faults, and check its promises.
#[derive(Parser)]
struct Arguments {
    /// The first seed.
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// How many consecutive seeds to run, on all cores.
    #[arg(long, default_value_t = 1)]
    seed_count: u64,
    /// The number of replicas.
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u32).range(2..=32))]
    replicas: u32,
    /// How many of the replicas found the cluster. The others are added after the disks are copied.
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    founders: Option<u32>,
    /// Simulated seconds of faults.
    #[arg(long, default_value_t = 30)]
    seconds: u64,
    /// How many of the replicas are repeatedly removed from the cluster and added again.
    #[arg(long, default_value_t = 0)]
    removable_replicas: u32,
    /// Also replace removable replicas, reboot all machines, and start founders from their first disks.
    #[arg(long)]
    earlier_memberships: bool,
    /// Also stall disks, slow all links, and recover from a reboot of all machines without one member.
    #[arg(long, conflicts_with_all = ["removable_replicas", "earlier_memberships"])]
    forced_recoveries: bool,
    /// Also change a row in one replica's checkpoint, such that only the checksums show it.
    #[arg(long, conflicts_with_all = ["removable_replicas", "earlier_memberships"])]
    damaged_rows: bool,
    /// Also reboot machines while other voters stay down.
    #[arg(long)]
    silent_voters: bool,
    /// How many of the replicas start as standbys. They replace voters that stay down for 3 s.
    #[arg(long, default_value_t = 0, conflicts_with_all = [
        "founders", "removable_replicas", "earlier_memberships", "forced_recoveries", "damaged_rows",
    ])]
    standbys: u32,
    /// Let every disk be lost or rolled back at once, which the promises do not cover.
    #[arg(long)]
    lose_all_disks: bool,
    /// Run this script for one seed, instead of random faults.
    #[arg(long, value_enum, conflicts_with = "seed_count")]
    scenario: Option<Scenario>,
    /// Print each fault and the state of the replicas before it.
    #[arg(long)]
    verbose: bool,
}

fn main() -> ExitCode {
    // A task that panics would otherwise end alone, and the run could pass.
    let print_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        print_panic(panic);
        std::process::abort();
    }));
    let arguments = Arguments::parse();
    let has_passed = match arguments.seed_count {
        1 => {
            let result = run_simulation(&arguments);
            match &result {
                Ok(summary) => println!("seed {} passed: {summary}", arguments.seed),
                Err(violation) => println!("seed {} FAILED: {violation}", arguments.seed),
            }
            result.is_ok()
        }
        _ => run_seeds(&arguments),
    };
    ExitCode::from(u8::from(!has_passed))
}

/// Runs each seed in a child process, and returns whether all passed.
fn run_seeds(arguments: &Arguments) -> bool {
    let (next_seed, failure_count) = (AtomicU64::new(arguments.seed), AtomicU64::new(0));
    let run_children = || loop {
        let seed = next_seed.fetch_add(1, Ordering::Relaxed);
        if seed - arguments.seed >= arguments.seed_count {
            return;
        }
        let status = std::env::current_exe().and_then(|program| {
            Command::new(program)
                .arg(format!("--seed={seed}"))
                .arg(format!("--replicas={}", arguments.replicas))
                .args(
                    (arguments.removable_replicas > 0)
                        .then(|| format!("--removable-replicas={}", arguments.removable_replicas)),
                )
                .args(
                    (arguments.standbys > 0).then(|| format!("--standbys={}", arguments.standbys)),
                )
                .arg(format!("--seconds={}", arguments.seconds))
                .args(
                    arguments
                        .founders
                        .map(|count| format!("--founders={count}")),
                )
                .args(arguments.forced_recoveries.then_some("--forced-recoveries"))
                .args(arguments.damaged_rows.then_some("--damaged-rows"))
                .args(arguments.silent_voters.then_some("--silent-voters"))
                .args(arguments.lose_all_disks.then_some("--lose-all-disks"))
                .args(
                    arguments
                        .earlier_memberships
                        .then_some("--earlier-memberships"),
                )
                .status()
        });
        if !status.as_ref().is_ok_and(|status| status.success()) {
            eprintln!("seed {seed} ended with {status:?}");
            failure_count.fetch_add(1, Ordering::Relaxed);
        }
    };
    std::thread::scope(|scope| {
        for _ in 0..std::thread::available_parallelism().map_or(1, usize::from) {
            scope.spawn(run_children);
        }
    });
    let failure_count = failure_count.into_inner();
    println!(
        "{} passed, {failure_count} failed",
        arguments.seed_count - failure_count
    );
    failure_count == 0
}

/// Returns a summary of the run, or the promise that it broke.
fn run_simulation(arguments: &Arguments) -> turmoil::Result<String> {
    // The directory's name must not depend on the seed, so it is created first.
    let directory = tempfile::tempdir()?;
    mad_turmoil::rand::set_rng(StdRng::seed_from_u64(arguments.seed));
    let _clock_guard = mad_turmoil::time::SimClocksGuard::init();

    let mut cluster = Cluster::start(directory.path(), arguments.replicas, arguments.seed);
    let founder_count = (arguments.replicas.checked_sub(arguments.standbys))
        .filter(|&count| count > 0)
        .ok_or("--standbys must be below --replicas")?;
    if arguments.standbys > 0 {
        for replica in 0..arguments.replicas {
            cluster
                .nodes
                .get_machine(replica)
                .borrow_mut()
                .first_standby = Some(founder_count);
        }
    }
    if let Some(scenario) = arguments.scenario {
        return run_scenario(&mut cluster, scenario).map(|()| "the scenario".into());
    }
    let history = Rc::new(RefCell::new(History::default()));
    let workload = workload::start_workload(
        &mut cluster,
        history.clone(),
        arguments.founders.unwrap_or(founder_count),
    );
    cluster.run_until("founding", RECOVERY_TIMEOUT, |_| workload.has_started())?;

    let mut injector = FaultInjector::new(arguments);
    injector.inject_faults(&mut cluster, Duration::from_secs(arguments.seconds))?;
    injector.remove_faults(&mut cluster)?;
    // Membership changes that a partition held arrive now.
    cluster.run_for(Duration::from_secs(2))?;
    if arguments.forced_recoveries || arguments.damaged_rows {
        injector.finish_recoveries(&mut cluster)?;
    }
    cluster.run_until("readmission", RECOVERY_TIMEOUT, |nodes| {
        injector.restore_members(nodes);
        nodes.are_all_voting()
    })?;
    let write_count = history.borrow().count_acknowledged_writes();
    cluster.run_until("recovery", RECOVERY_TIMEOUT, |nodes| {
        nodes.are_all_voting()
            && (arguments.standbys == 0 || nodes.has_voter_count(founder_count))
            && history.borrow().count_acknowledged_writes() > write_count
    })?;
    workload.stop();
    cluster.run_until("convergence", RECOVERY_TIMEOUT, |nodes| {
        workload.has_stopped() && nodes.get_common_snapshot().is_some()
    })?;

    let snapshot = cluster
        .nodes
        .get_common_snapshot()
        .expect("the replicas have converged");
    let summary = history.borrow().check_promises(&snapshot)?;
    Ok(format!(
        "{} faults, {} interrupted transfers, {}, {summary}",
        injector.get_fault_count(),
        transfer::INTERRUPTION_COUNT.get(),
        injector.counts
    ))
}
