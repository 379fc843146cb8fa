//! Stops a node whose log has forked, and keeps it stopped across restarts.
//!
//! The marker is an empty file that exists in advance under another name, so storing it needs no
//! free inode.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tidegate_store::file::sync_directory;

use crate::context::Context;
use crate::markers::Marker;
use crate::status::RecoveryCause;

const SPARE_FILE_NAME: &str = "spare-marker";
const RETRY_INTERVAL: Duration = Duration::from_millis(200);

/// Creates the file that [`store_marker`] renames, unless it exists. Returns its path.
pub(crate) fn create_spare_file(directory: &Path) -> io::Result<PathBuf> {
    let path = directory.join(SPARE_FILE_NAME);
    File::create(&path)?;
    Ok(path)
}

fn store_marker(directory: &Path) -> io::Result<()> {
    let marker_path = directory.join(Marker::LogForked.get_file_name());
    fs::rename(create_spare_file(directory)?, marker_path)?;
    sync_directory(directory)
}

/// Makes the node refuse requests at once. A task then stores the marker and restarts Raft, which ends
/// any leadership of this node.
pub(crate) fn stop_forked_node(context: &Arc<Context>) {
    if context.is_log_forked.swap(true, Ordering::AcqRel) {
        return;
    }
    let context = context.clone();
    tokio::spawn(async move {
        // The status reports the fork only after this attempt, since an operator may then stop the node.
        let mut result = context.change_marker(store_marker).await;
        if let Err(error) = &result {
            tracing::error!(%error, "cannot store the divergence; retrying");
        }
        context.set_recovery_cause(Some(RecoveryCause::LogForked));
        if let Some(consensus) = &*context.consensus.load() {
            consensus.restart_requested.notify_one();
        }
        while result.is_err() {
            tokio::time::sleep(RETRY_INTERVAL).await;
            result = context.change_marker(store_marker).await;
        }
    });
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::MetadataExt;
    use std::time::Instant;

    use tidegate_store::{Store, StoreOptions};

    use super::*;
    use crate::transfer::DifferenceRequest;
    use crate::transport::Request;
    use crate::{LogConfig, Member, ReplicatedLog};

    /// Returns a sole voter that leads and is admitted.
    async fn start_log(directory: &Path) -> ReplicatedLog {
        let member = Member {
            replica: 0,
            url: "http://localhost:7420".into(),
            zone: "a".into(),
        };
        let config = LogConfig {
            flush_record_directory: None,
            ..LogConfig::new(directory.join("log"), member)
        };
        let (_, writer) = Store::open(&directory.join("rows"), StoreOptions::default()).unwrap();
        let log = ReplicatedLog::start(config, writer).unwrap();
        let deadline = Instant::now() + Duration::from_secs(60);
        log.confirm_commit_timestamp(deadline).await.unwrap();
        wait_until(|| log.context.get_recovery_cause().is_none()).await;
        log
    }

    async fn wait_until(is_met: impl Fn() -> bool) {
        let deadline = Instant::now() + Duration::from_secs(60);
        while !is_met() {
            assert!(Instant::now() < deadline, "timed out");
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    }

    #[tokio::test]
    async fn the_marker_is_retried_and_needs_no_new_inode() {
        let directory = tempfile::tempdir().unwrap();
        let log = start_log(directory.path()).await;
        let spare_file = File::open(directory.path().join("log").join(SPARE_FILE_NAME)).unwrap();
        let marker_path = directory.path().join("log/diverged");
        fs::create_dir(&marker_path).unwrap();
        stop_forked_node(&log.context);
        assert!(log.check_serving().is_err());
        wait_until(|| log.get_status().recovery_cause == Some(RecoveryCause::LogForked)).await;

        fs::remove_dir(&marker_path).unwrap();
        wait_until(|| marker_path.is_file()).await;
        assert_eq!(
            marker_path.metadata().unwrap().ino(),
            spare_file.metadata().unwrap().ino()
        );
    }

    #[tokio::test]
    async fn a_forked_node_sends_its_peers_no_entries_rows_or_checksums() {
        let directory = tempfile::tempdir().unwrap();
        let log = start_log(directory.path()).await;
        let is_answered = async |request| {
            let context = log.context.clone();
            let handle = async move {
                let result = crate::service::handle_request(&context, request).await;
                Ok(result.is_ok())
            };
            log.thread.run(handle).await.unwrap()
        };
        let list_requests = || {
            let (receiver, base) = (1, tidegate_core::Timestamp::ZERO);
            [
                Request::FetchEntries { after: None },
                Request::Difference(DifferenceRequest::OpenLease { receiver, base }),
                Request::FetchChecksums,
                Request::Confirm { is_urgent: true },
            ]
        };
        wait_until(|| {
            (log.context.consensus.load().as_ref())
                .is_some_and(|consensus| consensus.get_committed().is_some())
        })
        .await;
        for is_forked in [false, true] {
            log.context
                .is_log_forked
                .store(is_forked, Ordering::Release);
            for (index, request) in list_requests().into_iter().enumerate() {
                assert_eq!(is_answered(request).await, !is_forked, "request {index}");
            }
        }
    }
}
