//! Tells a new cluster from a grown one whose `cluster up` directory has been lost.

use std::time::Duration;

use futures::future::try_join_all;
use tidegate_client::CredentialArgs;

use super::up::print_line;
use crate::admin_client::{AdminClient, Unreachable, is_loading};

const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// Returns whether a node at one of `seed_urls` belongs to a cluster. Waits until one does, or all
/// have answered that they do not.
pub(super) async fn has_founded_seed(
    seed_urls: &[String],
    credentials: &CredentialArgs,
) -> anyhow::Result<bool> {
    let clients = seed_urls
        .iter()
        .map(|url| AdminClient::new(url, credentials));
    let clients = clients.collect::<Result<Vec<_>, _>>()?;
    let mut reported_urls = Vec::new();
    loop {
        let requests = clients
            .iter()
            .map(async |client| match client.get_status().await {
                Ok(status) if is_loading(&status) => Ok(None),
                Ok(status) => Ok(Some(status.cluster_id.is_some())),
                Err(error) if error.is::<Unreachable>() => Ok(None),
                Err(error) => Err(error),
            });
        let answers = try_join_all(requests).await?;
        let is_founded = answers.contains(&Some(true));
        if is_founded || !answers.contains(&None) {
            return Ok(is_founded);
        }
        let silent_urls = seed_urls
            .iter()
            .zip(answers)
            .filter(|seed| seed.1.is_none());
        let silent_urls = Vec::from_iter(silent_urls.map(|seed| seed.0.as_str()));
        if silent_urls != reported_urls {
            print_line(format!(
                "waiting for the seeds {}, which may hold an existing cluster; start them, or leave \
                 out --seeds to found a new one",
                silent_urls.join(", ")
            ));
            reported_urls = silent_urls;
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
