//! The `tidegate check` command.

use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::{Args, Subcommand, ValueEnum, value_parser};
use tidegate_client::CredentialArgs;

use crate::cluster::ClusterOptions;
use crate::faults::{Fault, Schedule, run_upgrade};
use crate::history::History;
use crate::outcome::Outcome;
use crate::transport::Endpoint;
use crate::workload::{Workload, WorkloadOptions};

/// Record what clients observe under faults, and check it against the promises
#[derive(Args)]
pub struct CheckArgs {
    #[command(subcommand)]
    mode: Mode,
    /// Print the result as one JSON object
    #[arg(long, global = true)]
    json: bool,
}

#[derive(Subcommand)]
enum Mode {
    /// Start a temporary cluster, inject random faults under load, and check the history
    Faults(FaultsArgs),
    /// Load a running cluster while faults come from elsewhere, read every row back, and check
    Record(RecordArgs),
    /// Merge saved histories and check them
    Verify(VerifyArgs),
}

#[derive(Args)]
struct FaultsArgs {
    /// Number of replicas
    #[arg(long, default_value_t = 5, value_parser = value_parser!(u8).range(1..=24))]
    replicas: u8,
    /// Number of further replicas that start as standbys, and replace voters that are down for 3 s
    #[arg(long, default_value_t = 0, value_name = "N", conflicts_with_all = ["shards", "upgrade_from"],
          value_parser = value_parser!(u8).range(..=24))]
    standbys: u8,
    /// Number of shards; with it, each replica is a log node and S x C index nodes
    #[arg(long, value_name = "S", value_parser = value_parser!(u16).range(1..=1024))]
    shards: Option<u16>,
    /// Index nodes for each shard in each replica
    #[arg(long, value_name = "C", default_value_t = 1, requires = "shards",
          value_parser = value_parser!(u16).range(1..=1024))]
    copies: u16,
    /// Minimum seconds of faults; every selected fault is injected at least once
    #[arg(long, default_value_t = 60)]
    duration: u64,
    /// Faults to inject, separated by commas [default: all that the cluster must survive]
    #[arg(long, value_delimiter = ',')]
    faults: Vec<Fault>,
    /// Keep the default log retention, so that nodes catch up by replay, not by state transfer
    #[arg(long)]
    default_log_retention: bool,
    /// Start the cluster with this older binary, and upgrade one node at a time between faults
    #[arg(long, value_name = "BINARY", conflicts_with = "tenants")]
    upgrade_from: Option<PathBuf>,
    #[command(flatten)]
    credentials: CredentialArgs,
    #[command(flatten)]
    workload: WorkloadOptions,
    /// Further arguments of `cluster up`
    #[arg(last = true)]
    cluster_arguments: Vec<String>,
}

#[derive(Args)]
struct RecordArgs {
    /// URLs of the nodes, separated by commas; each must answer the final read-back itself
    #[arg(long, required = true, value_delimiter = ',')]
    url: Vec<String>,
    /// Seconds of load; the faults must end within 90 s after that
    #[arg(long, default_value_t = 60)]
    duration: u64,
    /// File to save the history in
    #[arg(long)]
    history: Option<PathBuf>,
    /// Only save the history, because other recorders write the same collections
    #[arg(long, requires = "history")]
    no_verify: bool,
    #[command(flatten)]
    credentials: CredentialArgs,
    #[command(flatten)]
    workload: WorkloadOptions,
}

#[derive(Args)]
struct VerifyArgs {
    /// History files, one from each recorder of the run
    #[arg(required = true)]
    histories: Vec<PathBuf>,
    /// Largest difference between the wall clocks of the recorders, in milliseconds
    #[arg(long, default_value_t = 100)]
    clock_error_ms: u64,
}

