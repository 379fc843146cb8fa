//! A replica repairs its damaged records from a peer, and never returns them.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use serde_json::{Value, json};
use tidegate_check::transport::{Method, Reply};
use tidegate_check::wait::wait_until;
use tidegate_store::{Store, StoreOptions};

use crate::fixture::*;

const LONG_DIMENSION: usize = 768;
const ROW_COUNT: usize = 40;

fn find_record_file(directory: &Path) -> Result<PathBuf> {
    let mut paths = fs::read_dir(directory)?.flatten().map(|entry| entry.path());
    paths
        .find(|path| path.extension() == Some("records".as_ref()))
        .context("no record file")
}

/// Reads every row of a stopped node, without a peer.
fn compute_digest(directory: &Path) -> Result<u128> {
    let (store, _writer) = Store::open(directory, StoreOptions::default())?;
    Ok(store.pin_latest().compute_digest())
}

/// Returns the first answer that the node of `client` gives from its own rows.
async fn fetch_local_rows(client: &Client) -> Result<Value> {
    let ids = Vec::from_iter((0..ROW_COUNT).map(|row| row.to_string()));
    let body = json!({"ids": ids, "consistency": "strong", "on_lag": "wait"});
    wait_until("an answer", async || {
        match client.call(Method::POST, "/get", body.clone()).await? {
            Reply::Success(mut response) => Ok(response["rows"].take()),
            Reply::Error(error) => {
                assert_ne!(error["code"], "UNAVAILABLE", "{error}");
                if error.to_string().contains("is damaged") {
                    assert!(
                        error["retry_after_ms"].is_u64() && !error["watermark"].is_null(),
                        "{error}"
                    );
                }
                bail!("{error}")
            }
        }
    })
    .await
}

async fn start_with_notes() -> Result<Fixture> {
    let fixture = Fixture::start(3).await?;
    write_notes(&fixture.clients[2]).await?;
    Ok(fixture)
}

async fn write_notes(client: &Client) -> Result<()> {
    client
        .call_until_success(Method::DELETE, "", json!({}))
        .await?;
    let settings = json!({"dimension": LONG_DIMENSION, "metric": "l2"});
    client.call_until_success(Method::PUT, "", settings).await?;
    let upserts = Vec::from_iter((0..ROW_COUNT).map(|row| {
        let attributes = json!({"text": format!("note {row} ").repeat(10 * row)});
        json!({"id": row.to_string(), "vector": vec![row + 1; LONG_DIMENSION], "attributes": attributes})
    }));
    client.write(json!({"upserts": upserts})).await.map(drop)
}

fn build_updates() -> Value {
    let update = |row: usize| json!({"id": row.to_string(), "attributes": {"label": row}});
    json!({"updates": Value::from_iter((0..ROW_COUNT).map(update))})
}

fn build_overwrites() -> Value {
    let upsert = |row: usize| json!({"id": row.to_string(), "vector": vec![-1; LONG_DIMENSION]});
    json!({"upserts": Value::from_iter((0..ROW_COUNT).map(upsert))})
}

/// Destroys all records of a node that misses `writes`, and starts it before its peers. It must
/// restart its process `expected_restart_count` times, and then have the rows of the peers.
async fn check_recovery(writes: &[Value], expected_restart_count: usize) -> Result<()> {
    let mut fixture = start_with_notes().await?;
    fetch_local_rows(&fixture.clients[2]).await?;
    fixture.cluster.nodes[2].terminate().await?;
    for write in writes {
        fixture.clients[0].write(write.clone()).await?;
    }
    let expected = fetch_local_rows(&fixture.clients[0]).await?;
    fetch_local_rows(&fixture.clients[1]).await?;
    // After a crash, the peers would serve the old versions until they have replayed their logs.
    for node in &mut fixture.cluster.nodes[..2] {
        node.terminate().await?;
    }

    let node = &mut fixture.cluster.nodes[2];
    let directory = node.description.data_dir.clone();
    let path = find_record_file(&directory.join("rows"))?;
    fs::write(&path, vec![0x55; fs::metadata(&path)?.len() as usize])?;
    // The indexer then reads every vector.
    fs::remove_dir_all(directory.join("indexes"))?;
    node.restart()?;
    wait_until("the first failed repair", async || {
        ensure!(node.read_log().contains("waiting for the repair"));
        Ok(())
    })
    .await?;
    for node in &mut fixture.cluster.nodes[..2] {
        node.restart()?;
    }
    let count_restarts = |fixture: &Fixture| {
        let log = fixture.cluster.nodes[2].read_log();
        log.matches("restarting the process").count()
    };
    wait_until("the restart", async || {
        ensure!(count_restarts(&fixture) >= expected_restart_count);
        Ok(())
    })
    .await?;
    assert_eq!(fetch_local_rows(&fixture.clients[2]).await?, expected);
    fixture.cluster.wait_until_healthy().await?;
    assert_eq!(count_restarts(&fixture), expected_restart_count);
    fixture.cluster.check_processes()?;
    fixture.cluster.check_logs()
}

