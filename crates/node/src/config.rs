//! Settings of a node.

use std::path::PathBuf;

use tidegate_client::ConnectionOptions;
use tidegate_log::{ClusterSecret, LogConfig, Member};

/// Settings of a [`Node`](crate::Node).
#[derive(Clone, Debug)]
pub struct NodeConfig {
    /// Holds the subdirectories `log`, `rows` and `indexes`.
    pub data_directory: PathBuf,
    /// This node's replica number, advertised URL and zone.
    pub member: Member,
    /// URLs of other members. A new node without seeds founds a one-replica cluster.
    pub seed_urls: Vec<String>,
    /// Number of threads in each worker pool.
    pub thread_count: usize,
    /// Authenticates and encrypts the log's peer traffic.
    pub cluster_secret: Option<ClusterSecret>,
    /// Bytes of log to keep for replicas that are behind.
    pub log_retention_bytes: u64,
    /// The API key and certificate authority with which reads are forwarded to other members.
    pub forwarding: ConnectionOptions,
}

impl NodeConfig {
    pub(crate) fn build_log_config(&self) -> LogConfig {
        LogConfig {
            seed_urls: self.seed_urls.clone(),
            cluster_secret: self.cluster_secret.clone(),
            retention_bytes: self.log_retention_bytes,
            ..LogConfig::new(self.data_directory.join("log"), self.member.clone())
        }
    }
}
