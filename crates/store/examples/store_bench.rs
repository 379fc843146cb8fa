//! Measures the row store alone: bulk load, the reference write mix with checkpoints, and restart.
//!
//! Commit timestamps advance as they would at `--write-rate`, so the deduplication window has its
//! real size although the commands are applied as fast as possible.

use std::collections::VecDeque;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use clap::Parser;
use parking_lot::Mutex;
use rand::prelude::*;
use rand_distr::Zipf;
use tidegate_core::command::{Operation, RowChanges, Upsert, Write};
use tidegate_core::{CollectionSettings, Command, Metric, Timestamp};
use tidegate_store::{ChangeBatch, ChangeListener, Store, StoreOptions, StoreWriter, Subscription};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// The subscriber keeps expired versions for this long, as an index does.
const RETENTION: Duration = Duration::from_millis(500);

#[derive(Parser)]
struct Arguments {
    /// A temporary store is created in this directory.
    #[arg(long, default_value_os_t = std::env::temp_dir())]
    directory: PathBuf,
    #[arg(long, default_value_t = 3_000_000)]
    rows: usize,
    #[arg(long, default_value_t = 64)]
    dimension: usize,
    /// The size of a text attribute in each row.
    #[arg(long, default_value_t = 0)]
    text_bytes: usize,
    /// Single-row writes between two purges. Without it there are none.
    #[arg(long)]
    purge_interval: Option<u64>,
    #[arg(long, default_value_t = 1)]
    collections: u64,
    /// Single-row writes after the load.
    #[arg(long, default_value_t = 6_000_000)]
    writes: usize,
    /// Commands in each batch.
    #[arg(long, default_value_t = 32)]
    batch_size: usize,
    /// Writes in each second of commit time.
    #[arg(long, default_value_t = 30_000)]
    write_rate: u64,
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

struct IdleListener;

impl ChangeListener for IdleListener {
    fn on_changes(&self, _: &ChangeBatch) {}
    fn on_reset(&self) {}
}

struct Workload {
    random: SmallRng,
    vector: Vec<f32>,
    /// The last member of the attributes, with its comma.
    text_member: String,
    names: &'static [String],
    live_ids: Vec<u64>,
    next_id: u64,
    unix_millis: u64,
}

impl Workload {
    fn encode(&mut self, id: u64, operation: Operation<'_>) -> Vec<u8> {
        let request_id =
            uuid::Builder::from_unix_timestamp_millis(self.unix_millis, &self.random.random());
        let collection = &self.names[id as usize % self.names.len()];
        Command {
            request_id: Some(request_id.into_uuid().into_bytes()),
            collection,
            operation,
        }
        .encode()
    }

    fn encode_upserts(&mut self, ids: &[u64]) -> Vec<u8> {
        let create_text = |&id: &u64| {
            let (team, created) = (self.random.random_range(0..40), self.unix_millis / 1000);
            (
                format!("note-{id}"),
                format!(
                    r#"{{"created":{created},"priority":{},"team":"team-{team}"{}}}"#,
                    id % 5,
                    self.text_member
                ),
            )
        };
        let (texts, vector): (Vec<_>, _) =
            (ids.iter().map(create_text).collect(), self.vector.clone());
        let upserts = texts
            .iter()
            .map(|(id, attributes)| Upsert::new(id, &vector, attributes))
            .collect();
        self.encode(
            ids[0],
            Operation::from_write(Write {
                upserts,
                ..Write::default()
            }),
        )
    }

    /// 25% inserts, 25% deletes, 25% uniform overwrites and 25% overwrites by Zipf 0.99.
    fn encode_write(&mut self, zipf: &Zipf<f64>) -> Vec<u8> {
        let uniform_index = self.random.random_range(0..self.live_ids.len());
        let id = match self.random.random_range(0..4) {
            0 => {
                let id = self.live_ids.swap_remove(uniform_index);
                let text = format!("note-{id}");
                return self.encode(
                    id,
                    Operation::from_write(Write {
                        deletes: [text.as_str()].into(),
                        ..Write::default()
                    }),
                );
            }
            1 => {
                self.live_ids.push(self.next_id);
                self.next_id += 1;
                self.next_id - 1
            }
            2 => self.live_ids[uniform_index],
            _ => self.live_ids[zipf.sample(&mut self.random) as usize % self.live_ids.len()],
        };
        self.encode_upserts(&[id])
    }
}

struct Driver {
    writer: StoreWriter,
    subscription: Subscription,
    unreleased: VecDeque<Timestamp>,
    batch_times: Vec<Duration>,
    checkpoint_count: Arc<Mutex<usize>>,
}

impl Driver {
    fn apply(&mut self, unix_millis: u64, commands: &[Vec<u8>]) {
        let (start, timestamp) = (Instant::now(), Timestamp::from_unix_millis(unix_millis));
        let results = self.writer.apply_batch(timestamp, commands);
        if self.writer.is_checkpoint_due() {
            let count = Arc::clone(&self.checkpoint_count);
            self.writer.start_checkpoint(Vec::new(), move |result| {
                *count.lock() += usize::from(result.is_ok())
            });
        }
        self.batch_times.push(start.elapsed());
        while self.writer.get_store().check_checkpoint_backlog().is_err()
            && !self.writer.is_checkpoint_due()
        {
            std::thread::sleep(Duration::from_millis(1));
        }
        assert!(results.iter().all(Result::is_ok), "{results:?}");
        self.unreleased.push_back(timestamp);
        while let Some(old) = self
            .unreleased
            .pop_front_if(|old| timestamp.saturating_duration_since(*old) > RETENTION)
        {
            self.subscription.release_through(old);
        }
    }

