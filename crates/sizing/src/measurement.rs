//! Loads a sample into a temporary store, indexes it and searches it, all with the code of a node.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use cpu_time::ThreadTime;
use serde::Serialize;
use tidegate_core::command::{CollectionDefinition, MetadataUpdate, Operation, Upsert, Write};
use tidegate_core::{ClusterVersion, Command, Timestamp};
use tidegate_index::{
    EngineOptions, IndexEngine, IndexSet, ReadTarget, ReadView, SearchCost, SearchQuery,
};
use tidegate_store::{Store, StoreOptions, StoreWriter, has_external_vectors};
use tidegate_transfer::Sample;

/// A smaller index has too few lists to show how a search selects among them.
pub const MIN_SAMPLE_ROW_COUNT: usize = 10_000;

const COLLECTION: &str = "sample";
/// The rows that are queries instead. Half of them calibrate the index, and the others are measured.
const QUERY_COUNT: usize = 2_000;
const BATCH_ROW_COUNT: usize = 256;
const HIT_COUNT: usize = 10;
const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// The costs of the sample. Sizes are means in bytes a row.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Measurement {
    pub indexed_rows: usize,
    pub dimension: usize,
    /// The id, the vector and the attributes.
    pub row_bytes: f64,
    pub file_bytes: f64,
    pub store_memory_bytes: f64,
    pub vector_index_bytes: f64,
    pub attribute_index_bytes: f64,
    pub text_index_bytes: f64,
    /// The memory that the planner of shards reserves on an index node.
    pub reserved_bytes: f64,
    /// The CPU time of a search for 10 hits, with all rows cached.
    pub search_us: f64,
    pub entries_per_search: f64,
    /// The rows that a search reads from files.
    pub reads_per_search: f64,
}

struct Database {
    engine: IndexEngine,
    store: Arc<Store>,
    writer: StoreWriter,
}

fn start_engine(store: &Arc<Store>, directory: &Path) -> Result<IndexEngine> {
    let options = EngineOptions::default();
    Ok(IndexEngine::start(
        Arc::clone(store),
        &directory.join("indexes"),
        options,
    )?)
}

impl Database {
    fn open(directory: &Path) -> Result<Self> {
        let (store, writer) = Store::open(&directory.join("rows"), StoreOptions::default())?;
        let engine = start_engine(&store, directory)?;
        let mut database = Self {
            engine,
            store,
            writer,
        };
        database.apply_operation(Operation::SetMetadata(MetadataUpdate {
            key: ClusterVersion::METADATA_KEY,
            expected_timestamp: Timestamp::ZERO,
            value: Some(&ClusterVersion::CURRENT.to_number().to_le_bytes()),
        }))?;
        Ok(database)
    }

    fn apply_operation(&mut self, operation: Operation<'_>) -> Result<()> {
        let command = Command {
            request_id: None,
            collection: COLLECTION,
            operation,
        };
        self.writer
            .apply_batch(Timestamp(1), &[command.encode()])
            .remove(0)?;
        Ok(())
    }

    fn insert_rows(&mut self, rows: &[tidegate_proto::Upsert]) -> Result<()> {
        let upserts = rows.iter().map(|row| {
            let attributes = Some(&*row.attributes).filter(|text| !text.is_empty());
            Upsert::new(&row.id, &row.vector, attributes.unwrap_or("{}"))
        });
        self.apply_operation(Operation::from_write(Write {
            upserts: upserts.collect(),
            ..Write::default()
        }))
    }

    /// Waits until the indexes hold all rows, and the vector index has its first calibration.
    fn wait_for_view(&self) -> ReadView {
        let target = ReadTarget::Search {
            collection: COLLECTION,
            indexes: IndexSet::for_vector_search(true),
        };
        loop {
            if self.engine.get_status().backlog_rows == 0
                && self.engine.is_calibrated()
                && let Ok(view) = self
                    .engine
                    .open_view(target, self.store.get_applied_timestamp())
            {
                return view;
            }
            std::thread::sleep(POLL_INTERVAL);
        }
    }

    fn get_index_bytes(&self, name: &str) -> f64 {
        let indexes = self.engine.get_status().indexes.into_iter();
        indexes
            .filter(|index| index.name == name)
            .map(|index| index.memory_bytes)
            .sum::<u64>() as f64
    }
}

