//! A replica repairs its damaged records from a peer, and never returns them.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use serde_json::{Value, json};
use tidegate_check::transport::{Method, Reply};
use tidegate_check::wait::wait_until;
use tidegate_store::{Store, StoreOptions};
use uuid::Uuid;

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
    destroy_records(&node.description.data_dir)?;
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
    check_recovery(&[build_overwrites()], 0).await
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

/// Returns a stopped single node whose records are all damaged.
async fn create_damaged_single_node() -> Result<Fixture> {
    let mut fixture = Fixture::start(1).await?;
    write_notes(&fixture.clients[0]).await?;
    let node = &mut fixture.cluster.nodes[0];
    node.terminate().await?;
    destroy_records(&node.description.data_dir)?;
    Ok(fixture)
}

fn destroy_records(data_directory: &Path) -> Result<()> {
    let path = find_record_file(&data_directory.join("rows"))?;
    fs::write(&path, vec![0x55; fs::metadata(&path)?.len() as usize])?;
    // The indexer then reads every vector.
    Ok(fs::remove_dir_all(data_directory.join("indexes"))?)
}

async fn wait_for_log(fixture: &Fixture, text: &str) -> Result<()> {
    wait_until(text, async || {
        ensure!(fixture.cluster.nodes[0].read_log().contains(text));
        Ok(())
    })
    .await
}

#[tokio::test]
async fn a_single_node_refuses_writes_that_need_damaged_rows_and_recovers_after_their_deletion()
-> Result<()> {
    let mut fixture = create_damaged_single_node().await?;
    let client = fixture.clients[0].clone();
    fixture.cluster.nodes[0].restart()?;
    wait_for_log(&fixture, "delete or overwrite the row").await?;
    let intact_row = json!({"id": "intact", "vector": vec![1; LONG_DIMENSION]});
    client.write(json!({"upserts": [intact_row]})).await?;
    let filter = json!({"text": {"$match": "note"}});
    for write in [
        json!({"updates": [{"id": "30", "attributes": {"label": 1}}]}),
        json!({"delete_if": {"ids": ["30"], "filter": filter}}),
        json!({"delete_filter": filter}),
    ] {
        let reply = client
            .call_until_final(Method::POST, "/write", write)
            .await?;
        let Reply::Error(error) = reply else {
            bail!("a write that needs a damaged row has succeeded");
        };
        assert!(error.to_string().contains("a row is damaged"), "{error}");
    }
    let get = json!({"ids": ["intact"], "consistency": "strong"});
    let response = client.call_until_success(Method::POST, "/get", get).await?;
    assert_eq!(response["rows"][0]["id"], "intact");

    let ids = Vec::from_iter((0..ROW_COUNT).map(|row| row.to_string()));
    client.write(json!({"deletes": ids})).await?;
    let search = json!({"vector": vec![1; LONG_DIMENSION], "k": 5, "consistency": "strong"});
    let response = client
        .call_until_success(Method::POST, "/search", search)
        .await?;
    assert_eq!(get_array(&response, "hits").len(), 1);
    assert!(!fixture.cluster.nodes[0].read_log().contains("restarting"));
    Ok(())
}

#[tokio::test]
async fn the_refusal_of_a_write_that_needs_a_damaged_row_has_a_token_and_is_final() -> Result<()> {
    let mut fixture = create_damaged_single_node().await?;
    let client = fixture.clients[0].clone();
    fixture.cluster.nodes[0].restart()?;
    wait_for_log(&fixture, "delete or overwrite the row").await?;
    let mut writes = [
        json!({"updates": [{"id": "30", "attributes": {"label": 1}}]}),
        json!({"delete_filter": {"text": {"$match": "note"}}}),
    ];
    let check_refusal = async |write: &Value| {
        let reply = client.call_until_final(Method::POST, "/write", write.clone());
        let Reply::Error(error) = reply.await? else {
            bail!("{write} has succeeded");
        };
        assert_eq!(error["code"], "FAILED_PRECONDITION", "{error}");
        assert!(error["token"].is_string(), "{error}");
        Ok(())
    };
    for write in &mut writes {
        write["request_id"] = Uuid::now_v7().to_string().into();
        check_refusal(write).await?;
    }
    let ids = Vec::from_iter((0..ROW_COUNT).map(|row| row.to_string()));
    client.write(json!({"deletes": ids})).await?;
    fixture.cluster.nodes[0].kill().await?;
    fixture.recover().await?;
    client.write(build_overwrites()).await?;
    for write in &writes {
        check_refusal(write).await?;
    }
    Ok(())
}

