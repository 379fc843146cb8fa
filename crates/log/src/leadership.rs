//! Hands leadership to another replica: at shutdown, and when this leader cannot commit.

use std::time::Duration;

use openraft::Instant;
use openraft::async_runtime::WatchReceiver;

use crate::config::format_node_id;
use crate::consensus::{Consensus, LEADER_LEASE};
use crate::context::Context;

const HANDOVER_TIMEOUT: Duration = Duration::from_secs(1);
/// A successor has been heard from this recently.
const MAX_SUCCESSOR_SILENCE: Duration = Duration::from_secs(1);
const LEASE_CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// The excess of failed over passed lease checks at which a leader resigns.
const MAX_LAPSE_COUNT: u32 = 6;

/// Transfers leadership to the live voter with the longest log, if this node leads.
pub(crate) async fn hand_over(context: &Context, consensus: &Consensus) {
    let Some(matched) = consensus
        .raft
        .metrics()
        .borrow_watched()
        .replication
        .clone()
    else {
        return;
    };
    let successor = (context.gossip.get_peer_reports().into_iter())
        .filter(|peer| peer.is_voter && peer.age < MAX_SUCCESSOR_SILENCE)
        .map(|peer| peer.member.replica)
        .max_by_key(|voter| matched.get(voter).copied());
    if let Some(successor) = successor
        && consensus
            .raft
            .trigger()
            .transfer_leader(successor)
            .await
            .is_ok()
    {
        tracing::info!(
            successor = format_node_id(successor),
            "handing over leadership"
        );
        let replica = context.get_replica();
        let handed_over = context.wait_for_view(|view| view.leader.is_some_and(|l| l != replica));
        // After a timeout the followers elect a leader by themselves.
        let _ = tokio::time::timeout(HANDOVER_TIMEOUT, handed_over).await;
    }
}

/// Resigns when acknowledgements keep arriving later than the lease.
///
/// Raft refuses writes without a lease, while the heartbeats that still get through keep the
/// followers from electing another leader. One slow link would otherwise stop the cluster.
pub(crate) async fn resign_when_slow(context: &Context, consensus: &Consensus) {
    let mut lapse_count: u32 = 0;
    loop {
        tokio::time::sleep(LEASE_CHECK_INTERVAL).await;
        let acknowledged_at = consensus.raft.metrics().borrow_watched().last_quorum_acked;
        lapse_count = match acknowledged_at {
            Some(time) if time.elapsed() > LEADER_LEASE => lapse_count + 1,
            _ => lapse_count.saturating_sub(1),
        };
        if lapse_count >= MAX_LAPSE_COUNT {
            lapse_count = 0;
            hand_over(context, consensus).await;
        }
    }
}
