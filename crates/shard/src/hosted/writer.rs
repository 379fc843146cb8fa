//! Applies a log node's responses to the copy's store, and keeps its files.

use std::collections::{HashMap, HashSet};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};
use std::{fs, io};

use arc_swap::ArcSwap;
use bytes::Bytes;
use tidegate_core::limits::DEFAULT_MAX_STALENESS_MS;
use tidegate_core::{ClusterIdentity, CollectionId, Result, Timestamp};
use tidegate_index::IndexEngine;
use tidegate_log::LogInterval;
use tidegate_proto::{PullChangesRequest, PullChangesResponse};
use tidegate_store::difference::read_records;
use tidegate_store::{
    ChecksumSample, ResolvedChange, Store, StoreError, StoreOptions, StoreWriter,
};
use tokio::sync::Notify;

use super::HostedShardConfig;
use super::difference::{list_catalog_changes, list_deletes};
use super::reader::{Provenance, ShardReader};
use super::snapshots::CopySnapshots;
use crate::SketchTable;
use crate::overlap::OverlapChecksums;

/// A copy has caught up once its indexes are this close to its rows.
const MAX_CAUGHT_UP_LAG: Duration = Duration::from_millis(100);
/// A new copy waits this long at most for its training and calibration. Searches before that would take the
/// CPU from the work that makes them affordable; see `journal/decisions/shards/linear-scaling.md`.
const WARM_UP_TIMEOUT: Duration = Duration::from_secs(30);

/// The responses that form the store's next batch.
#[derive(Default)]
struct PendingBatch {
    /// The definitions of all collections, in the first batch of a snapshot.
    collections: Option<Bytes>,
    rebuild_timestamps: HashMap<u64, u64>,
    changes: Vec<Bytes>,
    retained_fingerprints: HashSet<u64>,
    overlap_changes: Vec<Bytes>,
}

pub(super) struct ShardWriter {
    pub reader: Arc<ShardReader>,
    pub store: StoreWriter,
    overlap: OverlapChecksums,
    pending: PendingBatch,
    /// Continues the current snapshot, or is zero.
    cursor: u64,
    /// The applied timestamp when the current snapshot began.
    snapshot_base: Timestamp,
    /// When the copy first caught up.
    caught_up_at: Option<Instant>,
}

impl ShardWriter {
    /// Loads the copy's files, which blocks. An error means that they should be removed.
    pub fn open(config: &HostedShardConfig) -> io::Result<Self> {
        let row_directory = config.directory.join("rows");
        let (store, writer) = match Store::open(&row_directory, StoreOptions::default()) {
            Err(StoreError::Io(error)) if tidegate_store::file::is_out_of_space(&error) => {
                tracing::warn!(%error, "keeping a copy of a shard only in memory");
                remove_directory(&config.directory)?;
                Store::open_in_memory()
            }
            opened => opened?,
        };
        // The log nodes may have reclaimed a damaged version, so the copy is replaced, not repaired.
        store.verify_records()?;
        let damage = Arc::new(Notify::new());
        let damage_sender = Arc::clone(&damage);
        store.start_scrubbing(Box::new(move |_, _| {
            damage_sender.notify_one();
            let message = "the copy of the shard will be replaced";
            Err(io::Error::new(io::ErrorKind::NotFound, message))
        }))?;
        let index_directory = config.directory.join("indexes");
        let (provenance, overlap) = match store.get_checkpoint() {
            Some(checkpoint) => decode_state(&checkpoint.log_state).map_err(io::Error::other)?,
            None => {
                // Nothing tells from which history such indexes are.
                remove_directory(&index_directory)?;
                let provenance = Provenance {
                    key: config.key,
                    identity: None,
                    interval: LogInterval::default(),
                    snapshot_timestamp: Timestamp::ZERO,
                    previous_range: None,
                };
                (provenance, OverlapChecksums::default())
            }
        };
        if provenance.key != config.key {
            let message = format!(
                "the files hold {:?}, expected {:?}",
                provenance.key, config.key
            );
            return Err(io::Error::other(message));
        }
        let options = config.engine_options.clone();
        let reader = ShardReader {
            engine: IndexEngine::start(Arc::clone(&store), &index_directory, options)?,
            snapshots: CopySnapshots::new(store.get_applied_timestamp(), overlap.clone()),
            store,
            sketches: Arc::new(SketchTable::new(config.key.layout, config.sketch_bytes)),
            provenance: ArcSwap::from_pointee(provenance),
            has_caught_up: false.into(),
            demand: Default::default(),
            relay: Default::default(),
            checksums: Default::default(),
            divergence: Default::default(),
            damage,
        };
        Ok(Self {
            reader: Arc::new(reader),
            store: writer,
            overlap,
            pending: PendingBatch::default(),
            cursor: 0,
            snapshot_base: Timestamp::ZERO,
            caught_up_at: None,
        })
    }

