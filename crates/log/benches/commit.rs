//! Measures the log and the row store without indexes or client connections.
//!
//! All replicas run in this process, with real sockets and files under `TMPDIR`. Linux only.

#[allow(dead_code)]
#[path = "../tests/cluster/harness.rs"]
mod harness;

use std::collections::{BTreeMap, VecDeque};
use std::fs;
use std::time::{Duration, Instant};

use bytes::Bytes;
use clap::{Args, Parser, Subcommand};
use futures::future::join_all;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tidegate_core::command::{Operation, Upsert, Write};
use tidegate_core::{CollectionSettings, Command, Metric};
use tidegate_log::{ClusterSecret, LogConfig, ReplicatedLog};

use harness::{Cluster, Node, TIMEOUT, wait_until};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const COLLECTION: &str = "bench";

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 3)]
    replicas: u32,
    #[command(flatten)]
    table: Table,
    /// Send every entry from the leader to every follower.
    #[arg(long)]
    no_relay: bool,
    #[arg(long, default_value_t = LogConfig::DEFAULT_RETENTION_BYTES)]
    retention_bytes: u64,
    /// Encrypt peer traffic.
    #[arg(long)]
    tls: bool,
    /// Passed by `cargo bench`.
    #[arg(long, hide = true, global = true)]
    bench: bool,
    #[command(subcommand)]
    scenario: Option<Scenario>,
}

#[derive(Args, Clone, Copy)]
struct Table {
    /// Distinct row ids.
    #[arg(long, default_value_t = 1_000_000)]
    rows: u64,
    #[arg(long, default_value_t = 64)]
    dimension: usize,
    /// Vector components in flight in the cluster when the rate is unlimited. With many more, the
    /// log sheds writes, and the run measures how fast they are generated again.
    #[arg(long, default_value_t = 1 << 20)]
    window_components: usize,
}

#[derive(Subcommand)]
enum Scenario {
    /// Single-row writes through all nodes: throughput, latency and CPU time of each thread.
    Load {
        /// Writes a second; unlimited if absent.
        #[arg(long)]
        rate: Option<f64>,
        #[arg(long, default_value_t = 300_000)]
        writes: u64,
    },
    /// Clients that each wait for one write before sending the next.
    Sequential {
        #[arg(long, default_value_t = 1)]
        clients: usize,
    },
    /// The time until writes resume after the largest minority, with the leader, is cut off.
    Failover {
        #[arg(long, default_value_t = 20)]
        rounds: usize,
    },
    /// The time that a replica needs to apply the writes that it missed.
    Backlog {
        #[arg(long, default_value_t = 20_000_000)]
        writes: u64,
    },
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let arguments = Arguments::parse();
    let cluster = Cluster::start(arguments.replicas, |config| {
        config.is_zone_relay_enabled = !arguments.no_relay;
        config.retention_bytes = arguments.retention_bytes;
        config.cluster_secret = arguments
            .tls
            .then(|| ClusterSecret::new("s".repeat(32)).unwrap());
    })
    .await;
    let table = arguments.table;
    let settings = CollectionSettings::new(table.dimension, Metric::L2);
    cluster.nodes[0]
        .commit(encode_command(Operation::from_settings(settings)))
        .await;
    match arguments
        .scenario
        .unwrap_or(Scenario::Sequential { clients: 1 })
    {
        Scenario::Load { rate, writes } => measure_load(&cluster, table, rate, writes).await,
        Scenario::Sequential { clients } => measure_sequential(&cluster, table, clients).await,
        Scenario::Failover { rounds } => measure_failover(&cluster, rounds).await,
        Scenario::Backlog { writes } => measure_backlog(&cluster, table, writes).await,
    }
}

