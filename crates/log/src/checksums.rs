//! Compares this node's row checksums with those of the other voters.
//!
//! Each node decides only about itself, from answers that it has just requested.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidegate_core::{ClusterVersion, Error, ErrorCode, Result, Timestamp};
use tidegate_store::{Checksum, ChecksumHistory, ChecksumSample};
use tokio::sync::Notify;

use crate::config::ReplicaId;
use crate::context::Context;
use crate::transport::{Request, RequestError, Response};
use crate::{ReplicatedLog, admin};

const COMPARISON_INTERVAL: Duration = Duration::from_secs(1);
/// Replicas that are more seconds apart than this are not compared.
const REPORTED_SAMPLE_COUNT: usize = 16;

/// The result of comparing checksums, from best to worst.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum ChecksumState {
    /// No difference is known.
    #[default]
    Consistent,
    /// Checksums differ, and nothing proves which is right. The node keeps serving.
    Disputed,
    /// The node's rows are proven wrong, and it does not serve them.
    Divergent,
}

/// Recent checksums of one replica.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ChecksumReport {
    /// The applied epoch. The same timestamp can have other rows in another one.
    pub epoch: u32,
    /// Newest first.
    pub samples: Vec<ChecksumSample>,
}

#[derive(Default)]
pub(crate) struct Checksums {
    pub(crate) history: ChecksumHistory,
    /// The own samples that a majority shared in the last comparison that had any.
    verified: Mutex<ChecksumReport>,
    is_disputed: AtomicBool,
    /// Is never reset.
    is_divergent: AtomicBool,
    /// Signals that a majority without this divergent node has just reported intact data.
    replacement_confirmed: Notify,
}

impl Checksums {
    #[inline]
    pub(crate) fn is_divergent(&self) -> bool {
        self.is_divergent.load(Ordering::Relaxed)
    }

    pub(crate) fn get_state(&self) -> ChecksumState {
        if self.is_divergent() {
            ChecksumState::Divergent
        } else if self.is_disputed.load(Ordering::Relaxed) {
            ChecksumState::Disputed
        } else {
            ChecksumState::Consistent
        }
    }

    /// Returns `NOT_READY` if the node must not serve its rows.
    #[inline]
    pub(crate) fn check_not_divergent(&self) -> Result<()> {
        if self.is_divergent() {
            let message = "the node's rows differ from those of the majority";
            return Err(Error::new(ErrorCode::NotReady, message));
        }
        Ok(())
    }
}

impl ReplicatedLog {
    /// Returns the result of the last comparison with the other voters.
    pub fn get_checksum_state(&self) -> ChecksumState {
        self.context.checksums.get_state()
    }

    /// Returns this node's recent checksums that a majority of the voters shares.
    pub fn get_verified_checksums(&self) -> ChecksumReport {
        self.context.checksums.verified.lock().clone()
    }

    /// Returns when this node is divergent and may restart with an empty disk: a majority of
    /// admitted voters with equal rows has just answered it.
    pub async fn wait_until_replaceable(&self) {
        self.context
            .checksums
            .replacement_confirmed
            .notified()
            .await;
    }
}

/// Only an admitted voter that is not about to discard its disk counts toward a majority.
pub(crate) fn report_checksums(context: &Context) -> Result<ChecksumReport, RequestError> {
    if context.checksums.is_divergent() || context.get_recovery_cause().is_some() {
        return Err(RequestError::Recovering);
    }
    Ok(build_report(context))
}

fn build_report(context: &Context) -> ChecksumReport {
    let samples = context
        .checksums
        .history
        .list_samples(REPORTED_SAMPLE_COUNT);
    // Read after the samples, so that all of them belong to its history.
    let epoch = context.identity.get_applied_epoch();
    ChecksumReport { epoch, samples }
}

/// Compares checksums for as long as the log runs.
pub(crate) async fn run_comparisons(context: Arc<Context>) {
    let checksums = &context.checksums;
    loop {
        tokio::time::sleep(COMPARISON_INTERVAL).await;
        if context.required_version.get() < ClusterVersion::V2 {
            continue;
        }
        let membership = context.view.borrow().membership.clone();
        let requests = (membership.voter_ids()).map(|replica| fetch_report(&context, replica));
        let reports = join_all(requests).await.into_iter().flatten();
        let own = build_report(&context);
        let votes = Votes {
            voter_sets: membership.membership().get_joint_config(),
            samples: (reports.filter(|(_, report)| report.epoch == own.epoch))
                .map(|(replica, report)| (replica, report.samples))
                .collect(),
        };
        if !checksums.is_divergent() {
            record_comparison(checksums, &votes, own);
        } else if votes.has_any_majority() {
            // These requests followed this node's own verdict. Of two nodes that counted each
            // other toward their verdicts, at least one therefore lacks the other's answer now.
            checksums.replacement_confirmed.notify_waiters();
        }
        if checksums.is_divergent() {
            // A leader's rows decide the results of writes. An error means that Raft is stopped.
            let _ = admin::hand_over_leadership(context.clone()).await;
        }
    }
}

async fn fetch_report(
    context: &Arc<Context>,
    replica: ReplicaId,
) -> Option<(ReplicaId, ChecksumReport)> {
    if replica == context.get_replica() {
        return Some((replica, report_checksums(context).ok()?));
    }
    let peer = context.get_peer(replica)?;
    // The call runs to its own timeout, which replaces a dead connection.
    let call = tokio::spawn(async move { peer.call_control(Request::FetchChecksums).await });
    match tokio::time::timeout(COMPARISON_INTERVAL, call).await {
        Ok(Ok(Ok(Response::Checksums(report)))) => Some((replica, report)),
        _ => None,
    }
}

