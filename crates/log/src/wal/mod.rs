//! The durable Raft log: a write-ahead log with group commit.
//!
//! Changes are readable at once. A flush callback runs after an fsync that covers every change
//! made before it was requested, so votes and entries become durable in order. Memory use is
//! about 200 bytes for each retained entry plus a cache of 1 to 32 MiB.

mod end_file;
mod frame;
mod index;
mod loss;
mod peer_logs;
mod raft_storage;
mod record_file;
mod recovery;
mod segment;
#[cfg(test)]
mod tests;
mod writer;

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock, Weak};
use std::thread::JoinHandle;

use parking_lot::{Condvar, Mutex};
use tidegate_core::ClusterVersion;
use tidegate_store::Store;
use tokio::sync::{oneshot, watch};

use self::frame::HardState;
use self::index::{EntryIndex, EntrySource};
pub(crate) use self::loss::is_unreadable_log;
pub(crate) use self::peer_logs::{PeerLog, fetch_peer_log};
pub(crate) use self::record_file::RecordFile;
use self::writer::Writer;
use crate::faults::LogFaults;
use crate::raft_types::{Entry, LogId, StoredMembership, Vote, to_position};
use crate::rejoin::{Fence, FlushedState};

/// The size at which a read for one message to a peer stops.
pub(crate) const MAX_READ_BYTES: usize = 1 << 20;

type FlushCallback = Box<dyn FnOnce(io::Result<()>) + Send>;

/// The path of each sealed segment, oldest first, and one past its highest entry index.
type SealedPaths = Vec<(PathBuf, u64)>;

pub(crate) struct WalOptions {
    pub(crate) directory: PathBuf,
    /// The size at which a segment is sealed.
    pub(crate) segment_bytes: u64,
    /// The last entry in the row checkpoint.
    pub(crate) checkpoint: Option<LogId>,
    /// Verifies the checksums of entries up to `checkpoint` when opening.
    pub(crate) is_verifying_all: bool,
    /// Discards entries that damage has cut off from the checkpoint, instead of failing. Only a
    /// replica with peers can get them back.
    pub(crate) can_discard_entries: bool,
    /// See [`crate::is_sole_copy`].
    pub(crate) is_sole_copy: bool,
    /// Entries behind a read error are discarded only if this log covers them.
    pub(crate) peer_log: Option<PeerLog>,
    pub(crate) cluster_version: ClusterVersion,
    pub(crate) record_file: Option<Arc<RecordFile>>,
    pub(crate) faults: watch::Receiver<LogFaults>,
}

struct State {
    hard_state: HardState,
    /// The fence to put in the flush record.
    fence: Option<Fence>,
    index: EntryIndex,
    /// The newest membership in the log. It has no voters while it is unknown.
    membership: StoredMembership,
    callbacks: Vec<FlushCallback>,
    requested_flush_count: u64,
    completed_flush_count: u64,
    seal_requests: Vec<oneshot::Sender<SealedPaths>>,
    /// The next frame repeats the entries from this index on.
    first_rewritten_index: Option<u64>,
    /// True until the membership is known.
    is_sole_voter: bool,
    is_closed: bool,
}

struct Shared {
    state: Mutex<State>,
    flush_requested: Condvar,
    record_file: Option<Arc<RecordFile>>,
    /// The store whose rows are prefetched for appended entries.
    store: OnceLock<Weak<Store>>,
}

/// A handle to the open log. Clones share it.
#[derive(Clone)]
pub(crate) struct Wal {
    shared: Arc<Shared>,
}

/// A handle that keeps no file of a closed log open.
#[derive(Default)]
pub(crate) struct WeakWal(Weak<Shared>);

impl WeakWal {
    pub(crate) fn upgrade(&self) -> Option<Wal> {
        self.0.upgrade().map(|shared| Wal { shared })
    }
}

/// Owns the writer thread. Dropping it completes the requested flushes and closes the log.
pub(crate) struct WalGuard {
    shared: Arc<Shared>,
    thread: Option<JoinHandle<()>>,
}

impl Drop for WalGuard {
    fn drop(&mut self) {
        self.shared.state.lock().is_closed = true;
        self.shared.flush_requested.notify_one();
        if let Some(Err(panic)) = self.thread.take().map(JoinHandle::join) {
            std::panic::resume_unwind(panic);
        }
    }
}

impl Wal {
    pub(crate) fn downgrade(&self) -> WeakWal {
        WeakWal(Arc::downgrade(&self.shared))
    }

    /// Makes every later append prefetch the rows of `store` that its entries update.
    pub(crate) fn enable_prefetch(&self, store: &Arc<Store>) {
        self.shared.store.get_or_init(|| Arc::downgrade(store));
    }

