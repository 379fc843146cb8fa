//! `tidegate status`.

use std::io::{self, Write};
use std::time::Duration;

use anyhow::{Context, ensure};
use clap::Args;
use comfy_table::{Table, presets};
use futures::future::join_all;
use serde::Deserialize;
use serde_json::Value;
use tidegate_core::Timestamp;
use tidegate_log::{RecoveryCause, format_node_id};
use tidegate_server::{BuildVersion, MemberStatus, NodeStatus, Progress};

use crate::admin_client::{AdminClient, NodeArgs, has_leader, is_loading};

const MAX_PRINTED_INDEXES: usize = 100;
/// A member whose last report is older counts as unreachable, as on the status page.
const MAX_REPORT_AGE_MS: u32 = 3000;
/// No older report makes a member or an index node ready.
const REPORT_LIFETIME: Duration = Duration::from_secs(5);

#[derive(Args)]
pub struct StatusArgs {
    #[command(flatten)]
    node: NodeArgs,
    /// Print the node's /v1/status response
    #[arg(long)]
    json: bool,
}

fn parse_status(response: &Value) -> anyhow::Result<NodeStatus> {
    NodeStatus::deserialize(response).context("the node sent an unexpected status")
}

/// Returns whether `status` lists another node that must not get the API key.
fn depends_on_reports(args: &NodeArgs, status: &NodeStatus) -> bool {
    let members = status.members.iter().map(|node| (&node.node_id, &node.url));
    let index_nodes = status
        .index_nodes
        .iter()
        .map(|node| (&node.node_id, &node.url));
    let mut nodes = members.chain(index_nodes);
    nodes.any(|(node_id, url)| *node_id != status.node_id && args.would_expose_key(url))
}

