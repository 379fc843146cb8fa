//! Commits the creation of a collection, or a restore, subject to the limit on their number.

use std::time::Instant;

use tidegate_core::command::restore::is_staging_name;
use tidegate_core::limits::MAX_COLLECTIONS;
use tidegate_core::{Command, Error, ErrorCode, Result};
use tidegate_proto::{CommitRestoreRequest, CreateCollectionRequest, WriteResponse};

use super::PreparedWrite;
use crate::LogNode;
use crate::restore::{check_restored_count, check_staging_count, is_restore_limited};

impl LogNode {
    pub(crate) async fn commit_creation(
        &self,
        mut request: CreateCollectionRequest,
    ) -> Result<WriteResponse> {
        let write = PreparedWrite::new(&mut request, Instant::now())?;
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
        let write = PreparedWrite::new(&mut request, Instant::now())?;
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
}