async fn measure_load(cluster: &Cluster, table: Table, rate: Option<f64>, writes: u64) {
    // Fills the table and the retained log, as in a cluster that has run for a while.
    send_writes(cluster, table, None, 2 * table.rows).await;
    cluster.wait_until_converged().await;
    let leader = cluster.nodes[cluster.order_by_leadership().await[0]].get_log();
    let sent_bytes_before = leader.get_status().sent_bytes;
    let (cpu_before, started_at) = (read_thread_cpu(), Instant::now());
    let latencies = send_writes(cluster, table, rate, writes).await;
    print_latencies(latencies, started_at.elapsed());
    let sent_bytes = leader.get_status().sent_bytes - sent_bytes_before;
    println!("the leader sent {} bytes a write", sent_bytes / writes);
    let mut cpu_by_name = BTreeMap::<String, Vec<f64>>::new();
    for (thread, nanoseconds) in read_thread_cpu() {
        let used = nanoseconds - cpu_before.get(&thread).unwrap_or(&0);
        cpu_by_name
            .entry(thread.1)
            .or_default()
            .push(used as f64 / 1e3 / writes as f64);
    }
    for (name, mut times) in cpu_by_name {
        times.sort_by(f64::total_cmp);
        println!(
            "{name}: {:.2} us a write for each replica; busiest thread {:.2}, median {:.2}",
            times.iter().sum::<f64>() / cluster.nodes.len() as f64,
            times[times.len() - 1],
            times[(times.len() - 1) / 2],
        );
    }
    cluster.wait_until_converged().await;
}

async fn measure_sequential(cluster: &Cluster, table: Table, clients: usize) {
    let started_at = Instant::now();
    let run_client = async |client: usize| {
        let mut random = SmallRng::seed_from_u64(client as u64);
        let mut latencies = Vec::new();
        while started_at.elapsed() < Duration::from_secs(5) {
            let node = &cluster.nodes[random.random_range(0..cluster.nodes.len())];
            let sent_at = Instant::now();
            node.commit(generate_write(&mut random, table)).await;
            latencies.push(sent_at.elapsed());
        }
        latencies
    };
    let latencies = join_all((0..clients).map(run_client)).await.concat();
    print_latencies(latencies, started_at.elapsed());
}

async fn measure_failover(cluster: &Cluster, rounds: usize) {
    let node_count = cluster.nodes.len();
    let mut outages = Vec::new();
    for _ in 0..rounds {
        let order = cluster.order_by_leadership().await;
        let (lost, kept) = order.split_at((node_count - 1) / 2);
        let started_at = Instant::now();
        lost.iter()
            .for_each(|&index| cluster.nodes[index].block_peers(0..node_count));
        cluster.nodes[kept[0]].upsert("row").await;
        outages.push(started_at.elapsed().as_millis());
        lost.iter()
            .for_each(|&index| cluster.nodes[index].block_peers([]));
        cluster.wait_until_converged().await;
    }
    outages.sort_unstable();
    println!("outages in ms: {outages:?}");
}

async fn measure_backlog(cluster: &Cluster, table: Table, writes: u64) {
    let laggard = &cluster.nodes[cluster.order_by_leadership().await[1]];
    send_writes(cluster, table, None, table.rows).await;
    cluster.wait_until_converged().await;
    laggard.stop();
    send_writes(cluster, table, None, writes).await;
    let running = cluster.nodes.iter().filter_map(Node::get_running);
    let timestamp = running.map(|node| node.store.get_applied_timestamp()).max();
    let started_at = Instant::now();
    laggard.start();
    let store = laggard.get_running().unwrap().store;
    wait_until("the backlog", || {
        Some(store.get_applied_timestamp()) >= timestamp
    })
    .await;
    println!("caught up in {:.1?}", started_at.elapsed());
    cluster.wait_until_converged().await;
}

