//! `tidegate member`: membership changes.

use std::time::{Duration, Instant};

use clap::Subcommand;
use reqwest::Method;
use serde_json::json;
use tidegate_log::{format_node_id, parse_node_id};

use crate::admin_client::{AdminClient, NodeArgs, Unreachable};
use crate::status::describe_state;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(5);
const UNREACHABLE_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Subcommand)]
pub enum MemberCommand {
    /// Add a running node that was started with --seeds and an unused --replica
    Add {
        /// Advertised URL of the new node
        new_url: String,
        #[command(flatten)]
        node: NodeArgs,
    },
    /// Remove a replica, which may be stopped or the leader
    Remove {
        /// Id of the replica, such as r2
        #[arg(value_parser = normalize_node_id)]
        node_id: String,
        #[command(flatten)]
        node: NodeArgs,
    },
    /// Exchange a replica for a new node in one step
    Replace {
        /// Id of the old replica, such as r2
        #[arg(value_parser = normalize_node_id)]
        node_id: String,
        /// Advertised URL of the new node
        new_url: String,
        #[command(flatten)]
        node: NodeArgs,
    },
}

/// Checks a node id given on the command line.
pub fn normalize_node_id(node_id: &str) -> Result<String, String> {
    parse_node_id(node_id)
        .map(format_node_id)
        .map_err(|error| error.message)
}

pub async fn run(command: MemberCommand) -> anyhow::Result<()> {
    const PATH: &str = "/v1/cluster/members";
    match command {
        MemberCommand::Add { new_url, node } => {
            eprintln!("waiting for {new_url} to catch up");
            let body = json!({"url": new_url});
            node.select_node()
                .await?
                .call(Method::POST, PATH, body)
                .await?;
            wait_until_ready(&new_url, &node).await?;
            println!("added {new_url}");
        }
        MemberCommand::Remove { node_id, node } => {
            let path = format!("{PATH}/{node_id}");
            node.select_node()
                .await?
                .call(Method::DELETE, &path, json!({}))
                .await?;
            println!("removed {node_id}; its process can be stopped");
        }
        MemberCommand::Replace {
            node_id,
            new_url,
            node,
        } => {
            eprintln!("waiting for {new_url} to catch up");
            let (path, body) = (format!("{PATH}/{node_id}"), json!({"url": new_url}));
            node.select_node()
                .await?
                .call(Method::PUT, &path, body)
                .await?;
            wait_until_ready(&new_url, &node).await?;
            println!("replaced {node_id} with {new_url}");
        }
    }
    eprintln!(
        "unless each node's seeds list the present members, update them; a node rereads those of its --config file, and --seeds needs a restart"
    );
    Ok(())
}

/// Waits until the new member at `url` serves reads. It votes before its indexes are built.
async fn wait_until_ready(url: &str, node: &NodeArgs) -> anyhow::Result<()> {
    let client = AdminClient::new(url, &node.credentials)?;
    let (mut answered_at, mut reported_at) = (Instant::now(), Instant::now());
    loop {
        match client.get_status().await {
            Ok(status) if status.is_ready && status.is_voter => return Ok(()),
            Ok(status) => {
                answered_at = Instant::now();
                if reported_at.elapsed() >= PROGRESS_INTERVAL {
                    reported_at = answered_at;
                    eprintln!(
                        "{} is a member, {}",
                        status.node_id,
                        describe_state(&status)
                    );
                }
            }
            Err(error)
                if error.is::<Unreachable>() && answered_at.elapsed() < UNREACHABLE_TIMEOUT => {}
            Err(error) => {
                return Err(error.context(format!(
                    "the membership has changed, but the readiness of {url} is unknown"
                )));
            }
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
