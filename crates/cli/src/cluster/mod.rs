//! `tidegate cluster`: starting, founding and recovering a cluster.

mod local;
mod plan;
mod proceed;
mod readiness;
mod seeds;
mod up;

use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use clap::{Args, Subcommand};
use reqwest::Method;
use serde_json::json;
use tidegate_client::CredentialArgs;
use tokio::time::Instant;

pub use self::local::LocalCluster;
pub use self::plan::{NodePlanner, NodeSpec};
use crate::admin_client::{AdminClient, Unreachable, is_loading};

/// How long `cluster init` waits for the nodes to start.
const START_TIMEOUT: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(25);

#[derive(Subcommand)]
pub enum ClusterCommand {
    /// Run a cluster on this machine, one process a node, until SIGINT or SIGTERM
    Up(up::UpArgs),
    /// Found a cluster of running nodes that were started with --seeds
    Init(InitArgs),
    /// Recover from a majority outage without the members that are still missing, even if they are most
    ProceedWithout(proceed::ProceedArgs),
}

#[derive(Args)]
pub struct InitArgs {
    /// Advertised URLs of all nodes
    #[arg(long, required = true, value_name = "URL,...", value_delimiter = ',')]
    url: Vec<String>,
    #[command(flatten)]
    credentials: CredentialArgs,
}

pub async fn run(command: ClusterCommand) -> anyhow::Result<()> {
    match command {
        ClusterCommand::Up(args) => up::run(args).await,
        ClusterCommand::Init(args) => {
            found_cluster(&args.url, &args.credentials).await?;
            println!("the cluster of {} replicas accepts writes", args.url.len());
            Ok(())
        }
        ClusterCommand::ProceedWithout(args) => proceed::run(args).await,
    }
}

/// Waits until the nodes at `urls` have started, and sends the one-time founding request.
async fn found_cluster(urls: &[String], credentials: &CredentialArgs) -> anyhow::Result<()> {
    let deadline = Instant::now() + START_TIMEOUT;
    for url in urls {
        let client = AdminClient::new(url, credentials)?;
        loop {
            let error = match client.get_status().await {
                Ok(status) if is_loading(&status) => anyhow!("{url} is loading its data directory"),
                Ok(_) => break,
                Err(error) if error.is::<Unreachable>() => error,
                Err(error) => return Err(error),
            };
            ensure!(Instant::now() <= deadline, error);
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
    let urls: Vec<_> = urls.iter().map(|url| url.trim_end_matches('/')).collect();
    AdminClient::new(urls[0], credentials)?
        .call(Method::POST, "/v1/cluster/init", json!({"urls": urls}))
        .await
        .context("cannot found the cluster")?;
    Ok(())
}
