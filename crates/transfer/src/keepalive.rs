//! Shows the leader that a restore is running while it uploads no rows.
//!
//! The leader deletes the staging collections of a restore once none of their row counts has changed
//! for 3 minutes. The restore therefore adds rows to one more staging collection.

use std::time::{Duration, Instant};

use tidegate_core::{Metric, Result};
use tidegate_proto::{CreateCollectionRequest, DeleteCollectionRequest, Upsert, WriteRequest};

use crate::cluster::Cluster;

const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(2);

pub(crate) struct Keepalive<'a> {
    cluster: &'a Cluster,
    staging_name: String,
    /// The collection is created with its first row.
    row_count: u64,
    progress_time: Instant,
}

impl<'a> Keepalive<'a> {
    pub fn new(cluster: &'a Cluster, staging_name: String) -> Self {
        Self {
            cluster,
            staging_name,
            row_count: 0,
            progress_time: Instant::now(),
        }
    }

    /// Records that another staging collection is growing.
    pub fn record_progress(&mut self) {
        self.progress_time = Instant::now();
    }

    pub fn send_if_due(&mut self) -> Result<()> {
        if self.progress_time.elapsed() < KEEPALIVE_INTERVAL {
            return Ok(());
        }
        if self.row_count == 0 {
            self.cluster.write_without_token(CreateCollectionRequest {
                collection: self.staging_name.clone(),
                dimension: 1,
                metric: Metric::L2.to_string(),
                ..CreateCollectionRequest::default()
            })?;
        }
        self.row_count += 1;
        self.cluster.write_without_token(WriteRequest {
            collection: self.staging_name.clone(),
            upserts: vec![Upsert {
                id: self.row_count.to_string(),
                vector: vec![self.row_count as f32],
                ..Upsert::default()
            }],
            ..WriteRequest::default()
        })?;
        self.record_progress();
        Ok(())
    }
}

impl Drop for Keepalive<'_> {
    fn drop(&mut self) {
        if self.row_count > 0 {
            // After a failure, the leader deletes the collection as abandoned.
            let _ = self.cluster.write_without_token(DeleteCollectionRequest {
                collection: self.staging_name.clone(),
                options: None,
            });
        }
    }
}
