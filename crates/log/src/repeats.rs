//! The leader's handling of commands whose `request_id` it has already applied.
//!
//! A repeat is logged without its rows, which a purge may have erased since. Its result comes from
//! a quorum, because each replica stores the result that its own rows gave, and no checksum covers
//! that. See `journal/decisions/rows/repeated-requests.md`.
//!
//! | The voters' results | The repeat applies nothing, and gets |
//! |---|---|
//! | A majority computed the same one, not counting copies from a state transfer | That result |
//! | Otherwise, a majority has answered and none has a conflicting one | That result, after a timeout if a voter is silent |
//! | Otherwise, or no voter has one | `OUTCOME_UNKNOWN` |
//!
//! Results that were stored while a node was divergent do not count.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};
use tidegate_core::command::Operation;
use tidegate_core::command::staged::StagedAction;
use tidegate_core::{Command, Error, ErrorCode, Timestamp};
use tidegate_store::{RequestState, Store, StoredOutcome};

use crate::batch::{CommandBatch, CommandBatchBuilder};
use crate::config::ReplicaId;
use crate::consensus::Consensus;
use crate::context::Context;
use crate::raft_types::CommandResults;
use crate::transport::{CONTROL_TIMEOUT, Request, RequestError, Response};
use crate::view::is_quorum;

/// A command whose first result this node stores.
pub(crate) struct Repeat {
    pub(crate) request_id: [u8; 16],
    /// As it was submitted, with its rows.
    pub(crate) command: Bytes,
    pub(crate) outcome: StoredOutcome,
}

/// The repeats of a batch, by their index in it.
pub(crate) type Repeats = BTreeMap<usize, Repeat>;

/// Asks a voter for its stored results, once it has applied `timestamp` in `epoch`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct OutcomeRequest {
    epoch: u32,
    timestamp: Timestamp,
    request_ids: Vec<[u8; 16]>,
}

/// One voter's result for one `request_id`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum OutcomeVote {
    /// The voter applied the first copy itself.
    Computed(StoredOutcome),
    /// The result came by a state transfer, and would repeat a fault of its source.
    Copied(StoredOutcome),
    /// The voter has no result, or one from rows that are known to be wrong.
    Unknown,
}

/// Replaces each repeated or expired command in `batch` by its [`Command::to_outcome_query`].
pub(crate) fn remove_repeated_rows(store: &Store, batch: &mut CommandBatch) -> Repeats {
    let (mut repeats, mut queries) = (Repeats::new(), BTreeMap::new());
    for (index, bytes) in batch.iter().enumerate() {
        let Some(request_id) = Command::decode_request_id(bytes) else {
            continue;
        };
        match store.get_request_state(request_id) {
            RequestState::New => continue,
            RequestState::Expired => {}
            RequestState::Decided(outcome) => {
                let command = batch.bytes.slice_ref(bytes);
                repeats.insert(
                    index,
                    Repeat {
                        request_id,
                        command,
                        outcome,
                    },
                );
            }
        }
        // A commit has no rows, and must remove the parts that were added before the first result.
        if let Ok(command) = Command::decode(bytes)
            && !is_staged_commit(&command)
        {
            queries.insert(index, command.to_outcome_query().encode());
        }
    }
    if !queries.is_empty() {
        let mut builder = CommandBatchBuilder::default();
        for (index, bytes) in batch.iter().enumerate() {
            let bytes = queries.get(&index).map_or(bytes, Vec::as_slice);
            builder.push(|output| output.extend_from_slice(bytes));
        }
        *batch = builder.finish();
    }
    repeats
}

pub(crate) fn is_staged_commit(command: &Command<'_>) -> bool {
    matches!(
        command.operation,
        Operation::Staged(staged)
            if matches!(staged.action, StagedAction::Commit { .. })
    )
}

