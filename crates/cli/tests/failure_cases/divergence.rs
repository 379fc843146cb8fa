//! Nodes whose rows differ from the others'. Each test alters the checkpoint of a stopped node
//! through the row store, so the files are valid and only a comparison can find the fault.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use tidegate_check::Outcome;
use tidegate_check::cluster::ClusterOptions;
use tidegate_check::rows::{Key, format_id};
use tidegate_check::transport::{Method, Reply};
use tidegate_check::wait::wait_until;
use tidegate_check::workload::{Workload, WorkloadOptions};
use tidegate_client::{ConnectionOptions, connect_channel};
use tidegate_proto::DumpRequest;
use tidegate_proto::tidegate_client::TidegateClient;
use tidegate_store::{Effect, ResolvedChange, Store, StoreOptions};

use crate::fixture::*;

const ROW_COUNT: Key = 300;

/// Deletes the row at `row_index` of the checkpoint in `directory`, and returns its id.
fn delete_stored_row(directory: &Path, row_index: usize) -> Result<String> {
    let (store, mut writer) = Store::open(&directory.join("rows"), StoreOptions::default())?;
    let log_state = store
        .get_checkpoint()
        .context("no checkpoint")?
        .log_state
        .clone();
    let snapshot = store.pin_latest();
    let table = snapshot.find_table("notes").context("no collection")?;
    let ids = BTreeSet::from_iter(table.read_rows(table.scan_slots()).map(|(_, row)| row.id));
    let id = ids.into_iter().nth(row_index).context("too few rows")?;
    let change = ResolvedChange {
        timestamp: snapshot.get_timestamp().next(),
        collection: table.get_collection().id,
        effect: Effect::Delete(id),
    };
    writer.apply_resolved(change.timestamp, &[change], 0)?;
    writer.write_checkpoint(log_state)?;
    Ok(id.to_owned())
}

/// Invalidates the checksum at the end of the checkpoint's log state, so a start finds no mismatch.
fn remove_saved_checksum(directory: &Path) -> Result<()> {
    let (store, mut writer) = Store::open(&directory.join("rows"), StoreOptions::default())?;
    let checkpoint = store.get_checkpoint().context("no checkpoint")?;
    let log_state = &checkpoint.log_state;
    writer.write_checkpoint(log_state[..log_state.len() - 1].to_vec())?;
    Ok(())
}

fn list_entries(directory: &Path, prefix: &str) -> Result<Vec<PathBuf>> {
    let mut entries = fs::read_dir(directory)?.collect::<Result<Vec<_>, _>>()?;
    entries.retain(|entry| entry.file_name().to_string_lossy().starts_with(prefix));
    Ok(entries.iter().map(fs::DirEntry::path).collect())
}

impl Fixture {
    /// Stops the node at `index`, and removes one of its rows. Returns that row's id.
    async fn stop_and_alter(&mut self, index: usize) -> Result<String> {
        let node = &mut self.cluster.nodes[index];
        node.terminate().await?;
        let directory = &node.description.data_dir;
        match node.description.is_index_node() {
            true => delete_stored_row(&list_entries(&directory.join("shards"), "")?[0], 0),
            false => delete_stored_row(directory, index),
        }
    }

    fn list_quarantines(&self, index: usize) -> Result<Vec<PathBuf>> {
        list_entries(&self.cluster.nodes[index].description.data_dir, "diverged-")
    }

    async fn wait_for_checksum(&self, index: usize, is_met: impl Fn(&Value) -> bool) -> Result<()> {
        wait_until(
            &format!("the checksum status of node {index}"),
            async || {
                let checksum = &self.clients[index].0.get_status().await?["checksum"];
                ensure!(is_met(checksum), "{checksum}");
                Ok(())
            },
        )
        .await
    }

    /// Waits until every node has verified a new write. Returns its token and the rebuilt nodes.
    async fn verify_all_nodes(&self) -> Result<(String, Vec<usize>)> {
        let commit = self.clients[0].delete_rows([ROW_COUNT]).await?;
        let mut rebuilt = Vec::new();
        for (index, client) in self.clients.iter().enumerate() {
            let is_verified = |checksum: &Value| {
                checksum["state"] == "consistent"
                    && get_timestamp(checksum, "verified_timestamp") >= commit.timestamp
            };
            self.wait_for_checksum(index, is_verified).await?;
            if client
                .get_metric("tidegate_checksum_rebuild_age_seconds")
                .await
                .is_ok()
            {
                rebuilt.push(index);
            }
        }
        Ok((commit.token, rebuilt))
    }
}

async fn start_loaded_cluster(options: &ClusterOptions) -> Result<Fixture> {
    let fixture = Fixture::start_with(options).await?;
    fixture.clients[0].load_rows(0..ROW_COUNT).await?;
    assert!(fixture.verify_all_nodes().await?.1.is_empty());
    Ok(fixture)
}

