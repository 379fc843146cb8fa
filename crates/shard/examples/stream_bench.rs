//! Measures the change stream without a network: a log node's store, engine and publisher, one real
//! copy, and a puller that only encodes the responses for each other shard.
//!
//! It prints the CPU time of each thread, from Linux's `/proc`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use clap::Parser;
use futures::FutureExt;
use futures::future::BoxFuture;
use prost::Message;
use rand::prelude::*;
use tidegate_core::command::{Operation, Upsert, Write};
use tidegate_core::{ClusterTerm, CollectionSettings, Command, Metric, Result, Timestamp};
use tidegate_dataset::{Generator, Matrix};
use tidegate_index::{EngineOptions, IndexEngine};
use tidegate_proto::{PullChangesRequest, PullChangesResponse};
use tidegate_shard::{
    ChangeSource, HostedShard, HostedShardConfig, Layout, LayoutChoices, LogState, PlacementPolicy,
    Publisher, PublisherOptions, ShardKey,
};
use tidegate_store::{Store, StoreWriter};
use tokio::runtime::Runtime;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const VECTOR_COUNT: usize = 500_000;
const BATCH_INTERVAL: Duration = Duration::from_millis(1);

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 3_000_000)]
    rows: usize,
    #[arg(long, default_value_t = 64)]
    dimension: usize,
    #[arg(long, default_value_t = 80)]
    shards: u32,
    /// Places rows by hash instead of by neighborhood.
    #[arg(long)]
    hash: bool,
    #[arg(long, default_value_t = 300_000)]
    writes_per_second: usize,
    #[arg(long, default_value_t = 10)]
    seconds: u32,
}

struct CurrentLog;

impl LogState for CurrentLog {
    fn get_read_term(&self) -> Option<ClusterTerm> {
        Some(ClusterTerm::default())
    }

    fn check_token(&self, _term: ClusterTerm, _timestamp: Timestamp) -> Result<()> {
        Ok(())
    }

    fn get_freshness_floor(&self, _max_staleness: Duration) -> Option<Timestamp> {
        Some(Timestamp::ZERO)
    }
}

struct LocalSource {
    publisher: Publisher,
    response_count: AtomicU64,
    response_bytes: AtomicU64,
    completed_snapshot_count: AtomicU64,
}

impl ChangeSource for LocalSource {
    fn pull_changes(
        &self,
        _source_index: usize,
        request: PullChangesRequest,
    ) -> BoxFuture<'_, Result<PullChangesResponse>> {
        async move {
            let response = self.publisher.pull_changes(request).await?;
            let size_bytes = std::hint::black_box(response.encode_to_vec()).len();
            let ends_snapshot = response.snapshot.is_some() && !response.has_more;
            self.response_count.fetch_add(1, Ordering::Relaxed);
            self.response_bytes
                .fetch_add(size_bytes as u64, Ordering::Relaxed);
            self.completed_snapshot_count
                .fetch_add(ends_snapshot.into(), Ordering::Relaxed);
            Ok(response)
        }
        .boxed()
    }
}

async fn discard_changes(source: Arc<LocalSource>, ShardKey { layout, shard }: ShardKey) {
    let mut request = PullChangesRequest {
        layout,
        shard,
        ..Default::default()
    };
    loop {
        let Ok(response) = source.pull_changes(0, request).await else {
            request.cursor = 0;
            tokio::time::sleep(Duration::from_millis(100)).await;
            continue;
        };
        request.after_timestamp = request.after_timestamp.max(response.timestamp);
        request.cursor = response.snapshot.map_or(0, |page| page.cursor);
    }
}

struct Workload {
    writer: StoreWriter,
    vectors: Matrix,
    random: SmallRng,
    start_time: Instant,
}

impl Workload {
    fn encode_write(&mut self, id: usize, is_delete: bool) -> Vec<u8> {
        let attributes = format!(
            r#"{{"kind":"note","owner":{},"team":{}}}"#,
            id % 1_000,
            id % 10
        );
        let (id, mut write) = (format!("row-{id}"), Write::default());
        if is_delete {
            write.deletes.push(&id);
        } else {
            let vector = self
                .vectors
                .get_row(self.random.random_range(0..VECTOR_COUNT));
            write.upserts.push(Upsert::new(&id, vector, &attributes));
        }
        encode(Operation::from_write(write))
    }

    fn apply(&mut self, commands: &[Vec<u8>]) {
        let proposed = Timestamp::from_unix_millis(self.start_time.elapsed().as_millis() as u64);
        assert!(
            self.writer
                .apply_batch(proposed, commands)
                .iter()
                .all(Result::is_ok)
        );
    }

    /// Deletes a quarter of the time, and else inserts or overwrites.
    fn run(&mut self, arguments: &Arguments) {
        let start_time = Instant::now();
        for batch_index in 0..arguments.seconds * 1_000 {
            std::thread::sleep((BATCH_INTERVAL * batch_index).saturating_sub(start_time.elapsed()));
            let commands = Vec::from_iter((0..arguments.writes_per_second / 1_000).map(|index| {
                let id = self.random.random_range(0..arguments.rows * 4 / 3);
                self.encode_write(id, index % 4 == 0)
            }));
            self.apply(&commands);
        }
    }
}

fn encode(operation: Operation<'_>) -> Vec<u8> {
    Command {
        request_id: None,
        collection: "notes",
        operation,
    }
    .encode()
}

