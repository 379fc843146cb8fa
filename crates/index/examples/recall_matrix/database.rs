//! A store and an engine with default options and one collection.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use tidegate_core::command::{Operation, Upsert, Write};
use tidegate_core::{CollectionSettings, Command, Metric, Timestamp};
use tidegate_index::{EngineOptions, IndexEngine, IndexSet, ReadTarget, SearchQuery};
use tidegate_store::{Store, StoreOptions, StoreWriter};

use crate::data::Data;

const COLLECTION: &str = "rows";

pub struct Database {
    pub engine: IndexEngine,
    store: Arc<Store>,
    writer: StoreWriter,
}

impl Database {
    pub fn open(directory: &Path) -> Self {
        let (store, writer) =
            Store::open(&directory.join("rows"), StoreOptions::default()).unwrap();
        let index_directory = directory.join("indexes");
        let engine = IndexEngine::start(
            Arc::clone(&store),
            &index_directory,
            EngineOptions::default(),
        )
        .unwrap();
        Self {
            engine,
            store,
            writer,
        }
    }

    pub fn close(mut self) {
        self.writer.write_checkpoint(Vec::new()).unwrap();
        self.engine.shutdown();
    }

    pub fn load_rows(&mut self, data: &Data, metric: Metric) {
        let dimension = data.rows.dimension;
        self.apply_operation(Operation::from_settings(CollectionSettings::new(
            dimension, metric,
        )));
        for rows in Vec::from_iter(0..data.rows.get_row_count()).chunks(1_000) {
            let texts: Vec<_> = rows
                .iter()
                .map(|&row| (row, row.to_string(), data.format_attributes(row)))
                .collect();
            let upserts = texts
                .iter()
                .map(|(row, id, attributes)| Upsert::new(id, data.rows.get_row(*row), attributes));
            self.apply_operation(Operation::from_write(Write {
                upserts: upserts.collect(),
                ..Write::default()
            }));
        }
    }

    fn apply_operation(&mut self, operation: Operation<'_>) {
        let command = Command {
            request_id: None,
            collection: COLLECTION,
            operation,
        };
        let millis = self.store.get_applied_timestamp().to_unix_millis() + 1;
        let results = self
            .writer
            .apply_batch(Timestamp::from_unix_millis(millis), &[command.encode()]);
        assert!(results.iter().all(Result::is_ok), "{results:?}");
    }

    /// Returns the row numbers of the hits, as soon as a view covers all writes.
    pub fn search_rows(&self, query: &SearchQuery<'_>) -> Vec<usize> {
        let target = ReadTarget::Search {
            collection: COLLECTION,
            indexes: IndexSet::for_vector_search(true),
        };
        loop {
            if let Ok(view) = self
                .engine
                .open_view(target, self.store.get_applied_timestamp())
            {
                let hits = view.search(query).unwrap();
                return hits.map(|hit| hit.id.parse().unwrap()).collect();
            }
            std::thread::sleep(Duration::from_millis(5));
        }
    }
}
