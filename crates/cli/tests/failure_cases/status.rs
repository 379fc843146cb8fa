//! What `tidegate status` shows of failed nodes, and which node the commands use.

use std::process::Command;

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use tidegate_check::cluster::ClusterOptions;
use tidegate_check::wait::wait_until;

use crate::fixture::*;

/// Returns the output of a command whose `--url` lists the nodes at `indexes`.
fn run_command(fixture: &Fixture, arguments: &str, indexes: &[usize]) -> Result<String> {
    let get_url = |&index: &usize| fixture.cluster.nodes[index].description.url.as_str();
    let urls = Vec::from_iter(indexes.iter().map(get_url)).join(",");
    let arguments = arguments.split(' ').chain(["--url", &urls]);
    let output = Command::new(BINARY).args(arguments).output()?;
    ensure!(output.status.success(), "{output:?}");
    Ok(String::from_utf8(output.stdout)?)
}

fn find_row<'a>(table: &'a str, node_id: &str) -> Result<&'a str> {
    let prefix = format!("{node_id} ");
    table
        .lines()
        .find(|line| line.starts_with(&prefix))
        .with_context(|| table.to_owned())
}

async fn wait_for_status(client: &Client, is_expected: impl Fn(&Value) -> bool) -> Result<()> {
    wait_until("the node's status", async || {
        let status = client.0.get_status().await?;
        ensure!(is_expected(&status), "{status}");
        Ok(())
    })
    .await
}

async fn wait_until_shown_ready(fixture: &Fixture, node_id: &str, index: usize) -> Result<()> {
    wait_until("a ready node", async || {
        let table = run_command(fixture, "status", &[index])?;
        ensure!(find_row(&table, node_id)?.ends_with("  ready"), "{table}");
        Ok(())
    })
    .await
}

#[tokio::test]
async fn an_index_node_is_not_ready_by_the_report_of_its_previous_process() -> Result<()> {
    let mut fixture =
        Fixture::start_with(&ClusterOptions::new(BINARY, 1).with_shards(1, 1)).await?;
    wait_until_shown_ready(&fixture, "i0", 0).await?;
    fixture.cluster.nodes[1].kill().await?;
    let table = run_command(&fixture, "status", &[0])?;
    assert!(find_row(&table, "i0")?.contains("not ready"), "{table}");
    Ok(())
}

#[tokio::test]
async fn commands_do_not_rely_on_a_node_without_a_leader() -> Result<()> {
    let mut fixture =
        Fixture::start_with(&ClusterOptions::new(BINARY, 3).with_shards(1, 1)).await?;
    fixture.cluster.isolate_nodes(&[0]).await?;
    wait_for_status(&fixture.clients[0], |status| {
        let mut index_nodes = get_array(status, "index_nodes").iter();
        status["leader_id"].is_null() && index_nodes.all(|node| node["is_ready"] == false)
    })
    .await?;
    wait_until_shown_ready(&fixture, "i1", 0).await?;
    wait_until("a change through the second URL", async || {
        run_command(&fixture, "shards set --shards 1", &[0, 1]).map(drop)
    })
    .await
}

#[tokio::test]
async fn a_replica_without_disk_space_shows_that_cause() -> Result<()> {
    let mut fixture = Fixture::start(3).await?;
    let fault = json!({"available_disk_bytes": 0});
    fixture.cluster.nodes[2].inject_faults(fault).await?;
    wait_until("the cause", async || {
        fixture.clients[0].load_rows(0..10).await?;
        let table = run_command(&fixture, "status", &[0])?;
        let expected = "not ready: node r2 is low on disk space";
        ensure!(find_row(&table, "r2")?.contains(expected), "{table}");
        Ok(())
    })
    .await
}
