//! A store and an engine with one collection.

use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use rand::prelude::*;
use tempfile::TempDir;
use tidegate_core::command::{Operation, Upsert, Write};
use tidegate_core::{CollectionSettings, Command, IndexKind, Metric, Timestamp};
use tidegate_dataset::Generator;
use tidegate_index::{EngineOptions, IndexEngine, IndexSet, ReadTarget, ReadView, SearchQuery};
use tidegate_store::{Store, StoreOptions, StoreWriter};

pub const COLLECTION: &str = "notes";
pub const DIMENSION: usize = 32;
pub const SEARCH: ReadTarget<'static> = ReadTarget::Search {
    collection: COLLECTION,
    indexes: IndexSet::for_vector_search(true),
};
/// An indexing delay that outlasts any test.
pub const ENDLESS_DELAY: Duration = Duration::from_secs(3_600);

/// A row to write. Its id is `number` in decimal.
#[derive(Clone)]
pub struct TestRow {
    pub number: u64,
    pub vector: Vec<f32>,
    pub attributes: String,
}

impl TestRow {
    pub fn new(number: u64, vector: Vec<f32>) -> Self {
        let attributes = format!(r#"{{"group":{},"number":{number}}}"#, number % 10);
        Self {
            number,
            vector,
            attributes,
        }
    }
}

pub fn generate_vector(index: u64) -> Vec<f32> {
    static GENERATOR: std::sync::LazyLock<Generator> =
        std::sync::LazyLock::new(|| Generator::new(DIMENSION, 7));
    let mut vector = vec![0.0; DIMENSION];
    GENERATOR.fill_vector(index, &mut vector);
    vector
}

pub fn generate_uniform_vector(rng: &mut StdRng, offset: f32) -> Vec<f32> {
    (0..DIMENSION)
        .map(|_| offset + rng.random_range(-1.0..1.0))
        .collect()
}

pub fn generate_rows(numbers: Range<u64>) -> Vec<TestRow> {
    numbers
        .map(|number| TestRow::new(number, generate_vector(number)))
        .collect()
}

/// Returns vectors that are not among the first billion rows.
pub fn generate_queries(count: u64) -> Vec<Vec<f32>> {
    (0..count)
        .map(|index| generate_vector((1 << 30) + index))
        .collect()
}

pub fn build_query(vector: &[f32], k: usize) -> SearchQuery<'_> {
    SearchQuery {
        vector,
        k,
        ..SearchQuery::default()
    }
}

pub fn search_numbers(view: &ReadView, query: &SearchQuery<'_>) -> Vec<u64> {
    view.search(query)
        .unwrap()
        .map(|hit| hit.id.parse().unwrap())
        .collect()
}

/// Returns the share of the hits of `query` that score as well as the exact hits.
pub fn measure_recall(view: &ReadView, query: &SearchQuery<'_>) -> f64 {
    let get_scores = |is_exact| -> Vec<f32> {
        view.search(&SearchQuery { is_exact, ..*query })
            .unwrap()
            .map(|hit| hit.score)
            .collect()
    };
    let (expected, actual) = (get_scores(true), get_scores(false));
    assert_eq!(actual.len(), expected.len());
    actual
        .iter()
        .filter(|score| expected.contains(score))
        .count() as f64
        / expected.len() as f64
}

/// Polls until `poll` returns a value. The timeout only ends a test that would hang.
pub fn wait_until<T>(description: &str, mut poll: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + Duration::from_secs(240);
    loop {
        if let Some(value) = poll() {
            return value;
        }
        assert!(
            Instant::now() < deadline,
            "timed out waiting until {description}"
        );
        std::thread::sleep(Duration::from_millis(2));
    }
}

pub struct Fixture {
    pub engine: Arc<IndexEngine>,
    pub store: Arc<Store>,
    pub writer: StoreWriter,
    pub directory: TempDir,
}

/// Options under which even a small collection is searched through its index.
pub fn get_test_options() -> EngineOptions {
    EngineOptions {
        thread_count: 2,
        tail_bytes: 0,
        min_retained_rows: 5_000,
        exact_scan_bytes: 0,
        ..EngineOptions::default()
    }
}

impl Fixture {
    pub fn new(kind: IndexKind, metric: Metric) -> Self {
        let mut fixture = Self::open(TempDir::new().unwrap());
        fixture.create_collection(kind, metric);
        fixture
    }

    pub fn open(directory: TempDir) -> Self {
        Self::open_with_options(directory, get_test_options())
    }

    pub fn open_with_options(directory: TempDir, options: EngineOptions) -> Self {
        let (store, writer) =
            Store::open(&directory.path().join("rows"), StoreOptions::default()).unwrap();
        let engine = IndexEngine::start(
            Arc::clone(&store),
            &directory.path().join("indexes"),
            options,
        );
        Self {
            engine: Arc::new(engine.unwrap()),
            store,
            writer,
            directory,
        }
    }