/// Sends the writes from one thread for each running node, and returns their latencies.
async fn send_writes(
    cluster: &Cluster,
    table: Table,
    rate: Option<f64>,
    writes: u64,
) -> Vec<Duration> {
    let nodes: Vec<_> = cluster.nodes.iter().filter_map(Node::get_running).collect();
    let node_count = nodes.len() as u64;
    let threads = nodes.into_iter().map(|node| {
        let rate = rate.map(|rate| rate / node_count as f64);
        tokio::task::spawn_blocking(move || {
            send_to_node(&node.log, table, rate, writes / node_count)
        })
    });
    join_all(threads)
        .await
        .into_iter()
        .flat_map(Result::unwrap)
        .collect()
}

fn send_to_node(
    log: &ReplicatedLog,
    table: Table,
    rate: Option<f64>,
    writes: u64,
) -> Vec<Duration> {
    let mut random = SmallRng::from_os_rng();
    let mut latencies = Vec::with_capacity(writes as usize);
    let mut pending = VecDeque::new();
    let window = table.window_components / table.dimension / log.get_status().members.len();
    let started_at = Instant::now();
    let mut sent_count = 0;
    let mut refused_count = 0;
    while latencies.len() as u64 + refused_count < writes {
        let now = Instant::now();
        let due_count = match rate {
            Some(rate) => ((now - started_at).as_secs_f64() * rate) as u64,
            None => (latencies.len() + window) as u64,
        };
        while sent_count < due_count.min(writes) {
            let result = log.propose(generate_write(&mut random, table), now + TIMEOUT);
            pending.push_back((now, Box::pin(result)));
            sent_count += 1;
        }
        std::thread::sleep(Duration::from_micros(500));
        while let Some((sent_at, result)) = pending.front_mut()
            && let Some(result) = futures::FutureExt::now_or_never(result)
        {
            match result {
                Ok(_) => latencies.push(sent_at.elapsed()),
                // A closed loop sends a replacement; an open loop drops the write.
                Err(error) if error.code.is_retryable() && rate.is_none() => sent_count -= 1,
                Err(error) if error.code.is_retryable() => refused_count += 1,
                Err(error) => panic!("{error}"),
            }
            pending.pop_front();
        }
    }
    latencies
}

fn generate_write(random: &mut SmallRng, table: Table) -> Bytes {
    let id = format!("note-{}", random.random_range(0..table.rows));
    let vector: Vec<f32> = (0..table.dimension).map(|_| random.random()).collect();
    let attributes = r#"{"team":"billing","priority":3,"created":1700000000}"#;
    encode_command(Operation::from_write(Write {
        upserts: [Upsert::new(&id, &vector, attributes)].into(),
        deletes: Default::default(),
    }))
}

fn encode_command(operation: Operation<'_>) -> Bytes {
    let command = Command {
        request_id: Some(uuid::Uuid::now_v7().into_bytes()),
        collection: COLLECTION,
        operation,
    };
    command.encode().into()
}

fn print_latencies(mut latencies: Vec<Duration>, elapsed: Duration) {
    latencies.sort_unstable();
    println!(
        "{:.0} writes/s; p50 {:.1?}, p99 {:.1?}",
        latencies.len() as f64 / elapsed.as_secs_f64(),
        latencies[latencies.len() / 2],
        latencies[latencies.len() * 99 / 100],
    );
}

/// Returns the CPU nanoseconds of each of the log's threads, by thread id and name.
fn read_thread_cpu() -> BTreeMap<(String, String), u64> {
    let read_thread = |entry: std::io::Result<fs::DirEntry>| {
        let path = entry.ok()?.path();
        let name = fs::read_to_string(path.join("comm"))
            .ok()?
            .trim()
            .to_owned();
        let statistics = fs::read_to_string(path.join("schedstat")).ok()?;
        let nanoseconds = statistics.split(' ').next()?.parse().ok()?;
        name.starts_with("log")
            .then(|| ((path.display().to_string(), name), nanoseconds))
    };
    fs::read_dir("/proc/self/task")
        .unwrap()
        .filter_map(read_thread)
        .collect()
}
