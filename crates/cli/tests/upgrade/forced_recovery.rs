//! `proceed-without` in a cluster of mixed releases.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use serde_json::{Value, json};
use tempfile::TempDir;
use tidegate_check::cluster::{ClusterOptions, LocalCluster, Node};
use tidegate_check::faults::disk::{copy_directory, empty_directory};
use tidegate_check::transport::{Method, Reply};
use tidegate_check::wait::{PROGRESS_TIMEOUT, wait_until};

use crate::{expect_success, get_current_binary, get_released_binary};

/// Several election timeouts, for showing that something does not happen.
const OBSERVATION_TIME: Duration = Duration::from_secs(3);

/// Returns three nodes with a collection, of which those at `upgraded_indexes` run the current build.
async fn start_mixed_cluster(upgraded_indexes: &[usize]) -> Result<(TempDir, LocalCluster)> {
    let directory = tempfile::tempdir()?;
    let options = ClusterOptions::new(get_released_binary(), 3).with_small_log();
    let mut cluster = LocalCluster::start(&options, directory.path()).await?;
    let settings = json!({"dimension": 2, "metric": "l2"});
    expect_success(&cluster.nodes[0], Method::PUT, "notes", settings).await?;
    for &index in upgraded_indexes {
        cluster
            .restart_with_binary(index, get_current_binary())
            .await?;
        cluster.wait_until_healthy().await?;
    }
    Ok((directory, cluster))
}

fn build_upsert(id: &str) -> Value {
    json!({"upserts": [{"id": id, "vector": [1, 2]}]})
}

/// Writes the row `id` repeatedly, because a later write flushes the commit position of the first.
async fn upsert_row(node: &Node, id: &str) -> Result<()> {
    for _ in 0..3 {
        expect_success(node, Method::POST, "notes/write", build_upsert(id)).await?;
    }
    Ok(())
}

async fn assert_only_kept_row(node: &Node) -> Result<()> {
    let get = json!({"ids": ["lost", "kept"], "consistency": "strong"});
    let response = expect_success(node, Method::POST, "notes/get", get).await?;
    let rows = &response["rows"];
    ensure!(rows[0]["id"] == "kept" && rows[1].is_null(), "{response}");
    Ok(())
}

/// Starts the stopped `receiver` and `other`, and tells `receiver` to proceed without `missing`.
pub async fn proceed_without(
    cluster: &mut LocalCluster,
    [receiver, other, missing]: [usize; 3],
) -> Result<()> {
    cluster.nodes[receiver].restart()?;
    cluster.nodes[other].restart()?;
    let missing_id = &cluster.nodes[missing].description.id;
    for index in [receiver, other] {
        wait_until("the status to name the missing member", async || {
            let status = cluster.nodes[index].endpoint.get_status().await?;
            let cause = status["recovery_cause"].to_string();
            ensure!(cause.contains(&format!("from {missing_id};")), "{status}");
            Ok(())
        })
        .await?;
    }
    request_recovery(cluster, receiver, missing).await
}

/// Tells the running `receiver` once to proceed without `missing`.
async fn request_recovery(cluster: &LocalCluster, receiver: usize, missing: usize) -> Result<()> {
    let missing_id = &cluster.nodes[missing].description.id;
    let (path, body) = (
        "/v1/cluster/proceed-without",
        json!({"node_ids": [missing_id]}),
    );
    let endpoint = &cluster.nodes[receiver].endpoint;
    let reply = endpoint
        .send_json(Method::POST, path, body, PROGRESS_TIMEOUT)
        .await;
    ensure!(matches!(reply, Ok(Reply::Success(_))), "{reply:?}");
    Ok(())
}

/// Empties `emptied`, and lets `intact` recover without `missing` and write the row `id`.
async fn recover_and_write(cluster: &mut LocalCluster, roles: [usize; 3], id: &str) -> Result<()> {
    let [intact, emptied, _missing] = roles;
    cluster.kill_nodes(&[intact, emptied]).await?;
    empty_directory(&cluster.nodes[emptied].description.data_dir)?;
    proceed_without(cluster, roles).await?;
    upsert_row(&cluster.nodes[intact], id).await
}