fn is_rebuilt(checksum: &Value) -> bool {
    checksum["rebuild_age_ms"].is_number()
}

#[tokio::test]
async fn a_divergent_replica_is_rebuilt_once_and_then_stays_out_of_service() -> Result<()> {
    let mut fixture = start_loaded_cluster(&ClusterOptions::new(BINARY, 3)).await?;
    let lost_id = fixture.stop_and_alter(2).await?;
    fixture.cluster.nodes[2].restart()?;
    fixture.wait_for_checksum(2, is_rebuilt).await?;
    let (token, rebuilt) = fixture.verify_all_nodes().await?;
    assert_eq!(rebuilt, [2]);
    let rows = fixture.clients[2].get_rows(0..ROW_COUNT, &token).await?;
    assert_eq!(collect_keys(&rows), BTreeSet::from_iter(0..ROW_COUNT));
    let quarantines = fixture.list_quarantines(2)?;
    let (kept, _writer) = Store::open(&quarantines[0].join("rows"), StoreOptions::default())?;
    let snapshot = kept.pin_latest();
    let table = snapshot.find_table("notes").context("no collection")?;
    assert_eq!(
        (table.get_row_count(), table.find_by_id(&lost_id)),
        (ROW_COUNT as usize - 1, None)
    );

    fixture.stop_and_alter(2).await?;
    fixture.cluster.nodes[2].restart()?;
    fixture
        .wait_for_checksum(2, |checksum| checksum["state"] == "divergent")
        .await?;
    let client = fixture.clients[2].clone();
    assert_eq!(client.0.get_text("/readyz").await?.0, 503);
    assert_eq!(client.get_metric("tidegate_checksum_mismatch").await?, 1.0);
    for (field, value) in [("consistency", json!("strong")), ("token", json!(token))] {
        let body = json!({"ids": [format_id(0)], "on_lag": "fail", field: value});
        let reply = client.call(Method::POST, "/get", body).await?;
        assert_eq!(reply.get_error_code(), Some("NOT_READY"), "{reply:?}");
    }
    let forwarded = client
        .call_until_success(Method::POST, "/get", json!({"ids": [lost_id]}))
        .await?;
    assert_eq!(get_array(&forwarded, "rows").len(), 1);

    // Its log is intact, so it still completes a quorum.
    fixture.cluster.nodes[1].kill().await?;
    fixture.clients[0].delete_rows([0]).await?;
    assert_eq!(fixture.list_quarantines(2)?, quarantines);
    Ok(())
}

#[tokio::test]
async fn replicas_without_a_majority_raise_an_alarm_and_keep_their_files() -> Result<()> {
    let mut fixture = start_loaded_cluster(&ClusterOptions::new(BINARY, 3)).await?;
    for index in [1, 2] {
        fixture.stop_and_alter(index).await?;
        remove_saved_checksum(&fixture.cluster.nodes[index].description.data_dir)?;
    }
    fixture.recover().await?;
    for (index, client) in fixture.clients.iter().enumerate() {
        fixture
            .wait_for_checksum(index, |checksum| checksum["state"] == "disputed")
            .await?;
        assert_eq!(client.get_metric("tidegate_checksum_mismatch").await?, 1.0);
    }
    fixture.clients[0].load_rows(0..ROW_COUNT).await?;
    assert!(fixture.verify_all_nodes().await?.1.is_empty());
    Ok(())
}

/// Returns a cluster in which node 2 has lost a row and node 1 is stopped, so that node 2 is disputed,
/// and becomes divergent when node 1 returns. It is not rebuilt.
async fn start_dispute(row_count: Key) -> Result<Fixture> {
    let mut fixture = Fixture::start_with(&ClusterOptions::new(BINARY, 3)).await?;
    fixture.clients[0].load_rows(0..row_count).await?;
    fixture.verify_all_nodes().await?;
    fixture.cluster.nodes[1].terminate().await?;
    fixture.stop_and_alter(2).await?;
    let directory = &fixture.cluster.nodes[2].description.data_dir;
    remove_saved_checksum(directory)?;
    fs::write(directory.join("LAST_REBUILD"), [])?;
    fixture.cluster.nodes[2].restart()?;
    fixture
        .wait_for_checksum(2, |checksum| checksum["state"] == "disputed")
        .await?;
    Ok(fixture)
}

async fn decide_dispute(fixture: &mut Fixture) -> Result<()> {
    fixture.cluster.nodes[1].restart()?;
    fixture
        .wait_for_checksum(2, |checksum| checksum["state"] == "divergent")
        .await
}

