//! Compares the copies with the log's rows under random commands and faults.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::Duration;

use rand::prelude::*;
use tidegate_core::Timestamp;
use tidegate_filter::Filter;
use tidegate_index::{IndexSet, ReadTarget, ReadView, SearchQuery};
use tidegate_shard::{Layout, PublisherOptions, ShardKey};

use crate::cluster::{Cluster, History};
use crate::commands::*;

const LOG_NODE_COUNT: usize = 3;
const STEP_COUNT: usize = 300;
const STEPS_PER_CONVERGENCE: usize = 30;

/// The content of each file below a copy's directory.
type Files = BTreeMap<PathBuf, Vec<u8>>;

pub fn read_files(directory: &Path) -> Files {
    let mut paths = Vec::from(["rows", "indexes"].map(|name| directory.join(name)));
    let mut files = Files::new();
    while let Some(path) = paths.pop() {
        if let Ok(entries) = std::fs::read_dir(&path) {
            paths.extend(entries.map(|entry| entry.unwrap().path()));
        } else if path.exists() {
            files.insert(path.clone(), std::fs::read(path).unwrap());
        }
    }
    files
}

pub fn replace_files(directory: &Path, files: &Files) {
    std::fs::remove_dir_all(directory).unwrap();
    for (path, content) in files {
        std::fs::create_dir_all(path.parent().unwrap()).unwrap();
        std::fs::write(path, content).unwrap();
    }
}

struct Simulation {
    random: StdRng,
    cluster: Cluster,
    keys: Vec<ShardKey>,
    /// The commit timestamps of the successful commands. Most lie inside a batch.
    timestamps: Vec<Timestamp>,
    /// The files of each copy at its earlier stops.
    old_files: BTreeMap<ShardKey, Vec<Files>>,
    /// Views that stay open while their copies go on.
    open_views: Vec<(ShardKey, ReadView)>,
    checked_view_count: usize,
    checked_search_count: usize,
}

impl Simulation {
    fn new(seed: u64) -> Self {
        let options = PublisherOptions {
            ring_bytes: 96 << 10,
            response_bytes: 2 << 10,
            ..PublisherOptions::default()
        };
        let mut cluster = Cluster::new(LOG_NODE_COUNT, options, History::default());
        *cluster.network.loss.lock() = (0.05, StdRng::seed_from_u64(seed));
        // A long history lets every timestamp be checked, and a short one reuses slots.
        if seed % 2 == 1 {
            cluster.history_duration = Duration::from_millis(50);
        }
        let timestamps = vec![cluster.commit(encode_creation(DIMENSIONS[0]))];
        let keys = cluster.add_layout(Layout::new(1, 2));
        keys.iter().for_each(|&key| cluster.start_copy(key));
        Self {
            random: StdRng::seed_from_u64(seed),
            cluster,
            keys,
            timestamps,
            old_files: BTreeMap::new(),
            open_views: Vec::new(),
            checked_view_count: 0,
            checked_search_count: 0,
        }
    }

    fn append_batch(&mut self) {
        let Self {
            random, cluster, ..
        } = self;
        let snapshot = cluster.pin_reference(cluster.get_timestamp());
        let command_count = *[0, 1, 5, 20, 20, 150].choose(random).unwrap();
        let mut commands: Vec<_> = (0..command_count)
            .map(|_| generate_command(random, &snapshot))
            .collect();
        let (_, earlier_commands) = cluster.batches.choose(random).unwrap();
        commands.extend(earlier_commands.choose(random).cloned());
        self.timestamps
            .extend(cluster.append(commands).into_iter().flatten());
        for index in (0..LOG_NODE_COUNT).filter(|_| random.random_bool(0.7)) {
            cluster.apply_log(index);
        }
    }

    async fn inject_fault(&mut self) {
        let Self {
            random, cluster, ..
        } = self;
        let index = random.random_range(0..LOG_NODE_COUNT);
        let key = *self.keys.choose(random).unwrap();
        match random.random_range(0..40) {
            0 => cluster.transfer_state((index + 1) % LOG_NODE_COUNT, index),
            1 => *cluster.network.links[index].publisher.lock() = None,
            2 | 3 => cluster.restart_publisher(index),
            4..8 if cluster.copies.contains_key(&key) => self.stop_copy(key).await,
            8..30 if !cluster.copies.contains_key(&key) => cluster.start_copy(key),
            39 => cluster.transfer_difference((index + 1) % LOG_NODE_COUNT, index),
            _ => {}
        }
    }

    /// Leaves the copy's files intact, old, damaged or missing.
    async fn stop_copy(&mut self, key: ShardKey) {
        self.cluster.stop_copy(key).await;
        let directory = self.cluster.get_copy_directory(key);
        if !directory.exists() {
            return;
        }
        let mut files = read_files(&directory);
        let old_files = self.old_files.entry(key).or_default();
        old_files.push(files.clone());
        match self.random.random_range(0..5) {
            0 => files.clear(),
            1 => files.clone_from(old_files.choose(&mut self.random).unwrap()),
            2 => {
                let content = files.values_mut().choose(&mut self.random);
                if let Some(byte) = content.and_then(|content| content.choose_mut(&mut self.random))
                {
                    *byte ^= 1;
                }
            }
            _ => return,
        }
        replace_files(&directory, &files);
    }

