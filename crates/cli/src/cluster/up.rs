//! `tidegate cluster up`.

use std::ffi::OsString;
use std::fs::{self, File};
use std::io::{self, Write};
use std::num::NonZeroUsize;
use std::path::{self, Path, PathBuf};

use anyhow::{Context, ensure};
use clap::{Args, Parser};
use serde::{Deserialize, Serialize};
use serde_json::json;
use tidegate_store::file::sync_directory;

use super::seeds::has_founded_seed;
use super::{LocalCluster, NodePlanner};
use crate::admin_client::AdminClient;
use crate::process::{StopSignals, ignore_hangup_signals, lock_directory};
use crate::serve::{SECRETS_HELP, Settings, SharedSettings};
use crate::shards::set_shard_count;

/// The least default of `--threads` for a replica, so that it can use cores that others leave idle.
const MIN_THREAD_COUNT: usize = 4;
const CLUSTER_FILE_NAME: &str = "cluster.json";
const LAYOUT_FILE_NAME: &str = "layout.json";

#[derive(Args)]
#[command(after_help = SECRETS_HELP)]
pub struct UpArgs {
    /// Number of replicas
    #[arg(long, default_value_t = 3, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=99))]
    replicas: u16,
    /// Number of further replicas without a vote, which replace lost ones of their zones
    #[arg(long, default_value_t = 0, value_name = "N", value_parser = clap::value_parser!(u16).range(..=99))]
    standbys: u16,
    /// Number of shards. Above 1, each replica is a log node and S x C index nodes
    #[arg(long, default_value_t = 1, value_name = "S", value_parser = clap::value_parser!(u16).range(1..=1024))]
    shards: u16,
    /// Index nodes for each shard in each replica [default: 1, or none with one shard]
    #[arg(long, value_name = "C", value_parser = clap::value_parser!(u16).range(1..=1024))]
    copies: Option<u16>,
    /// Directory of the nodes' data and logs, and of cluster.json. An existing cluster restarts
    #[arg(long, value_name = "DIR")]
    data_dir: PathBuf,
    /// Port of the first node; the others follow
    #[arg(long, default_value_t = 7420, value_name = "PORT", value_parser = clap::value_parser!(u16).range(1..))]
    base_port: u16,
    /// URLs of further members, present or future, to add to the seeds of every node. A new directory waits for them
    #[arg(long, value_name = "URLS", value_delimiter = ',')]
    seeds: Vec<String>,
    #[command(flatten, next_help_heading = "Settings of every node")]
    shared: SharedSettings,
    /// The settings of every node may also follow --
    #[arg(last = true, value_name = "SERVE FLAGS")]
    serve_flags: Vec<OsString>,
}

#[derive(Parser)]
#[command(name = "tidegate cluster up ... --", no_binary_name = true)]
struct ServeFlags {
    #[command(flatten)]
    shared: SharedSettings,
}

/// The flags with which a directory's cluster was founded. The file exists only after founding.
#[derive(PartialEq, Serialize, Deserialize)]
struct Layout {
    replicas: u16,
    /// The number at the last start. A restart may add some, but any of them may vote by now.
    #[serde(default)]
    standbys: u16,
    shards: u16,
    /// Absent if the cluster is not sharded.
    copies: Option<u16>,
    base_port: u16,
    scheme: String,
    /// Whether the last start had API keys. A restart may add them.
    #[serde(default)]
    has_api_keys: bool,
}