    pub fn create_request(&self) -> PullChangesRequest {
        let Provenance {
            key,
            identity,
            interval,
            snapshot_timestamp,
            ..
        } = **self.reader.provenance.load();
        let ClusterIdentity { cluster_id, epoch } = identity.unwrap_or_default();
        PullChangesRequest {
            max_cluster_version: tidegate_core::ClusterVersion::CURRENT.to_number(),
            layout: key.layout,
            shard: key.shard,
            cluster_id,
            epoch,
            term: interval.term,
            membership_version: interval.membership_version,
            min_membership_version: 0,
            after_timestamp: self.reader.store.get_applied_timestamp().0,
            snapshot_timestamp: snapshot_timestamp.0,
            cursor: self.cursor,
            needs_sketches: false,
            is_immediate: false,
        }
    }

    /// Forgets the pages of a snapshot that were not applied, after a failed request.
    pub fn abandon_snapshot(&mut self) {
        (self.pending, self.cursor) = (PendingBatch::default(), 0);
        // A copy that is cut off must still purge its files.
        self.start_due_checkpoint();
    }

    pub fn start_due_checkpoint(&mut self) {
        if self.store.is_checkpoint_due() {
            self.start_checkpoint();
        }
    }

    /// Applies the response to [`create_request`](Self::create_request). After an error the copy
    /// must be removed.
    pub fn apply_response(&mut self, mut response: PullChangesResponse) -> Result<()> {
        for earlier in std::mem::take(&mut response.earlier) {
            self.apply_response(earlier)?;
        }
        self.reader
            .relay
            .record_response(self.reader.store.get_applied_timestamp().0, &response);
        let timestamp = Timestamp(response.timestamp);
        let snapshot_timestamp = response
            .snapshot
            .as_ref()
            .map(|page| Timestamp(page.timestamp));
        self.pending.changes.extend(response.changes);
        self.pending
            .overlap_changes
            .extend(response.overlap_changes);
        if let Some(page) = response.snapshot {
            if std::mem::replace(&mut self.cursor, page.cursor) == 0 {
                tracing::info!(request = ?self.create_request(), page.timestamp, "receiving a snapshot");
                let watermark = self.reader.get_watermark().0;
                let lag = Timestamp(page.timestamp).saturating_duration_since(watermark);
                if lag.as_millis() > DEFAULT_MAX_STALENESS_MS.into() {
                    self.reader.has_caught_up.store(false, Ordering::Relaxed);
                }
                self.snapshot_base = self.reader.store.get_applied_timestamp();
                self.pending.collections = Some(page.collections);
                self.pending.rebuild_timestamps = page.rebuild_timestamps;
            }
            let fingerprints = &mut self.pending.retained_fingerprints;
            fingerprints.extend(page.retained_fingerprints);
            if timestamp == Timestamp::ZERO {
                return Ok(());
            }
        }
        let identity = ClusterIdentity {
            cluster_id: response.cluster_id,
            epoch: response.epoch,
        };
        let interval = LogInterval {
            term: response.term,
            membership_version: response.membership_version,
        };
        self.update_provenance(identity, interval, snapshot_timestamp);
        match response.has_sketches {
            true => self
                .reader
                .sketches
                .append(identity, timestamp, &response.sketches)?,
            false => self.reader.sketches.clear(),
        }
        let ends_snapshot = snapshot_timestamp == Some(timestamp);
        self.apply_pending(timestamp, snapshot_timestamp)?;
        *self.reader.snapshots.overlap.lock() = (timestamp, self.overlap.clone());
        if ends_snapshot || self.store.is_checkpoint_due() {
            self.start_checkpoint();
        }
        if !(response.has_more
            || response.is_lagging
            || self.reader.has_caught_up.load(Ordering::Relaxed))
        {
            let lag = timestamp.saturating_duration_since(self.reader.get_watermark().0);
            let is_ready = lag <= MAX_CAUGHT_UP_LAG
                && (self.caught_up_at.get_or_insert_with(Instant::now).elapsed()
                    >= WARM_UP_TIMEOUT
                    || self.reader.engine.is_warm());
            self.reader
                .engine
                .set_warming_up(!is_ready && self.caught_up_at.is_some());
            self.reader.has_caught_up.store(is_ready, Ordering::Relaxed);
        }
        Ok(())
    }

    fn update_provenance(
        &self,
        identity: ClusterIdentity,
        interval: LogInterval,
        snapshot_timestamp: Option<Timestamp>,
    ) {
        let old = **self.reader.provenance.load();
        let applied = self.reader.store.get_applied_timestamp();
        let ends_range = snapshot_timestamp.is_some() && applied >= old.snapshot_timestamp;
        let new = Provenance {
            previous_range: match old.identity {
                Some(_) if ends_range => Some((old.snapshot_timestamp, applied)),
                _ => old.previous_range,
            },
            identity: Some(identity),
            interval: match old.identity == Some(identity) {
                true => interval.max(old.interval),
                false => interval,
            },
            snapshot_timestamp: snapshot_timestamp.unwrap_or(old.snapshot_timestamp),
            ..old
        };
        if new != old {
            self.reader.provenance.store(Arc::new(new));
        }
    }