#[tokio::test]
async fn a_node_waits_for_its_peers_and_repairs_records_whose_rows_they_have_updated() -> Result<()>
{
    check_recovery(&[build_updates()], 0).await
}

#[tokio::test]
async fn a_node_recovers_when_its_index_needs_a_record_that_the_peers_have_overwritten()
-> Result<()> {
    check_recovery(&[build_overwrites()], 1).await
}

#[tokio::test]
async fn a_node_recovers_when_an_update_needs_a_record_that_the_peers_have_overwritten()
-> Result<()> {
    check_recovery(&[build_updates(), build_overwrites()], 1).await
}

#[tokio::test]
async fn overwritten_and_truncated_records_are_repaired_without_replacing_the_store() -> Result<()>
{
    let mut fixture = start_with_notes().await?;
    let client = fixture.clients[2].clone();
    let expected = fetch_local_rows(&client).await?;
    let node = &mut fixture.cluster.nodes[2];
    let directory = node.description.data_dir.join("rows");
    node.terminate().await?;
    let expected_digest = compute_digest(&directory)?;

    let file = File::options()
        .write(true)
        .open(find_record_file(&directory)?)?;
    file.write_all_at(&[0x55; 20_000], 50_000)?;
    node.restart()?;
    assert_eq!(fetch_local_rows(&client).await?, expected);
    // A shutdown writes a checkpoint only after a new entry.
    client.delete_rows([1000]).await?;
    assert_eq!(fetch_local_rows(&client).await?, expected);
    node.terminate().await?;
    assert_eq!(compute_digest(&directory)?, expected_digest);

    node.restart()?;
    assert_eq!(fetch_local_rows(&client).await?, expected);
    // An access beyond the end of a file raises SIGBUS, like one to an unreadable block.
    file.set_len(100_000)?;
    assert_eq!(fetch_local_rows(&client).await?, expected);
    client.delete_rows([1000]).await?;
    assert_eq!(fetch_local_rows(&client).await?, expected);
    node.terminate().await?;
    assert_eq!(compute_digest(&directory)?, expected_digest);
    for entry in fs::read_dir(&node.description.data_dir)? {
        ensure!(!entry?.file_name().to_string_lossy().starts_with("corrupt-"));
    }
    Ok(())
}

#[tokio::test]
async fn a_backup_of_a_damaged_record_fails_and_leaves_a_single_node_running() -> Result<()> {
    let mut fixture = Fixture::start(1).await?;
    let client = fixture.clients[0].clone();
    write_notes(&client).await?;
    // The start maps the rows from their file, and the indexer has read them before the damage.
    fixture.cluster.nodes[0].terminate().await?;
    fixture.recover().await?;
    let search = json!({"id": "0", "k": 1, "consistency": "strong"});
    client
        .call_until_success(Method::POST, "/search", search)
        .await?;
    let description = &fixture.cluster.nodes[0].description;
    let path = find_record_file(&description.data_dir.join("rows"))?;
    let file = File::options().write(true).open(path)?;
    file.write_all_at(&[0x55; 4096], 50_000)?;

    let directory = tempfile::tempdir()?;
    let run_backup = || {
        let mut backup = std::process::Command::new(BINARY);
        backup.arg("backup").arg(directory.path().join("backup"));
        backup.args(["--url", &description.url]).output()
    };
    let output = run_backup()?;
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(message.contains("a row is damaged"), "{message}");
    client.write(build_overwrites()).await?;
    let output = run_backup()?;
    assert!(output.status.success(), "{output:?}");
    Ok(())
}
