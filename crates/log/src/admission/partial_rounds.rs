//! Requests and answers the rounds of a [`PartialRejoin`](crate::rejoin::PartialRejoin).

use std::sync::Arc;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tidegate_core::ClusterVersion;

use crate::config::{Member, ReplicaId};
use crate::consensus::Consensus;
use crate::context::Context;
use crate::history::check_log_not_forked;
use crate::raft_types::to_position;
use crate::rejoin::{DiskState, RunReport, RunReports, get_epoch};
use crate::transport::{Peer, Request, RequestError, Response};

/// The answer to [`Request::FetchRunReport`].
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct RunAnswer {
    member: Member,
    leader: Option<ReplicaId>,
    report: RunReport,
}

/// Tries to store `min_term`, and then reports this node's state.
pub(crate) async fn report_run(
    context: &Context,
    consensus: &Consensus,
    min_term: u64,
) -> Result<RunAnswer, RequestError> {
    check_log_not_forked(context)?;
    let wal = &consensus.wal;
    // Only a forced recovery moves a log to another epoch.
    if get_epoch(min_term) == get_epoch(wal.get_vote_term()) || wal.get_last_log_id().is_none() {
        // After a vote for itself, Raft would go on counting as the leader or candidate of the old term.
        let candidate = !context.get_replica();
        consensus.raise_term(min_term, candidate).await;
    }
    // The term is read before the log, so the log has every entry of a lower term that was acknowledged.
    let term = wal.get_vote_term();
    wal.flush().await.map_err(|_| RequestError::Recovering)?;
    let fence = wal
        .get_fence()
        .filter(|_| *consensus.has_stored_fence.borrow());
    // Leaders of earlier versions remove a voter without a joint entry.
    let has_version = context.store.pin_latest().get_cluster_version() >= ClusterVersion::V5;
    let (node, details) = consensus.describe(context).await?;
    let last_log = node.report.last_log;
    let disk_state = match fence {
        _ if last_log.is_none() || details.lost_position.is_some() => DiskState::Incomplete,
        Some(fence) if last_log >= fence.last_log => DiskState::Current,
        _ => DiskState::Unverified,
    };
    let voter_sets = node.membership.membership().get_joint_config();
    let is_stable = voter_sets.len() == 1
        && voter_sets == details.committed_membership.membership().get_joint_config();
    let stable_membership =
        (node.membership.log_id().map(to_position)).filter(|_| has_version && is_stable);
    Ok(RunAnswer {
        member: node.member,
        leader: node.leader,
        report: RunReport {
            run_id: consensus.run_id,
            disk_state,
            term,
            last_log,
            stable_membership,
        },
    })
}

/// Returns the reports of `voters`, or none if the cluster has a leader, which a higher term would depose.
pub(super) async fn fetch_run_reports(
    context: &Arc<Context>,
    consensus: &Consensus,
    voters: Vec<Member>,
    min_term: u64,
) -> RunReports {
    let requests = voters
        .iter()
        .map(|voter| fetch_answer(context, consensus, voter, min_term));
    let answers = Vec::from_iter(join_all(requests).await.into_iter().flatten());
    // A leader without a quorum still sends heartbeats, so only its own answer shows that state.
    let lacks_quorum = |leader| {
        (answers.iter()).any(|answer| answer.member.replica == leader && answer.leader.is_none())
    };
    let mut leaders = answers.iter().filter_map(|answer| answer.leader);
    if !leaders.all(lacks_quorum) {
        return RunReports::new();
    }
    (answers.iter())
        .map(|answer| (answer.member.replica, answer.report))
        .collect()
}

async fn fetch_answer(
    context: &Arc<Context>,
    consensus: &Consensus,
    voter: &Member,
    min_term: u64,
) -> Option<RunAnswer> {
    if voter.replica == context.get_replica() {
        return report_run(context, consensus, min_term).await.ok();
    }
    let peer = Peer::from_member(context, voter);
    match peer
        .call_control(Request::FetchRunReport { min_term })
        .await
    {
        // A second process with the voter's replica number cannot vouch for it.
        Ok(Response::RunReport(answer))
            if (answer.member.replica, &answer.member.url) == (voter.replica, &voter.url) =>
        {
            Some(answer)
        }
        _ => None,
    }
}
