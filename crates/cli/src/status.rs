//! `tidegate status`.

use std::io::{self, Write};

use anyhow::ensure;
use clap::Args;
use comfy_table::{Table, presets};
use futures::future::join_all;
use serde_json::Value;
use tidegate_core::Timestamp;
use tidegate_log::format_node_id;
use tidegate_server::{BuildVersion, MemberStatus, NodeStatus, Progress};

use crate::admin_client::{AdminClient, NodeArgs};

#[derive(Args)]
pub struct StatusArgs {
    #[command(flatten)]
    node: NodeArgs,
    /// Print the node's /v1/status response
    #[arg(long)]
    json: bool,
}

/// Asks one node for the members, and then each member for its own state.
pub async fn run(args: StatusArgs) -> anyhow::Result<()> {
    let client = args.node.select_node().await?;
    if args.json {
        writeln!(io::stdout(), "{:#}", client.get_status_as::<Value>().await?)?;
        return Ok(());
    }
    let status = client.get_status().await?;
    let get_member_status = async |member: &MemberStatus| {
        if member.node_id == status.node_id {
            return client.get_status().await;
        }
        let client = AdminClient::new(&member.url, &args.node.credentials)?;
        let own = client.get_status().await?;
        // A member that refills an empty disk has no cluster yet.
        let cluster_id = own.cluster_id.as_ref().or(status.cluster_id.as_ref());
        ensure!(
            own.node_id == member.node_id
                && status.cluster_id.as_ref().or(cluster_id) == cluster_id,
            "node {} of cluster {} answers at this URL",
            own.node_id,
            own.cluster_id.as_deref().unwrap_or("not founded")
        );
        Ok(own)
    };
    let member_statuses = join_all(status.members.iter().map(get_member_status)).await;

    let mut output = io::stdout();
    writeln!(
        output,
        "cluster {}, leader {}, seen from {}, cluster version {}\n",
        status.cluster_id.as_deref().unwrap_or("not founded"),
        status.leader_id.as_deref().unwrap_or("unknown"),
        status.node_id,
        status.cluster_version
    )?;
    let newest_timestamp = (member_statuses.iter().flatten())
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
            Ok(own) => (get_role(own), own.watermark.0, describe_state(own)),
            Err(error) => ("-", member.watermark.0, format!("unreachable ({error})")),
        };
        let release = match own_status {
            Ok(own) if own.build.is_none() => {
                tidegate_core::BuildVersion::get_first_release().release
            }
            Ok(own) => format_release(own.build.as_ref()),
            Err(_) => format_release(member.build.as_ref()),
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
    let is_member = (status.members.iter()).any(|member| member.node_id == status.node_id);
    if !is_member {
        writeln!(output, "{}: {}\n", status.node_id, describe_state(&status))?;
    }
    writeln!(output, "{}", members.trim_fmt())?;

    // Only log nodes hear from the index nodes.
    let mut statuses = is_member
        .then_some(&status)
        .into_iter()
        .chain(member_statuses.iter().flatten());
    if let Some(log_status) = statuses.find(|status| !status.index_nodes.is_empty()) {
        writeln!(output, "\n{}", format_index_nodes(log_status))?;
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
        for index in &status.indexes {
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
    }
    Ok(())
}

/// The lag includes the age of each node's last report.
fn format_index_nodes(status: &NodeStatus) -> String {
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
    for node in &status.index_nodes {
        table.add_row([
            &node.node_id,
            &node.zone,
            &node.url,
            &format_release(node.build.as_ref()),
            &format_node_id(node.replica),
            &node.watermark.0.to_string(),
            &format_lag(status.applied_timestamp.0, node.watermark.0),
            describe_readiness(node.is_ready),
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

fn get_role(status: &NodeStatus) -> &'static str {
    if status.leader_id.as_ref() == Some(&status.node_id) {
        "leader"
    } else if status.is_voter {
        "follower"
    } else {
        "recovering"
    }
}

pub fn describe_state(status: &NodeStatus) -> String {
    let readiness = describe_readiness(status.is_ready);
    let details = status.catch_up.as_ref().map(describe_progress);
    let checksum_problem = status
        .checksum
        .as_ref()
        .and_then(|checksum| checksum.problem.clone());
    let shards = &status.unavailable_shards;
    let shard_problem =
        (!shards.is_empty()).then(|| format!("shards {shards:?} have no ready copy"));
    match checksum_problem
        .or(details)
        .or(status.recovery_cause.clone())
        .or(shard_problem)
    {
        Some(details) => format!("{readiness}: {details}"),
        None => readiness.to_owned(),
    }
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
