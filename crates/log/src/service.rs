//! Serves the requests of the peer protocol.

use std::sync::Arc;
use std::time::{Duration, Instant};

use openraft::LinearizerOption;
use tidegate_core::Error;

use crate::admission::report_run;
use crate::batch::{BatchPart, CommandBatch};
use crate::checksums::report_checksums;
use crate::consensus::Consensus;
use crate::context::Context;
use crate::history::check_log_not_forked;
use crate::membership::ReplacedVoter;
use crate::proposer::FORWARD_TIMEOUT;
use crate::queue::Waiter;
use crate::raft_types::{Proposal, Raft, to_position};
use crate::record_exchange::report_record;
use crate::repeats::report_outcomes;
use crate::transfer::DifferenceRequest;
use crate::transport::{Confirmation, Request, RequestError, Response};
use crate::{catch_up, health, membership, minority, replication, standby, transfer};

/// What a response passes on, which decides whether this node may send it.
#[derive(Clone, Copy)]
enum Content {
    /// Entries, or what the node has derived from them.
    Log,
    /// The rows of a state transfer.
    Rows,
}

impl Content {
    fn from_request(request: &Request) -> Option<Self> {
        match request {
            Request::Difference(
                DifferenceRequest::OpenLease { .. }
                | DifferenceRequest::FetchHeader { .. }
                | DifferenceRequest::FetchPage { .. },
            ) => Some(Self::Rows),
            Request::Difference(_)
            | Request::FetchEntries { .. }
            | Request::FetchFragment(_)
            | Request::FetchRelayed { .. }
            | Request::FetchChecksums
            | Request::FetchOutcomes(_)
            | Request::Confirm { .. }
            | Request::Rejoin { .. }
            | Request::RejoinWithRecord { .. }
            | Request::MeasureRows { .. }
            | Request::CountCollections => Some(Self::Log),
            _ => None,
        }
    }

    fn check_source(self, context: &Context) -> Result<(), RequestError> {
        check_log_not_forked(context)?;
        match self {
            Self::Log => Ok(()),
            Self::Rows => Ok(context.checksums.check_transferable()?),
        }
    }
}

