//! Gives a running log node the seeds that its next start would have.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::time::Duration;

use anyhow::ensure;
use tidegate_node::Node;
use tidegate_server::ServerConfig;

use super::{MemberSettings, ServeArgs, Settings, SharedSettings, get_advertised_url};

const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// The flags and variables of the process, which override its configuration file.
#[derive(Clone)]
pub(super) struct SeedFollower {
    member: MemberSettings,
    shared: SharedSettings,
}

impl SeedFollower {
    pub fn new(args: &ServeArgs) -> Self {
        Self {
            member: args.member.clone(),
            shared: args.shared.clone(),
        }
    }

    /// Applies each change of the seeds in the file to `node`, which listens on `address`, and to its `config`.
    pub async fn follow_file(
        &self,
        node: &Node,
        config: &mut ServerConfig,
        address: SocketAddr,
    ) -> Infallible {
        // An index node needs its seeds only until a log node has answered.
        let has_file = self.shared.config.is_some() && self.member.seeds.is_none();
        if !has_file || node.get_log().is_err() {
            return std::future::pending().await;
        }
        let mut last_problem = None;
        loop {
            tokio::time::sleep(POLL_INTERVAL).await;
            let result = self.apply_file(node, config, address).await;
            let problem = result.err().map(|error| format!("{error:#}"));
            if let Some(error) = problem.as_ref().filter(|_| problem != last_problem) {
                tracing::error!(error, "keeping the present seeds");
            }
            last_problem = problem;
        }
    }

    async fn apply_file(
        &self,
        node: &Node,
        config: &mut ServerConfig,
        address: SocketAddr,
    ) -> anyhow::Result<()> {
        let Self { member, shared } = self.clone();
        let settings = tokio::task::spawn_blocking(|| Settings::load(member, shared)).await??;
        let seed_urls = settings.member.seeds.clone().unwrap_or_default();
        if seed_urls == config.node.seed_urls {
            return Ok(());
        }
        ensure!(
            get_advertised_url(&settings, address)? == config.node.member.url,
            "a change of advertise_url needs a restart"
        );
        ensure!(
            config.credentials.api_keys.is_empty() || config.credentials.cluster_secret.is_some(),
            "a cluster with API keys also needs cluster_secret, which needs a restart"
        );
        node.get_log()?.set_seeds(seed_urls.clone())?;
        tracing::info!(?seed_urls, "loaded new seeds");
        config.node.seed_urls = seed_urls;
        Ok(())
    }
}
