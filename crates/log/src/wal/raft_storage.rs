//! Implements openraft's log storage traits on [`Wal`].

use std::fmt::Debug;
use std::io;
use std::ops::{Bound, RangeBounds};

use openraft::storage::{IOFlushed, RaftLogStorage};
use openraft::{LogState, RaftLogReader};

use super::{MAX_READ_BYTES, Wal};
use crate::prefetch::prefetch_rows;
use crate::raft_types::{Entry, LogId, Types, Vote, get_rejoining_replica};

impl RaftLogReader<Types> for Wal {
    async fn try_get_log_entries<R>(&mut self, range: R) -> io::Result<Vec<Entry>>
    where
        R: RangeBounds<u64> + Clone + Debug + Send,
    {
        let start = match range.start_bound() {
            Bound::Included(&start) => start,
            Bound::Excluded(&start) => start.saturating_add(1),
            Bound::Unbounded => 0,
        };
        let end = match range.end_bound() {
            Bound::Included(&end) => end.saturating_add(1),
            Bound::Excluded(&end) => end,
            Bound::Unbounded => u64::MAX,
        };
        self.read(start..end, usize::MAX).await
    }

    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<Entry>> {
        self.read(start..end, MAX_READ_BYTES).await
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(self.get_vote())
    }
}

impl RaftLogStorage<Types> for Wal {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let state = self.shared.state.lock();
        Ok(LogState {
            last_purged_log_id: state.index.get_purged(),
            last_log_id: state.index.get_last(),
        })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        self.set_vote(*vote);
        self.flush().await
    }

    /// The position is written with the next frame. It only lets a restarted node apply its log
    /// before it hears from a leader, so it needs no flush of its own.
    async fn save_committed(&mut self, committed: Option<LogId>) -> io::Result<()> {
        self.shared.state.lock().hard_state.committed = committed;
        Ok(())
    }

    async fn read_committed(&mut self) -> io::Result<Option<LogId>> {
        Ok(self.shared.state.lock().hard_state.committed)
    }

    async fn append<I>(&mut self, entries: I, callback: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = Entry> + Send,
    {
        let mut state = self.shared.state.lock();
        for entry in entries {
            if let Some(store) = self.shared.store.get() {
                prefetch_rows(store, &entry);
            }
            if let Some((replica, record_id)) = get_rejoining_replica(&entry)
                && let Some(record_file) = &self.shared.record_file
            {
                record_file.revoke_other_records(replica, record_id)?;
            }
            state.index.append(entry);
        }
        drop(state);
        self.request_flush(Box::new(|result| callback.io_completed(result)));
        Ok(())
    }

    /// The next frame records the truncation, together with the entries that replace the old ones.
    async fn truncate_after(&mut self, last_log_id: Option<LogId>) -> io::Result<()> {
        self.shared.state.lock().index.truncate_after(last_log_id);
        Ok(())
    }

    /// Segments are deleted after the next frame. Until then a restart only finds more entries.
    async fn purge(&mut self, log_id: LogId) -> io::Result<()> {
        self.shared.state.lock().index.purge_through(log_id);
        Ok(())
    }
}