    /// Opens or creates the log. It blocks on the disk.
    pub(crate) fn open(options: WalOptions) -> io::Result<(Self, WalGuard)> {
        let directory = &options.directory;
        tidegate_store::file::create_directory(directory)?;
        let log = recovery::recover(directory, options.checkpoint, options.is_verifying_all)?;
        let current = summarize_state(log.hard_state, log.index.get_last());
        loss::record_loss(&options, &log, current)?;
        if let Some(error) = &log.read_error {
            tracing::warn!("{error}; continuing without the unreadable blocks");
        }
        // Release 0.1 revokes no confirmation.
        if options.cluster_version == ClusterVersion::V1
            && log.has_unrecorded_frames
            && let Some(record_file) = &options.record_file
        {
            record_file.retain_confirmations(&BTreeMap::new())?;
        }
        let fence = match &options.record_file {
            Some(record_file) => record_file.verify_log(&log.recent_states, current)?,
            None => None,
        };
        let shared = Arc::new(Shared {
            state: Mutex::new(State {
                hard_state: log.hard_state,
                fence,
                index: log.index,
                membership: StoredMembership::default(),
                callbacks: Vec::new(),
                requested_flush_count: 0,
                completed_flush_count: 0,
                seal_requests: Vec::new(),
                first_rewritten_index: None,
                is_sole_voter: true,
                is_closed: false,
            }),
            flush_requested: Condvar::new(),
            record_file: options.record_file.clone(),
            store: OnceLock::new(),
        });
        let writer = Writer::create(shared.clone(), options, log.segments)?;
        let thread = if let Some(simulator) = crate::host::get_simulator() {
            tokio::spawn(writer.run_simulated(simulator));
            None
        } else {
            let builder = std::thread::Builder::new().name("log-writer".into());
            Some(builder.spawn(move || writer.run())?)
        };
        let guard = WalGuard {
            shared: shared.clone(),
            thread,
        };
        Ok((Self { shared }, guard))
    }

    pub(crate) fn get_cluster_id(&self) -> Option<u64> {
        self.shared.state.lock().hard_state.cluster_id
    }

    /// Sets the cluster id, which becomes durable with the next flush.
    pub(crate) fn set_cluster_id(&self, cluster_id: u64) {
        self.shared.state.lock().hard_state.cluster_id = Some(cluster_id);
    }

    /// Returns the last entry that has been purged.
    pub(crate) fn get_purged(&self) -> Option<LogId> {
        self.shared.state.lock().index.get_purged()
    }

    pub(crate) fn get_vote(&self) -> Option<Vote> {
        self.shared.state.lock().hard_state.vote
    }

    /// Sets the vote, which becomes durable with the next flush.
    pub(crate) fn set_vote(&self, vote: Vote) {
        self.shared.state.lock().hard_state.vote = Some(vote);
    }

    /// Returns the term of the vote, or 0 without one.
    pub(crate) fn get_vote_term(&self) -> u64 {
        self.get_vote().map_or(0, |vote| vote.leader_id.term)
    }

    pub(crate) fn get_fence_term(&self) -> u64 {
        self.shared.state.lock().hard_state.fence_term
    }

    /// Returns the last fence that was set. It survives reopening only if the log is current.
    pub(crate) fn get_fence(&self) -> Option<Fence> {
        self.shared.state.lock().fence
    }

    /// Sets the fence. The next flush records it, and makes its term durable.
    pub(crate) fn set_fence(&self, fence: Fence) {
        let mut state = self.shared.state.lock();
        state.fence = Some(fence);
        state.hard_state.fence_term = state.hard_state.fence_term.max(fence.term);
    }

    /// Sets whether this node commits by itself. No peer could then show that entries were lost, so
    /// each flush also makes the log's end durable outside the segments.
    pub(crate) fn set_is_sole_voter(&self, is_sole_voter: bool) {
        self.shared.state.lock().is_sole_voter = is_sole_voter;
    }

    /// Sets the newest membership of the opened log. Call it before the first append from a leader.
    pub(crate) fn set_membership(&self, membership: StoredMembership) {
        self.shared.state.lock().membership = membership;
    }

    pub(crate) fn get_last_log_id(&self) -> Option<LogId> {
        self.shared.state.lock().index.get_last()
    }

    pub(crate) fn get_last_flushed(&self) -> Option<LogId> {
        self.shared.state.lock().index.get_last_flushed()
    }

    /// Returns the sequence number of the oldest requested flush that is not complete.
    pub(crate) fn find_pending_flush(&self) -> Option<u64> {
        let state = self.shared.state.lock();
        Some(state.completed_flush_count).filter(|&count| count < state.requested_flush_count)
    }

    /// Returns the id at `index` if the entry is retained or is the last purged one.
    pub(crate) fn get_log_id(&self, index: u64) -> Option<LogId> {
        self.shared.state.lock().index.get_log_id(index)
    }