fn sum_file_bytes(directory: &Path) -> Result<u64> {
    let entries = std::fs::read_dir(directory)?;
    entries.map(|entry| Ok(entry?.metadata()?.len())).sum()
}

fn run_search(view: &ReadView, query: &tidegate_proto::Upsert) -> Result<()> {
    let query = SearchQuery {
        vector: &query.vector,
        k: HIT_COUNT,
        ..SearchQuery::default()
    };
    std::hint::black_box(view.search(&query)?.count());
    Ok(())
}

/// `sample` must have at least [`MIN_SAMPLE_ROW_COUNT`] rows.
pub fn measure_sample(
    sample: Sample,
    text_attributes: Vec<String>,
    warmup: Duration,
) -> Result<Measurement> {
    let Sample { settings, mut rows } = sample;
    let (stride, mut row_numbers) = (rows.len() / QUERY_COUNT, 0usize..);
    let is_query = |_: &mut _| {
        row_numbers
            .next()
            .is_some_and(|number| number % stride == 0)
    };
    let queries = Vec::from_iter(rows.extract_if(.., is_query).take(QUERY_COUNT));

    let directory =
        tempfile::tempdir().context("cannot create a temporary directory; set TMPDIR")?;
    let mut database = Database::open(directory.path())?;
    database.apply_operation(Operation::DefineCollection(CollectionDefinition {
        settings: Some(settings),
        text_attributes: Some(text_attributes),
        ..CollectionDefinition::default()
    }))?;
    for rows in rows.chunks(BATCH_ROW_COUNT) {
        database.insert_rows(rows)?;
    }
    database.writer.write_checkpoint(Vec::new())?;
    let file_bytes = sum_file_bytes(&directory.path().join("rows"))?;

    // A bulk load leaves free blocks in the index, whose size does not grow with the rows. Loading
    // the saved index drops them.
    database.wait_for_view();
    database.engine.shutdown();
    database.engine = start_engine(&database.store, directory.path())?;
    let view = database.wait_for_view();
    // Searches of a large replica score fewer rows, because each is a disk read.
    let has_files = has_external_vectors(settings.dimension);
    view.record_disk_use(has_files);
    let deadline = Instant::now() + warmup;
    for query in queries
        .iter()
        .step_by(2)
        .cycle()
        .take_while(|_| Instant::now() < deadline)
    {
        run_search(&view, query)?;
    }
    SearchCost::take_from_thread();
    let start_time = ThreadTime::now();
    queries
        .iter()
        .skip(1)
        .step_by(2)
        .try_for_each(|query| run_search(&view, query))?;
    let (search_time, cost) = (start_time.elapsed(), SearchCost::take_from_thread());

    let snapshot = database.store.pin_latest();
    let table = snapshot
        .find_table(COLLECTION)
        .context("the sample has no table")?;
    let (mut row_bytes, mut memory_bytes, mut long_row_count) = (0, 0, 0);
    for (_, row) in table.read_rows(table.scan_slots()) {
        row_bytes += row.id.len() + row.vector.get_size_bytes() + row.attributes.get_size_bytes();
        memory_bytes += row.estimate_memory_bytes();
        long_row_count += usize::from(row.attributes.has_long_strings());
    }
    let (row_count, search_count) = (rows.len() as f64, (QUERY_COUNT / 2) as f64);
    let (reserved_row_bytes, reserved_index_bytes) = tidegate_shard::estimate_row_bytes(table);
    Ok(Measurement {
        reserved_bytes: (reserved_row_bytes + reserved_index_bytes) as f64,
        indexed_rows: rows.len(),
        dimension: settings.dimension,
        row_bytes: row_bytes as f64 / row_count,
        file_bytes: file_bytes as f64 / row_count,
        store_memory_bytes: memory_bytes as f64 / row_count,
        vector_index_bytes: database.get_index_bytes("partitioned") / row_count,
        attribute_index_bytes: database.get_index_bytes("attributes") / row_count,
        text_index_bytes: database.get_index_bytes("text") / row_count,
        search_us: search_time.as_secs_f64() * 1e6 / search_count,
        entries_per_search: cost.entry_count as f64 / search_count,
        reads_per_search: match has_files {
            true => cost.row_count as f64 / search_count,
            false => (HIT_COUNT * long_row_count) as f64 / row_count,
        },
    })
}
