//! `tidegate cluster proceed-without`: the forced recovery of a quorum or of a minority.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use futures::future::join_all;
use reqwest::Method;
use serde::Deserialize;
use serde_json::json;
use tidegate_core::{ClusterVersion, Timestamp};
use tidegate_server::NodeStatus;
use tidegate_transfer::describe_time;

use crate::admin_client::{AdminClient, NodeArgs, is_loading};
use crate::member::normalize_node_id;

const PATH: &str = "/v1/cluster/proceed-without";

#[derive(Args)]
pub struct ProceedArgs {
    /// Exactly the members that `tidegate status` reports as missing, or one of a majority that has lost its logs
    #[arg(required = true, value_parser = normalize_node_id, value_delimiter = ',')]
    node_ids: Vec<String>,
    /// Confirm that writes which only those members hold may be lost. Without it, the command only reports that loss
    #[arg(long)]
    accept_data_loss: bool,
    #[command(flatten)]
    node: NodeArgs,
}

/// The `minority` of a response.
#[derive(Deserialize)]
struct MinorityReport {
    survivor_ids: Vec<String>,
    silent_member_urls: BTreeMap<String, String>,
    diverged_ids: Vec<String>,
    kept_timestamp: String,
}

impl MinorityReport {
    fn print_summary(&self) -> Result<()> {
        let kept_timestamp = Timestamp(self.kept_timestamp.parse()?);
        let removed_ids = self.silent_member_urls.keys().chain(&self.diverged_ids);
        println!(
            "voters:      {}\n\
             removed:     {}\n\
             kept:        every write through timestamp {} ({})\n\
             may be lost: every later write, including deletes and revocations of API keys",
            self.survivor_ids.join(", "),
            Vec::from_iter(removed_ids.cloned()).join(", "),
            kept_timestamp.0,
            describe_time(kept_timestamp)
        );
        Ok(())
    }

    /// Fails if a member that the survivors cannot reach answers this machine, as in a partition.
    async fn check_members_stopped(&self, args: &NodeArgs, survivor: &NodeStatus) -> Result<()> {
        let find_running_member = async |(node_id, url): (&String, &String)| {
            let client = AdminClient::new(url, &args.credentials).ok();
            let client = client.filter(|_| !args.would_expose_key(url))?;
            let status = client.get_status().await.ok()?;
            (status.cluster_id == survivor.cluster_id || is_loading(&status))
                .then(|| format!("{node_id} at {url}"))
        };
        let members = join_all(self.silent_member_urls.iter().map(find_running_member)).await;
        let members = Vec::from_iter(members.into_iter().flatten());
        ensure!(
            members.is_empty(),
            "these members run, but do not answer {}: {}; continuing without them could create two \
             databases, so wait until they connect, or stop them",
            survivor.node_id,
            members.join(", ")
        );
        Ok(())
    }
}

/// Returns a client of the coordinator, and its report if the members that answer it are no quorum.
async fn plan_recovery(args: &ProceedArgs) -> Result<(AdminClient, Option<MinorityReport>)> {
    let client = args.node.select_node().await?;
    let status = client.get_status().await?;
    // A node of release 0.4 refuses the fields for a minority.
    let max_version = status.build.as_ref().map(|build| build.max_cluster_version);
    if max_version < Some(ClusterVersion::V5.to_number()) {
        return Ok((client, None));
    }
    let body = json!({"node_ids": args.node_ids, "dry_run": true});
    let response = client.call(Method::POST, PATH, body).await?;
    let report = Option::<MinorityReport>::deserialize(&response["minority"])
        .context("the node sent an invalid report")?;
    if let Some(report) = &report {
        report.check_members_stopped(&args.node, &status).await?;
    }
    Ok((client, report))
}

pub async fn run(args: ProceedArgs) -> Result<()> {
    let names = args.node_ids.join(", ");
    let plan = plan_recovery(&args).await;
    if !args.accept_data_loss {
        if let (_, Some(report)) = plan.context("cannot tell what --accept-data-loss would lose")? {
            report.print_summary()?;
            bail!(
                "nothing has changed; start {names} if possible, or else make sure that they stay \
                 stopped, and repeat with --accept-data-loss"
            );
        }
        bail!(
            "if any running member lost or rolled back its disk, writes that only {names} still hold \
             will be lost; start {names} if possible, or else repeat with --accept-data-loss"
        );
    }
    let (client, report) = plan?;
    let mut body = json!({"node_ids": args.node_ids});
    if let Some(report) = report {
        // The recovery can succeed although its response is lost.
        report.print_summary()?;
        body["accept_data_loss"] = true.into();
    }
    let response = client.call(Method::POST, PATH, body).await?;
    println!("started epoch {} without {names}", response["epoch"]);
    Ok(())
}
