//! The cluster id and the history of epochs, which decide whether a token is valid.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use arc_swap::ArcSwap;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidegate_core::{ClusterIdentity, Error, ErrorCode, Result, Timestamp};

use crate::freshness::Freshness;
use crate::host::read_boot_time;

/// Bounds the memory that forged tokens can use.
const MAX_UNKNOWN_EPOCH_COUNT: usize = 64;

/// The start of an epoch other than the first.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct EpochStart {
    /// The epoch's number.
    pub epoch: u32,
    /// The last timestamp of the log that the epoch recovered.
    pub recovered_timestamp: Timestamp,
}

/// What a node knows of its cluster's history.
#[derive(Default)]
pub struct Identity {
    cluster_id: OnceLock<u64>,
    /// The applied epoch starts, oldest first.
    epoch_starts: ArcSwap<Vec<EpochStart>>,
    /// The newest epoch of any write result, which a lagging node sees before it applies it.
    result_epoch: AtomicU32,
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

    /// Returns the identity of the newest write result, which may be ahead of the applied rows.
    pub(crate) fn get_write_identity(&self) -> Option<ClusterIdentity> {
        let mut identity = self.get()?;
        identity.epoch = identity
            .epoch
            .max(self.result_epoch.load(Ordering::Acquire));
        Some(identity)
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
        epoch == 0 || (self.epoch_starts.load().iter()).any(|start| start.epoch == epoch)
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

    pub(crate) fn record_result_epoch(&self, epoch: u32) {
        self.result_epoch.fetch_max(epoch, Ordering::AcqRel);
    }

    /// See [`crate::ReplicatedLog::check_token`].
    pub fn check_token(
        &self,
        token: ClusterIdentity,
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
            Some(start) if timestamp > start.recovered_timestamp => {
                let message = format!(
                    "token has timestamp {timestamp}, but epoch {} recovered the log only up to {}",
                    start.epoch, start.recovered_timestamp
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
        identity.record_result_epoch(1);
        assert_eq!(identity.get().unwrap().epoch, 0);
        assert_eq!(identity.get_write_identity().unwrap().epoch, 1);
    }

    #[test]
    fn accepts_only_tokens_of_its_own_history() {
        let identity = Identity::default();
        let check = |cluster_id, epoch, timestamp| {
            let token = ClusterIdentity { cluster_id, epoch };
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
        }]);
        assert_eq!(check(7, 0, 100), None);
        assert_eq!(check(7, 0, 101), Some(ErrorCode::InvalidToken));
        assert_eq!(check(7, 1, 101), None);
    }
}
