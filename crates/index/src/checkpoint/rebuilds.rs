//! Remembers across restarts which saved indexes a `rebuild` has yet to replace.
//!
//! Each has an empty marker file beside it, from the request until its replacement has been saved.

use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tidegate_core::{CollectionId, IndexKind, Timestamp};
use tidegate_store::file::sync_directory;

pub(super) const EXTENSION: &str = "rebuild";

pub(crate) struct PendingRebuilds {
    directory: PathBuf,
    /// The timestamp that precedes each request since the start. The lock also orders changes to the markers.
    timestamps: Mutex<FxHashMap<CollectionId, Timestamp>>,
}

impl PendingRebuilds {
    pub fn new(directory: &Path) -> Self {
        Self {
            directory: directory.to_owned(),
            timestamps: Mutex::default(),
        }
    }

    fn get_marker_path(&self, id: CollectionId) -> PathBuf {
        super::get_path(&self.directory, id, EXTENSION)
    }

    /// Returns the kind of the collection's saved index, if it is from before its last request.
    /// Only the catalog's `rebuild_timestamp` shows a request that a state transfer has skipped.
    pub fn read_outdated_kind(
        &self,
        id: CollectionId,
        rebuild_timestamp: Option<Timestamp>,
    ) -> Option<IndexKind> {
        let path = super::get_path(&self.directory, id, super::VECTOR_EXTENSION);
        let (_, header) = super::open_file(&path).ok()?;
        (Some(header.timestamp) < rebuild_timestamp || self.get_marker_path(id).exists())
            .then_some(header.kind)
    }

    /// Records a request that follows `timestamp`. It must be durable before a checkpoint of the
    /// rows keeps the request from being replayed.
    pub fn record_request(&self, id: CollectionId, timestamp: Timestamp) -> io::Result<()> {
        let mut timestamps = self.timestamps.lock();
        timestamps.insert(id, timestamp);
        File::create(self.get_marker_path(id))?;
        sync_directory(&self.directory)
    }

    /// Notes that an index without a pending replacement was saved at `timestamp`.
    pub(super) fn record_save(&self, id: CollectionId, timestamp: Timestamp) -> io::Result<()> {
        let (mut timestamps, path) = (self.timestamps.lock(), self.get_marker_path(id));
        if timestamps.get(&id) >= Some(&timestamp) || !path.exists() {
            return Ok(());
        }
        timestamps.remove(&id);
        std::fs::remove_file(path)
    }
}