pub async fn run(args: UpArgs) -> anyhow::Result<()> {
    let mut shared = ServeFlags::parse_from(args.serve_flags)
        .shared
        .merge(args.shared);
    let settings = Settings::load(Default::default(), shared.clone())?;
    let api_keys = &settings.credentials.api_keys;
    ensure!(
        api_keys.is_empty() || !api_keys.admin.is_empty(),
        "founding a cluster with API keys needs an admin key: set TIDEGATE_ADMIN_KEY"
    );
    // A node whose command is run again without the environment must not start unprotected.
    if !api_keys.is_empty() {
        shared.require_api_key = Some(true);
    }
    let layout = Layout {
        replicas: args.replicas,
        standbys: args.standbys,
        shards: args.shards,
        copies: args.copies.or((args.shards > 1).then_some(1)),
        base_port: args.base_port,
        scheme: settings.get_scheme().to_owned(),
        has_api_keys: !api_keys.is_empty(),
    };
    let index_nodes_per_replica = usize::from(args.shards) * layout.copies.map_or(0, usize::from);
    let first_standby_index = usize::from(args.replicas) * (1 + index_nodes_per_replica);
    let node_count = first_standby_index + usize::from(args.standbys);
    let ports: Vec<_> = (args.base_port..=u16::MAX).take(node_count).collect();
    ensure!(
        ports.len() == node_count,
        "--base-port {} leaves too few ports below 65536 for {node_count} nodes",
        args.base_port
    );
    let (ports, standby_ports) = ports.split_at(first_standby_index);
    let (log_ports, index_ports) = ports.split_at(args.replicas.into());

    let directory = path::absolute(&args.data_dir)?;
    let _lock = lock_directory(&directory).await?;
    let has_layout = check_existing_layout(&directory, &layout)?;
    let planner = NodePlanner {
        directory: &directory,
        scheme: &layout.scheme,
        log_ports,
        standby_ports,
        extra_seed_urls: &args.seeds,
    };
    // The replicas share the cores. Pools of all cores each slow one another's parallel indexing.
    let core_count = std::thread::available_parallelism()?.get();
    let replica_share = core_count.div_ceil((args.replicas + args.standbys).into());
    let thread_count = replica_share.max(MIN_THREAD_COUNT).min(core_count);
    shared.threads = settings.shared.threads.or(NonZeroUsize::new(thread_count));
    let log_nodes = planner.plan_log_nodes(&shared.to_arguments()?)?;
    // Together, the index nodes of a replica get a thread for each core.
    let thread_count = NonZeroUsize::new(core_count.div_ceil(index_nodes_per_replica.max(1)));
    shared.threads = settings.shared.threads.or(thread_count);
    let index_nodes = planner.plan_index_nodes(index_ports, &shared.to_arguments()?)?;
    let cluster_file = directory.join(CLUSTER_FILE_NAME);
    if cluster_file.exists() {
        fs::remove_file(&cluster_file)?;
    }

    ignore_hangup_signals()?;
    let mut signals = StopSignals::install()?;
    let mut cluster = LocalCluster::default();
    cluster.spawn_nodes(log_nodes, &[])?;
    let supervise = async {
        print_line(format!(
            "starting {node_count} nodes; logs are in {directory:?}"
        ));
        let credentials = settings.get_admin_credentials();
        // The nodes rejoin a cluster that a seed belongs to, as after the loss of their own directories.
        let mut other_seed_urls = args.seeds.clone();
        other_seed_urls.retain(|url| !cluster.get_urls().contains(url));
        let is_new = !has_layout && !has_founded_seed(&other_seed_urls, &credentials).await?;
        let ready_urls = cluster.start(is_new, &credentials).await?;
        if is_new && layout.copies.is_some() {
            let client = AdminClient::new(&cluster.nodes[0].url, &credentials)?;
            let step = async || set_shard_count(&client, layout.shards).await;
            cluster.run_founding_step(step).await?;
        }
        write_atomically(&directory.join(LAYOUT_FILE_NAME), &layout)?;
        if layout.copies.is_some() {
            cluster
                .start_index_nodes(index_nodes, is_new, &ready_urls, &credentials)
                .await?;
        }
        write_atomically(&cluster_file, &json!({"nodes": cluster.nodes}))?;
        for node in &cluster.nodes {
            print_line(format!("{:<4} {}  pid {}", node.id, node.url, node.pid));
        }
        print_line("the cluster accepts writes; Ctrl-C stops it".to_owned());
        loop {
            cluster.report_exit().await?;
        }
    };
    let result = tokio::select! {
        biased;
        () = signals.receive() => Ok(()),
        result = supervise => result,
    };
    cluster.stop().await?;
    result
}

/// Unlike `println!`, survives a closed standard output, which must not orphan the nodes.
pub(super) fn print_line(line: String) {
    writeln!(io::stdout(), "{line}").ok();
}

/// Returns whether `directory` holds a founded cluster, and fails if that has another layout.
fn check_existing_layout(directory: &Path, layout: &Layout) -> anyhow::Result<bool> {
    let path = directory.join(LAYOUT_FILE_NAME);
    if !path.exists() {
        return Ok(false);
    }
    let mut existing: Layout = serde_json::from_slice(&fs::read(&path)?)
        .with_context(|| format!("cannot parse {path:?}"))?;
    ensure!(
        layout.has_api_keys || !existing.has_api_keys,
        "{directory:?} holds a cluster with API keys: set TIDEGATE_ADMIN_KEY and \
         TIDEGATE_CLUSTER_SECRET, or set has_api_keys to false in {LAYOUT_FILE_NAME}"
    );
    existing.has_api_keys = layout.has_api_keys;
    ensure!(
        layout.standbys >= existing.standbys,
        "{directory:?} holds a cluster with --standbys {}, any of which may vote; use at least that many",
        existing.standbys
    );
    existing.standbys = layout.standbys;
    ensure!(
        existing == *layout,
        "{directory:?} holds a cluster with --replicas {} --shards {}{} --base-port {} and {}:// URLs; \
         use those settings or another --data-dir",
        existing.replicas,
        existing.shards,
        existing
            .copies
            .map_or(String::new(), |count| format!(" --copies {count}")),
        existing.base_port,
        existing.scheme
    );
    Ok(true)
}

fn write_atomically(path: &Path, value: &impl Serialize) -> anyhow::Result<()> {
    let temporary_path = path.with_extension("tmp");
    let write = || {
        let mut file = File::create(&temporary_path)?;
        writeln!(file, "{}", serde_json::to_string_pretty(value)?)?;
        file.sync_all()?;
        fs::rename(&temporary_path, path)?;
        sync_directory(path.parent().unwrap_or(path))
    };
    write().with_context(|| format!("cannot write {path:?}"))
}