/// Returns the CPU seconds of the running threads, by name. Those that started after
/// `log_node_threads` belong to the copy.
fn read_thread_seconds(log_node_threads: &[u32]) -> BTreeMap<String, f64> {
    let mut seconds = BTreeMap::new();
    for (id, name, nanoseconds) in list_threads() {
        let is_copy = !log_node_threads.contains(&id) && name != "pulls";
        let owner = if is_copy { "copy" } else { "log node" };
        *seconds.entry(format!("{owner}: {name}")).or_default() += nanoseconds / 1e9;
    }
    seconds
}

fn list_threads() -> impl Iterator<Item = (u32, String, f64)> {
    std::fs::read_dir("/proc/self/task")
        .expect("/proc is mounted")
        .filter_map(|entry| {
            let entry = entry.ok()?;
            let read = |name| std::fs::read_to_string(entry.path().join(name)).ok();
            Some((
                entry.file_name().to_str()?.parse().ok()?,
                read("comm")?.trim().to_owned(),
                read("schedstat")?.split(' ').next()?.parse().ok()?,
            ))
        })
}

fn create_runtime(name: &str) -> Runtime {
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    builder
        .worker_threads(1)
        .thread_name(name)
        .thread_keep_alive(Duration::from_secs(3_600));
    builder
        .enable_time()
        .build()
        .expect("a runtime can be started")
}

fn main() -> anyhow::Result<()> {
    let arguments = Arguments::parse();
    let directory = tempfile::tempdir()?;
    let (store, writer) = Store::open_in_memory();
    let engine = IndexEngine::start(
        Arc::clone(&store),
        &directory.path().join("log"),
        EngineOptions::default(),
    )?;
    engine.set_sharded(true);
    let mut workload = Workload {
        writer,
        vectors: Generator::new(arguments.dimension, 1).generate_rows(0, VECTOR_COUNT),
        random: SmallRng::seed_from_u64(1),
        start_time: Instant::now(),
    };
    let settings = CollectionSettings::new(arguments.dimension, Metric::Cosine);
    workload.apply(&[encode(Operation::from_settings(settings))]);
    for start in (0..arguments.rows).step_by(1_000) {
        let commands = Vec::from_iter(
            (start..start + 1_000).map(|id| workload.encode_write(id * 4 / 3, false)),
        );
        workload.apply(&commands);
    }
    let policy = if arguments.hash {
        PlacementPolicy::Hash
    } else {
        PlacementPolicy::Neighborhood
    };
    let layout = Arc::new(
        Layout::train(
            &store.pin_latest(),
            LayoutChoices::new(arguments.shards, policy),
        )
        .0,
    );
    let source = Arc::new(LocalSource {
        publisher: Publisher::start(store, Arc::new(CurrentLog), PublisherOptions::default())?,
        response_count: 0.into(),
        response_bytes: 0.into(),
        completed_snapshot_count: 0.into(),
    });
    source.publisher.set_layouts(vec![Arc::clone(&layout)]);
    std::thread::sleep(Duration::from_secs(2));

    let log_node_threads = Vec::from_iter(list_threads().map(|(id, ..)| id));
    let measure_phase = |name: &str, run_phase: &mut dyn FnMut()| {
        let (start_time, start_seconds) = (Instant::now(), read_thread_seconds(&log_node_threads));
        run_phase();
        let duration = start_time.elapsed().as_secs_f64();
        println!(
            "{name}: {duration:.2} s, {:.0} responses/s, {:.1} MB/s, {} snapshots, {} MB in rings",
            source.response_count.swap(0, Ordering::Relaxed) as f64 / duration,
            source.response_bytes.swap(0, Ordering::Relaxed) as f64 / duration / 1e6,
            source.completed_snapshot_count.swap(0, Ordering::Relaxed),
            source.publisher.get_memory_bytes() / 1_000_000,
        );
        for (thread, seconds) in read_thread_seconds(&log_node_threads) {
            let core_count = (seconds - start_seconds.get(&thread).unwrap_or(&0.0)) / duration;
            if core_count >= 0.00005 {
                println!("  {thread:28} {core_count:.4} cores");
            }
        }
    };
    let (pull_runtime, copy_runtime) = (create_runtime("pulls"), create_runtime("apply"));
    let create_key = |shard| ShardKey {
        layout: layout.get_id(),
        shard,
    };
    let config = HostedShardConfig {
        shard_count: arguments.shards,
        sketch_bytes: 0,
        quarantine_directory: directory.path().join("diverged"),
        key: create_key(0),
        directory: directory.path().join("copy"),
        engine_options: EngineOptions {
            thread_count: 1,
            ..EngineOptions::default()
        },
    };
    let copy =
        copy_runtime.block_on(async { HostedShard::start(config, Arc::clone(&source) as _) });
    measure_phase("snapshots", &mut || {
        for shard in 1..arguments.shards {
            pull_runtime.spawn(discard_changes(Arc::clone(&source), create_key(shard)));
        }
        while !copy.is_ready()
            || source.completed_snapshot_count.load(Ordering::Relaxed) < arguments.shards.into()
        {
            std::thread::sleep(Duration::from_millis(10));
        }
    });
    measure_phase("writes", &mut || workload.run(&arguments));
    println!("copy: {:?}", copy.get_status());
    let mut apply_ticks = |count| {
        for _ in 0..count {
            std::thread::sleep(Duration::from_secs(1));
            workload.apply(&[]);
        }
    };
    measure_phase("after writes", &mut || apply_ticks(4));
    measure_phase("idle", &mut || apply_ticks(5));
    copy_runtime.block_on(copy.remove());
    Ok(())
}