    /// Stops cleanly, and returns the directory to open again.
    pub fn close(mut self) -> TempDir {
        self.writer.write_checkpoint(Vec::new()).unwrap();
        self.close_without_row_checkpoint()
    }

    /// Saves only the indexes, so the store opens empty.
    pub fn close_without_row_checkpoint(self) -> TempDir {
        self.engine.shutdown();
        self.directory
    }

    pub fn list_index_files(&self) -> Vec<PathBuf> {
        let entries = std::fs::read_dir(self.directory.path().join("indexes")).unwrap();
        entries.map(|entry| entry.unwrap().path()).collect()
    }

    pub fn create_collection(&mut self, kind: IndexKind, metric: Metric) {
        self.apply_creation(kind, metric);
        self.wait_until_indexed();
    }

    pub fn apply_creation(&mut self, kind: IndexKind, metric: Metric) {
        self.apply(Operation::from_settings(CollectionSettings::new(
            DIMENSION, metric,
        )));
        self.apply(Operation::SetIndexKind(Some(kind)));
    }

    pub fn apply(&mut self, operation: Operation<'_>) -> Timestamp {
        self.apply_batch([operation])[0]
    }

    pub fn apply_batch<const N: usize>(
        &mut self,
        operations: [Operation<'_>; N],
    ) -> Vec<Timestamp> {
        let commands = operations.map(|operation| {
            let command = Command {
                request_id: None,
                collection: COLLECTION,
                operation,
            };
            command.encode()
        });
        let proposed =
            Timestamp::from_unix_millis(self.store.get_applied_timestamp().to_unix_millis() + 1);
        let results = self.writer.apply_batch(proposed, &commands);
        results.into_iter().map(Result::unwrap).collect()
    }

    /// Applies one atomic write.
    pub fn write(&mut self, upserts: &[TestRow], deletes: &[u64]) -> Timestamp {
        let numbers = upserts.iter().map(|row| &row.number).chain(deletes);
        let ids: Vec<String> = numbers.map(u64::to_string).collect();
        self.apply(Operation::from_write(Write {
            upserts: upserts
                .iter()
                .zip(&ids)
                .map(|(row, id)| Upsert::new(id, &row.vector, &row.attributes))
                .collect(),
            deletes: ids[upserts.len()..].iter().map(String::as_str).collect(),
        }))
    }

    pub fn load(&mut self, rows: &[TestRow]) {
        for chunk in rows.chunks(1_000) {
            self.write(chunk, &[]);
        }
    }

    /// Creates the collection with the dimension of `vectors`, and indexes them.
    pub fn create_from_vectors(
        &mut self,
        metric: Metric,
        vectors: &[Vec<f32>],
        get_attributes: impl Fn(usize) -> String,
    ) {
        let dimension = vectors[0].len();
        self.apply(Operation::from_settings(CollectionSettings::new(
            dimension, metric,
        )));
        let rows = vectors.iter().enumerate().map(|(index, vector)| TestRow {
            number: index as u64,
            vector: vector.clone(),
            attributes: get_attributes(index),
        });
        self.load(&Vec::from_iter(rows));
        self.wait_until_indexed();
    }

    /// Returns a view of all applied writes, once there is one.
    pub fn open_view(&self) -> ReadView {
        let minimum = self.store.get_applied_timestamp();
        wait_until("the watermark covers all writes", || {
            self.engine.open_view(SEARCH, minimum).ok()
        })
    }

    /// Waits until the tails are empty and no index is being rebuilt.
    pub fn wait_until_indexed(&self) {
        wait_until("all rows are indexed", || {
            let status = self.engine.get_status();
            let is_rebuilding = status
                .indexes
                .iter()
                .any(|index| index.name.ends_with("-rebuild"));
            (status.is_ready
                && status.backlog_rows == 0
                && status.indexes.len() >= 2
                && !is_rebuilding)
                .then_some(())
        });
    }

    pub fn wait_for_calibration(&self) {
        self.wait_until_indexed();
        wait_until("the effort is calibrated", || {
            self.engine.get_status().indexes[0].sampled_recall
        });
    }

    #[track_caller]
    pub fn assert_recall(&self, queries: &[Vec<f32>], template: SearchQuery<'_>) {
        let view = self.open_view();
        let recalls = queries
            .iter()
            .map(|vector| measure_recall(&view, &SearchQuery { vector, ..template }));
        let recall = recalls.sum::<f64>() / queries.len() as f64;
        assert!(
            recall >= 0.95,
            "recall {recall} with filter {:?}: {:?}",
            template.filter,
            self.engine.get_status()
        );
    }

    /// Asserts that at least 99.99% of `rows` are the nearest hit for their own vector.
    pub fn assert_rows_are_found(&self, rows: &[TestRow]) {
        let view = self.open_view();
        let is_missed =
            |row: &&TestRow| search_numbers(&view, &build_query(&row.vector, 1)) != [row.number];
        let missed_count = rows.iter().filter(is_missed).count();
        assert!(
            missed_count * 10_000 <= rows.len(),
            "{missed_count} of {} rows were missed",
            rows.len()
        );
    }
}