/// Replaces the `results` of `repeats` by those that the voters confirm.
pub(crate) async fn confirm_results(
    context: &Arc<Context>,
    mut repeats: Repeats,
    mut results: CommandResults,
) -> Result<CommandResults, Error> {
    repeats.retain(|&index, _| {
        !matches!(&results[index], Err(error) if error.code == ErrorCode::RequestExpired)
    });
    let mut outcomes = collect_outcomes(context, &repeats).await.into_iter();
    repeats.retain(|&index, repeat| {
        let confirmed = outcomes.next().flatten();
        match confirmed {
            Some(outcome) => repeat.outcome = outcome,
            None => {
                results[index] = Err(Error::outcome_unknown(
                    "no quorum of the replicas confirms the first result of this request_id; \
                     the write may have been applied",
                ))
            }
        }
        confirmed.is_some()
    });
    let create_error = || Error::outcome_unknown("the leader stopped before the result was known");
    let consensus = context.consensus.load_full().ok_or_else(create_error)?;
    let results = consensus.applier.run_blocking(move |applier| {
        applier.build_repeat_results(&repeats, &mut results);
        Ok(results)
    });
    results.await.map_err(|_| create_error())
}

/// Returns the confirmed outcome of each of `repeats`, if it has one.
async fn collect_outcomes(context: &Arc<Context>, repeats: &Repeats) -> Vec<Option<StoredOutcome>> {
    let membership = context.view.borrow().membership.clone();
    let is_quorum = |replicas: &BTreeSet<ReplicaId>| is_quorum(&membership, replicas);
    let timestamps = repeats.values().map(|repeat| repeat.outcome.timestamp);
    let request = &OutcomeRequest {
        epoch: context.identity.get_applied_epoch(),
        timestamp: timestamps.max().unwrap_or_default(),
        request_ids: repeats.values().map(|repeat| repeat.request_id).collect(),
    };
    let fetch_votes = |replica| async move {
        let request = Request::FetchOutcomes(request.clone());
        match context.get_peer(replica)?.call_control(request).await {
            Ok(Response::Outcomes(votes)) if votes.len() == repeats.len() => Some((replica, votes)),
            _ => None,
        }
    };
    let own_replica = context.get_replica();
    let peers = membership.voter_ids().filter(|&voter| voter != own_replica);
    let mut responses = FuturesUnordered::from_iter(peers.map(fetch_votes));
    let mut votes = Votes(vec![(own_replica, list_votes(context, request))]);
    while (0..repeats.len()).any(|index| votes.find_majority(index, is_quorum).is_none())
        && let Some(response) = responses.next().await
    {
        votes.0.extend(response);
    }
    let decide =
        |(index, repeat): (usize, &Repeat)| votes.decide_outcome(index, repeat.outcome, is_quorum);
    repeats.values().enumerate().map(decide).collect()
}

/// Answers [`Request::FetchOutcomes`].
pub(crate) async fn report_outcomes(
    context: &Context,
    consensus: &Consensus,
    request: OutcomeRequest,
) -> Result<Response, RequestError> {
    let is_applied = |_: &_| {
        context.identity.get_applied_epoch() == request.epoch
            && context.store.get_applied_timestamp() >= request.timestamp
    };
    // The caller replaces a connection on which a call times out.
    let wait = consensus.raft.wait(Some(CONTROL_TIMEOUT / 2));
    let applied = wait.metrics(is_applied, "the first copies").await;
    applied.map_err(|_| RequestError::Recovering)?;
    Ok(Response::Outcomes(list_votes(context, &request)))
}

fn list_votes(context: &Context, request: &OutcomeRequest) -> Vec<OutcomeVote> {
    let checksums = &context.checksums;
    let get_vote = |&request_id| match context.store.get_request_state(request_id) {
        RequestState::Decided(outcome)
            if outcome.error_code != Some(ErrorCode::OutcomeUnknown)
                && !checksums.is_divergent() =>
        {
            match checksums.is_copied(outcome.timestamp) {
                true => OutcomeVote::Copied(outcome),
                false => OutcomeVote::Computed(outcome),
            }
        }
        _ => OutcomeVote::Unknown,
    };
    request.request_ids.iter().map(get_vote).collect()
}