    /// Checks the copies wherever they are, at recent timestamps and at old ones.
    fn check_random_views(&mut self, timestamp_count: usize) {
        for _ in 0..timestamp_count {
            let age = (self.random.random::<f64>().powi(6) * self.timestamps.len() as f64) as usize;
            let timestamp = self.timestamps[self.timestamps.len() - 1 - age];
            let name = *NAMES.choose(&mut self.random).unwrap();
            for key in Vec::from_iter(self.cluster.copies.keys().copied()) {
                self.checked_view_count +=
                    usize::from(self.cluster.check_copy(key, name, timestamp));
                self.check_search(key, name, timestamp);
            }
        }
    }

    /// Opens views at a recent timestamp, and checks some older ones before it closes them.
    fn rotate_open_views(&mut self) {
        let Self {
            random, cluster, ..
        } = self;
        for (key, view) in self.open_views.extract_if(.., |_| random.random_bool(0.05)) {
            cluster.check_view(key, NOTES, &view);
        }
        let recent = self.timestamps.iter().rev().take(100);
        let timestamp = *recent.choose(random).unwrap();
        for &key in cluster.copies.keys().filter(|_| random.random_bool(0.1)) {
            let view = cluster.open_view(key, ReadTarget::Rows(NOTES), timestamp);
            self.open_views.extend(view.map(|view| (key, view)));
        }
    }

    /// A search for more hits than there are rows must return exactly the matching ones.
    fn check_search(&mut self, key: ShardKey, name: &str, timestamp: Timestamp) {
        let filter = self
            .random
            .random_bool(0.5)
            .then(|| Filter::parse(&format_team(1)).unwrap());
        let target = ReadTarget::Search {
            collection: name,
            indexes: IndexSet::for_vector_search(filter.is_some()),
        };
        let view = self.cluster.open_view(key, target, timestamp);
        let Some((view, mut rows)) =
            view.zip(self.cluster.list_expected_rows(key, name, timestamp))
        else {
            return;
        };
        self.checked_search_count += 1;
        rows.retain(|_, (_, _, attributes)| {
            filter
                .as_ref()
                .is_none_or(|filter| filter.matches(attributes))
        });
        let vector = generate_vector(
            &mut self.random,
            view.get_collection().unwrap().settings.dimension,
        );
        let query = SearchQuery {
            vector: &vector,
            k: 1_000,
            filter: filter.as_ref(),
            ..SearchQuery::default()
        };
        let mut hits = Vec::from_iter(
            view.search(&query)
                .unwrap()
                .map(|hit| (hit.id, hit.commit_timestamp)),
        );
        hits.sort_unstable();
        assert_eq!(
            hits,
            Vec::from_iter(rows.iter().map(|(id, row)| (id.as_str(), row.0)))
        );
    }

    /// Repairs everything, after which every copy must reach the newest timestamp.
    async fn converge(&mut self) {
        let cluster = &mut self.cluster;
        for index in 0..LOG_NODE_COUNT {
            cluster.apply_log(index);
            if cluster.network.links[index].publisher.lock().is_none() {
                cluster.restart_publisher(index);
            }
        }
        for &key in &self.keys {
            if !cluster.copies.contains_key(&key) {
                cluster.start_copy(key);
            }
        }
        for name in NAMES {
            cluster.check_all_copies(name).await;
        }
        self.check_random_views(50);
    }

    /// Adds a layout under which most overwrites move their row.
    fn add_second_layout(&mut self) {
        let cluster = &mut self.cluster;
        cluster.commit(encode_upserts(0..200, DIMENSIONS[0], 1));
        let layout = cluster.train_overlapping_layout(NOTES);
        self.keys.extend(cluster.add_layout(layout));
    }
}

async fn run_simulation(seed: u64) {
    println!("seed {seed}");
    let mut simulation = Simulation::new(seed);
    for step in 1..=STEP_COUNT {
        simulation.append_batch();
        simulation.inject_fault().await;
        simulation.check_random_views(3);
        simulation.rotate_open_views();
        if step == STEP_COUNT / 5 {
            simulation.add_second_layout();
        }
        if step % STEPS_PER_CONVERGENCE == 0 {
            simulation.converge().await;
        }
        tokio::time::sleep(Duration::from_millis(2)).await;
    }
    let traffic = *simulation.cluster.network.traffic.lock();
    println!(
        "{} views checked; {traffic:?}",
        simulation.checked_view_count
    );
    assert!(
        traffic.snapshot_count > 0 && traffic.stream_bytes > 0 && simulation.checked_view_count > 0
    );
    assert!(simulation.checked_search_count > 0);
    simulation.cluster.remove_copies().await;
}

/// `STREAM_SEEDS=100` runs more seeds.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_view_of_a_copy_equals_its_part_of_the_log() {
    let seed_count = std::env::var("STREAM_SEEDS").map_or(2, |count| count.parse().unwrap());
    for seed in 0..seed_count {
        run_simulation(seed).await;
    }
}
