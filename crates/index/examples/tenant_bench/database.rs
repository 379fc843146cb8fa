//! A store and an engine, loaded with the rows of many tenants.

use std::sync::Arc;
use std::time::{Duration, Instant};

use cpu_time::ProcessTime;
use rand::prelude::*;
use rand_distr::StandardNormal;
use tempfile::TempDir;
use tidegate_core::command::{CollectionDefinition, Operation, Upsert, Write};
use tidegate_core::tenant::encode_id;
use tidegate_core::{CollectionSettings, Command, Metric, Timestamp, VectorType};
use tidegate_dataset::{Generator, Matrix, TextLikeGenerator, read_npy};
use tidegate_index::{EngineOptions, IndexEngine, IndexSet, ReadTarget, ReadView};
use tidegate_store::{Store, StoreOptions, StoreWriter};

use crate::Arguments;

pub const QUERY_COUNT: usize = 2_000;
/// The attribute `created` is uniform below this.
pub const CREATED_RANGE: usize = 1_000;
const COLLECTION: &str = "notes";
const LOAD_BATCH_LENGTH: usize = 1_000;

pub struct Database {
    pub arguments: Arguments,
    /// The rows, and then the queries.
    vectors: Matrix,
    /// The tenant of each row, from 1.
    pub tenants: Vec<u32>,
    pub engine: IndexEngine,
    store: Arc<Store>,
    writer: StoreWriter,
    directory: TempDir,
}

fn open_engine(directory: &TempDir) -> (IndexEngine, Arc<Store>, StoreWriter) {
    let path = directory.path();
    let (store, writer) = Store::open(&path.join("rows"), StoreOptions::default()).unwrap();
    let options = EngineOptions::default();
    let engine = IndexEngine::start(Arc::clone(&store), &path.join("indexes"), options);
    (engine.unwrap(), store, writer)
}

fn draw_tenants(arguments: &Arguments, vectors: &Matrix) -> Vec<u32> {
    let (rng, end) = (
        &mut StdRng::seed_from_u64(arguments.seed),
        arguments.tenants + 1,
    );
    let mut rows = Vec::from_iter(0..vectors.get_row_count() - QUERY_COUNT);
    match arguments.correlated {
        true => rows.sort_by(|&a, &b| vectors.get_row(a)[0].total_cmp(&vectors.get_row(b)[0])),
        false => rows.shuffle(rng),
    }
    let mut tenants = vec![0; rows.len()];
    for (rank, &row) in rows.iter().enumerate() {
        tenants[row] = f64::from(end).powf(rank as f64 / rows.len() as f64) as u32;
    }
    tenants
}

impl Database {
    pub fn load(arguments: &Arguments) -> Self {
        let (length, seed) = (arguments.rows + QUERY_COUNT, arguments.seed);
        let mut vectors = match (&arguments.base, arguments.dimension) {
            (Some(path), _) => read_npy(path).unwrap(),
            (None, dimension @ ..=64) => Generator::new(dimension, seed).generate_rows(0, length),
            (None, dimension) => TextLikeGenerator::new(dimension, seed).generate_rows(0, length),
        };
        if arguments.noise {
            let start = vectors.values.len() - QUERY_COUNT * vectors.dimension;
            let rng = &mut StdRng::seed_from_u64(seed);
            vectors.values[start..].fill_with(|| rng.sample(StandardNormal));
        }
        let mut settings = CollectionSettings::new(vectors.dimension, Metric::Cosine);
        if vectors.dimension > 64 {
            settings.vector_type = VectorType::Float16;
        }
        let directory = TempDir::new().unwrap();
        let (engine, store, writer) = open_engine(&directory);
        let mut database = Self {
            arguments: arguments.clone(),
            tenants: draw_tenants(arguments, &vectors),
            vectors,
            engine,
            store,
            writer,
            directory,
        };
        let creation = Operation::DefineCollection(CollectionDefinition {
            settings: Some(settings),
            tenant_attribute: database.get_tenant_attribute().map(String::from),
            ..CollectionDefinition::default()
        });
        database.apply_command(encode_command(creation));

        let (start_time, cpu_start_time) = (Instant::now(), ProcessTime::now());
        let rows = Vec::from_iter(0..database.tenants.len());
        for rows in rows.chunks(LOAD_BATCH_LENGTH) {
            database.write_rows(rows, false);
        }
        database.open_view();
        let duration = start_time.elapsed();
        while !database.engine.is_warm() {
            std::thread::sleep(Duration::from_millis(10));
        }
        println!(
            "Searchable after {duration:.1?}, warm after {:.1?}, {:.1?} of CPU a row",
            start_time.elapsed(),
            cpu_start_time.elapsed() / rows.len() as u32
        );
        database.writer.write_checkpoint(Vec::new()).unwrap();
        database
    }