/// Gives node 2 an older copy of its directory, so that no flush record admits it or one other node.
async fn stop_all_and_roll_back_last_node(
    cluster: &mut LocalCluster,
    directory: &TempDir,
) -> Result<()> {
    let data_directory = cluster.nodes[2].description.data_dir.clone();
    let copy = directory.path().join("copy");
    // The node can still remove a file before the signal takes effect.
    cluster.nodes[2].pause();
    wait_until("a copy", async || copy_directory(&data_directory, &copy)).await?;
    cluster.nodes[2].resume();
    upsert_row(&cluster.nodes[2], "kept").await?;
    cluster.kill_nodes(&[0, 1, 2]).await?;
    copy_directory(&copy, &data_directory)
}

fn list_segment_paths(node: &Node) -> Result<Vec<PathBuf>> {
    let entries = std::fs::read_dir(node.description.data_dir.join("log"))?;
    let mut paths = Result::<Vec<_>>::from_iter(entries.map(|entry| Ok(entry?.path())))?;
    paths.retain(|path| path.extension().is_some_and(|extension| extension == "wal"));
    ensure!(!paths.is_empty(), "the log has no segment");
    Ok(paths)
}

/// Writes about 200 KiB.
async fn write_large_rows(node: &Node) -> Result<()> {
    let attributes = json!({"text": "x".repeat(1000)});
    let build_row =
        |index: u32| json!({"id": index.to_string(), "vector": [1, 2], "attributes": attributes});
    let write = json!({"upserts": Value::from_iter((0..200).map(build_row))});
    expect_success(node, Method::POST, "notes/write", write)
        .await
        .map(drop)
}

async fn write_past_retention(nodes: &[Node]) -> Result<()> {
    // About 8 MiB, of which the log retains one.
    for _ in 0..40 {
        write_large_rows(&nodes[1]).await?;
    }
    for node in nodes {
        wait_until("the log to be truncated", async || {
            let (_, metrics) = node.endpoint.get_text("/metrics").await?;
            let log_bytes = metrics.lines().find_map(|line| {
                line.strip_prefix("tidegate_log_size_bytes ")?
                    .parse::<f64>()
                    .ok()
            });
            ensure!(log_bytes.is_some_and(|size| size < 7e6), "{log_bytes:?}");
            Ok(())
        })
        .await?;
    }
    Ok(())
}

async fn wait_until_log_forked(node: &Node) -> Result<()> {
    wait_until("the node to stop as diverged", async || {
        let status = node.endpoint.get_status().await?;
        let cause = status["recovery_cause"].to_string();
        ensure!(cause.contains("move the directory away"), "{status}");
        Ok(())
    })
    .await
}

#[tokio::test]
#[ignore = "needs the released binary"]
async fn an_abandoned_epoch_does_not_stop_a_majority_of_the_released_build() -> Result<()> {
    for is_paused in [false, true] {
        let (_directory, mut cluster) = start_mixed_cluster(&[0]).await?;
        cluster.nodes[2].kill().await?;
        recover_and_write(&mut cluster, [0, 1, 2], "lost").await?;
        match is_paused {
            true => cluster.nodes[0].pause(),
            false => cluster.nodes[0].kill().await?,
        }
        recover_and_write(&mut cluster, [2, 1, 0], "kept").await?;
        cluster.heal().await?;
        wait_until_log_forked(&cluster.nodes[0]).await?;
        assert_only_kept_row(&cluster.nodes[2]).await?;
    }
    Ok(())
}

#[tokio::test]
#[ignore = "needs the released binary"]
async fn the_report_of_an_abandoned_epoch_fences_no_node_of_the_released_build() -> Result<()> {
    let (directory, mut cluster) = start_mixed_cluster(&[0]).await?;
    cluster.nodes[2].kill().await?;
    recover_and_write(&mut cluster, [0, 1, 2], "lost").await?;
    cluster.nodes[0].kill().await?;
    recover_and_write(&mut cluster, [2, 1, 0], "kept").await?;
    stop_all_and_roll_back_last_node(&mut cluster, &directory).await?;
    cluster.heal().await?;
    tokio::time::sleep(OBSERVATION_TIME).await;
    cluster.nodes[0].kill().await?;
    proceed_without(&mut cluster, [2, 1, 0]).await?;
    assert_only_kept_row(&cluster.nodes[2]).await
}

