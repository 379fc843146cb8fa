//! `tidegate shards`: the shard map and the index nodes.

use std::io::{self, Write};
use std::time::Duration;

use anyhow::{Context, ensure};
use clap::{Args, Subcommand};
use reqwest::Method;
use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::{Map, Value, json};
use tidegate_client::CredentialArgs;
use tokio::time::{Instant, timeout};

use crate::admin_client::{AdminClient, NodeArgs};
use crate::status::create_table;

const SHARDS_PATH: &str = "/v1/cluster/shards";
const POLL_INTERVAL: Duration = Duration::from_millis(100);
const SYNC_TIMEOUT: Duration = Duration::from_secs(5);
/// A wait fails once no node with a leader has answered for this long.
const OUTAGE_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Subcommand)]
pub enum ShardsCommand {
    /// Show the rows, load and copies of each shard
    Status {
        /// Print the /v1/cluster/shards response
        #[arg(long)]
        json: bool,
        #[command(flatten)]
        node: NodeArgs,
    },
    /// Change the number of shards or copies, or the placement, while searches continue
    Set {
        #[command(flatten)]
        settings: SettingsArgs,
        #[command(flatten)]
        change: ChangeArgs,
    },
    /// Divide the rows among the shards again, by their present distribution
    Rebalance(ChangeArgs),
    /// Move the shards of an index node to others, and then forget the node
    RemoveNode {
        /// Id of the index node, such as i4
        #[arg(value_parser = parse_path_segment)]
        node_id: String,
        #[command(flatten)]
        change: ChangeArgs,
    },
}

#[derive(Args)]
#[group(required = true)]
pub struct SettingsArgs {
    /// Number of shards, or auto to follow the number of index nodes
    #[arg(long, value_name = "N|auto", value_parser = parse_count)]
    shards: Option<Value>,
    /// Copies of each shard in each replica, or auto to use every index node
    #[arg(long, value_name = "N|auto", value_parser = parse_count)]
    copies: Option<Value>,
    /// How rows are assigned to shards
    #[arg(long, value_parser = ["auto", "hash", "neighborhood"])]
    placement: Option<String>,
}

#[derive(Args)]
pub struct ChangeArgs {
    /// Return only when the change is complete
    #[arg(long)]
    wait: bool,
    #[command(flatten)]
    node: NodeArgs,
}

#[derive(Deserialize)]
struct ShardsStatus {
    is_settled: bool,
    /// Release 0.3 lacks it.
    #[serde(default)]
    is_change_complete: bool,
    activity: Option<String>,
    active: Option<LayoutStatus>,
    next: Option<LayoutStatus>,
    nodes: Vec<IndexNodeStatus>,
}

#[derive(Deserialize)]
struct LayoutStatus {
    shard_count: u32,
    neighborhood_collections: Vec<String>,
    /// Release 0.4 omits it.
    #[serde(default)]
    tenant_collections: Vec<String>,
    shards: Vec<ShardStatus>,
}

#[derive(Deserialize)]
struct ShardStatus {
    shard: u32,
    row_count: u64,
    searches_per_second: f64,
    serving_copies: u32,
    building_copies: u32,
}

#[derive(Deserialize)]
struct IndexNodeStatus {
    node_id: String,
    is_ready: bool,
    is_leaving: bool,
    copies: Vec<IgnoredAny>,
}

/// What a wait ends with.
#[derive(Clone, Copy)]
enum WaitCondition<'a> {
    /// No change is in progress, and `node_count` index nodes are ready.
    Settled { node_count: usize },
    /// The settings and rebalances are in effect.
    ChangeComplete,
    /// Other nodes serve the copies of the index node `node_id`.
    NodeRemoved { node_id: &'a str },
}

impl ShardsStatus {
    fn find_node(&self, node_id: &str) -> Option<&IndexNodeStatus> {
        self.nodes.iter().find(|node| node.node_id == node_id)
    }

    fn meets_condition(&self, condition: WaitCondition<'_>) -> bool {
        match condition {
            WaitCondition::Settled { node_count } => {
                let ready_count = self.nodes.iter().filter(|node| node.is_ready).count();
                self.is_settled && ready_count >= node_count
            }
            WaitCondition::ChangeComplete => self.is_change_complete || self.is_settled,
            WaitCondition::NodeRemoved { node_id } => match self.find_node(node_id) {
                Some(node) => node.is_leaving && node.copies.is_empty(),
                // The map forgets a leaving node that is down, even before its copies are replaced.
                None => self.meets_condition(WaitCondition::ChangeComplete),
            },
        }
    }
}

fn parse_count(text: &str) -> Result<Value, String> {
    match text.parse::<u32>() {
        Ok(count) => Ok(count.into()),
        Err(_) if text == "auto" => Ok(Value::Null),
        Err(_) => Err("expected a number or auto".to_owned()),
    }
}

/// Refuses characters that would make a URL name another endpoint.
fn parse_path_segment(text: &str) -> Result<String, &'static str> {
    let is_valid = !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_alphanumeric());
    is_valid
        .then(|| text.to_owned())
        .ok_or("expected a node id such as i4")
}

fn format_node_path(node_id: &str) -> String {
    format!("/v1/cluster/index-nodes/{node_id}")
}