/// Restarts the first node with damaged records, and with updates of their rows in its log.
async fn replay_updates_of_damaged_rows(replica_count: usize) -> Result<Fixture> {
    let mut fixture = Fixture::start(replica_count).await?;
    let client = fixture.clients[0].clone();
    write_notes(&client).await?;
    fetch_local_rows(&client).await?;
    fixture.cluster.nodes[0].terminate().await?;
    fixture.recover().await?;
    client.write(build_updates()).await?;
    fetch_local_rows(&client).await?;
    // The node stores the commit of the updates together with a later entry.
    client.delete_rows([1000]).await?;
    fetch_local_rows(&client).await?;
    let node = &mut fixture.cluster.nodes[0];
    node.kill().await?;
    destroy_records(&node.description.data_dir)?;
    node.restart()?;
    Ok(fixture)
}

#[tokio::test]
async fn a_replica_repairs_the_records_that_the_replay_of_its_log_needs() -> Result<()> {
    let fixture = replay_updates_of_damaged_rows(3).await?;
    let expected = fetch_local_rows(&fixture.clients[1]).await?;
    assert_eq!(fetch_local_rows(&fixture.clients[0]).await?, expected);
    assert!(!fixture.cluster.nodes[0].read_log().contains("restarting"));
    Ok(())
}

#[tokio::test]
async fn replicas_that_replay_their_logs_repair_the_records_of_each_other() -> Result<()> {
    let mut fixture = start_with_notes().await?;
    let clients = fixture.clients.clone();
    for (index, client) in clients.iter().enumerate() {
        fetch_local_rows(client).await?;
        fixture.cluster.nodes[index].terminate().await?;
        fixture.recover().await?;
    }
    clients[0].write(build_updates()).await?;
    let expected = fetch_local_rows(&clients[0]).await?;
    // A node stores the commit of the updates together with a later entry.
    clients[0].delete_rows([1000]).await?;
    for client in &clients {
        fetch_local_rows(client).await?;
    }
    for node in &mut fixture.cluster.nodes {
        node.kill().await?;
    }
    for (index, node) in fixture.cluster.nodes.iter_mut().enumerate() {
        let path = find_record_file(&node.description.data_dir.join("rows"))?;
        let (mut content, text) = (fs::read(&path)?, format!("note {} ", 30 + index));
        let mut windows = content.windows(text.len());
        let offset = windows.position(|window| window == text.as_bytes());
        content[offset.context("no record has the text")?] ^= 1;
        fs::write(path, content)?;
        node.restart()?;
    }
    for client in &clients {
        assert_eq!(fetch_local_rows(client).await?, expected);
    }
    Ok(())
}

#[tokio::test]
async fn a_single_node_whose_log_needs_a_damaged_record_has_a_load_mismatch() -> Result<()> {
    let mut fixture = replay_updates_of_damaged_rows(1).await?;
    let client = fixture.clients[0].clone();
    let node = &mut fixture.cluster.nodes[0];
    let directory = node.description.data_dir.clone();
    let marker = directory.join("rows/checksum-load-mismatch");
    wait_until("a checkpoint with the load mismatch", async || {
        ensure!(marker.exists() && !directory.join("rows/damaged").exists());
        Ok(())
    })
    .await?;

    node.terminate().await?;
    fs::remove_file(marker)?;
    node.restart()?;
    let rows = fetch_local_rows(&client).await?;
    assert_eq!(rows[ROW_COUNT - 1]["attributes"]["label"], ROW_COUNT - 1);
    Ok(())
}

#[tokio::test]
async fn scrubbing_finds_a_wrong_record_with_a_valid_crc_and_the_replica_is_rebuilt() -> Result<()>
{
    /// XOR with the generator polynomial changes no CRC-32 that covers these bytes.
    const CRC32_POLYNOMIAL: [u8; 5] = [0x41, 0x06, 0x71, 0xDB, 0x01];
    let mut fixture = start_with_notes().await?;
    let expected = fetch_local_rows(&fixture.clients[2]).await?;
    let node = &mut fixture.cluster.nodes[2];
    node.terminate().await?;
    let path = find_record_file(&node.description.data_dir.join("rows"))?;
    let mut content = fs::read(&path)?;
    for (byte, mask) in content[2..].iter_mut().zip(CRC32_POLYNOMIAL) {
        *byte ^= mask;
    }
    fs::write(path, content)?;
    node.restart()?;
    wait_until("the rebuild", async || {
        ensure!(node.read_log().contains("moving the divergent files aside"));
        Ok(())
    })
    .await?;
    assert_eq!(fetch_local_rows(&fixture.clients[2]).await?, expected);
    Ok(())
}
