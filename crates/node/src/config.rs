//! Settings of a node.

use std::io;
use std::path::PathBuf;
use std::time::Duration;

use tidegate_client::ConnectionOptions;
use tidegate_log::{ClusterSecret, LogConfig, Member, ReplicaId, format_node_id};

use crate::index_node::hosting::parse_directory_name;
use crate::quarantine::list_data_entries;
use crate::space::Volumes;

pub(crate) const LOG_DIRECTORY_NAME: &str = "log";
pub(crate) const ROWS_DIRECTORY_NAME: &str = "rows";
pub(crate) const SHARDS_DIRECTORY_NAME: &str = "shards";

/// What a node holds.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum NodeRole {
    /// The log and the rows, and also the indexes unless the cluster is sharded.
    #[default]
    Log,
    /// The shards that the shard map assigns to the node. It joins through `seed_urls`.
    Index {
        /// Unique in the cluster. The node's id is `i` followed by this number.
        number: u32,
        /// Whether the node joins `member.replica`. If not, the cluster chooses one in its zone.
        has_fixed_replica: bool,
    },
}

impl NodeRole {
    /// Returns the id of a node that has this role in `replica`, such as `r0` or `i4`.
    pub fn format_node_id(&self, replica: ReplicaId) -> String {
        match self {
            Self::Log => format_node_id(replica),
            Self::Index { number, .. } => format!("i{number}"),
        }
    }
}

/// Settings of a [`Node`](crate::Node).
#[derive(Clone, Debug)]
pub struct NodeConfig {
    /// What the node holds.
    pub role: NodeRole,
    /// Holds the subdirectories `log`, `rows` and `indexes`, or on an index node `shards`.
    pub data_directory: PathBuf,
    /// This node's replica number, advertised URL and zone.
    pub member: Member,
    /// URLs of other members. A new node without seeds founds a one-replica cluster.
    pub seed_urls: Vec<String>,
    /// See [`LogConfig::is_standby`].
    pub is_standby: bool,
    /// See [`LogConfig::member_timeout`]. Purges wait no longer for a silent replica either.
    pub member_timeout: Duration,
    /// Number of threads in each worker pool.
    pub thread_count: usize,
    /// Authenticates and encrypts the log's peer traffic.
    pub cluster_secret: Option<ClusterSecret>,
    /// Bytes of log to keep for replicas that are down. By default the log grows during their outage.
    pub log_retention_bytes: Option<u64>,
    /// The longest time for which deleted data stays in `data_directory`.
    pub deleted_data_retention: Duration,
    /// The API key and certificate authority with which reads are forwarded to other members.
    pub forwarding: ConnectionOptions,
    /// The API key for requests between the nodes of a sharded cluster, which need the admin role.
    pub shard_api_key: Option<String>,
}

impl NodeConfig {
    /// The default of [`Self::deleted_data_retention`].
    pub const DEFAULT_DELETED_DATA_RETENTION: Duration = Duration::from_secs(3600);
    /// The default of [`Self::member_timeout`].
    pub const DEFAULT_MEMBER_TIMEOUT: Duration = LogConfig::DEFAULT_MEMBER_TIMEOUT;

    /// Returns the node's id.
    pub fn format_node_id(&self) -> String {
        self.role.format_node_id(self.member.replica)
    }

    /// Returns a path in the data directory that has rows of the other role, which no purge of this
    /// node would reach.
    pub fn find_other_role_path(&self) -> io::Result<Option<PathBuf>> {
        let list_subdirectory = |name| list_data_entries(&self.data_directory.join(name));
        let mut entries = Vec::new();
        if self.role == NodeRole::Log {
            entries = list_subdirectory(SHARDS_DIRECTORY_NAME)?;
            entries.retain(|entry| {
                entry
                    .file_name()
                    .to_str()
                    .and_then(parse_directory_name)
                    .is_some()
            });
        } else {
            for name in [LOG_DIRECTORY_NAME, ROWS_DIRECTORY_NAME, "indexes"] {
                entries.extend(list_subdirectory(name)?);
            }
        }
        Ok(entries.first().map(|entry| entry.path()))
    }

    /// Returns whether the node has neither seeds nor a log, and so starts a cluster of its own.
    pub fn will_found_cluster(&self) -> bool {
        let entries = list_data_entries(&self.data_directory.join(LOG_DIRECTORY_NAME));
        self.seed_urls.is_empty() && entries.is_ok_and(|entries| entries.is_empty())
    }

    pub(crate) fn has_peer_seeds(&self) -> bool {
        self.seed_urls.iter().any(|url| *url != self.member.url)
    }

    pub(crate) fn has_fixed_replica(&self) -> bool {
        !matches!(
            self.role,
            NodeRole::Index {
                has_fixed_replica: false,
                ..
            }
        )
    }

    pub(crate) fn build_shard_connection_options(&self) -> ConnectionOptions {
        ConnectionOptions {
            api_key: self.shard_api_key.clone(),
            ..self.forwarding.clone()
        }
    }

    pub(crate) fn build_log_config(&self) -> LogConfig {
        let (retention_bytes, outage_retention_bytes) = match self.log_retention_bytes {
            Some(size_bytes) => (size_bytes, 0),
            None => (
                LogConfig::DEFAULT_RETENTION_BYTES,
                LogConfig::DEFAULT_OUTAGE_RETENTION_BYTES,
            ),
        };
        let disk_bytes = Volumes::measure(&self.data_directory)
            .get_log_usage()
            .total_bytes;
        LogConfig {
            seed_urls: self.seed_urls.clone(),
            is_standby: self.is_standby,
            member_timeout: self.member_timeout,
            cluster_secret: self.cluster_secret.clone(),
            retention_bytes: retention_bytes.min(disk_bytes / 8),
            outage_retention_bytes,
            ..LogConfig::new(
                self.data_directory.join(LOG_DIRECTORY_NAME),
                self.member.clone(),
            )
        }
    }
}