/// Runs the command. The exit code is a failure if a promise was broken or the cluster failed.
pub fn run(args: CheckArgs) -> Result<ExitCode> {
    let outcome = tokio::runtime::Runtime::new()?.block_on(async {
        let run = async {
            match args.mode {
                Mode::Faults(args) => run_local_faults(args).await.map(Some),
                Mode::Record(args) => record_history(args).await,
                Mode::Verify(args) => verify_histories(&args).map(Some),
            }
        };
        let mut termination =
            tokio::signal::unix::signal(tokio::signal::unix::SignalKind::terminate())?;
        // The nodes ignore SIGHUP, so the process that stops them must survive it too.
        let _hangup = tokio::signal::unix::signal(tokio::signal::unix::SignalKind::hangup())?;
        // Dropping the run stops the processes that it started, also the paused ones.
        tokio::select! {
            outcome = run => outcome,
            _ = tokio::signal::ctrl_c() => anyhow::bail!("interrupted"),
            _ = termination.recv() => anyhow::bail!("terminated"),
        }
    })?;
    let Some(outcome) = outcome else {
        return Ok(ExitCode::SUCCESS);
    };
    match args.json {
        true => println!("{}", serde_json::to_string(&outcome)?),
        false => println!("{outcome}"),
    }
    Ok(if outcome.has_passed() {
        ExitCode::SUCCESS
    } else {
        ExitCode::FAILURE
    })
}

async fn run_local_faults(mut args: FaultsArgs) -> Result<Outcome> {
    if args.faults.is_empty() {
        args.faults = Fault::value_variants().to_vec();
        args.faults
            .retain(|&fault| fault != Fault::PowerLoss || cfg!(target_os = "linux"));
        args.faults
            .retain(|fault| args.replicas >= 3 || !fault.loses_data());
        args.faults
            .retain(|fault| args.shards.is_some() || !fault.changes_shard_map());
        args.faults
            .retain(|fault| fault.allows_standby_count(args.standbys.into()));
        let may_resize = args.replicas >= 3 && args.shards.is_none();
        args.faults
            .retain(|fault| may_resize || !fault.resizes_cluster());
    }
    let binary = std::env::current_exe()?;
    let new_binary = args.upgrade_from.is_some().then_some(&*binary);
    let mut cluster = ClusterOptions::new(
        args.upgrade_from.as_ref().unwrap_or(&binary),
        args.replicas.into(),
    );
    cluster.standby_count = args.standbys.into();
    if let Some(shard_count) = args.shards {
        cluster = cluster.with_shards(shard_count.into(), args.copies.into());
    }
    if !args.default_log_retention {
        cluster = cluster.with_small_log();
    }
    cluster.arguments.extend(args.cluster_arguments);
    cluster.credentials = args.credentials;
    let minimum_duration = Duration::from_secs(args.duration);
    let schedule = Schedule {
        faults: args.faults,
        minimum_duration,
        is_verbose: true,
    };
    let directory = tempfile::Builder::new()
        .prefix("tidegate-check-")
        .tempdir()?;
    eprintln!("the cluster is in {}", directory.path().display());
    let outcome = run_upgrade(
        cluster,
        new_binary,
        args.workload,
        schedule,
        directory.path(),
    )
    .await?;
    if !outcome.has_passed() {
        let directory = directory.keep();
        outcome.history.save(&directory.join("history"))?;
        eprintln!(
            "the history, logs and data are kept in {}",
            directory.display()
        );
    }
    Ok(outcome)
}

async fn record_history(args: RecordArgs) -> Result<Option<Outcome>> {
    if let Some(path) = &args.history {
        History::check_destination(path)?;
    }
    let endpoints = args
        .url
        .iter()
        .map(|url| Endpoint::new(url, &args.credentials).map(Arc::new));
    let workload = Workload::start(args.workload, endpoints.collect::<Result<_>>()?).await?;
    eprintln!("recording started");
    let mut ticks = tokio::time::interval(Duration::from_secs(1));
    let print_progress = async {
        for second in 0..=args.duration {
            ticks.tick().await;
            eprintln!("{second} s: {}", workload.format_progress());
        }
    };
    tokio::select! {
        () = print_progress => {}
        () = workload.follow_upgrades() => {}
    }
    eprintln!("recording finished; reading every row back");
    let (history, result) = workload.finish().await;
    if let Some(path) = &args.history {
        history.save(path)?;
    }
    match args.no_verify {
        true => result.map(|()| None),
        false => Ok(Some(Outcome::check(history, result, Duration::ZERO))),
    }
}

fn verify_histories(args: &VerifyArgs) -> Result<Outcome> {
    let (first, others) = args
        .histories
        .split_first()
        .context("no history was given")?;
    let mut history = History::load(first)?;
    for path in others {
        history.merge(History::load(path)?)?;
    }
    Ok(Outcome::check(
        history,
        Ok(()),
        Duration::from_millis(args.clock_error_ms),
    ))
}