fn record_comparison(checksums: &Checksums, votes: &Votes<'_>, mut own: ChecksumReport) {
    let difference = votes.find_difference(&own.samples);
    if let Some(Difference { state, own, other }) = difference
        && state != checksums.get_state()
    {
        let (timestamp, own) = (own.timestamp, own.checksum);
        if state == ChecksumState::Divergent {
            checksums.is_divergent.store(true, Ordering::Relaxed);
            tracing::error!(%timestamp, %own, majority = %other, "checksum mismatch with the majority; not serving until the node is rebuilt");
        } else {
            tracing::error!(%timestamp, %own, %other, "checksum mismatch between replicas, with no majority");
        }
    }
    (checksums.is_disputed).store(difference.is_some(), Ordering::Relaxed);
    (own.samples).retain(|sample| votes.find_majority(sample.timestamp) == Some(sample.checksum));
    if !own.samples.is_empty() {
        *checksums.verified.lock() = own;
    }
}

#[derive(Clone, Copy)]
struct Difference {
    state: ChecksumState,
    own: ChecksumSample,
    other: Checksum,
}

struct Votes<'a> {
    /// Two sets during a change of membership, and a majority is one of each.
    voter_sets: &'a [BTreeSet<ReplicaId>],
    samples: BTreeMap<ReplicaId, Vec<ChecksumSample>>,
}

impl Votes<'_> {
    fn iter_checksums(&self, timestamp: Timestamp) -> impl Iterator<Item = (ReplicaId, Checksum)> {
        self.samples.iter().filter_map(move |(&replica, samples)| {
            let sample = samples
                .iter()
                .find(|sample| sample.timestamp == timestamp)?;
            Some((replica, sample.checksum))
        })
    }

    fn find_majority(&self, timestamp: Timestamp) -> Option<Checksum> {
        let votes: Vec<_> = self.iter_checksums(timestamp).collect();
        let has_majority = |candidate: &Checksum| {
            self.voter_sets.iter().all(|voters| {
                let supporters = (votes.iter()).filter(|(replica, checksum)| {
                    checksum == candidate && voters.contains(replica)
                });
                2 * supporters.count() > voters.len()
            })
        };
        votes
            .iter()
            .map(|&(_, checksum)| checksum)
            .find(has_majority)
    }

    fn has_any_majority(&self) -> bool {
        let mut samples = self.samples.values().flatten();
        samples.any(|sample| self.find_majority(sample.timestamp).is_some())
    }

    /// The newest of `own_samples` that has a majority decides, because later writes can have
    /// replaced the rows that differed before it.
    fn find_difference(&self, own_samples: &[ChecksumSample]) -> Option<Difference> {
        let mut dispute = None;
        for &own in own_samples {
            let describe = |state, other| Difference { state, own, other };
            match self.find_majority(own.timestamp) {
                Some(majority) if majority == own.checksum => break,
                Some(majority) => return Some(describe(ChecksumState::Divergent, majority)),
                None => {
                    let mut others = self.iter_checksums(own.timestamp);
                    let other = others.find(|&(_, other)| other != own.checksum);
                    dispute = dispute
                        .or(other.map(|(_, other)| describe(ChecksumState::Disputed, other)));
                }
            }
        }
        dispute
    }
}

#[cfg(test)]
mod tests {
    use super::ChecksumState::*;
    use super::*;

    /// Each string has one replica's checksums, oldest first, with `-` for a missing sample.
    /// Returns the state of replica 0.
    fn compare(voter_sets: &[&[ReplicaId]], replicas: &[&str]) -> ChecksumState {
        let parse_samples = |text: &&str| {
            let values = text.bytes().enumerate().rev();
            let samples =
                (values.filter(|&(_, value)| value != b'-')).map(|(index, value)| ChecksumSample {
                    timestamp: Timestamp(index as u64),
                    checksum: Checksum {
                        rows: value.into(),
                        ..Checksum::default()
                    },
                });
            samples.collect()
        };
        let voter_sets = Vec::from_iter(voter_sets.iter().map(|set| set.iter().copied().collect()));
        let votes = Votes {
            voter_sets: &voter_sets,
            samples: (0..).zip(replicas.iter().map(parse_samples)).collect(),
        };
        (votes.find_difference(&votes.samples[&0]))
            .map_or(Consistent, |difference| difference.state)
    }

    #[test]
    fn only_a_majority_of_all_voters_at_one_timestamp_proves_divergence() {
        for (replicas, expected) in [
            (["ab", "ab", "ab"], Consistent),
            (["ab", "ax", "ab"], Consistent),
            (["xb", "ab", "ab"], Consistent),
            (["a-", "-b", "-b"], Consistent),
            (["ax", "ab", "ab"], Divergent),
            (["xy", "ab", "a-"], Divergent),
            (["ax", "ab", "--"], Disputed),
            (["ax", "ay", "az"], Disputed),
            (["xx", "a-", "-a"], Disputed),
        ] {
            assert_eq!(compare(&[&[0, 1, 2]], &replicas), expected, "{replicas:?}");
        }
        assert_eq!(compare(&[&[0, 1]], &["x", "a"]), Disputed);
        assert_eq!(compare(&[&[0, 1, 2, 3]], &["x", "a", "a", "-"]), Disputed);
        let joint_sets: [&[_]; 2] = [&[0, 1, 2], &[0, 1, 3]];
        assert_eq!(compare(&joint_sets, &["x", "a", "a", "-"]), Disputed);
        assert_eq!(compare(&joint_sets, &["x", "a", "a", "a"]), Divergent);
    }
}