/// Asks one node for the members and index nodes, and then each of them for its own state. A node
/// that must not get the API key is described by the reports that the first one has.
pub async fn run(args: StatusArgs) -> anyhow::Result<()> {
    let client = args.node.select_node().await?;
    let mut response: Value = client.get_status_as().await?;
    if args.json {
        return Ok(writeln!(io::stdout(), "{response:#}")?);
    }
    if depends_on_reports(&args.node, &parse_status(&response)?) {
        // A report from before this command could be that of a node's previous process.
        tokio::time::sleep(REPORT_LIFETIME).await;
        response = client.get_status_as().await?;
    }
    let status = parse_status(&response)?;
    if is_loading(&status) {
        let state = describe_state(&status);
        return Ok(writeln!(io::stdout(), "{}: {state}", status.node_id)?);
    }
    // A removed node can list its successor, which has the same id at another URL.
    let is_member = status
        .members
        .iter()
        .any(|member| member.node_id == status.node_id)
        && status.recovery_cause != Some(RecoveryCause::NotMember.to_string());
    let get_node_status = async |node_id: &str, url: &str| {
        if node_id == status.node_id && (is_member || is_index_node(&status)) {
            // Behind a balancer, a second request could reach another node.
            return parse_status(&response).map(Some);
        }
        if args.node.would_expose_key(url) {
            return Ok(None);
        }
        let client = AdminClient::new(url, &args.node.credentials)?;
        let own = client.get_status().await?;
        // A member that refills an empty disk has no cluster yet.
        let cluster_id = own.cluster_id.as_ref().or(status.cluster_id.as_ref());
        ensure!(
            own.node_id == node_id && status.cluster_id.as_ref().or(cluster_id) == cluster_id,
            "node {} of cluster {} answers at this URL",
            own.node_id,
            own.cluster_id.as_deref().unwrap_or("not founded")
        );
        Ok(Some(own))
    };
    let member_statuses = join_all(
        status
            .members
            .iter()
            .map(|member| get_node_status(&member.node_id, &member.url)),
    )
    .await;

    let mut output = io::stdout();
    writeln!(
        output,
        "cluster {}, leader {}, seen from {}, cluster version {}\n",
        status.cluster_id.as_deref().unwrap_or("not founded"),
        status.leader_id.as_deref().unwrap_or("unknown"),
        status.node_id,
        status.cluster_version
    )?;
    let newest_timestamp = member_statuses
        .iter()
        .flatten()
        .flatten()
        .map(|member| member.applied_timestamp)
        .fold(status.applied_timestamp, Ord::max);

    let mut members = create_table([
        "NODE",
        "ZONE",
        "URL",
        "RELEASE",
        "ROLE",
        "WATERMARK",
        "LAG",
        "STATE",
    ]);
    for (member, own_status) in status.members.iter().zip(&member_statuses) {
        let (role, watermark, state) = match own_status {
            Ok(Some(own)) => (get_role(own), own.watermark.0, describe_state(own)),
            Ok(None) => {
                let (role, state) = describe_report(&status, member);
                (role, member.watermark.0, state)
            }
            Err(error) => ("-", member.watermark.0, format!("unreachable ({error})")),
        };
        let release = match own_status {
            Ok(Some(own)) if own.build.is_none() => {
                tidegate_core::BuildVersion::get_first_release().release
            }
            Ok(Some(own)) => format_release(own.build.as_ref()),
            Ok(None) | Err(_) => format_release(member.build.as_ref()),
        };
        members.add_row([
            &member.node_id,
            &member.zone,
            &member.url,
            &release,
            role,
            &watermark.to_string(),
            &format_lag(newest_timestamp.0, watermark),
            &state,
        ]);
    }
    if !is_member {
        writeln!(output, "{}: {}\n", status.node_id, describe_state(&status))?;
    }
    writeln!(output, "{}", members.trim_fmt())?;

    // Only log nodes hear from the index nodes.
    let statuses = is_member
        .then_some(&status)
        .into_iter()
        .chain(member_statuses.iter().flatten().flatten());
    let statuses = statuses.filter(|status| !status.index_nodes.is_empty());
    if let Some(log_status) = statuses.min_by_key(|status| !has_leader(status)) {
        let nodes = log_status.index_nodes.iter();
        let own_statuses =
            join_all(nodes.map(|node| get_node_status(&node.node_id, &node.url))).await;
        writeln!(
            output,
            "\n{}",
            format_index_nodes(log_status, &own_statuses)
        )?;
    }

    if !status.indexes.is_empty() {
        let mut indexes = create_table([
            "COLLECTION",
            "INDEX",
            "WATERMARK",
            "LAG",
            "BACKLOG",
            "MEMORY",
            "RECALL",
        ]);
        for index in status.indexes.iter().take(MAX_PRINTED_INDEXES) {
            indexes.add_row([
                index.collection.clone(),
                index.name.clone(),
                index.watermark.0.to_string(),
                format_lag(status.applied_timestamp.0, index.watermark.0),
                format!("{} rows", index.backlog_rows),
                format!("{:.1} MiB", index.memory_bytes as f64 / f64::from(1 << 20)),
                index
                    .sampled_recall
                    .map_or("-".to_owned(), |recall| format!("{recall:.3}")),
            ]);
        }
        writeln!(
            output,
            "\nindexes of {}\n{}",
            status.node_id,
            indexes.trim_fmt()
        )?;
        if let Some(count @ 1..) = status.indexes.len().checked_sub(MAX_PRINTED_INDEXES) {
            writeln!(output, "and {count} more, which --json lists")?;
        }
    }
    Ok(())
}

/// The lag includes the age of each node's last report. That report can be from a previous
/// process, so a node is ready only if its entry in `own_statuses` agrees.
fn format_index_nodes(
    status: &NodeStatus,
    own_statuses: &[anyhow::Result<Option<NodeStatus>>],
) -> String {
    let mut table = create_table([
        "INDEX NODE",
        "ZONE",
        "URL",
        "RELEASE",
        "REPLICA",
        "WATERMARK",
        "LAG",
        "STATE",
    ]);
    for (node, own_status) in status.index_nodes.iter().zip(own_statuses) {
        let state = match own_status {
            Ok(None) => format!(
                "{} (reported by {})",
                describe_readiness(node.is_ready),
                status.node_id
            ),
            Ok(Some(own)) => {
                // `own.is_ready` is also false while a shard of other nodes is unavailable.
                let is_ready = own
                    .index_nodes
                    .iter()
                    .any(|entry| entry.node_id == node.node_id && entry.is_ready);
                describe_readiness(node.is_ready && is_ready).to_owned()
            }
            Err(error) => format!("not ready: {error}"),
        };
        table.add_row([
            &node.node_id,
            &node.zone,
            &node.url,
            &format_release(node.build.as_ref()),
            &format_node_id(node.replica),
            &node.watermark.0.to_string(),
            &format_lag(status.applied_timestamp.0, node.watermark.0),
            &state,
        ]);
    }
    table.trim_fmt()
}