    fn apply_pending(
        &mut self,
        timestamp: Timestamp,
        snapshot_timestamp: Option<Timestamp>,
    ) -> Result<()> {
        let ends_snapshot = snapshot_timestamp == Some(timestamp);
        let batch = std::mem::take(&mut self.pending);
        let applied = self.reader.store.get_applied_timestamp();
        let is_snapshot_edge = ends_snapshot || batch.collections.is_some();
        let snapshot = is_snapshot_edge.then(|| self.reader.store.pin_latest());
        let mut changes = Vec::new();
        if let Some(snapshot) = &snapshot {
            if ends_snapshot {
                changes = list_deletes(
                    snapshot,
                    &batch.retained_fingerprints,
                    self.snapshot_base,
                    timestamp,
                );
            }
            if let Some(collections) = &batch.collections {
                for (&id, &rebuild_timestamp) in &batch.rebuild_timestamps {
                    self.reader
                        .engine
                        .declare_rebuild(CollectionId(Timestamp(id)), Timestamp(rebuild_timestamp));
                }
                changes.extend(list_catalog_changes(
                    snapshot,
                    collections,
                    &batch.rebuild_timestamps,
                )?);
            }
        }
        for bytes in &batch.changes {
            read_records(bytes, |change: ResolvedChange<'_>| {
                // Another log node's segments can begin before the applied timestamp.
                if change.timestamp > applied {
                    changes.push(change);
                }
            })?;
        }
        let size_bytes = batch.changes.iter().map(Bytes::len).sum();
        let mut overlap_timestamp = applied;
        // During a snapshot the copy is incomplete, so it has no checksum to compare.
        if snapshot_timestamp.is_none()
            && let Some(agreed) = ChecksumSample::find_timestamp(applied, timestamp)
        {
            let earlier: Vec<_> = changes
                .extract_if(.., |change| change.timestamp <= agreed)
                .collect();
            if agreed > applied {
                self.store.apply_resolved(agreed, &earlier, 0)?;
            }
            self.overlap
                .add_changes(&batch.overlap_changes, applied, agreed)?;
            overlap_timestamp = agreed;
            let overlap_sum = self
                .overlap
                .sum_collections(&self.reader.store.pin_latest());
            self.reader
                .checksums
                .record_partial_sample(agreed, &self.store, overlap_sum);
        } else if ends_snapshot {
            (self.overlap, overlap_timestamp) = (OverlapChecksums::default(), Timestamp::ZERO);
        }
        self.overlap
            .add_changes(&batch.overlap_changes, overlap_timestamp, timestamp)?;
        self.store.apply_resolved(timestamp, &changes, size_bytes)
    }

    fn encode_state(&self) -> Vec<u8> {
        let provenance = **self.reader.provenance.load();
        postcard::to_stdvec(&(provenance, &self.overlap, provenance.interval))
            .expect("the state is serializable")
    }

    fn start_checkpoint(&mut self) {
        let damage = Arc::clone(&self.reader.damage);
        self.store
            .start_checkpoint(self.encode_state(), move |result| {
                if result.as_ref().is_err_and(StoreError::is_corruption) {
                    damage.notify_one();
                }
                report_checkpoint(result);
            });
    }

    /// Saves the rows, which blocks.
    pub fn write_checkpoint(&mut self) {
        report_checkpoint(self.store.write_checkpoint(self.encode_state()));
    }

    /// Stops the threads, which blocks. Afterwards nothing writes to the directory.
    pub fn close(self) {
        self.reader.engine.shutdown();
    }
}

/// Inverts [`ShardWriter::encode_state`]. A checkpoint of release 0.1 has only the provenance,
/// and one of releases 0.2 and 0.3 has no interval.
fn decode_state(bytes: &[u8]) -> postcard::Result<(Provenance, OverlapChecksums)> {
    match postcard::take_from_bytes(bytes)? {
        (provenance, []) => Ok((provenance, OverlapChecksums::default())),
        (provenance, rest) => match postcard::take_from_bytes(rest)? {
            (overlap, []) => Ok((provenance, overlap)),
            (overlap, rest) => {
                let interval = postcard::from_bytes(rest)?;
                Ok((
                    Provenance {
                        interval,
                        ..provenance
                    },
                    overlap,
                ))
            }
        },
    }
}

/// A failed checkpoint only makes the next start slower.
fn report_checkpoint<T>(result: Result<T, StoreError>) {
    if let Err(error @ (StoreError::Io(_) | StoreError::Corrupt(_))) = result {
        tracing::warn!(%error, "could not save the rows of a shard");
    }
}

pub(super) fn remove_directory(directory: &Path) -> io::Result<()> {
    match fs::remove_dir_all(directory) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result,
    }
}
