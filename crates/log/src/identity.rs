//! The cluster id and the history of epochs, which decide whether a token is valid.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use arc_swap::ArcSwap;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidegate_core::{ClusterIdentity, ClusterTerm, Error, ErrorCode, Result, Timestamp};

use crate::freshness::Freshness;
use crate::host::read_boot_time;
use crate::rejoin::{get_first_term, split_term};

/// Bounds the memory that forged tokens can use.
const MAX_UNKNOWN_EPOCH_COUNT: usize = 64;

/// The start of an epoch other than the first.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct EpochStart {
    /// The epoch's number.
    pub epoch: u32,
    /// The last timestamp of the log that the epoch recovered.
    pub recovered_timestamp: Timestamp,
    /// The term of that log's last entry, within its epoch. It is 0 unless that log proves that
    /// cluster version 4 was committed, and with it that every lost write's token has a term.
    #[serde(skip)]
    pub recovered_term: u32,
}

impl EpochStart {
    /// Returns whether the recovered log has what the previous epoch committed through `timestamp`,
    /// in `term` or earlier.
    pub fn has_recovered(&self, term: u32, timestamp: Timestamp) -> bool {
        term <= self.recovered_term && timestamp <= self.recovered_timestamp
    }
}

/// What a node knows of its cluster's history.
#[derive(Default)]
pub struct Identity {
    cluster_id: OnceLock<u64>,
    /// The applied epoch starts, oldest first.
    epoch_starts: ArcSwap<Vec<EpochStart>>,
    /// The epoch and the term for tokens, as one Raft term. It changes before the rows do.
    applied_term: AtomicU64,
    /// The same for the newest write result, which a lagging node sees before it applies it.
    result_term: AtomicU64,
    /// When a token first named each epoch that the node lacks, on the boot clock.
    unknown_epochs: Mutex<BTreeMap<u32, Duration>>,
}

impl Identity {
    /// Returns the identity of the applied rows, or `None` outside a cluster.
    pub fn get(&self) -> Option<ClusterIdentity> {
        Some(ClusterIdentity {
            cluster_id: self.get_cluster_id()?,
            epoch: self.get_applied_epoch(),
        })
    }

    /// Returns the epoch and the term of the applied rows.
    pub(crate) fn get_applied_term(&self) -> (u32, u32) {
        split_term(self.applied_term.load(Ordering::Acquire))
    }

    pub(crate) fn get_read_term(&self) -> Option<ClusterTerm> {
        self.attach_cluster_id(self.get_applied_term())
    }

    /// Returns the term of the newest write result, which may be ahead of the applied rows.
    pub(crate) fn get_write_term(&self) -> Option<ClusterTerm> {
        let result_term = split_term(self.result_term.load(Ordering::Acquire));
        self.attach_cluster_id(self.get_applied_term().max(result_term))
    }

    fn attach_cluster_id(&self, (epoch, term): (u32, u32)) -> Option<ClusterTerm> {
        let cluster_id = self.get_cluster_id()?;
        Some(ClusterIdentity { cluster_id, epoch }.with_term(term))
    }

    pub(crate) fn get_cluster_id(&self) -> Option<u64> {
        self.cluster_id.get().copied()
    }

    /// Joins `cluster_id` unless the node has a cluster. Returns whether it now belongs to it.
    pub fn adopt_cluster_id(&self, cluster_id: u64) -> bool {
        *self.cluster_id.get_or_init(|| cluster_id) == cluster_id
    }

    /// Returns the newest epoch whose start the node knows.
    pub fn get_applied_epoch(&self) -> u32 {
        self.epoch_starts
            .load()
            .last()
            .map_or(0, |start| start.epoch)
    }

    fn contains_epoch(&self, epoch: u32) -> bool {
        epoch == 0
            || self
                .epoch_starts
                .load()
                .iter()
                .any(|start| start.epoch == epoch)
    }

    /// Returns whether a quorum has confirmed the applied epoch since a token first named `epoch`.
    /// That token was issued before, so the node has applied `epoch` unless it is of another branch.
    fn is_confirmed_since_token(&self, epoch: u32, freshness: &Freshness) -> bool {
        let mut unknown_epochs = self.unknown_epochs.lock();
        if unknown_epochs.len() == MAX_UNKNOWN_EPOCH_COUNT {
            unknown_epochs.clear();
        }
        let named_at = *unknown_epochs.entry(epoch).or_insert_with(read_boot_time);
        freshness.find_proof_since(named_at).is_some()
    }