fn format_release(build: Option<&BuildVersion>) -> String {
    build.map_or("-", |build| &build.release).to_owned()
}

fn describe_readiness(is_ready: bool) -> &'static str {
    if is_ready { "ready" } else { "not ready" }
}

pub fn create_table<const N: usize>(header: [&str; N]) -> Table {
    let mut table = Table::new();
    table.load_style(presets::NOTHING).set_header(header);
    table.column_iter_mut().for_each(|column| {
        column.set_padding((0, 2));
    });
    table
}

fn format_lag(newest_timestamp: u64, watermark: u64) -> String {
    if watermark == 0 {
        return "-".to_owned();
    }
    let lag = Timestamp(newest_timestamp).saturating_duration_since(Timestamp(watermark));
    format!("{} ms", lag.as_millis())
}

/// Returns the role and the state of `member` as the node of `status` last heard of them.
fn describe_report(status: &NodeStatus, member: &MemberStatus) -> (&'static str, String) {
    let observer = &status.node_id;
    match member.report_age_ms {
        _ if is_index_node(status) => {
            let url = &member.url;
            (
                "-",
                format!("unknown ({url} would get the API key in plain text)"),
            )
        }
        Some(..=MAX_REPORT_AGE_MS) => {
            let is_leader = status.leader_id.as_ref() == Some(&member.node_id);
            let readiness =
                describe_readiness(member.is_ready && (member.is_voter || member.is_learner));
            let state = format!("{readiness} (reported by {observer})");
            (
                describe_role(is_leader, member.is_voter, member.is_learner),
                state,
            )
        }
        _ => (
            "-",
            format!("unreachable ({observer} has no recent report)"),
        ),
    }
}

fn get_role(status: &NodeStatus) -> &'static str {
    let is_leader = status.leader_id.as_ref() == Some(&status.node_id);
    describe_role(is_leader, status.is_voter, status.is_standby)
}

fn describe_role(is_leader: bool, is_voter: bool, is_standby: bool) -> &'static str {
    if is_leader {
        "leader"
    } else if is_voter {
        "follower"
    } else if is_standby {
        "standby"
    } else {
        "recovering"
    }
}

fn is_index_node(status: &NodeStatus) -> bool {
    status.role == "index"
}

/// Returns whether the node of `status` votes, or is a standby that could be promoted.
pub fn has_rejoined(status: &NodeStatus) -> bool {
    status.is_voter || (status.is_standby && status.recovery_cause.is_none())
}

/// A log node counts as ready once it has also rejoined, because only then may the next one restart.
pub fn describe_state(status: &NodeStatus) -> String {
    let readiness =
        describe_readiness(status.is_ready && (has_rejoined(status) || is_index_node(status)));
    let details = status.catch_up.as_ref().map(describe_progress);
    let checksum_problem = status
        .checksum
        .as_ref()
        .and_then(|checksum| checksum.problem.clone());
    let shards = &status.unavailable_shards;
    let shard_problem =
        (!shards.is_empty()).then(|| format!("shards {shards:?} have no ready copy"));
    let causes = [
        checksum_problem,
        status.space_alarm.clone(),
        details,
        status.recovery_cause.clone(),
        shard_problem,
    ];
    let causes = Vec::from_iter(causes.into_iter().flatten());
    if causes.is_empty() {
        return readiness.to_owned();
    }
    format!("{readiness}: {}", causes.join("; "))
}

fn describe_progress(progress: &Progress) -> String {
    let Progress {
        phase,
        completed,
        total,
        remaining_ms,
    } = progress;
    let percentage = 100 * completed / total.max(&1);
    let remaining = remaining_ms.map(|time| format!(", {} s left", time.div_ceil(1000)));
    format!(
        "{phase} {percentage}% ({completed} of {total}){}",
        remaining.unwrap_or_default()
    )
}