/// Each voter that has answered, with its vote for each id of an [`OutcomeRequest`].
struct Votes(Vec<(ReplicaId, Vec<OutcomeVote>)>);

impl Votes {
    fn list_outcomes(&self, index: usize) -> impl Iterator<Item = StoredOutcome> {
        self.0
            .iter()
            .filter_map(move |(_, votes)| match votes[index] {
                OutcomeVote::Computed(outcome) | OutcomeVote::Copied(outcome) => Some(outcome),
                OutcomeVote::Unknown => None,
            })
    }

    /// Returns the outcome at `index` that a quorum has computed independently.
    fn find_majority(
        &self,
        index: usize,
        is_quorum: impl Fn(&BTreeSet<ReplicaId>) -> bool,
    ) -> Option<StoredOutcome> {
        self.list_outcomes(index).find(|&outcome| {
            let voters = self.0.iter();
            let voters = voters.filter(|(_, votes)| votes[index] == OutcomeVote::Computed(outcome));
            is_quorum(&voters.map(|&(replica, _)| replica).collect())
        })
    }

    /// Without such a majority, an outcome holds if a quorum has answered and no voter has another.
    fn decide_outcome(
        &self,
        index: usize,
        own_outcome: StoredOutcome,
        is_quorum: impl Fn(&BTreeSet<ReplicaId>) -> bool,
    ) -> Option<StoredOutcome> {
        self.find_majority(index, &is_quorum).or_else(|| {
            // A checkpoint of cluster version 1 has no count, but a replay of its log computes one.
            let has_counts = self
                .list_outcomes(index)
                .all(|outcome| outcome.deleted_count.is_some());
            let mut outcomes = self.list_outcomes(index).map(|outcome| StoredOutcome {
                deleted_count: outcome.deleted_count.filter(|_| has_counts),
                ..outcome
            });
            let outcome = outcomes.next().unwrap_or(own_outcome);
            let voters = self.0.iter().map(|&(replica, _)| replica).collect();
            (is_quorum(&voters) && outcomes.all(|other| other == outcome)).then_some(outcome)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::OutcomeVote::*;
    use super::*;

    #[test]
    fn an_outcome_needs_a_computed_majority_or_a_quorum_without_a_conflict() {
        let [wrong, right] = [0, 1].map(|deleted_count| StoredOutcome {
            timestamp: Timestamp(1),
            error_code: None,
            deleted_count: Some(deleted_count),
        });
        let uncounted = StoredOutcome {
            deleted_count: None,
            ..right
        };
        let refused = StoredOutcome {
            error_code: Some(ErrorCode::FailedPrecondition),
            ..uncounted
        };
        let cases: [(&[OutcomeVote], _); 9] = [
            (
                &[Computed(right), Computed(uncounted), Copied(uncounted)],
                Some(uncounted),
            ),
            (&[Computed(right), Computed(refused)], None),
            (&[Computed(wrong)], None),
            (&[Computed(wrong), Computed(right)], None),
            (
                &[Computed(wrong), Computed(right), Computed(right)],
                Some(right),
            ),
            (&[Computed(wrong), Copied(wrong), Computed(right)], None),
            (&[Computed(wrong), Unknown, Computed(right)], None),
            (&[Copied(right), Computed(right)], Some(right)),
            (&[Unknown, Computed(right)], Some(right)),
        ];
        for (case, expected) in cases {
            let votes = Votes((0..).zip(case.iter().map(|&vote| vec![vote])).collect());
            let actual = votes.decide_outcome(0, wrong, |voters| voters.len() >= 2);
            assert_eq!(actual, expected, "{case:?}");
        }
    }
}