#[tokio::test]
#[ignore = "needs the released binary"]
async fn an_abandoned_node_of_the_released_build_does_not_stop_the_majority() -> Result<()> {
    let (_directory, mut cluster) = start_mixed_cluster(&[1]).await?;
    cluster.nodes[2].kill().await?;
    recover_and_write(&mut cluster, [1, 0, 2], "lost").await?;
    cluster.nodes[0].pause();
    recover_and_write(&mut cluster, [2, 1, 0], "kept").await?;
    cluster.nodes[2].description.command[0] = get_current_binary().display().to_string();
    cluster.nodes[2].kill().await?;
    cluster.nodes[2].restart()?;
    cluster.heal().await?;
    tokio::time::sleep(OBSERVATION_TIME).await;
    cluster.nodes[0].kill().await?;
    empty_directory(&cluster.nodes[0].description.data_dir)?;
    cluster.heal().await?;
    cluster.wait_until_healthy().await?;
    assert_only_kept_row(&cluster.nodes[0]).await
}

#[tokio::test]
#[ignore = "needs the released binary"]
async fn a_member_rejoins_after_a_second_recovery_by_the_released_build() -> Result<()> {
    let (_directory, mut cluster) = start_mixed_cluster(&[0]).await?;
    cluster.nodes[2].kill().await?;
    recover_and_write(&mut cluster, [0, 1, 2], "common").await?;
    cluster.nodes[0].kill().await?;
    recover_and_write(&mut cluster, [1, 2, 0], "kept").await?;
    cluster.heal().await?;
    cluster.wait_until_healthy().await?;
    assert_only_kept_row(&cluster.nodes[0]).await
}

#[tokio::test]
#[ignore = "needs the released binary"]
async fn a_checkpoint_of_the_released_build_does_not_replace_lost_writes() -> Result<()> {
    let (_directory, mut cluster) = start_mixed_cluster(&[0]).await?;
    cluster.nodes[2].kill().await?;
    upsert_row(&cluster.nodes[0], "lost").await?;
    cluster.nodes[0].kill().await?;
    recover_and_write(&mut cluster, [2, 1, 0], "kept").await?;
    write_past_retention(&cluster.nodes[1..]).await?;
    cluster.heal().await?;
    wait_until_log_forked(&cluster.nodes[0]).await
}

#[tokio::test]
#[ignore = "needs the released binary"]
async fn a_recovery_by_the_released_build_replaces_the_uncommitted_write_of_a_participant()
-> Result<()> {
    let (directory, mut cluster) = start_mixed_cluster(&[0, 1]).await?;
    let leader = loop {
        match cluster.wait_for_leader().await? {
            2 => {
                cluster
                    .restart_with_binary(2, &get_released_binary())
                    .await?
            }
            leader => break leader,
        }
        cluster.wait_until_healthy().await?;
    };
    cluster.isolate_nodes(&[leader]).await?;
    let mut write = build_upsert("lost");
    write["timeout_ms"] = 200.into();
    let (endpoint, path) = (
        &cluster.nodes[leader].endpoint,
        "/v1/collections/notes/write",
    );
    let reply = endpoint
        .send_json(Method::POST, path, write, PROGRESS_TIMEOUT)
        .await;
    ensure!(matches!(reply, Ok(Reply::Error(_))), "{reply:?}");
    upsert_row(&cluster.nodes[2], "kept").await?;
    stop_all_and_roll_back_last_node(&mut cluster, &directory).await?;
    proceed_without(&mut cluster, [2, leader, 1 - leader]).await?;
    cluster.wait_until_healthy().await?;
    assert_only_kept_row(&cluster.nodes[leader]).await
}

