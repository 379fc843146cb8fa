//! `tidegate member`: membership changes.

use clap::Subcommand;
use reqwest::Method;
use serde_json::json;
use tidegate_log::{format_node_id, parse_node_id};

use crate::admin_client::NodeArgs;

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
            node.create_client()?.call(Method::POST, PATH, body).await?;
            println!("added {new_url}");
        }
        MemberCommand::Remove { node_id, node } => {
            let path = format!("{PATH}/{node_id}");
            node.create_client()?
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
            node.create_client()?.call(Method::PUT, &path, body).await?;
            println!("replaced {node_id} with {new_url}");
        }
    }
    Ok(())
}