    pub(crate) fn list_epoch_starts(&self) -> Arc<Vec<EpochStart>> {
        self.epoch_starts.load_full()
    }

    /// Replaces the known epoch starts, which are oldest first.
    pub fn set_epoch_starts(&self, epoch_starts: &[EpochStart]) {
        self.epoch_starts.store(Arc::new(epoch_starts.to_vec()));
    }

    pub(crate) fn set_applied_term(&self, epoch: u32, term: u32) {
        self.applied_term
            .store(get_first_term(epoch) + u64::from(term), Ordering::Release);
    }

    pub(crate) fn record_result_term(&self, epoch: u32, term: u32) {
        self.result_term
            .fetch_max(get_first_term(epoch) + u64::from(term), Ordering::AcqRel);
    }

    /// See [`crate::ReplicatedLog::check_token`].
    pub fn check_token(
        &self,
        ClusterTerm {
            identity: token,
            term,
        }: ClusterTerm,
        timestamp: Timestamp,
        freshness: &Freshness,
    ) -> Result<()> {
        let Some(cluster_id) = self.get_cluster_id() else {
            let message = "the node has not joined a cluster yet";
            return Err(Error::new(ErrorCode::NotReady, message));
        };
        if token.cluster_id != cluster_id {
            let message = format!(
                "token is from cluster {:016x}; this is cluster {cluster_id:016x}",
                token.cluster_id
            );
            return Err(Error::new(ErrorCode::InvalidToken, message));
        }
        if !self.contains_epoch(token.epoch)
            && !self.is_confirmed_since_token(token.epoch, freshness)
        {
            let message = format!("the node has not reached the token's epoch {}", token.epoch);
            return Err(Error::new(ErrorCode::NotReady, message));
        }
        if !self.contains_epoch(token.epoch) {
            let message = format!(
                "token is from epoch {}, which the cluster has lost",
                token.epoch
            );
            return Err(Error::new(ErrorCode::InvalidToken, message));
        }
        let epoch_starts = self.epoch_starts.load();
        match epoch_starts.iter().find(|start| start.epoch > token.epoch) {
            Some(start) if start.recovered_term == 0 => {
                let message = format!(
                    "token precedes epoch {}, which began below cluster version 4 and so cannot \
                     tell whether it recovered the token's writes",
                    start.epoch
                );
                Err(Error::new(ErrorCode::InvalidToken, message))
            }
            Some(start) if !start.has_recovered(term, timestamp) => {
                let message = format!(
                    "token has timestamp {timestamp} and term {term}, but epoch {} recovered the \
                     log only up to timestamp {} and term {}",
                    start.epoch, start.recovered_timestamp, start.recovered_term
                );
                Err(Error::new(ErrorCode::InvalidToken, message))
            }
            _ => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_epoch_of_a_write_result_does_not_label_local_rows() {
        let identity = Identity::default();
        identity.adopt_cluster_id(7);
        identity.set_applied_term(0, 5);
        identity.record_result_term(1, 2);
        let terms = [identity.get_read_term(), identity.get_write_term()].map(Option::unwrap);
        assert_eq!(
            terms.map(|term| (term.identity.epoch, term.term)),
            [(0, 5), (1, 2)]
        );
    }

    #[test]
    fn accepts_only_tokens_of_its_own_history() {
        let identity = Identity::default();
        let check = |cluster_id, epoch, timestamp| {
            let token = ClusterIdentity { cluster_id, epoch }.with_term(0);
            let result = identity.check_token(token, Timestamp(timestamp), &Freshness::default());
            result.err().map(|error| error.code)
        };
        assert_eq!(check(7, 0, 1), Some(ErrorCode::NotReady));
        assert!(identity.adopt_cluster_id(7));
        assert!(!identity.adopt_cluster_id(8));
        assert_eq!(check(8, 0, 1), Some(ErrorCode::InvalidToken));
        assert_eq!(check(7, 0, 101), None);
        assert_eq!(check(7, 1, 101), Some(ErrorCode::NotReady));

        identity.set_epoch_starts(&[EpochStart {
            epoch: 1,
            recovered_timestamp: Timestamp(100),
            recovered_term: 3,
        }]);
        assert_eq!(check(7, 0, 100), None);
        assert_eq!(check(7, 0, 101), Some(ErrorCode::InvalidToken));
        assert_eq!(check(7, 1, 101), None);
    }
}
