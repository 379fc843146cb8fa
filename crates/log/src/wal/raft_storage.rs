//! Implements openraft's log storage traits on [`Wal`].

use std::fmt::Debug;
use std::io;
use std::ops::{Bound, RangeBounds};

use openraft::storage::{IOFlushed, RaftLogStorage};
use openraft::{EntryPayload, LogIdOptionExt, LogState, RaftLogReader};

use super::{MAX_READ_BYTES, RecordFile, State, Wal};
use crate::prefetch::prefetch_rows;
use crate::raft_types::{
    Entry, LogId, StoredMembership, Types, Vote, get_rejoining_replica, get_term,
};
use crate::rejoin::{can_keep_confirmations, get_epoch};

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
            if let Some(record_file) = &self.shared.record_file {
                revoke_confirmations(record_file, &state, &entry)?;
            }
            if let EntryPayload::Membership(membership) = &entry.payload {
                state.membership = StoredMembership::new(Some(entry.log_id), membership.clone());
            }
            state.index.append(entry);
        }
        drop(state);
        self.request_flush(Box::new(|result| callback.io_completed(result)));
        Ok(())
    }

    /// The next frame records the truncation, together with the entries that replace the old ones.
    async fn truncate_after(&mut self, last_log_id: Option<LogId>) -> io::Result<()> {
        let mut state = self.shared.state.lock();
        if state.membership.log_id().index() > last_log_id.index() {
            state.membership = StoredMembership::default();
        }
        state.index.truncate_after(last_log_id);
        Ok(())
    }

    /// Segments are deleted after the next frame. Until then a restart only finds more entries.
    async fn purge(&mut self, log_id: LogId) -> io::Result<()> {
        let mut state = self.shared.state.lock();
        // An installed checkpoint may have skipped a membership entry.
        if Some(log_id.index) > state.index.get_last().index() {
            state.membership = StoredMembership::default();
        }
        state.index.purge_through(log_id);
        Ok(())
    }
}

/// Revokes the confirmations that must not outlast the append of `entry` to the log in `state`.
/// `rejoin/confirmation.rs` has the rules.
fn revoke_confirmations(record_file: &RecordFile, state: &State, entry: &Entry) -> io::Result<()> {
    let get_log_epoch = |log_id: LogId| get_epoch(get_term(&log_id));
    let starts_epoch =
        get_log_epoch(entry.log_id) > state.index.get_last().map_or(0, get_log_epoch);
    let previous = state.membership.membership().get_joint_config();
    let invalidates_confirmations = matches!(&entry.payload, EntryPayload::Membership(next)
        if !can_keep_confirmations(record_file.replica, previous, next.get_joint_config()));
    if starts_epoch || invalidates_confirmations {
        record_file.revoke_all_records()
    } else if let Some((replica, record_id)) = get_rejoining_replica(entry) {
        record_file.revoke_other_records(replica, record_id)
    } else {
        Ok(())
    }
}
