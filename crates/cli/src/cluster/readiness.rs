//! Waits for the current members of a starting cluster, which need not be its founders.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::try_join_all;
use tidegate_client::CredentialArgs;
use tidegate_server::NodeStatus;
use tokio::time::Instant;

use super::POLL_INTERVAL;
use super::up::print_line;
use crate::admin_client::{AdminClient, Unreachable};
use crate::status::has_rejoined;

/// How long a cluster whose majority is ready waits for the other members.
const MINORITY_TIMEOUT: Duration = Duration::from_secs(15);
const REPORT_INTERVAL: Duration = Duration::from_secs(10);

pub(super) struct ReadinessMonitor<'a> {
    founder_urls: &'a [String],
    /// Those of `founder_urls` that join by themselves, and so may not be members yet.
    standby_urls: &'a [String],
    credentials: &'a CredentialArgs,
    clients: BTreeMap<String, AdminClient>,
    /// As the most advanced node reports them.
    member_urls: Vec<String>,
    /// Those of `member_urls` that count toward a quorum.
    voter_urls: Vec<String>,
    /// Why the node at each URL does not vote.
    recovery_causes: BTreeMap<String, String>,
    /// The URL of each founder that has stopped, and how it ended.
    exits: Vec<(String, anyhow::Error)>,
}

impl<'a> ReadinessMonitor<'a> {
    pub fn new(
        founder_urls: &'a [String],
        standby_urls: &'a [String],
        credentials: &'a CredentialArgs,
    ) -> Self {
        Self {
            founder_urls,
            standby_urls,
            credentials,
            clients: BTreeMap::new(),
            member_urls: Vec::new(),
            voter_urls: Vec::new(),
            recovery_causes: BTreeMap::new(),
            exits: Vec::new(),
        }
    }

    pub fn record_exit(&mut self, url: &str, error: anyhow::Error) {
        self.exits.push((url.to_owned(), error));
    }

    /// Returns the URLs of the ready members, or the last exit once they cannot become a majority.
    pub async fn wait_for_members(&mut self) -> anyhow::Result<Vec<String>> {
        let (mut deadline, mut report_time) = (None, Instant::now() + REPORT_INTERVAL);
        loop {
            let ready_urls = self.poll_members().await?;
            let may_run = |url: &&String| self.exits.iter().all(|exit| exit.0 != **url);
            let awaited_urls: Vec<_> =
                BTreeSet::from_iter(self.member_urls.iter().chain(self.standby_urls))
                    .into_iter()
                    .filter(may_run)
                    .filter(|url| !ready_urls.contains(url))
                    .cloned()
                    .collect();
            let can_start = match self.member_urls.is_empty() {
                true => self.founder_urls.iter().any(|url| may_run(&url)),
                false => 2 * self.voter_urls.iter().filter(may_run).count() > self.voter_urls.len(),
            };
            if let Some((_, error)) = self.exits.pop_if(|_| !can_start) {
                return Err(error);
            }
            let now = Instant::now();
            // A ready member has a leader, which a majority of the voters elected.
            if !ready_urls.is_empty()
                && (awaited_urls.is_empty()
                    || now > *deadline.get_or_insert(now + MINORITY_TIMEOUT))
            {
                return Ok(ready_urls);
            }
            if now >= report_time && !awaited_urls.is_empty() {
                print_line(format!("waiting for {}", awaited_urls.join(", ")));
                for (url, cause) in &self.recovery_causes {
                    print_line(format!("  {url}: {cause}"));
                }
                report_time = now + REPORT_INTERVAL;
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// Updates `member_urls`, and returns those that are ready.
    async fn poll_members(&mut self) -> anyhow::Result<Vec<String>> {
        let urls = BTreeSet::from_iter(self.founder_urls.iter().chain(&self.member_urls));
        self.clients.retain(|url, _| urls.contains(url));
        for url in urls {
            if !self.clients.contains_key(url) {
                self.clients
                    .insert(url.clone(), AdminClient::new(url, self.credentials)?);
            }
        }
        let founder_urls = self.founder_urls;
        let requests =
            self.clients
                .iter()
                .map(async |(url, client)| match client.get_status().await {
                    Err(error) if !error.is::<Unreachable>() && founder_urls.contains(url) => {
                        Err(error)
                    }
                    result => Ok(result.ok().map(|status| (url, status))),
                });
        let mut statuses = Vec::from_iter(try_join_all(requests).await?.into_iter().flatten());
        // Another cluster may have the address of a member that this command did not start.
        let founders = statuses
            .iter()
            .filter(|(url, _)| founder_urls.contains(url));
        let cluster_ids = Vec::from_iter(founders.map(|(_, status)| status.cluster_id.clone()));
        statuses.retain(|(_, status)| {
            cluster_ids.contains(&status.cluster_id) && !status.members.is_empty()
        });
        if let Some((_, status)) = statuses
            .iter()
            .max_by_key(|(_, status)| status.applied_timestamp)
        {
            self.member_urls = status
                .members
                .iter()
                .map(|member| member.url.clone())
                .collect();
            let voters = status.members.iter().filter(|member| !member.is_learner);
            self.voter_urls = voters.map(|member| member.url.clone()).collect();
        }
        self.recovery_causes = statuses
            .iter()
            .filter_map(|(url, status)| Some((url.to_string(), status.recovery_cause.clone()?)))
            .collect();
        statuses.retain(|(url, status)| self.member_urls.contains(url) && accepts_writes(status));
        Ok(statuses.into_iter().map(|(url, _)| url.clone()).collect())
    }
}

/// Unlike `status.is_ready`, the node's entry in `members` does not depend on the index nodes.
fn accepts_writes(status: &NodeStatus) -> bool {
    has_rejoined(status)
        && status.leader_id.is_some()
        && status
            .members
            .iter()
            .any(|member| member.node_id == status.node_id && member.is_ready)
}
