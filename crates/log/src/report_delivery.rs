//! Sends this node's [`NodeReport`] to its peers after each start and each change of its seeds. If
//! the node stops, [`crate::witnesses`] then uses its last seeds.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;

use crate::config::ReplicaId;
use crate::consensus::Consensus;
use crate::context::Context;
use crate::member_history::NodeReport;
use crate::transport::{PeerError, Request};
use crate::view::is_quorum;

const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// Returns once a quorum has the report, or the request to each voter has ended.
pub(crate) async fn send_report_to_quorum(context: &Arc<Context>, consensus: &Consensus) {
    let membership = context.view.borrow().membership.clone();
    let send = async |replica| (replica, send_report(context, consensus, replica).await);
    let peers = membership
        .voter_ids()
        .filter(|&replica| replica != context.get_replica());
    let mut requests = FuturesUnordered::from_iter(peers.map(send));
    let mut informed_voters = BTreeSet::from([context.get_replica()]);
    while !is_quorum(&membership, &informed_voters)
        && let Some((replica, result)) = requests.next().await
    {
        informed_voters.extend(result.is_ok().then_some(replica));
    }
}

/// Keeps every member informed of this node's seeds. Run it only once this node is admitted.
pub(crate) async fn maintain_reports(context: &Arc<Context>, consensus: &Consensus) {
    let mut seed_urls = context.seed_urls.subscribe();
    loop {
        let delivery = async {
            send_report_to_members(context, consensus).await;
            std::future::pending().await
        };
        tokio::select! {
            () = delivery => {}
            _ = seed_urls.changed() => {}
        }
    }
}

/// Returns once every member has a report that supersedes this node's earlier ones.
async fn send_report_to_members(context: &Arc<Context>, consensus: &Consensus) {
    let send_with_retries = async |replica| {
        while send_report(context, consensus, replica).await.is_err() {
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
    };
    let send_to_all = || {
        let replicas = context.list_members().into_iter().map(|m| m.replica);
        let peers = replicas.filter(|&replica| replica != context.get_replica());
        join_all(peers.map(&send_with_retries))
    };
    // Without a rejoin entry, an earlier run may have reported the same end of the log.
    let admitted_log_id = consensus.wal.get_last_log_id();
    let send_after_next_entry = async {
        let wait = consensus.raft.wait(None);
        let applied = wait.metrics(
            |metrics| metrics.last_applied > admitted_log_id,
            "apply the next entry",
        );
        if applied.await.is_ok() {
            send_to_all().await;
        }
    };
    tokio::join!(send_to_all(), send_after_next_entry);
}

/// Sends nothing if `replica` has been removed, or this node reports an empty log.
async fn send_report(
    context: &Arc<Context>,
    consensus: &Consensus,
    replica: ReplicaId,
) -> Result<(), PeerError> {
    let (node, details) = consensus.describe(context).await?;
    if let Some(peer) = context.get_peer(replica)
        && let Some(report) = NodeReport::from_description(&node, &details)
    {
        let url = node.member.url;
        peer.call_control(Request::StoreNodeReport { url, report })
            .await?;
    }
    Ok(())
}
