//! Commits the creation of a collection, or a restore, subject to the limit on their number.

use std::time::Instant;

use tidegate_core::command::restore::is_staging_name;
use tidegate_core::limits::MAX_COLLECTIONS;
use tidegate_core::{Command, Error, ErrorCode, Result};
use tidegate_proto::{CommitRestoreRequest, CreateCollectionRequest, WriteResponse};
use tokio::time::sleep;

use super::{MIN_PROPOSAL_TIMEOUT, PreparedWrite, RETRY_INTERVAL};
use crate::LogNode;
use crate::restore::{check_restored_count, check_staging_count, is_restore_limited};

impl LogNode {
    pub(crate) async fn commit_creation(
        &self,
        mut request: CreateCollectionRequest,
    ) -> Result<WriteResponse> {
        let write = PreparedWrite::new(&mut request, &self.replica.log, Instant::now())?;
        self.resolve_required_version(&write).await?;
        // Below, FAILED_PRECONDITION stands for a refusal by the limit.
        let required_version = Command::decode(&write.command)?
            .operation
            .get_required_version();
        let version = self.replica.log.get_cluster_version();
        version.check_feature(required_version, "a collection with these settings")?;
        let mut refusal = None;
        if is_staging_name(&request.collection) {
            let check_count =
                || check_staging_count(&self.replica.store.pin_latest(), &request.collection);
            if is_restore_limited(&request.options) && check_count().is_err() {
                self.wait_for_acknowledged_writes(write.deadline).await?;
                refusal = check_count().err();
            }
        // The leader counts, so that a lagging node need not catch up below the limit.
        } else if self.replica.log.count_collections(write.deadline).await? >= MAX_COLLECTIONS {
            self.wait_for_acknowledged_writes(write.deadline).await?;
            refusal = self
                .replica
                .check_collection_count(&request.collection)
                .err();
        }
        let response = if refusal.is_some() {
            // Another copy may have applied. Otherwise the query ensures that none does later.
            let outcome = self.fetch_first_result(&write).await;
            self.build_write_response(write, outcome)
        } else {
            self.commit_prepared(write).await
        };
        response.map_err(|mut error| {
            // Only the query, of this copy or an earlier one, has these results.
            if matches!(
                error.code,
                ErrorCode::NotFound | ErrorCode::FailedPrecondition
            ) {
                error.code = ErrorCode::InvalidArgument;
                error.message = match refusal {
                    Some(refusal) => refusal.message,
                    None => format!(
                        "an earlier creation with this request_id exceeded the limit of \
                         {MAX_COLLECTIONS} collections, and a repeat returns the first result"
                    ),
                };
            }
            error
        })
    }

    pub(crate) async fn commit_restore(
        &self,
        mut request: CommitRestoreRequest,
    ) -> Result<WriteResponse> {
        if !is_restore_limited(&request.options) {
            return self.commit(request).await;
        }
        let write = PreparedWrite::new(&mut request, &self.replica.log, Instant::now())?;
        self.resolve_required_version(&write).await?;
        self.wait_for_acknowledged_writes(write.deadline).await?;
        let Err(refusal) = check_restored_count(&self.replica.store.pin_latest(), &request) else {
            return self.commit_prepared(write).await;
        };
        // As for a creation, another copy may have applied.
        let outcome = self.fetch_first_result(&write).await;
        self.build_write_response(write, outcome)
            .map_err(|error| match error.code {
                ErrorCode::NotFound => Error {
                    code: refusal.code,
                    message: refusal.message,
                    ..error
                },
                _ => error,
            })
    }

    /// Waits until the store has applied every write that was acknowledged before the call.
    /// Returns `UNAVAILABLE` shortly before `deadline`, or as soon as the node is cut off.
    async fn wait_for_acknowledged_writes(&self, deadline: Instant) -> Result<()> {
        let (log, store) = (&self.replica.log, &self.replica.store);
        let catch_up = async {
            let timestamp = log.confirm_commit_timestamp(deadline).await?;
            while store.get_applied_timestamp() < timestamp {
                sleep(RETRY_INTERVAL).await;
            }
            Result::<()>::Ok(())
        };
        let timeout = async {
            sleep(RETRY_INTERVAL).await;
            while !log.is_cut_off() && Instant::now() + MIN_PROPOSAL_TIMEOUT <= deadline {
                sleep(RETRY_INTERVAL).await;
            }
        };
        let is_current = tokio::select! {
            biased;
            result = catch_up => result.is_ok(),
            () = timeout => false,
        };
        is_current.then_some(()).ok_or_else(|| {
            Error::unavailable("this node is not up to date, so it cannot count the collections")
        })
    }
}