#[tokio::test]
async fn a_waiting_strong_read_is_refused_once_its_node_is_divergent() -> Result<()> {
    let mut fixture = start_dispute(ROW_COUNT).await?;
    let faults = json!({"index_delay_ms": 600_000});
    fixture.cluster.nodes[2].inject_faults(faults).await?;
    fixture.clients[0].load_rows(0..1).await?;
    let (client, mut search) = (fixture.clients[2].clone(), build_search(0, 1));
    (search["consistency"], search["on_lag"]) = ("strong".into(), "wait".into());
    search["timeout_ms"] = 15_000.into();
    let end_wait = async {
        decide_dispute(&mut fixture).await?;
        fixture.cluster.nodes[2].clear_faults().await
    };
    let (reply, ()) = tokio::try_join!(client.call(Method::POST, "/search", search), end_wait)?;
    assert_eq!(reply.get_error_code(), Some("NOT_READY"), "{reply:?}");
    // A dispute or a lag gives the same code, but with the watermark of the indexes.
    let is_divergent = matches!(&reply, Reply::Error(error) if error["watermark"] == "0");
    assert!(is_divergent, "{reply:?}");
    Ok(())
}

#[tokio::test]
async fn a_dispute_refuses_a_backup_and_a_divergence_ends_a_dump() -> Result<()> {
    // The dump must exceed the buffers between the node and this test.
    let mut fixture = start_dispute(40_000).await?;
    let url = fixture.cluster.nodes[2].description.url.clone();
    let channel = connect_channel(&url, &ConnectionOptions::default()).await?;
    let mut stream = wait_until("a dump", async || {
        let mut client = TidegateClient::new(channel.clone());
        let request = DumpRequest {
            allow_disputed: true,
            ..DumpRequest::default()
        };
        Ok(client.dump(request).await?.into_inner())
    })
    .await?;

    let directory = tempfile::tempdir()?;
    wait_until("the refusal of a backup", async || {
        let mut backup = std::process::Command::new(BINARY);
        backup.arg("backup").arg(directory.path().join("backup"));
        let output = backup.args(["--url", &url]).output()?;
        assert!(!output.status.success(), "{output:?}");
        let message = String::from_utf8_lossy(&output.stderr);
        ensure!(message.contains("disputed"), "{message}");
        Ok(())
    })
    .await?;

    decide_dispute(&mut fixture).await?;
    let status = loop {
        match stream.message().await {
            Ok(message) => assert!(message.is_some(), "the dump was completed"),
            Err(status) => break status,
        }
    };
    assert!(status.message().contains("may be wrong"), "{status}");
    Ok(())
}

async fn assert_reads_are_refused(fixture: &Fixture, index: usize) -> Result<()> {
    for consistency in ["session", "strong"] {
        let body = json!({"ids": [format_id(0)], "on_lag": "wait", "consistency": consistency});
        let reply = fixture.clients[index]
            .call(Method::POST, "/get", body)
            .await?;
        assert_eq!(reply.get_error_code(), Some("NOT_READY"), "{reply:?}");
    }
    Ok(())
}

#[tokio::test]
async fn replicas_with_a_load_mismatch_serve_no_read_until_their_rows_are_overwritten() -> Result<()>
{
    let mut fixture = start_loaded_cluster(&ClusterOptions::new(BINARY, 3)).await?;
    for index in [1, 2] {
        fixture.stop_and_alter(index).await?;
    }
    for index in [1, 2] {
        fixture.cluster.nodes[index].restart()?;
    }
    fixture.clients[0].delete_rows([ROW_COUNT]).await?;
    for index in [1, 2] {
        fixture
            .wait_for_checksum(index, |checksum| checksum["state"] == "divergent")
            .await?;
        assert_reads_are_refused(&fixture, index).await?;
    }
    fixture.clients[0].load_rows(0..ROW_COUNT).await?;
    assert!(fixture.verify_all_nodes().await?.1.is_empty());
    Ok(())
}

#[tokio::test]
async fn a_single_node_with_a_load_mismatch_serves_no_read_until_its_rows_are_accepted()
-> Result<()> {
    let mut fixture = start_loaded_cluster(&ClusterOptions::new(BINARY, 1)).await?;
    fixture.stop_and_alter(0).await?;
    // The second start loads a checkpoint with the checksum of the altered rows.
    for _ in 0..2 {
        fixture.cluster.nodes[0].restart()?;
        // A node that is still loading has no checksum status, and refuses reads in any case.
        fixture
            .wait_for_checksum(0, |checksum| checksum["state"] == "divergent")
            .await?;
        // A shutdown writes a checkpoint only if an entry has been applied since the last one.
        let fetch_applied_timestamp = async || -> Result<u64> {
            let status = fixture.clients[0].0.get_status().await?;
            Ok(get_timestamp(&status, "applied_timestamp"))
        };
        let initial_timestamp = fetch_applied_timestamp().await?;
        wait_until("a new applied entry", async || {
            ensure!(fetch_applied_timestamp().await? > initial_timestamp);
            Ok(())
        })
        .await?;
        assert_reads_are_refused(&fixture, 0).await?;
        fixture.cluster.nodes[0].terminate().await?;
    }
    let directory = &fixture.cluster.nodes[0].description.data_dir;
    fs::remove_file(directory.join("rows/checksum-load-mismatch"))?;
    fixture.recover().await?;
    let (token, _) = fixture.verify_all_nodes().await?;
    let rows = fixture.clients[0].get_rows(0..ROW_COUNT, &token).await?;
    assert_eq!(rows.len(), ROW_COUNT as usize - 1);
    Ok(())
}