    /// Returns the epochs of the retained entries, in ascending order.
    pub(crate) fn list_epochs(&self) -> Vec<u32> {
        self.shared.state.lock().index.list_epochs()
    }

    /// Returns whether `log_id` and all entries after it are in the log.
    pub(crate) fn contains(&self, log_id: Option<LogId>) -> bool {
        self.shared.state.lock().index.contains(log_id)
    }

    /// Returns the bytes on disk of the retained entries after `log_id`.
    pub(crate) fn count_bytes_after(&self, log_id: Option<LogId>) -> u64 {
        self.shared.state.lock().index.count_bytes_after(log_id)
    }

    /// Returns the newest entry that at least `retained_bytes` of log follow.
    pub(crate) fn find_last_excess_entry(&self, retained_bytes: u64) -> Option<LogId> {
        self.shared
            .state
            .lock()
            .index
            .find_last_excess_entry(retained_bytes)
    }

    /// Returns the retained entries in `range`, stopping once they reach `max_bytes`.
    pub(crate) async fn read(&self, range: Range<u64>, max_bytes: usize) -> io::Result<Vec<Entry>> {
        let sources = self
            .shared
            .state
            .lock()
            .index
            .find_entries(range, max_bytes);
        if matches!(sources.first(), Some(EntrySource::Disk(_))) {
            crate::host::spawn_blocking(|| load_entries(sources)).await?
        } else {
            load_entries(sources)
        }
    }

    /// Returns the memberships among the entries from `first_index` on. It blocks on the disk.
    pub(crate) fn list_memberships(
        &self,
        mut first_index: u64,
    ) -> io::Result<Vec<StoredMembership>> {
        let mut memberships = Vec::new();
        loop {
            let sources = self
                .shared
                .state
                .lock()
                .index
                .find_entries(first_index..u64::MAX, MAX_READ_BYTES);
            if sources.is_empty() {
                return Ok(memberships);
            }
            for entry in load_entries(sources)? {
                first_index = entry.log_id.index + 1;
                if let openraft::EntryPayload::Membership(membership) = entry.payload {
                    memberships.push(StoredMembership::new(Some(entry.log_id), membership));
                }
            }
        }
    }

    /// Waits until all earlier changes are durable.
    pub(crate) async fn flush(&self) -> io::Result<()> {
        let (sender, receiver) = oneshot::channel();
        self.request_flush(Box::new(|result| drop(sender.send(result))));
        receiver.await.map_err(io::Error::other)?
    }

    /// Continues the log in a new file. No existing file is reused afterwards, so purging its
    /// entries removes their bytes.
    pub(crate) async fn seal_segment(&self) -> io::Result<SealedPaths> {
        // A follower can apply entries before it flushes them. They must not go to the new file.
        self.flush().await?;
        let (sender, receiver) = oneshot::channel();
        self.shared.state.lock().seal_requests.push(sender);
        self.flush().await?;
        receiver.await.map_err(io::Error::other)
    }

    /// Copies the entries from `first_index` on to the active segment, so that they keep no sealed one.
    pub(crate) async fn rewrite_entries(&self, first_index: u64) -> io::Result<()> {
        self.shared.state.lock().first_rewritten_index = Some(first_index);
        self.flush().await
    }

    fn request_flush(&self, callback: FlushCallback) {
        let mut state = self.shared.state.lock();
        if state.is_closed {
            drop(state);
            return callback(Err(io::Error::other("the log is closed")));
        }
        state.callbacks.push(callback);
        state.requested_flush_count += 1;
        drop(state);
        self.shared.flush_requested.notify_one();
    }
}

/// Returns whether `directory` contains a segment file, which every start of a log creates.
pub fn has_log_segments(directory: &Path) -> io::Result<bool> {
    if !std::fs::exists(directory)? {
        return Ok(false);
    }
    std::fs::read_dir(directory)?.try_fold(false, |is_found, entry| {
        Ok(is_found || segment::parse_file_name(&entry?.path()).is_some())
    })
}

fn summarize_state(hard_state: HardState, last_log_id: Option<LogId>) -> FlushedState {
    let vote_term = hard_state.vote.map_or(0, |vote| vote.leader_id.term);
    FlushedState {
        cluster_id: hard_state.cluster_id,
        term: vote_term.max(hard_state.fence_term),
        last_log: last_log_id.map(to_position),
    }
}

fn load_entries(sources: Vec<EntrySource>) -> io::Result<Vec<Entry>> {
    let mut buffer = Vec::new();
    let load_entry = |source| match source {
        EntrySource::Cache(entry) => Ok(entry),
        EntrySource::Disk(location) => location.read_entry(&mut buffer),
    };
    sources.into_iter().map(load_entry).collect()
}
