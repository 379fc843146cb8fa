//! Counts connections from `accept`, so that they cannot use up the file descriptors of storage.
//!
//! A connection is pending until its first request or the end of its peer handshake. At the limit
//! the oldest pending one is closed, so idle sockets keep out neither peers nor new clients.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use rustix::process::{Resource, getrlimit};
use tokio_util::sync::CancellationToken;

const MAX_CONNECTION_COUNT: usize = 50_000;
/// The pending connections beyond the limit, which let peers connect to a node that is at it.
const MIN_PENDING_COUNT: usize = 64;

/// Returns the number of connections that leaves a quarter of `file_limit` to peers and storage.
fn get_connection_limit(file_limit: Option<u64>) -> usize {
    let available_count = file_limit.map_or(u64::MAX, |limit| limit - limit / 4);
    available_count.min(MAX_CONNECTION_COUNT as u64) as usize
}

/// The descriptors of the log, the checkpoints, the peers and the runtimes that every node has.
const BASE_DESCRIPTOR_COUNT: usize = 96;
/// Those of the runtime of one I/O thread.
const DESCRIPTORS_PER_THREAD: usize = 4;
/// Open record files take up to the limit on open files divided by this.
const RECORD_FILE_DIVISOR: u64 = 8;
/// A node does not start with descriptors for fewer client connections.
const MIN_CONNECTION_COUNT: usize = 32;

/// Returns how many clients may be connected to a node with `thread_count` I/O threads. Under a low
/// `file_limit`, its own descriptors and the pending connections exceed a quarter.
pub(super) fn compute_client_limit(file_limit: Option<u64>, thread_count: usize) -> usize {
    let own_count =
        BASE_DESCRIPTOR_COUNT + DESCRIPTORS_PER_THREAD * thread_count + 2 * MIN_PENDING_COUNT;
    let available_count = file_limit.map_or(u64::MAX, |limit| {
        (limit - limit / RECORD_FILE_DIVISOR).saturating_sub(own_count as u64)
    });
    available_count.min(get_connection_limit(file_limit) as u64) as usize
}

/// Fails if the process's limit on open files is too low for a node with `thread_count` I/O threads.
pub(crate) fn check_file_limit(thread_count: usize) -> anyhow::Result<()> {
    let file_limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    let is_enough =
        |&limit: &u64| compute_client_limit(Some(limit), thread_count) >= MIN_CONNECTION_COUNT;
    let min_limit = (0..).find(is_enough).expect("the client limit grows");
    anyhow::ensure!(
        file_limit >= min_limit,
        "the limit on open files is {file_limit}, but a node with {thread_count} I/O threads needs \
         at least {min_limit}; raise the hard limit, as with `ulimit -n` or systemd's LimitNOFILE"
    );
    Ok(())
}

#[derive(Default)]
struct State {
    next_id: u64,
    pending: BTreeMap<u64, CancellationToken>,
    /// Includes the pending connections.
    open_count: usize,
}

/// The client connections and pending connections of one listener.
#[derive(Default)]
pub(super) struct ConnectionTable(Arc<Mutex<State>>);

/// Counts one connection until it is dropped.
pub(super) struct Registration {
    id: u64,
    state: Arc<Mutex<State>>,
    /// Cancelled when the connection must close.
    pub(super) eviction: CancellationToken,
}

impl ConnectionTable {
    /// Adds a pending connection, and evicts the oldest if `limit` connections are open.
    pub(super) fn register(&self, limit: usize) -> Registration {
        let mut state = self.0.lock();
        if state.open_count >= limit
            && state.pending.len() >= MIN_PENDING_COUNT
            && let Some((_, eviction)) = state.pending.pop_first()
        {
            eviction.cancel();
        }
        let (id, eviction) = (state.next_id, CancellationToken::new());
        state.next_id += 1;
        state.open_count += 1;
        state.pending.insert(id, eviction.clone());
        let state = self.0.clone();
        Registration {
            id,
            state,
            eviction,
        }
    }

    /// Returns whether evicted connections must close before another is accepted.
    pub(super) fn is_above_limit(&self, limit: usize) -> bool {
        self.0.lock().open_count > limit + 2 * MIN_PENDING_COUNT
    }
}

impl Registration {
    /// Returns the number of the table's connections that are not pending.
    pub(super) fn count_established(&self) -> usize {
        let state = self.state.lock();
        state.open_count - state.pending.len()
    }

    /// Exempts the connection from eviction.
    pub(super) fn establish(&self) {
        self.state.lock().pending.remove(&self.id);
    }
}

impl Drop for Registration {
    fn drop(&mut self) {
        let mut state = self.state.lock();
        state.pending.remove(&self.id);
        state.open_count -= 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn connection_limit_leaves_file_descriptors_for_storage() {
        assert_eq!(get_connection_limit(Some(1024)), 768);
        assert_eq!(get_connection_limit(Some(1 << 20)), MAX_CONNECTION_COUNT);
        assert_eq!(get_connection_limit(None), MAX_CONNECTION_COUNT);
    }

    #[test]
    fn a_low_file_limit_leaves_the_node_its_own_descriptors() {
        assert_eq!(compute_client_limit(Some(256), 4), 0);
        assert_eq!(compute_client_limit(Some(1024), 4), 656);
        assert_eq!(compute_client_limit(Some(1024), 16), 608);
        assert_eq!(compute_client_limit(Some(4096), 16), 3072);
        assert_eq!(compute_client_limit(None, 16), MAX_CONNECTION_COUNT);
    }

    #[test]
    fn only_the_oldest_pending_connections_are_evicted() {
        let table = ConnectionTable::default();
        let mut connections = Vec::from_iter((0..100).map(|_| table.register(100)));
        connections[0].establish();
        connections.extend((0..2).map(|_| table.register(100)));
        let evicted = connections.extract_if(.., |connection| connection.eviction.is_cancelled());
        assert_eq!(
            Vec::from_iter(evicted.map(|connection| connection.id)),
            [1, 2]
        );
        assert_eq!(connections[0].count_established(), 1);
    }
}
