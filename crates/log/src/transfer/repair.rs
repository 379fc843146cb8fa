//! Fetches single row versions, for a store that has found them damaged on its disk.

use std::io;
use std::sync::{Arc, mpsc};

use futures::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use tidegate_core::Timestamp;
use tidegate_store::difference::{DAMAGED_VERSION_MESSAGE, VersionId, find_live_version};
use tidegate_store::{VersionContent, VersionSource};

use super::DifferenceRequest;
use super::receiver::fetch_bytes;
use crate::ReplicatedLog;
use crate::config::Member;
use crate::context::Context;
use crate::raft_types::StoredMembership;
use crate::seeds::read_newest_membership;
use crate::state_machine::get_checkpoint_state;
use crate::transport::Peer;
use crate::view::ClusterView;
use crate::wal::{Wal, WeakWal};

/// The newest membership in the log. It is read at its first use, because few starts need it.
#[derive(Default)]
pub(crate) struct LoggedMembership(Mutex<(WeakWal, Option<Arc<StoredMembership>>)>);

impl LoggedMembership {
    pub(crate) fn set_log(&self, wal: &Wal) {
        *self.0.lock() = (wal.downgrade(), None);
    }

    /// Blocks on the disk. Returns the checkpoint's membership if the log is not open.
    fn read_membership(&self, context: &Context) -> io::Result<Arc<StoredMembership>> {
        let (wal, cached) = &mut *self.0.lock();
        let membership = match cached.take() {
            Some(membership) => membership,
            None => Arc::new(read_newest_membership(context, wal.upgrade().as_ref())?),
        };
        Ok(Arc::clone(cached.insert(membership)))
    }
}

/// Returns the newest known membership. It can block on the disk.
fn resolve_membership(context: &Context) -> io::Result<Arc<StoredMembership>> {
    let membership = Arc::clone(&context.view.borrow().membership);
    if membership.nodes().next().is_some() {
        return Ok(membership);
    }
    // The view is set only after the replay of a start, which can need the row.
    (context.logged_membership.read_membership(context))
        .map_err(|error| io::Error::new(io::ErrorKind::NotConnected, error))
}

pub(crate) fn is_only_voter(context: &Context, membership: &StoredMembership) -> bool {
    membership.voter_ids().eq([context.get_replica()])
}

impl ReplicatedLog {
    /// Returns whether another voter exists, from which a damaged row can be expected. It waits
    /// until the members are known, which is after the replay of a start.
    pub async fn has_other_voter(&self) -> bool {
        let has_members = |view: &ClusterView| view.membership.nodes().next().is_some();
        let view = self.context.wait_for_view(has_members).await;
        (view.membership.voter_ids()).any(|voter| voter != self.context.get_replica())
    }

    /// Returns a function that fetches a version from the peers. It blocks, so no network thread of
    /// the log may call it. It fails below cluster version 4, and once the log has stopped.
    pub fn create_version_source(&self) -> VersionSource {
        let context = Arc::downgrade(&self.context);
        Box::new(move |collection, row| {
            let context = context.upgrade().ok_or(io::ErrorKind::Interrupted)?;
            let (id, timestamp) = (row.id.to_owned(), row.commit_timestamp);
            let (version, (sender, receiver)) =
                (VersionId::from_row(collection, row), mpsc::channel());
            let membership = resolve_membership(&context)?;
            let runtime = context.get_runtimes().network.clone();
            runtime.spawn(async move {
                sender.send(fetch_version(&context, &membership, version, &id, timestamp).await)
            });
            receiver.recv().map_err(|_| io::ErrorKind::Interrupted)?
        })
    }
}

/// Returns `version` of the row `id`, which was committed at `timestamp`, or else the oldest later
/// version that a peer has.
async fn fetch_version(
    context: &Arc<Context>,
    membership: &StoredMembership,
    version: VersionId,
    id: &str,
    timestamp: Timestamp,
) -> io::Result<VersionContent> {
    let mut peers = Vec::from_iter(membership.nodes().map(|(_, member)| member.clone()));
    let is_replaying = context.view.borrow().membership.nodes().next().is_none();
    if is_replaying && is_only_voter(context, membership) {
        // A node that was removed since the checkpoint can still have the row.
        let former = get_checkpoint_state(&context.store)?.membership;
        let removed = former
            .nodes()
            .filter(|(replica, _)| membership.get_node(replica).is_none());
        peers.extend(removed.map(|(_, member)| member.clone()));
    }
    peers.retain(|member| member.replica != context.get_replica());
    let result = fetch_from_peers(context, &peers, version, id, timestamp).await;
    // A learner may need this very row before it can answer, so nothing waits for one.
    result.map_err(|error| match is_only_voter(context, membership) {
        true => {
            let message = "the node has no peer with the row; delete or overwrite the row";
            io::Error::new(io::ErrorKind::NotFound, message)
        }
        false => error,
    })
}

async fn fetch_from_peers(
    context: &Arc<Context>,
    members: &[Member],
    version: VersionId,
    id: &str,
    timestamp: Timestamp,
) -> io::Result<VersionContent> {
    let mut responses = FuturesUnordered::from_iter(members.iter().map(|member| async move {
        let request = DifferenceRequest::FetchLiveVersion(version);
        let rows = fetch_bytes(&Peer::from_member(context, member), request).await?;
        find_live_version(&rows, id).map_err(io::Error::other)
    }));
    let (mut later_versions, mut cause) = (Vec::new(), "the members are not known yet".to_owned());
    let mut kind = io::ErrorKind::NotConnected;
    while let Some(response) = responses.next().await {
        match response {
            Ok(Some((commit_timestamp, content))) if commit_timestamp == timestamp => {
                return Ok(content);
            }
            Ok(later_version) => later_versions.push(later_version),
            Err(error) => {
                cause = format!("no peer can serve it: {error}");
                if cause.contains(DAMAGED_VERSION_MESSAGE) {
                    kind = io::ErrorKind::InvalidData;
                }
            }
        }
    }
    if later_versions.is_empty() {
        return Err(io::Error::new(kind, cause));
    }
    let (_, content) = (later_versions.into_iter().flatten().min())
        .ok_or_else(|| io::Error::new(io::ErrorKind::NotFound, "the peers have deleted it"))?;
    Ok(content)
}