/// Returns a stopped cluster in which only node 0, of the released build, has the second of two consecutive
/// epochs. Node 1 is empty, and node 2 has the first epoch.
async fn stop_after_consecutive_epochs(is_log_purged: bool) -> Result<(TempDir, LocalCluster)> {
    let (directory, mut cluster) = start_mixed_cluster(&[1, 2]).await?;
    for id in ["common", "kept"] {
        cluster.heal().await?;
        cluster.wait_until_healthy().await?;
        upsert_row(&cluster.nodes[0], "common").await?;
        match is_log_purged {
            // The checkpoint before the stop stores the commit position, and so the committed epoch.
            true => cluster.nodes[2].terminate().await?,
            false => cluster.nodes[2].kill().await?,
        }
        recover_and_write(&mut cluster, [0, 1, 2], id).await?;
    }
    if is_log_purged {
        let old_segments = list_segment_paths(&cluster.nodes[0])?;
        write_past_retention(&cluster.nodes[..2]).await?;
        // A purged segment stays until a later one reuses its file, and a restart reads it again.
        wait_until("the old segments to be removed", async || {
            write_large_rows(&cluster.nodes[1]).await?;
            ensure!(
                !old_segments.iter().any(|path| path.exists()),
                "{old_segments:?}"
            );
            Ok(())
        })
        .await?;
    }
    cluster.kill_nodes(&[0, 1]).await?;
    empty_directory(&cluster.nodes[1].description.data_dir)?;
    Ok((directory, cluster))
}

#[tokio::test]
#[ignore = "needs the released binary"]
async fn a_descendant_epoch_of_the_released_build_is_no_branch() -> Result<()> {
    for is_log_purged in [false, true] {
        let (_directory, mut cluster) = stop_after_consecutive_epochs(is_log_purged).await?;
        cluster.heal().await?;
        cluster.wait_until_healthy().await?;
        assert_only_kept_row(&cluster.nodes[2]).await?;
    }
    Ok(())
}

#[tokio::test]
#[ignore = "needs the released binary"]
async fn a_node_that_is_an_epoch_behind_recovers_with_the_released_build() -> Result<()> {
    let (_directory, mut cluster) = stop_after_consecutive_epochs(false).await?;
    proceed_without(&mut cluster, [2, 0, 1]).await?;
    assert_only_kept_row(&cluster.nodes[2]).await
}

#[tokio::test]
#[ignore = "needs the released binary"]
async fn a_released_leader_without_a_quorum_does_not_prevent_a_forced_recovery() -> Result<()> {
    let (_directory, mut cluster) = start_mixed_cluster(&[]).await?;
    let leader = cluster.wait_for_leader().await?;
    let [follower, missing] = [1, 2].map(|offset| (leader + offset) % 3);
    upsert_row(&cluster.nodes[leader], "kept").await?;
    cluster.kill_nodes(&[follower, missing]).await?;
    // The leader has no successor to resign to once it has not heard from the follower.
    tokio::time::sleep(OBSERVATION_TIME).await;
    let node = &mut cluster.nodes[follower];
    empty_directory(&node.description.data_dir)?;
    node.description.command[0] = get_current_binary().display().to_string();
    node.restart()?;
    wait_until("a heartbeat", async || {
        let status = node.endpoint.get_status().await?;
        ensure!(status["leader_id"].is_string(), "{status}");
        Ok(())
    })
    .await?;
    request_recovery(&cluster, follower, missing).await?;
    assert_only_kept_row(&cluster.nodes[follower]).await
}

#[tokio::test]
#[ignore = "needs the released binary"]
async fn a_cut_off_node_of_a_mixed_cluster_refuses_writes_before_their_timeout() -> Result<()> {
    let (_directory, mut cluster) = start_mixed_cluster(&[0]).await?;
    cluster.kill_nodes(&[1, 2]).await?;
    // A write that a leader has appended would wait for its outcome instead.
    tokio::time::sleep(OBSERVATION_TIME).await;
    let body = json!({"delete_filter": {"state": 1}, "timeout_ms": 60_000});
    let (path, timeout) = ("/v1/collections/notes/write", Duration::from_secs(20));
    let reply = cluster.nodes[0]
        .endpoint
        .send_json(Method::POST, path, body, timeout);
    let reply = reply.await;
    let is_refused = matches!(&reply, Ok(Reply::Error(error)) if error["code"] == "UNAVAILABLE");
    ensure!(is_refused, "{reply:?}");
    Ok(())
}