#[tokio::test]
async fn comparisons_continue_while_commit_timestamps_lead_the_clock() -> Result<()> {
    let mut fixture =
        Fixture::start_with(&ClusterOptions::new(BINARY, 1).with_shards(2, 1)).await?;
    fixture.cluster.nodes[0]
        .inject_faults(json!({"clock_offset_ms": 3_600_000}))
        .await?;
    let mut write = build_upserts([(0, 0)]);
    // The id has the time of the cluster, whose first 48 bits are milliseconds.
    let request_id = uuid::Uuid::now_v7().as_u128() + (3_600_000 << 80);
    write["request_id"] = uuid::Uuid::from_u128(request_id).to_string().into();
    fixture.clients[0].write(write).await?;
    fixture.recover().await?;
    assert!(fixture.verify_all_nodes().await?.1.is_empty());
    Ok(())
}

/// The altered rows are outside the workload's collections, so every promise must hold for those.
#[tokio::test]
async fn rebuilds_of_both_roles_keep_the_promises_under_load() -> Result<()> {
    let mut fixture = start_loaded_cluster(
        &ClusterOptions::new(BINARY, 3)
            .with_small_log()
            .with_shards(2, 1),
    )
    .await?;
    let options = WorkloadOptions {
        seed: 1,
        rate: 300,
        sessions: 30,
        rows: 5000,
        dimension: DIMENSION,
        collection_prefix: "check".into(),
        recorder: 0,
        tenants: false,
    };
    let workload = Workload::start(options, fixture.cluster.list_endpoints()).await?;
    let (log_node, index_node) = (0, 4);
    for index in [log_node, index_node] {
        workload.wait_for_progress(100).await?;
        fixture.stop_and_alter(index).await?;
        fixture.cluster.nodes[index].restart()?;
        fixture.wait_for_checksum(index, is_rebuilt).await?;
    }
    assert_eq!(fixture.verify_all_nodes().await?.1, [log_node, index_node]);
    fixture.cluster.wait_until_healthy().await?;
    let (history, result) = workload.finish().await;
    let outcome = Outcome::check(history, result, Duration::ZERO);
    assert!(outcome.has_passed(), "{outcome}");
    Ok(())
}

/// Removes the same row from the first `altered_count` of the `copy_count` copies of a shard.
async fn check_copies_are_rebuilt(copy_count: usize, altered_count: usize) -> Result<()> {
    let mut fixture =
        start_loaded_cluster(&ClusterOptions::new(BINARY, 1).with_shards(2, copy_count)).await?;
    let mut altered = Vec::new();
    for (index, client) in fixture.clients.iter().enumerate() {
        if client.0.get_status().await?["shards"][0]["shard"] == 0 {
            altered.push(index);
        }
    }
    assert_eq!(altered.len(), copy_count);
    altered.truncate(altered_count);
    for &index in &altered {
        fixture.stop_and_alter(index).await?;
    }
    fixture.cluster.heal().await?;
    let (token, rebuilt) = fixture.verify_all_nodes().await?;
    assert_eq!(rebuilt, altered);
    for index in altered {
        assert_eq!(fixture.list_quarantines(index)?.len(), 1);
        let answer = fixture.clients[index]
            .read_locally("/search", build_search(0, 1000), &token)
            .await?;
        assert_eq!(
            collect_keys(get_array(&answer, "hits")),
            BTreeSet::from_iter(0..ROW_COUNT)
        );
    }
    Ok(())
}

#[tokio::test]
async fn a_copy_that_differs_from_its_siblings_is_rebuilt() -> Result<()> {
    check_copies_are_rebuilt(3, 1).await
}

#[tokio::test]
async fn the_only_copy_of_a_shard_is_rebuilt_if_it_differs_from_the_log() -> Result<()> {
    check_copies_are_rebuilt(1, 1).await
}

#[tokio::test]
async fn a_wrong_majority_of_copies_is_rebuilt_and_the_right_copy_is_kept() -> Result<()> {
    check_copies_are_rebuilt(3, 2).await
}
