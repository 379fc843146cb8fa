//! Connects a command to the one cluster that its `--url` names.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::join_all;
use tidegate_client::{
    Client, ClientOptions, ClusterBinding, Connection, CredentialArgs, prefetch_address,
};
use tidegate_proto::StatusRequest;
use tokio::time::{sleep, timeout};

/// How long a command waits for the status of a node.
pub const STATUS_TIMEOUT: Duration = Duration::from_secs(3);
const REFRESH_INTERVAL: Duration = Duration::from_millis(500);

/// Returns the cluster id in `reports`, which are pairs of a cluster id and a URL. It fails if
/// there are several.
pub fn find_single_cluster<'a>(
    reports: impl IntoIterator<Item = (String, &'a str)>,
) -> Result<Option<String>> {
    let urls_by_cluster = BTreeMap::from_iter(reports);
    ensure!(
        urls_by_cluster.len() <= 1,
        "--url names nodes of different clusters: {urls_by_cluster:?}"
    );
    Ok(urls_by_cluster.into_keys().next())
}

/// Fails if nodes of different clusters answer at `urls`, where an application's client would
/// select the cluster of most of them.
pub async fn connect_to_cluster(urls: &[String], credentials: &CredentialArgs) -> Result<Client> {
    let mut options = ClientOptions {
        connection: credentials.load_options()?,
        ..ClientOptions::default()
    };
    if urls.len() > 1 {
        // `Client::connect` reports the errors.
        let get_cluster_id = async |url: &String| {
            prefetch_address(url).await;
            let connection =
                Connection::new(url.trim_end_matches('/'), &options.connection).ok()?;
            let status = timeout(STATUS_TIMEOUT, connection.call(StatusRequest {})).await;
            status.ok()?.ok()?.cluster_id
        };
        let ids = join_all(urls.iter().map(get_cluster_id)).await;
        let reports = ids
            .into_iter()
            .zip(urls)
            .filter_map(|(id, url)| Some((id?, url.as_str())));
        if let Some(id) = find_single_cluster(reports)? {
            // Nodes that answer only later cannot select another cluster.
            let id = u64::from_str_radix(&id, 16)?;
            options.connection.cluster = Some(ClusterBinding::from_node(move || Some(id)));
        }
    }
    Ok(Client::connect(urls, options).await?)
}

/// Keeps the members of `client` current, which it does itself only while it sends requests. A dump
/// bypasses it. This never returns.
pub(crate) async fn refresh_members(client: Client) {
    for attempt_index in 0_usize.. {
        sleep(REFRESH_INTERVAL).await;
        let members = client.list_members();
        let Some((_, connection)) = members.get(attempt_index % members.len().max(1)) else {
            continue;
        };
        // A node that is not ready can report the members of an earlier time.
        if let Ok(Ok(status)) = timeout(STATUS_TIMEOUT, connection.call(StatusRequest {})).await
            && status.is_ready
        {
            client.set_members(&status.members);
        }
    }
}
