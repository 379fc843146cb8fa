//! The `tidegate` command.

mod admin_client;
mod cluster;
mod demo;
mod key;
mod member;
mod process;
mod purge;
mod rebuild;
mod serve;
mod shards;
mod status;

use std::io::{self, Write};
use std::process::ExitCode;

use clap::{Parser, Subcommand};
use tidegate_kernels::{CachedMiMalloc, HybridAllocator};

#[global_allocator]
static ALLOCATOR: HybridAllocator<CachedMiMalloc> = HybridAllocator(CachedMiMalloc);

/// A replicated vector database whose searches always cover the caller's own writes.
#[derive(Parser)]
#[command(name = "tidegate", version, max_term_width = 100)]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Show the session guarantees on a temporary 3-replica cluster
    Demo,
    /// Run one node
    Serve(serve::ServeArgs),
    /// Start, found or recover a cluster
    #[command(subcommand)]
    Cluster(cluster::ClusterCommand),
    /// Add, remove or replace a replica
    #[command(subcommand)]
    Member(member::MemberCommand),
    /// Create, revoke or list API keys
    #[command(subcommand)]
    Key(key::KeyCommand),
    /// Show or change the shards and the index nodes
    #[command(subcommand)]
    Shards(shards::ShardsCommand),
    /// Show members, roles, watermarks, lag and catch-up progress
    Status(status::StatusArgs),
    /// Print a new UUIDv7, for the request_id of a write in a shell script
    RequestId,
    /// Rebuild a collection's vector index online, or change its kind
    Rebuild(rebuild::RebuildArgs),
    /// Remove deleted and overwritten data from every node's disk now
    Purge(admin_client::NodeArgs),
    /// Load rows from JSON Lines, Parquet or .npy files
    Import(tidegate_transfer::ImportArgs),
    /// Write a collection to a JSON Lines, Parquet or .npy file
    Export(tidegate_transfer::ExportArgs),
    /// Save all collections at one watermark to a file or pipe
    Backup(tidegate_transfer::BackupArgs),
    /// Load a backup into a cluster
    Restore(tidegate_transfer::RestoreArgs),
    /// Load rows, run a write-then-search workload against a cluster and check the answers
    Bench(Box<tidegate_bench::BenchArgs>),
    /// Estimate the machines of a cluster from a sample of its rows
    Size(Box<tidegate_sizing::SizeArgs>),
    /// Inject faults into a temporary cluster under load and check every promise
    Check(Box<tidegate_check::CheckArgs>),
}

fn main() -> ExitCode {
    process::raise_open_file_limit();
    let result = match Cli::parse().command {
        Command::Demo => run_async(demo::run()),
        Command::Serve(args) => run_async(serve::run(args)),
        Command::Cluster(command) => run_async(cluster::run(command)),
        Command::Member(command) => run_async(member::run(command)),
        Command::Key(command) => run_async(key::run(command)),
        Command::Shards(command) => run_async(shards::run(command)),
        Command::Status(args) => run_async(status::run(args)),
        Command::RequestId => print_request_id(),
        Command::Rebuild(args) => run_async(rebuild::run(args)),
        Command::Purge(args) => run_async(purge::run(args)),
        Command::Import(args) => tidegate_transfer::run_import(args).map(|()| ExitCode::SUCCESS),
        Command::Export(args) => tidegate_transfer::run_export(args).map(|()| ExitCode::SUCCESS),
        Command::Backup(args) => tidegate_transfer::run_backup(args).map(|()| ExitCode::SUCCESS),
        Command::Restore(args) => tidegate_transfer::run_restore(args).map(|()| ExitCode::SUCCESS),
        Command::Bench(args) => tidegate_bench::run(*args),
        Command::Size(args) => tidegate_sizing::run(*args).map(|()| ExitCode::SUCCESS),
        Command::Check(args) => tidegate_check::run(*args),
    };
    let exit_code = result.unwrap_or_else(|error| {
        // `eprintln!` would abort if standard error is a closed pipe.
        writeln!(io::stderr(), "error: {error:#}").ok();
        ExitCode::FAILURE
    });
    tidegate_transfer::exit_if_interrupted();
    exit_code
}

fn print_request_id() -> anyhow::Result<ExitCode> {
    writeln!(io::stdout(), "{}", uuid::Uuid::now_v7())?;
    Ok(ExitCode::SUCCESS)
}

/// Runs `command` on a single-threaded runtime.
fn run_async(command: impl Future<Output = anyhow::Result<()>>) -> anyhow::Result<ExitCode> {
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()?;
    let result = runtime.block_on(command);
    runtime.shutdown_background();
    result.map(|()| ExitCode::SUCCESS)
}