pub async fn run(command: ShardsCommand) -> anyhow::Result<()> {
    let mut removed_node_id = None;
    let (change, method, path, body) = match command {
        ShardsCommand::Status { json, node } => {
            return print_status(&node.select_node().await?, json).await;
        }
        ShardsCommand::Set { settings, change } => {
            let fields = [
                ("shards", settings.shards),
                ("copies", settings.copies),
                ("placement", settings.placement.map(Value::from)),
            ];
            let fields = fields.map(|(name, value)| Some((name.to_owned(), value?)));
            let body = Map::from_iter(fields.into_iter().flatten()).into();
            (change, Method::PUT, SHARDS_PATH.to_owned(), body)
        }
        ShardsCommand::Rebalance(change) => {
            let path = format!("{SHARDS_PATH}/rebalance");
            (change, Method::POST, path, json!({}))
        }
        ShardsCommand::RemoveNode { node_id, change } => {
            let path = format_node_path(removed_node_id.insert(node_id));
            (change, Method::DELETE, path, json!({}))
        }
    };
    let client = change.node.select_node().await?;
    client.call(method, &path, body).await?;
    if change.wait {
        let condition = match &removed_node_id {
            Some(node_id) => WaitCondition::NodeRemoved { node_id },
            None => WaitCondition::ChangeComplete,
        };
        wait_for_condition(&change.node.url, &change.node.credentials, condition).await?;
        println!("the change is complete");
    } else {
        println!("the change has started; `tidegate shards status` shows the progress");
    }
    Ok(())
}

pub async fn set_shard_count(client: &AdminClient, shard_count: u16) -> anyhow::Result<()> {
    let body = json!({"shards": shard_count});
    client.call(Method::PUT, SHARDS_PATH, body).await.map(drop)
}

/// Waits until no change of the shard map is in progress and `node_count` index nodes are ready.
pub async fn wait_until_settled(
    urls: &[String],
    credentials: &CredentialArgs,
    node_count: usize,
) -> anyhow::Result<()> {
    wait_for_condition(urls, credentials, WaitCondition::Settled { node_count }).await
}

/// Polls one of `urls`, and continues with the next if that fails or has no leader.
async fn wait_for_condition(
    urls: &[String],
    credentials: &CredentialArgs,
    condition: WaitCondition<'_>,
) -> anyhow::Result<()> {
    let mut answered_at = Instant::now();
    for url in urls.iter().cycle() {
        let client = AdminClient::new(url, credentials)?;
        match poll_condition(&client, condition, &mut answered_at).await {
            Ok(()) => break,
            Err(error) if answered_at.elapsed() >= OUTAGE_TIMEOUT => {
                return Err(error.context(format!("the change was accepted, but its progress has been unknown for {OUTAGE_TIMEOUT:?}")));
            }
            Err(_) => tokio::time::sleep(POLL_INTERVAL).await,
        }
    }
    Ok(())
}

async fn poll_condition(
    client: &AdminClient,
    condition: WaitCondition<'_>,
    answered_at: &mut Instant,
) -> anyhow::Result<()> {
    // A lagging node would report an earlier map as settled. An empty change succeeds only on a
    // node that has the newest map.
    let sync = timeout(
        SYNC_TIMEOUT,
        client.call(Method::PUT, SHARDS_PATH, json!({})),
    );
    sync.await
        .context("the node did not confirm its shard map")??;
    loop {
        let status: ShardsStatus = client.get(SHARDS_PATH).await?;
        if status.meets_condition(condition) {
            return Ok(());
        }
        if let WaitCondition::NodeRemoved { node_id } = condition
            && status
                .find_node(node_id)
                .is_some_and(|node| !node.is_leaving)
        {
            eprintln!("{node_id} has restarted and joined as a new node; removing it again");
            let path = format_node_path(node_id);
            timeout(SYNC_TIMEOUT, client.call(Method::DELETE, &path, json!({})))
                .await
                .context("the node did not confirm the removal")??;
        }
        let node = client.get_status().await?;
        ensure!(node.leader_id.is_some(), "{} has no leader", node.node_id);
        *answered_at = Instant::now();
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

async fn print_status(client: &AdminClient, is_json: bool) -> anyhow::Result<()> {
    let mut output = io::stdout();
    if is_json {
        return Ok(writeln!(
            output,
            "{:#}",
            client.get::<Value>(SHARDS_PATH).await?
        )?);
    }
    let status: ShardsStatus = client.get(SHARDS_PATH).await?;
    let (ready, unready): (Vec<_>, Vec<_>) = status.nodes.iter().partition(|node| node.is_ready);
    writeln!(
        output,
        "{} of {} index nodes are ready; {}",
        ready.len(),
        status.nodes.len(),
        status
            .activity
            .as_deref()
            .unwrap_or("no change is in progress")
    )?;
    if !unready.is_empty() {
        let node_ids = Vec::from_iter(unready.iter().map(|node| node.node_id.as_str()));
        writeln!(output, "not ready: {}", node_ids.join(", "))?;
    }
    for (name, layout) in [("active", status.active), ("next", status.next)] {
        let Some(layout) = layout else { continue };
        let mut table = create_table(["SHARD", "ROWS", "SEARCHES/S", "SERVING", "BUILDING"]);
        for shard in &layout.shards {
            table.add_row([
                shard.shard.to_string(),
                shard.row_count.to_string(),
                format!("{:.0}", shard.searches_per_second),
                shard.serving_copies.to_string(),
                shard.building_copies.to_string(),
            ]);
        }
        writeln!(
            output,
            "\n{name} layout: {} shards; placed by neighborhood: {:?}; by tenant: {:?}\n{}",
            layout.shard_count,
            layout.neighborhood_collections,
            layout.tenant_collections,
            table.trim_fmt()
        )?;
    }
    Ok(())
}
