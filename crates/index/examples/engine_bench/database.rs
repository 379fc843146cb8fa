//! A store and an engine, loaded with generated rows.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tempfile::TempDir;
use tidegate_core::command::{Operation, Upsert, Write};
use tidegate_core::{CollectionSettings, Command, Metric, RowKey, Timestamp};
use tidegate_dataset::{Generator, Matrix};
use tidegate_index::{EngineOptions, IndexEngine, IndexSet, ReadTarget, ReadView};
use tidegate_store::{Store, StoreOptions, StoreWriter};

use crate::Arguments;

/// The attribute `created` is uniform below this, and independent of the vector.
pub const CREATED_RANGE: u64 = 1_000_000_000;
pub const AGENT_COUNT: u64 = 40_000;
pub const TEAM_COUNT: u64 = 100;
pub const FIRST_COLLECTION: &str = "0";

pub struct Database {
    pub arguments: Arguments,
    pub generator: Generator,
    pub engine: IndexEngine,
    pub store: Arc<Store>,
    pub writer: StoreWriter,
    pub directory: TempDir,
}

/// Returns the attribute `region`, which is a function of the vector, so that a range of it
/// selects one side of the space.
pub fn get_region(vector: &[f32]) -> i64 {
    (vector[0] * 1e8) as i64
}

pub fn encode_command<'a>(collection: &'a str, operation: Operation<'a>) -> Vec<u8> {
    Command {
        request_id: None,
        collection,
        operation,
    }
    .encode()
}

impl Database {
    pub fn open(arguments: &Arguments, directory: TempDir) -> Self {
        let (store, writer) =
            Store::open(&directory.path().join("rows"), StoreOptions::default()).unwrap();
        let engine = IndexEngine::start(
            Arc::clone(&store),
            &directory.path().join("indexes"),
            EngineOptions::default(),
        );
        Self {
            arguments: arguments.clone(),
            generator: Generator::new(arguments.dimension, arguments.seed),
            engine: engine.unwrap(),
            store,
            writer,
            directory,
        }
    }

    pub fn load(arguments: &Arguments) -> Self {
        let mut database = Self::open(arguments, TempDir::new().unwrap());
        let settings = CollectionSettings::new(arguments.dimension, Metric::Cosine);
        for name in (0..arguments.collections).map(|number| number.to_string()) {
            let operations = [
                Operation::from_settings(settings),
                Operation::SetIndexKind(Some(arguments.index)),
            ];
            database.apply(&operations.map(|operation| encode_command(&name, operation)));
        }
        let batch_length = 1_000.min(arguments.rows / arguments.collections);
        let commands: Vec<_> = (0..arguments.rows / batch_length)
            .map(|batch| {
                let numbers = batch * batch_length..(batch + 1) * batch_length;
                let vectors = database
                    .generator
                    .generate_rows(numbers.start, batch_length as usize);
                database.encode_upserts(batch, numbers, &vectors.values)
            })
            .collect();

        let start_time = Instant::now();
        for command in commands {
            database.apply(&[command]);
        }
        database.wait_until_searchable();
        let rate = arguments.rows as f64 / start_time.elapsed().as_secs_f64();
        let status = database.engine.get_status();
        let get_row_bytes = |kind: usize| {
            status
                .indexes
                .iter()
                .skip(kind)
                .step_by(2)
                .map(|index| index.memory_bytes)
                .sum::<u64>()
                / arguments.rows
        };
        println!(
            "Loaded {rate:.0} searchable rows/s. Bytes a row: {} vector index, {} attribute index.\n",
            get_row_bytes(0),
            get_row_bytes(1)
        );
        database
    }

    /// Encodes a write to the collection with the number `collection`, modulo their count.
    pub fn encode_upserts(&self, collection: u64, numbers: Range<u64>, vectors: &[f32]) -> Vec<u8> {
        let vectors = vectors.chunks_exact(self.arguments.dimension);
        let build_texts = |(number, vector): (u64, &[f32])| {
            let id = format!("note-{number}");
            let key = RowKey::from_id(&id).0;
            let created = key % CREATED_RANGE;
            (
                id,
                format!(
                    r#"{{"agent":{},"created":{created},"region":{},"team":"team-{}"}}"#,
                    key / CREATED_RANGE % AGENT_COUNT,
                    get_region(vector),
                    number % TEAM_COUNT
                ),
            )
        };
        let texts: Vec<_> = numbers.zip(vectors.clone()).map(build_texts).collect();
        let upserts = texts
            .iter()
            .zip(vectors)
            .map(|((id, attributes), vector)| Upsert::new(id, vector, attributes));
        let collection = (collection % self.arguments.collections).to_string();
        encode_command(
            &collection,
            Operation::from_write(Write {
                upserts: upserts.collect(),
                ..Write::default()
            }),
        )
    }

    pub fn apply(&mut self, commands: &[Vec<u8>]) {
        let proposed =
            Timestamp::from_unix_millis(self.store.get_applied_timestamp().to_unix_millis() + 1);
        assert!(
            self.writer
                .apply_batch(proposed, commands)
                .iter()
                .all(Result::is_ok)
        );
    }

    pub fn wait_until_searchable(&self) {
        while !(self.engine.is_ready()
            && self
                .engine
                .get_watermark()
                .covers(self.store.get_applied_timestamp()))
        {
            std::thread::sleep(Duration::from_millis(1));
        }
    }

    pub fn open_view(&self, collection: &str, has_filter: bool) -> ReadView {
        self.engine
            .open_view(
                ReadTarget::Search {
                    collection,
                    indexes: IndexSet::for_vector_search(has_filter),
                },
                Timestamp::ZERO,
            )
            .unwrap()
    }

    /// Returns new draws from the distribution of the rows. Each `series` gives different ones.
    pub fn generate_queries(&self, series: u64, count: u64) -> Matrix {
        self.generator
            .generate_rows((1 << 40) + (series << 24), count as usize)
    }
}