pub(crate) async fn handle_request(
    context: &Arc<Context>,
    request: Request,
) -> Result<Response, RequestError> {
    let content = Content::from_request(&request);
    let check_source = || content.map_or(Ok(()), |content| content.check_source(context));
    check_source()?;
    // The consensus starts after the replay of the log, which can wait for a row of the sender.
    if let Request::Difference(DifferenceRequest::FetchLiveVersion(version)) = request {
        let response = transfer::serve_live_version(context, version).await?;
        return check_source().map(|()| Response::Difference(response));
    }
    let consensus = context
        .consensus
        .load_full()
        .ok_or(RequestError::Recovering)?;
    let raft = &consensus.raft;
    let response = match request {
        Request::Append(request) => consensus.handle_append(context, request).await?,
        // The transport takes fragments, and replaces the others with an append unless that fails.
        Request::RelayedAppend(_) | Request::StripedAppend(_) | Request::Fragment(_) => {
            return Err(RequestError::RelayFailed);
        }
        Request::FetchFragment(request) => {
            Response::Chunk(replication::read_fragment(context, &consensus, request).await?)
        }
        Request::Ping => Response::Health(health::get_local_health(context)),
        Request::FetchRelayed {
            first_index,
            last_log_id,
        } => Response::Relayed(
            replication::read_entries(&consensus, first_index, last_log_id).await?,
        ),
        Request::Vote(request) => {
            Response::Vote(consensus.handle_vote(context, request, false).await?)
        }
        Request::PreVote(request) => {
            Response::Vote(consensus.handle_vote(context, request, true).await?)
        }
        Request::ConfirmVote(vote) if consensus.granted_vote.has_granted(vote) => Response::Done,
        Request::ConfirmVote(_) => return Err(RequestError::Recovering),
        Request::FetchRunReport { min_term } => {
            Response::RunReport(report_run(context, &consensus, min_term).await?)
        }
        // Raft starts this election even while elections are disabled.
        Request::TransferLeader(_) if context.get_recovery_cause().is_some() => {
            return Err(RequestError::Recovering);
        }
        Request::TransferLeader(request) => {
            let response = raft.handle_transfer_leader(request).await;
            Response::TransferLeader(response.map_err(|_| RequestError::Recovering)?)
        }
        Request::CatchUp { vote, target } => {
            catch_up::handle_catch_up(context, &consensus, vote, target).await?
        }
        Request::Forward(batch) | Request::ForwardWithPositions(batch, _) => {
            commit_batch(context, batch).await?
        }
        Request::FetchPosition => Response::Done,
        Request::Confirm { is_urgent } => {
            Response::Confirmed(confirm_commit(context, &consensus, is_urgent).await?)
        }
        Request::Rejoin { replica } => {
            commit_rejoin_entry(raft, Proposal::Rejoin { replica }).await?
        }
        Request::RejoinWithRecord { replica, record_id } => {
            commit_rejoin_entry(raft, Proposal::RejoinWithRecord { replica, record_id }).await?
        }
        Request::FetchRecordReport => Response::RecordReport(report_record(context)),
        Request::Describe => Response::Description(consensus.describe(context).await?.0),
        Request::DescribeWithDetails => {
            Response::DescriptionWithDetails(consensus.describe(context).await?.into())
        }
        Request::ReportFork(sender) => {
            consensus.handle_fork_report(context, &sender).await?;
            Response::Done
        }
        Request::StopFollower { leader, term } => {
            consensus.stop_follower(context, leader, term).await?;
            Response::Done
        }
        Request::StoreNodeReport { url, report } => {
            context
                .member_history
                .send_modify(|history| history.insert_report(&url, &report));
            Response::Done
        }
        Request::FlushCommit(log_id) => {
            membership::flush_commit(&consensus, log_id).await?;
            Response::Done
        }
        Request::PrepareMembershipChange(change) => {
            membership::prepare_change(context, &consensus, change).await?;
            Response::Done
        }
        Request::PrepareEpoch { epoch } => {
            crate::history::store_recovery_epoch(context, epoch).await?;
            Response::Done
        }
        Request::StoreRecoveredLog(log) => {
            crate::history::store_recovered_log(context, log).await?;
            Response::Done
        }
        Request::FetchRecoveredLog { epoch } => {
            Response::RecoveredLog(crate::history::find_recovered_log(context, epoch))
        }
        Request::Minority(request) => {
            Box::pin(minority::handle_request(context, &consensus, request)).await?
        }
        Request::Waive(waiver) => {
            tracing::warn!(?waiver, "an operator proceeds without some members");
            consensus.rejoin.lock().record_waiver(waiver);
            context.admission_wakeup.notify_one();
            Response::Done
        }
        Request::ChangeMembership(change) => {
            // A task of its own, because a change must not stop halfway with its connection.
            let (context, consensus) = (context.clone(), consensus.clone());
            let task =
                membership::change_membership(context, consensus, change, ReplacedVoter::IsRemoved);
            let stopped = |_| Error::outcome_unknown("the leader is stopping");
            tokio::spawn(task).await.map_err(stopped)??;
            Response::Done
        }
        Request::JoinAsStandby { url, is_requested } => {
            standby::add_standby(context, consensus.clone(), url, is_requested).await?;
            Response::Done
        }
        Request::FetchEntries { after } => {
            Response::Entries(catch_up::read_committed_entries(&consensus, after).await?)
        }
        Request::Difference(request) => {
            Response::Difference(transfer::serve_request(context, &consensus, request).await?)
        }
        Request::FetchChecksums => report_checksums(context)?,
        Request::FetchOutcomes(request) => report_outcomes(context, &consensus, request).await?,
        Request::FetchFreeMemory => Response::FreeMemory(context.health.get_free_memory_bytes()),
        Request::FindMemoryShortage { needed_bytes } => {
            Response::MemoryShortage(health::find_memory_shortage(context, needed_bytes).await)
        }
        Request::MeasureRows { collection, ids } => {
            confirm_commit(context, &consensus, true).await?;
            let ids = Vec::from_iter(ids.iter().map(String::as_str));
            Response::RowBytes(context.store.pin_latest().measure_rows(&collection, &ids))
        }
        Request::CountCollections => {
            confirm_commit(context, &consensus, true).await?;
            Response::CollectionCount(context.store.pin_latest().count_tables())
        }
    };
    // The request may have waited.
    check_source().map(|()| response)
}

async fn commit_rejoin_entry(raft: &Raft, entry: Proposal) -> Result<Response, RequestError> {
    let written = raft.client_write(entry).await;
    let log_id = written.map_err(|_| RequestError::NotLeader)?.log_id;
    Ok(Response::Rejoined(to_position(log_id)))
}

async fn commit_batch(context: &Context, batch: CommandBatch) -> Result<Response, RequestError> {
    if context.view.borrow().leader != Some(context.get_replica()) {
        return Err(RequestError::NotLeader);
    }
    let deadline = Instant::now() + FORWARD_TIMEOUT;
    let outcome = context
        .queue
        .push(BatchPart::Batch(batch), deadline, Waiter::Remote)?;
    let stopped = |_| Error::outcome_unknown("the leader stopped before the result was known");
    let results = outcome.await.map_err(stopped)??;
    Ok(match context.identity.get_applied_term() {
        (epoch, 0) => Response::Committed { epoch, results },
        (epoch, term) => Response::CommittedInTerm {
            epoch,
            term,
            results,
        },
    })
}

/// Raft's read index: waits until a quorum has acknowledged a message sent after this call, and
/// everything committed before it is applied. It relies on no lease and so on no clock.
async fn confirm_commit(
    context: &Context,
    consensus: &Consensus,
    is_urgent: bool,
) -> Result<Confirmation, RequestError> {
    let read_index = LinearizerOption::new(Some(Duration::ZERO), is_urgent)
        // The next heartbeat waits for the reply to the previous one.
        .with_wait_timeout(2 * consensus.lease);
    let confirmed = consensus.raft.ensure_linearizable(read_index).await;
    confirmed.map_err(|_| RequestError::NotLeader)?;
    Ok(Confirmation {
        timestamp: context.store.get_applied_timestamp(),
        epoch: context.identity.get_applied_epoch(),
    })
}
