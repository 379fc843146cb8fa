//! `--allow-stale`: backups and exports from nodes that have no quorum.

use std::cmp::Reverse;
use std::time::{SystemTime, UNIX_EPOCH};

use chrono::{DateTime, SecondsFormat};
use futures::future::join_all;
use tidegate_client::Connection;
use tidegate_core::{Error, ErrorCode, Timestamp};
use tidegate_proto::{DumpHeader, StatusRequest};
use tokio::time::timeout;

use crate::cluster::Cluster;
use crate::connection::STATUS_TIMEOUT;

/// Returns `urls`, with those of all members if `includes_members`, by descending applied timestamp.
pub(crate) async fn rank_nodes(
    cluster: &Cluster,
    urls: &[String],
    includes_members: bool,
) -> Vec<String> {
    let mut urls = urls.to_vec();
    if includes_members {
        for (_, connection) in cluster.client.list_members() {
            if !urls.iter().any(|url| url == connection.get_url()) {
                urls.push(connection.get_url().to_owned());
            }
        }
    }
    let fetch_timestamp = async |url: &String| {
        let connection = Connection::new(url.trim_end_matches('/'), &cluster.connection_options);
        let status = timeout(STATUS_TIMEOUT, connection.ok()?.call(StatusRequest {})).await;
        let status = status.ok()?.ok()?;
        // An index node would pass the dump on to a log node of its own choice.
        let is_member = (status.members.iter()).any(|member| member.node_id == status.node_id);
        Some((is_member, status.applied_timestamp))
    };
    let timestamps = join_all(urls.iter().map(fetch_timestamp)).await;
    let mut nodes = Vec::from_iter(urls.into_iter().zip(timestamps));
    nodes.sort_by_key(|&(_, timestamp)| Reverse(timestamp));
    nodes.into_iter().map(|(url, _)| url).collect()
}

/// Adds the remedy to `error` if no node could confirm that its rows are current.
pub(crate) fn suggest_stale_dump(mut error: anyhow::Error) -> anyhow::Error {
    if let Some(error) = error.downcast_mut::<Error>()
        && error.message.contains(ErrorCode::NotReady.as_str())
    {
        error.message += "; if most replicas are lost, --allow-stale takes the rows of the others";
    }
    error
}

/// Returns the time of `timestamp`, and its age by this machine's clock.
pub fn describe_time(timestamp: Timestamp) -> String {
    let unix_millis = timestamp.to_unix_millis();
    let time = DateTime::from_timestamp_millis(unix_millis as i64).unwrap_or_default();
    let now = SystemTime::now().duration_since(UNIX_EPOCH);
    let age_seconds = (now.unwrap_or_default().as_secs()).saturating_sub(unix_millis / 1000);
    let time = time.to_rfc3339_opts(SecondsFormat::Millis, true);
    format!("{time}, {age_seconds} s ago")
}

/// Returns the warning for a stale dump with `header`.
pub(crate) fn describe_staleness(header: &DumpHeader) -> String {
    format!(
        "warning: this is the state of {}; writes that were acknowledged later are missing",
        describe_time(Timestamp(header.watermark))
    )
}