    /// Saves the rows and the indexes, and opens them again.
    pub fn restart(mut self) -> Self {
        self.writer.write_checkpoint(Vec::new()).unwrap();
        self.engine.shutdown();
        drop((self.engine, self.store, self.writer));
        let (engine, store, writer) = open_engine(&self.directory);
        let (start_time, database) = (
            Instant::now(),
            Self {
                engine,
                store,
                writer,
                ..self
            },
        );
        database.open_view();
        let (duration, status) = (start_time.elapsed(), database.engine.get_status());
        println!(
            "The indexes started in {duration:.2?}, and inserted {} rows",
            status.inserted_rows
        );
        database
    }

    fn get_tenant_attribute(&self) -> Option<&'static str> {
        (!self.arguments.plain).then_some("tenant")
    }

    pub fn get_query(&self, index: usize) -> &[f32] {
        (self.vectors).get_row(self.tenants.len() + index % QUERY_COUNT)
    }

    /// Returns the vector with which `row` was loaded.
    pub fn get_row(&self, row: usize) -> &[f32] {
        self.vectors.get_row(row)
    }

    /// Writes `rows`. With `is_edit`, each vector moves a little towards that of the next row.
    pub fn write_rows(&mut self, rows: &[usize], is_edit: bool) {
        let weight = if is_edit { 0.3 } else { 0.0 };
        let vectors = Vec::from_iter(rows.iter().map(|&row| {
            let values = (self.vectors.get_row(row).iter()).zip(self.vectors.get_row(row + 1));
            Vec::from_iter(values.map(|(value, next)| value + weight * next))
        }));
        let texts = Vec::from_iter(rows.iter().map(|&row| {
            let (tenant, created) = (self.tenants[row].to_string(), row * 7_919 % CREATED_RANGE);
            let attributes = format!(r#"{{"created":{created},"tenant":"{tenant}"}}"#);
            (encode_id(&tenant, &row.to_string()), attributes)
        }));
        let upserts = (vectors.iter().zip(&texts))
            .map(|(vector, (id, attributes))| Upsert::new(id, vector, attributes));
        let write = Write {
            upserts: upserts.collect(),
            ..Write::default()
        };
        let operation = Operation::from_tenant_write(self.get_tenant_attribute(), write);
        self.apply_command(encode_command(operation));
    }

    fn apply_command(&mut self, command: Vec<u8>) {
        let millis = self.store.get_applied_timestamp().to_unix_millis() + 1;
        let mut results =
            (self.writer).apply_batch(Timestamp::from_unix_millis(millis), &[command]);
        results.remove(0).unwrap();
    }

    /// Returns a view of all writes, once there is one.
    pub fn open_view(&self) -> ReadView {
        let target = ReadTarget::Search {
            collection: COLLECTION,
            indexes: IndexSet::for_vector_search(true),
        };
        loop {
            match (self.engine).open_view(target, self.store.get_applied_timestamp()) {
                Ok(view) => return view,
                Err(_) => std::thread::sleep(Duration::from_millis(1)),
            }
        }
    }

    pub fn print_memory(&self) {
        let indexes = self.engine.get_status().indexes;
        let [vectors, attributes] =
            [0, 1].map(|index| indexes[index].memory_bytes as usize / self.tenants.len());
        println!("Bytes a row: {vectors} vector index, {attributes} attribute index\n");
    }
}

fn encode_command(operation: Operation<'_>) -> Vec<u8> {
    let command = Command {
        request_id: None,
        collection: COLLECTION,
        operation,
    };
    command.encode()
}
