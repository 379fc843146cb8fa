//! Settings of one node's log, and the description of a member.

use std::fmt;
use std::path::PathBuf;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidegate_core::{ClusterVersion, Error, Result};

/// The number of a replica, unique within its cluster.
pub type ReplicaId = u32;

/// Returns the node id that the public API uses for `replica`, such as `r3`.
pub fn format_node_id(replica: ReplicaId) -> String {
    format!("r{replica}")
}

/// Returns the replica that a node id such as `r3` names.
pub fn parse_node_id(node_id: &str) -> Result<ReplicaId> {
    node_id
        .strip_prefix('r')
        .and_then(|number| number.parse().ok())
        .ok_or_else(|| {
            Error::invalid_argument(format!(
                "node id {node_id:?} is not the letter r followed by a replica number"
            ))
        })
}

/// A replica and the address at which its peers reach it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    /// The replica's number.
    pub replica: ReplicaId,
    /// The advertised URL, such as `http://10.0.0.5:7420`.
    pub url: String,
    /// The failure domain.
    pub zone: String,
}

/// The secret that all members of a cluster share. `Debug` does not print it.
#[derive(Clone)]
pub struct ClusterSecret(String);

impl ClusterSecret {
    /// The shortest accepted secret, in bytes.
    pub const MIN_LENGTH: usize = 16;

    /// Wraps `secret`, which must be random and at least [`Self::MIN_LENGTH`] bytes long.
    pub fn new(secret: impl Into<String>) -> Result<Self> {
        let secret = secret.into();
        if secret.len() < Self::MIN_LENGTH {
            return Err(Error::invalid_argument(format!(
                "the cluster secret has {} bytes; the minimum is {}",
                secret.len(),
                Self::MIN_LENGTH
            )));
        }
        Ok(Self(secret))
    }

    pub(crate) fn as_bytes(&self) -> &[u8] {
        self.0.as_bytes()
    }
}

impl fmt::Debug for ClusterSecret {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("ClusterSecret(..)")
    }
}

/// Settings of one node's log.
#[derive(Clone, Debug)]
pub struct LogConfig {
    /// The directory that the log owns. It is created if it is missing.
    pub directory: PathBuf,
    /// A directory for the [`FlushRecord`](crate::rejoin::FlushRecord), which several nodes may
    /// share. It must be in memory, where no disk image or backup can restore an older version.
    pub flush_record_directory: Option<PathBuf>,
    /// This node.
    pub member: Member,
    /// URLs of members to ask for the cluster; this node's own URL may be among them.
    ///
    /// A node with no seeds and no stored cluster founds a one-replica cluster. A node with
    /// seeds never founds one by itself.
    pub seed_urls: Vec<String>,
    /// Makes a node that the cluster of its seeds does not list join it as a standby.
    pub is_standby: bool,
    /// How long a member may take no entries before a standby of its zone gets its vote.
    pub member_timeout: Duration,
    /// How long a node whose disk may be an older copy waits for connections from members that
    /// neither that disk nor the seeds name. A rejoin through a leader does not wait.
    pub peer_discovery_period: Duration,
    /// Authenticates and encrypts peer traffic. Without it, peer traffic is plain TCP.
    pub cluster_secret: Option<ClusterSecret>,
    /// Bytes of log to keep for replicas that are down. Entries after the newest row checkpoint
    /// are kept regardless. While a live replica lacks older entries, up to 256 MiB plus twice the
    /// checkpoint's size is kept in addition.
    pub retention_bytes: u64,
    /// The most log to keep in addition for a replica that is down and could still replay it. The
    /// size of the checkpoint and half of the free disk space limit that too.
    pub outage_retention_bytes: u64,
    /// The highest rate at which this node downloads rows in a state transfer.
    pub transfer_bytes_per_second: u64,
    /// Makes the leader send large entries into each zone once, instead of to every follower.
    pub is_zone_relay_enabled: bool,
    /// The highest version of a cluster that this node founds. Tests of a migration lower it.
    pub max_founding_version: ClusterVersion,
}

impl LogConfig {
    /// The default of [`Self::retention_bytes`].
    pub const DEFAULT_RETENTION_BYTES: u64 = 512 << 20;
    /// The default of [`Self::outage_retention_bytes`]: 12 minutes of 30,000 rows a second at 768
    /// dimensions, in 1,024 open files.
    pub const DEFAULT_OUTAGE_RETENTION_BYTES: u64 = 64 << 30;
    /// The default of [`Self::transfer_bytes_per_second`].
    pub const DEFAULT_TRANSFER_BYTES_PER_SECOND: u64 = 256 << 20;
    /// The default of [`Self::member_timeout`]. It is short because a replacement copies no data, and
    /// the replaced voter stays as a standby.
    pub const DEFAULT_MEMBER_TIMEOUT: Duration = Duration::from_secs(60);
    /// The default of [`Self::peer_discovery_period`]. A peer closes a silent connection after 3 s,
    /// and opens another for its next ping, at most 0.5 s later.
    pub const DEFAULT_PEER_DISCOVERY_PERIOD: Duration =
        crate::transport::CONTROL_TIMEOUT.saturating_add(Duration::from_secs(1));

    /// Returns the default settings for `member`, with no seeds and no secret.
    pub fn new(directory: impl Into<PathBuf>, member: Member) -> Self {
        Self {
            directory: directory.into(),
            flush_record_directory: crate::host::find_memory_directory(),
            member,
            seed_urls: Vec::new(),
            is_standby: false,
            member_timeout: Self::DEFAULT_MEMBER_TIMEOUT,
            peer_discovery_period: Self::DEFAULT_PEER_DISCOVERY_PERIOD,
            cluster_secret: None,
            retention_bytes: Self::DEFAULT_RETENTION_BYTES,
            outage_retention_bytes: Self::DEFAULT_OUTAGE_RETENTION_BYTES,
            transfer_bytes_per_second: Self::DEFAULT_TRANSFER_BYTES_PER_SECOND,
            is_zone_relay_enabled: true,
            max_founding_version: ClusterVersion::CURRENT,
        }
    }

    pub(crate) fn validate(&self) -> Result<()> {
        for url in self.seed_urls.iter().chain([&self.member.url]) {
            parse_socket_address(url)?;
        }
        if self.transfer_bytes_per_second == 0 {
            return Err(Error::invalid_argument(
                "transfer_bytes_per_second is 0; it must be positive",
            ));
        }
        Ok(())
    }
}

/// Returns the `host:port` part of a node's URL.
pub(crate) fn parse_socket_address(url: &str) -> Result<&str> {
    url.strip_prefix("http://")
        .or_else(|| url.strip_prefix("https://"))
        .map(|rest| rest.trim_end_matches('/'))
        .filter(|address| {
            address
                .rsplit_once(':')
                .is_some_and(|(host, port)| !host.is_empty() && port.parse::<u16>().is_ok())
        })
        .ok_or_else(|| {
            Error::invalid_argument(format!(
                "url {url:?} is not of the form http://HOST:PORT or https://HOST:PORT"
            ))
        })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_only_urls_with_a_scheme_and_a_port() {
        assert_eq!(parse_socket_address("http://a.b:1/"), Ok("a.b:1"));
        assert_eq!(parse_socket_address("https://[::1]:80"), Ok("[::1]:80"));
        for url in ["a:1", "http://a", "http://:1", "http://a:1/path"] {
            assert!(parse_socket_address(url).is_err(), "{url}");
        }
    }

    #[test]
    fn node_ids_round_trip() {
        assert_eq!(parse_node_id(&format_node_id(11)), Ok(11));
        assert!(parse_node_id("11").is_err());
    }
}