    fn report(&mut self, phase: &str, operation_count: usize, row_count: usize) {
        self.batch_times.sort();
        let get_quantile = |quantile: f64| {
            self.batch_times[((self.batch_times.len() - 1) as f64 * quantile) as usize]
        };
        println!(
            "{phase}: {:.0} ns each; batch p50 {:.0?}, p99 {:.0?}, p99.99 {:.0?}, max {:.0?}; {} checkpoints",
            self.batch_times.iter().sum::<Duration>().as_nanos() as f64 / operation_count as f64,
            get_quantile(0.5),
            get_quantile(0.99),
            get_quantile(0.9999),
            get_quantile(1.0),
            std::mem::take(&mut *self.checkpoint_count.lock()),
        );
        self.batch_times = Vec::new();
        report_memory(row_count);
    }
}

/// Returns the number after `key` in a file of `/proc/self`, or 0 on other systems.
fn read_process_counter(file_name: &str, key: &str) -> usize {
    let text = std::fs::read_to_string(format!("/proc/self/{file_name}")).unwrap_or_default();
    text.lines()
        .find_map(|line| {
            line.strip_prefix(key)?
                .split_whitespace()
                .next()?
                .parse()
                .ok()
        })
        .unwrap_or(0)
}

fn report_memory(row_count: usize) {
    let [anonymous, mapped, peak] = ["RssAnon:", "RssFile:", "VmHWM:"]
        .map(|key| read_process_counter("status", key) * 1024 / row_count);
    println!("  bytes a row: {anonymous} anonymous, {mapped} mapped, {peak} at the peak");
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments = Arguments::parse();
    let Arguments {
        rows,
        dimension,
        collections,
        writes,
        batch_size,
        ..
    } = arguments;
    let directory = tempfile::tempdir_in(&arguments.directory)?;
    let (store, writer) = Store::open(directory.path(), StoreOptions::default())?;
    let (subscription, _) = store.subscribe(Arc::new(IdleListener));
    let mut driver = Driver {
        writer,
        subscription,
        unreleased: VecDeque::new(),
        batch_times: Vec::new(),
        checkpoint_count: Arc::default(),
    };
    let start_ms = 1_800_000_000_000;
    let mut workload = Workload {
        random: SmallRng::seed_from_u64(arguments.seed),
        vector: vec![0.5; dimension],
        text_member: match arguments.text_bytes {
            0 => String::new(),
            size_bytes => format!(r#","text":"{}""#, "x".repeat(size_bytes)),
        },
        names: Vec::from_iter((0..collections).map(|index| format!("notes-{index}"))).leak(),
        live_ids: (0..rows as u64).collect(),
        next_id: rows as u64,
        unix_millis: start_ms,
    };

    for collection in 0..collections {
        let settings = CollectionSettings::new(dimension, Metric::Cosine);
        driver.apply(
            start_ms,
            &[workload.encode(collection, Operation::from_settings(settings))],
        );
        let ids: Vec<u64> = (collection..rows as u64)
            .step_by(collections as usize)
            .collect();
        ids.chunks(1000)
            .for_each(|ids| driver.apply(start_ms, &[workload.encode_upserts(ids)]));
    }
    driver.report("bulk load", rows, rows);
    driver.writer.write_checkpoint(Vec::new())?;

    let zipf = Zipf::new(rows as f64, 0.99)?;
    let initial_written_bytes = read_process_counter("io", "wchar:");
    let (mut command_bytes, mut purge_time) = (0, Duration::ZERO);
    for write_count in (0..writes as u64).step_by(batch_size) {
        workload.unix_millis = start_ms + write_count * 1000 / arguments.write_rate;
        let commands: Vec<_> = (0..batch_size)
            .map(|_| workload.encode_write(&zipf))
            .collect();
        command_bytes += commands.iter().map(Vec::len).sum::<usize>();
        driver.apply(workload.unix_millis, &commands);
        if arguments.purge_interval.is_some_and(|interval| {
            (write_count + batch_size as u64) % interval < batch_size as u64
        }) {
            let timestamp = driver.writer.write_checkpoint(Vec::new())?.timestamp;
            driver.subscription.release_through(timestamp);
            let start = Instant::now();
            store.purge_expired_rows(timestamp)?;
            purge_time += start.elapsed();
        }
    }
    driver.report("single-row writes", writes, rows);
    let disk_bytes: u64 = driver
        .writer
        .write_checkpoint(Vec::new())?
        .files
        .iter()
        .map(|file| file.size)
        .sum();
    let written_bytes = read_process_counter("io", "wchar:") - initial_written_bytes;
    println!(
        "checkpoints: {:.2} bytes written for each command byte; {} bytes a row on disk; {purge_time:.1?} of purges",
        written_bytes as f64 / command_bytes as f64,
        disk_bytes / rows as u64
    );

    let digest = store.pin_latest().compute_digest();
    let write = RowChanges {
        delete_filter: Some(r#"{"team":"team-7"}"#),
        ..RowChanges::default()
    };
    driver.apply(
        workload.unix_millis,
        &[workload.encode(0, Operation::ChangeRows(write))],
    );
    println!("delete by filter: {:.1?}", driver.batch_times[0]);
    drop((driver, store));
    let (start, initial_read_bytes) = (Instant::now(), read_process_counter("io", "rchar:"));
    let (store, _writer) = Store::open(directory.path(), StoreOptions::default())?;
    let read_bytes = read_process_counter("io", "rchar:") - initial_read_bytes;
    println!(
        "restart: {:.2?}; {} bytes read a row",
        start.elapsed(),
        read_bytes / rows
    );
    assert_eq!(store.pin_latest().compute_digest(), digest);
    Ok(())
}
