//! What a log node does when its rows differ from those of the majority.

use std::time::{Duration, SystemTime};
use std::{fs, io};

use tidegate_core::Timestamp;
use tidegate_index::IndexEngine;
use tidegate_log::{ChecksumState, DisputeScope};
use tidegate_proto as proto;
use tidegate_store::file::sync_directory;

use crate::quarantine::{list_parent_directories, list_quarantines, move_log_and_rows};
use crate::{LogNode, Node, NodeConfig};

pub(crate) const DIVERGED_PREFIX: &str = "diverged-";
/// An empty file whose modification time is the start of the last rebuild.
const REBUILD_FILE_NAME: &str = "LAST_REBUILD";
/// A fault that recurs must not keep the peers sending checkpoints.
const MIN_REBUILD_INTERVAL: Duration = Duration::from_secs(3600);

/// Whether and when a divergent node may discard its files.
pub(crate) struct RebuildPolicy {
    /// Without seeds, an empty directory would found a new cluster.
    has_peer_seeds: bool,
    last_rebuild_time: Option<SystemTime>,
}

impl RebuildPolicy {
    pub(crate) fn load(config: &NodeConfig) -> Self {
        let metadata = fs::metadata(config.data_directory.join(REBUILD_FILE_NAME));
        Self {
            has_peer_seeds: config.has_peer_seeds(),
            last_rebuild_time: metadata.and_then(|metadata| metadata.modified()).ok(),
        }
    }

    fn get_remaining_delay(&self) -> Duration {
        self.last_rebuild_time.map_or(Duration::ZERO, |time| {
            MIN_REBUILD_INTERVAL.saturating_sub(time.elapsed().unwrap_or_default())
        })
    }

    /// `member_count` is 0 during the replay of a start.
    fn describe_load_mismatch_step(&self, member_count: usize) -> String {
        match (member_count, self.has_peer_seeds) {
            (1, _) | (0, false) => "restore a backup into an empty data directory, or accept the \
                                    rows as docs/internals/checksums.md describes"
                .into(),
            _ => self.describe_next_step(),
        }
    }

    fn describe_next_step(&self) -> String {
        match self.get_remaining_delay().as_secs().div_ceil(60) {
            _ if !self.has_peer_seeds => "restart it with --seeds to rebuild it".into(),
            0 => "it is rebuilt as soon as a majority without it answers".into(),
            minutes => format!(
                "it was rebuilt within the last hour, so the next rebuild is in {minutes} min"
            ),
        }
    }
}

impl Node {
    /// Returns when the node must be shut down, and started again after
    /// [`quarantine_divergent_files`]. An index node rebuilds its copies while it runs.
    pub async fn wait_until_rebuild_is_due(&self) {
        match self {
            Self::Log(node) if node.rebuild_policy.has_peer_seeds => {
                tokio::time::sleep(node.rebuild_policy.get_remaining_delay()).await;
                node.replica.log.wait_until_replaceable().await;
            }
            _ => std::future::pending().await,
        }
    }
}

impl LogNode {
    fn describe_disputed_collections(&self) -> String {
        let DisputeScope::Collections(ids) = &self.replica.log.get_disputed_rows().scope else {
            return "all collections".into();
        };
        let snapshot = self.replica.store.pin_latest();
        let tables = ids.iter().filter_map(|&id| snapshot.get_table(id));
        let names = Vec::from_iter(tables.map(|table| table.get_collection().name.as_str()));
        format!("the collections {names:?}")
    }

    pub(crate) fn get_checksum_status(&self) -> proto::ChecksumStatus {
        let (log, topology) = (&self.replica.log, &self.sharding.topology);
        let (own_state, shard_state) = (log.get_checksum_state(), topology.get_checksum_state());
        let problem = match (own_state, shard_state) {
            (ChecksumState::ChecksumMismatch, _) if log.has_load_mismatch() => Some(format!(
                "the node loaded other rows than it had saved, and does not serve them; {}",
                (self.rebuild_policy).describe_load_mismatch_step(log.list_members().len())
            )),
            (ChecksumState::ChecksumMismatch, _) => Some(format!(
                "the node's rows differ from those of the majority; {}",
                self.rebuild_policy.describe_next_step()
            )),
            (ChecksumState::Disputed, _) => Some(format!(
                "the replicas' rows differ, and no majority agrees, so reads of {} are refused; \
                     overwrite those rows, or start the wrong or lost replica with an empty disk",
                self.describe_disputed_collections()
            )),
            (ChecksumState::Consistent, ChecksumState::Consistent) => None,
            (ChecksumState::Consistent, _) => {
                Some("the shards' rows differ from those of the log".into())
            }
        };
        let verified = log.get_verified_checksums().samples;
        build_checksum_status(
            own_state.max(shard_state),
            problem,
            verified
                .first()
                .map_or(Timestamp::ZERO, |sample| sample.timestamp),
            self.rebuild_policy.last_rebuild_time,
        )
    }
}

pub(crate) fn build_checksum_status(
    state: ChecksumState,
    problem: Option<String>,
    verified_timestamp: Timestamp,
    last_rebuild_time: Option<SystemTime>,
) -> proto::ChecksumStatus {
    let state = match state {
        ChecksumState::Consistent => "consistent",
        ChecksumState::Disputed => "disputed",
        ChecksumState::ChecksumMismatch => "divergent",
    };
    proto::ChecksumStatus {
        state: state.into(),
        problem,
        verified_timestamp: verified_timestamp.0,
        rebuild_age_ms: last_rebuild_time
            .map(|time| time.elapsed().unwrap_or_default().as_millis() as u64),
    }
}

/// Leaves the stopped node of `config` with an empty disk, and its former log and rows in a
/// subdirectory, which replaces that of an earlier divergence.
pub fn quarantine_divergent_files(config: &NodeConfig) -> io::Result<()> {
    let directory = &config.data_directory;
    IndexEngine::remove_files(&directory.join("indexes"))?;
    for parent in list_parent_directories(directory) {
        for entry in list_quarantines(&parent)? {
            if entry
                .file_name()
                .to_string_lossy()
                .starts_with(DIVERGED_PREFIX)
            {
                fs::remove_dir_all(entry.path())?;
            }
        }
    }
    let quarantine = format!("{DIVERGED_PREFIX}{:08x}", rand::random::<u32>());
    tracing::error!(quarantine, "moving the divergent files aside and rejoining");
    move_log_and_rows(directory, &quarantine)?;
    fs::write(directory.join(REBUILD_FILE_NAME), [])?;
    sync_directory(directory)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_single_node_with_a_load_mismatch_is_told_to_restore_a_backup() {
        for (member_count, has_peer_seeds, expected) in [
            (0, true, false),
            (3, true, false),
            (0, false, true),
            (1, true, true),
        ] {
            let policy = RebuildPolicy {
                has_peer_seeds,
                last_rebuild_time: None,
            };
            let step = policy.describe_load_mismatch_step(member_count);
            assert_eq!(step.contains("restore a backup"), expected, "{step}");
        }
    }
}
