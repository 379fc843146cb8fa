//! Makes a node that its cluster does not list a standby.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::join_all;
use tidegate_core::{ClusterVersion, Error};

use super::format_evicted_key;
use crate::consensus::Consensus;
use crate::context::Context;
use crate::history::check_log_not_forked;
use crate::membership::add_nonvoting_member;
use crate::transport::{Lane, Peer, PeerError, Request, RequestError};
use crate::view::{ClusterView, is_listed};

const RETRY_INTERVAL: Duration = Duration::from_millis(500);
/// Covers the leader's requests to this node, and the commit of the membership.
const JOIN_TIMEOUT: Duration = Duration::from_secs(15);

/// Asks for membership whenever the cluster does not list this node, for as long as the log runs.
///
/// [`LogConfig::is_standby`](crate::LogConfig::is_standby) applies only until the node has joined or
/// followed a leader, so that it does not undo an operator's removal.
pub(crate) async fn request_membership(context: Arc<Context>) {
    let own = &context.config.member;
    let mut is_requested = context.config.is_standby;
    let mut last_refusal = None;
    loop {
        let is_due = |view: &ClusterView| match is_listed(&view.membership, own) {
            true => is_requested && view.leader.is_some(),
            false => view.membership.log_id().is_some(),
        };
        let membership = context.wait_for_view(is_due).await.membership;
        let is_voter = membership.voter_ids().any(|voter| voter == own.replica);
        let is_unfinished = context.is_joining.load(Ordering::Relaxed) && !is_voter;
        if is_listed(&membership, own) && !is_unfinished {
            is_requested = false;
            context.is_joining.store(false, Ordering::Relaxed);
            continue;
        }
        context.is_joining.store(is_requested, Ordering::Relaxed);
        if check_log_not_forked(&context).is_err() {
            return;
        }
        // No leader contacts a node that it does not list, so any of these may lead.
        let mut urls = BTreeSet::from_iter(context.list_peer_seeds());
        urls.extend(membership.nodes().map(|(_, member)| member.url.clone()));
        let requests = urls
            .iter()
            .map(|url| send_request(&context, url, is_requested));
        for result in join_all(requests).await {
            if result.is_ok() {
                is_requested = false;
                context.is_joining.store(false, Ordering::Relaxed);
            } else if let Err(PeerError::Refused(RequestError::Failed(error))) = result
                && last_refusal.replace(error.message.clone()).as_ref() != Some(&error.message)
            {
                tracing::warn!(%error, "cannot join as a standby; retrying");
            }
        }
        tokio::time::sleep(RETRY_INTERVAL).await;
    }
}

async fn send_request(
    context: &Arc<Context>,
    url: &str,
    is_requested: bool,
) -> Result<(), PeerError> {
    let peer = Peer::at_url(context, url);
    // A node without a cluster has no cluster version, and an earlier build cannot decode the request.
    if peer.fetch_build().await?.max_cluster_version < ClusterVersion::V5.to_number() {
        return Err(PeerError::NoResponse);
    }
    let url = context.config.member.url.clone();
    let request = Request::JoinAsStandby { url, is_requested };
    (peer.call(Lane::Control, request, JOIN_TIMEOUT).await).map(drop)
}

/// Answers [`Request::JoinAsStandby`].
pub(crate) async fn add_standby(
    context: &Arc<Context>,
    consensus: Arc<Consensus>,
    url: String,
    is_requested: bool,
) -> Result<(), RequestError> {
    if context.view.borrow().leader != Some(context.get_replica()) {
        return Err(RequestError::NotLeader);
    }
    let key = format_evicted_key(&url);
    if !is_requested && context.store.pin_latest().get_metadata(&key).is_none() {
        return Ok(());
    }
    let version = context.required_version.get();
    version.check_feature(ClusterVersion::V5, "a standby")?;
    let context = context.clone();
    // A task of its own, because the change must not release its lock early with its connection.
    let task = async move { add_nonvoting_member(&context, &consensus, &url).await };
    let stopped = |_| Error::outcome_unknown("the leader is stopping");
    Ok(tokio::spawn(task).await.map_err(stopped)??)
}
