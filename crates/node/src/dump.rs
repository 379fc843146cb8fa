//! Reads all rows of one or all collections at one watermark, for backups and exports.

use std::sync::Arc;
use std::time::Duration;

use tidegate_core::command::restore::is_staging_name;
use tidegate_core::validation::validate_collection_name;
use tidegate_core::{CollectionId, Error, Result, SessionToken, Watermark};
use tidegate_index::ReadTarget;
use tidegate_proto::{DumpHeader, DumpRequest, DumpResponse, DumpedCollection, OnLag};
use tidegate_store::{Snapshot, TableView};
use tokio::sync::OwnedSemaphorePermit;

use crate::LogNode;
use crate::gate::{GateOutcome, ReadRequirements};
use crate::reads::{attach_token, build_no_cluster_error, copy_row};

/// Each dump keeps the row versions of its snapshot in memory.
pub(crate) const MAX_CONCURRENT_DUMPS: usize = 4;
const RETRY_AFTER_MS: u32 = 1000;

/// A message ends with the row that reaches this size.
const MESSAGE_BYTES: usize = 1 << 20;
/// An upper bound of the encoded size of a row beyond its id, vector and attributes.
const ROW_OVERHEAD_BYTES: usize = 32;

/// Yields the header and then the rows. Each step reads about 1 MiB, and may wait for the disk.
pub struct Dump {
    snapshot: Snapshot,
    collections: Vec<CollectionId>,
    is_header_sent: bool,
    collection_index: usize,
    next_slot: u32,
    _permit: OwnedSemaphorePermit,
}

impl LogNode {
    /// Starts a dump once this node satisfies the request's read options.
    pub async fn start_dump(&self, request: DumpRequest) -> Result<Dump> {
        let mut requirements = ReadRequirements::parse(&request.options.unwrap_or_default())?;
        if requirements.on_lag == OnLag::Auto {
            requirements.on_lag = OnLag::Wait;
        }
        let name = Some(request.collection.as_str()).filter(|name| !name.is_empty());
        name.map(validate_collection_name).transpose()?;
        let permit = Arc::clone(&self.dump_permits)
            .try_acquire_owned()
            .map_err(|_| {
                let message = format!(
                    "node {} already runs {MAX_CONCURRENT_DUMPS} dumps",
                    self.reader.node_id
                );
                Error::overloaded(message, RETRY_AFTER_MS)
            })?;
        let forward = |_: Duration| async { Err(Error::unavailable("a dump is never forwarded")) };
        let _: GateOutcome<_, ()> = self
            .reader
            .gate
            .admit(&requirements, ReadTarget::Catalog, forward)
            .await?;

        // A view would keep every later expired version too. The row store is at least as new, and
        // its snapshot keeps only the versions that it shows.
        let mut snapshot = self.replica.store.pin_latest();
        let get_id = |table: TableView<'_>| table.get_collection().id;
        let collections: Vec<_> = match name {
            None => snapshot
                .list_tables()
                .filter(|table| !is_staging_name(&table.get_collection().name))
                .map(get_id)
                .collect(),
            Some(name) => {
                let Some(table) = snapshot.find_table(name) else {
                    let watermark = Watermark(snapshot.get_timestamp());
                    let identity = (self.replica.log.get_cluster_identity())
                        .ok_or_else(|| build_no_cluster_error(watermark))?;
                    let token = SessionToken::extend(requirements.token, identity, watermark.0);
                    let error = Error::collection_not_found(name);
                    return Err(attach_token(error, token.encode(), watermark));
                };
                vec![get_id(table)]
            }
        };
        if let [id] = collections[..] {
            snapshot.restrict_to_collection(id);
        }
        Ok(Dump {
            snapshot,
            collections,
            is_header_sent: false,
            collection_index: 0,
            next_slot: 0,
            _permit: permit,
        })
    }
}

impl Dump {
    fn build_header(&self) -> DumpHeader {
        let describe = |table: TableView<'_>| DumpedCollection {
            name: table.get_collection().name.clone(),
            dimension: table.get_collection().settings.dimension as u32,
            metric: table.get_collection().settings.metric.to_string(),
            index: table
                .get_collection()
                .index_kind
                .map_or_else(String::new, |kind| kind.to_string()),
            row_count: table.scan_slots().count() as u64,
        };
        let tables = self
            .collections
            .iter()
            .filter_map(|&id| self.snapshot.get_table(id));
        DumpHeader {
            watermark: self.snapshot.get_timestamp().0,
            collections: tables.map(describe).collect(),
        }
    }
}

impl Iterator for Dump {
    type Item = DumpResponse;

    fn next(&mut self) -> Option<DumpResponse> {
        let mut message = DumpResponse::default();
        if !std::mem::replace(&mut self.is_header_sent, true) {
            message.header = Some(self.build_header());
            return Some(message);
        }
        while message.rows.is_empty() {
            let table = self
                .snapshot
                .get_table(*self.collections.get(self.collection_index)?)?;
            message.collection_index = self.collection_index as u32;
            let mut size_bytes = 0;
            for (slot, row) in table.read_rows_with_vectors(self.next_slot..table.get_slot_count())
            {
                size_bytes += ROW_OVERHEAD_BYTES
                    + row.id.len()
                    + row.vector.get_size_bytes()
                    + row.attributes.len();
                message.rows.push(copy_row(row, true));
                if size_bytes >= MESSAGE_BYTES {
                    self.next_slot = slot + 1;
                    return Some(message);
                }
            }
            (self.collection_index, self.next_slot) = (self.collection_index + 1, 0);
        }
        Some(message)
    }
}
