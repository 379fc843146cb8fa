//! Hands leadership to another replica: at shutdown, and when this leader is slow or low on space.

use std::time::Duration;

use openraft::Instant;
use openraft::async_runtime::WatchReceiver;
use tidegate_core::Timestamp;

use crate::config::format_node_id;
use crate::consensus::{Consensus, LEADER_LEASE};
use crate::context::Context;
use crate::status::PeerReport;

const HANDOVER_TIMEOUT: Duration = Duration::from_secs(1);
/// A successor has been heard from this recently.
const MAX_SUCCESSOR_SILENCE: Duration = Duration::from_secs(1);
const CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// The excess of failed over passed checks at which a leader resigns.
const MAX_LAPSE_COUNT: u32 = 6;

/// Transfers leadership, if this node leads, to the live voter with the longest log. Voters with
/// no space alarm come first, and then those that have applied more than this node.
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
    let applied = context.store.get_applied_timestamp();
    let rank = |peer: &PeerReport| {
        let is_ahead = peer.report.watermark.0 > applied;
        (
            peer.report.space_alarm.is_none(),
            is_ahead,
            matched.get(&peer.member.replica).copied(),
        )
    };
    let successor = (iter_candidates(context).max_by_key(rank)).map(|peer| peer.member.replica);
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

/// Resigns when acknowledgements keep arriving later than the lease, or when this leader keeps
/// applying entries much later than a follower does.
///
/// Raft refuses writes without a lease, and answers a write only after the leader has applied it.
/// In both cases the heartbeats keep the followers from electing another leader, so one slow node
/// would otherwise stop the cluster. A command that is slow on every replica causes no resignation.
pub(crate) async fn resign_when_slow(context: &Context, consensus: &Consensus) {
    let mut lapse_count: u32 = 0;
    loop {
        let watermarks = iter_candidates(context).map(|peer| peer.report.watermark.0);
        let applied_elsewhere = watermarks.max().unwrap_or(Timestamp::ZERO);
        tokio::time::sleep(CHECK_INTERVAL).await;
        let is_apply_slow = context.store.get_applied_timestamp() < applied_elsewhere;
        let acknowledged_at = consensus.raft.metrics().borrow_watched().last_quorum_acked;
        // Only a leader has that time.
        lapse_count = match acknowledged_at {
            Some(_) if crate::space::should_resign(context) => MAX_LAPSE_COUNT,
            Some(time) if is_apply_slow || time.elapsed() > LEADER_LEASE => lapse_count + 1,
            _ => lapse_count.saturating_sub(1),
        };
        if lapse_count >= MAX_LAPSE_COUNT {
            lapse_count = 0;
            hand_over(context, consensus).await;
        }
    }
}

fn iter_candidates(context: &Context) -> impl Iterator<Item = PeerReport> {
    (context.gossip.get_peer_reports().into_iter())
        .filter(|peer| peer.is_voter && peer.age < MAX_SUCCESSOR_SILENCE)
}
