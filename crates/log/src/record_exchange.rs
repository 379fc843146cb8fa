//! Keeps this node's confirmations of its peers' flush records complete. See [`crate::rejoin`].

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;

use crate::config::Member;
use crate::consensus::Consensus;
use crate::context::Context;
use crate::rejoin::RecordReport;
use crate::transport::{Peer, Request, Response};
use crate::wal::RecordFile;

const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// Confirms the record of each member that is admitted. It begins once this node has stored a fence.
pub(crate) async fn confirm_peer_records(context: &Arc<Context>, consensus: &Consensus) {
    let Some(record_file) = &context.record_file else {
        return;
    };
    // `consensus` holds the sender, so the wait cannot fail.
    drop(
        consensus
            .has_stored_fence
            .subscribe()
            .wait_for(|&is_stored| is_stored)
            .await,
    );
    loop {
        let view = context.view.borrow().clone();
        let members = view.list_members();
        let peers = members
            .iter()
            .filter(|member| member.replica != context.get_replica());
        let confirm_all = async {
            join_all(peers.map(|peer| confirm_record(context, record_file, peer))).await;
            std::future::pending().await
        };
        tokio::select! {
            () = confirm_all => {}
            _ = context.wait_for_view(|newer| newer.membership != view.membership) => {}
        }
    }
}

async fn confirm_record(context: &Arc<Context>, record_file: &RecordFile, peer: &Member) {
    let mut wakeup = record_file.wakeup.subscribe();
    if record_file.has_confirmation(peer.replica) {
        // The request makes the peer ask for this node's record.
        fetch_record_report(context, peer).await;
    }
    loop {
        let revocation_count = record_file.get_revocation_count(peer.replica);
        if !record_file.has_confirmation(peer.replica)
            && let Some(report) = fetch_record_report(context, peer).await
            && let Some(record_id) = report.record_id.filter(|_| report.is_admitted)
        {
            match record_file.confirm_record(peer.replica, record_id, revocation_count) {
                // The greeting of a new connection discards the report, so check the result.
                Ok(()) => continue,
                Err(error) => tracing::warn!(%error, "cannot write the flush record"),
            }
        }
        let _ = tokio::time::timeout(RETRY_INTERVAL, wakeup.changed()).await;
    }
}

pub(crate) async fn fetch_record_report(
    context: &Arc<Context>,
    member: &Member,
) -> Option<RecordReport> {
    let peer = Peer::from_member(context, member);
    match peer.call_control(Request::FetchRecordReport).await {
        Ok(Response::RecordReport(report)) => Some(report),
        _ => None,
    }
}

/// Answers [`Request::FetchRecordReport`]. A peer sends it as soon as it is admitted, so it also
/// makes this node ask for the records that it lacks.
pub(crate) fn report_record(context: &Context) -> RecordReport {
    let record_file = context.record_file.as_ref();
    if let Some(record_file) = record_file {
        record_file.wakeup.send_replace(());
    }
    let is_admitted = context
        .consensus
        .load_full()
        .is_some_and(|consensus| *consensus.has_stored_fence.borrow());
    RecordReport {
        record_id: context.get_record_id(),
        is_admitted,
        confirmations: record_file
            .map(|file| file.list_confirmations())
            .unwrap_or_default(),
    }
}
