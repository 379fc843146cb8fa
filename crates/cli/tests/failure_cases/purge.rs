//! Deleted data leaves the disks. The tests search the data directories for its bytes.

use std::collections::BTreeSet;
use std::fs;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use tidegate_check::cluster::{ClusterOptions, Node, NodeDescription};
use tidegate_check::faults::disk::{copy_directory, empty_directory, list_files};
use tidegate_check::rows::{Key, generate_vector};
use tidegate_check::transport::Method;
use tidegate_check::wait::wait_until;
use uuid::Uuid;

use crate::fixture::*;

/// Enough for a segment that is not compacted, and for an index file.
const ROW_COUNT: Key = 8000;
const TEXT_MARKER: &str = "confidential";
const COMPONENT_MARKER: f32 = 1234.5678;

/// Returns the extensions of the node's files that hold a marker.
fn find_markers(node: &Node) -> Result<BTreeSet<String>> {
    let vector_marker = COMPONENT_MARKER.to_le_bytes().repeat(3);
    let mut extensions = BTreeSet::new();
    for path in list_files(&node.description.data_dir)? {
        // The node may have removed the file since it was listed.
        let content = fs::read(&path).unwrap_or_default();
        let contains = |marker: &[u8]| content.windows(marker.len()).any(|bytes| bytes == marker);
        if contains(TEXT_MARKER.as_bytes()) || contains(&vector_marker) {
            extensions.insert(path.extension().unwrap_or_default().display().to_string());
        }
    }
    Ok(extensions)
}

fn check_no_markers(fixture: &Fixture) -> Result<()> {
    for node in fixture
        .cluster
        .nodes
        .iter()
        .filter(|node| node.is_running())
    {
        let (id, extensions) = (&node.description.id, find_markers(node)?);
        ensure!(extensions.is_empty(), "{id} has markers in {extensions:?}");
    }
    Ok(())
}

async fn wait_until_purged(node: &Node) -> Result<()> {
    wait_until("the node's purge", async || {
        ensure!(find_markers(node)?.is_empty());
        Ok(())
    })
    .await
}

/// Stores two rows with markers in every node's files, and then deletes one and overwrites the other.
async fn delete_marked_rows(fixture: &mut Fixture) -> Result<Commit> {
    let client = fixture.clients[0].clone();
    let settings = json!({"text_attributes": ["text"]});
    client
        .call_until_success(Method::PATCH, "", settings)
        .await?;
    let deleted_id = format!("{TEXT_MARKER}-id");
    let vector = [COMPONENT_MARKER; DIMENSION].to_vec();
    let upserts = [&deleted_id, "overwritten"]
        .map(|id| json!({"id": id, "vector": vector, "attributes": {"text": TEXT_MARKER}}));
    client.write(json!({"upserts": upserts})).await?;
    let token = client.load_rows(0..ROW_COUNT).await?.token;
    for client in &fixture.clients {
        client.get_rows(0..1, &token).await?;
    }
    // A node writes a checkpoint when it stops.
    for node in &mut fixture.cluster.nodes {
        node.terminate().await?;
    }
    fixture.recover().await?;
    assert!(find_markers(&fixture.cluster.nodes[0])?.contains("rows"));
    let upsert = json!({"id": "overwritten", "vector": generate_vector(0, DIMENSION)});
    client
        .write(json!({"upserts": [upsert], "deletes": [deleted_id]}))
        .await
}

/// Returns whether `tidegate purge` succeeded, and its output.
fn run_purge(node: &Node) -> Result<(bool, String)> {
    finish_purge(start_purge(node)?)
}

fn start_purge(node: &Node) -> Result<Child> {
    let mut command = Command::new(BINARY);
    command.args(["purge", "--url", &node.description.url]);
    Ok(command
        .stdout(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn()?)
}

fn finish_purge(process: Child) -> Result<(bool, String)> {
    let output = process.wait_with_output()?;
    let text = String::from_utf8([output.stdout, output.stderr].concat())?;
    Ok((output.status.success(), text))
}

#[tokio::test]
async fn the_command_purges_every_node_and_reports_those_that_it_cannot_reach() -> Result<()> {
    let mut fixture =
        Fixture::start_with(&ClusterOptions::new(BINARY, 3).with_shards(1, 1)).await?;
    let token = delete_marked_rows(&mut fixture).await?.token;
    let nodes = &fixture.cluster.nodes;
    assert!(find_markers(&nodes[0])?.contains("wal") && find_markers(&nodes[3])?.contains("rows"));
    let directory = &nodes[1].description.data_dir;
    for leftover in ["corrupt-0", "diverged-0", "log/download"] {
        copy_directory(&directory.join("rows"), &directory.join(leftover))?;
    }

    let (is_success, output) = run_purge(&nodes[3])?;
    assert!(
        is_success && output.matches(": purged").count() == 6,
        "{output}"
    );
    check_no_markers(&fixture)?;

    fixture.cluster.nodes[2].kill().await?;
    let (is_success, output) = run_purge(&fixture.cluster.nodes[0])?;
    assert!(!is_success && output.contains("r2: failed"), "{output}");
    assert_eq!(output.matches(": purged").count(), 5, "{output}");

    empty_directory(&fixture.cluster.nodes[2].description.data_dir)?;
    fixture.recover().await?;
    check_no_markers(&fixture)?;
    fixture.restart_cluster().await?;
    for client in &fixture.clients[..3] {
        let rows = client.get_rows(0..ROW_COUNT, &token).await?;
        assert_eq!(collect_keys(&rows), BTreeSet::from_iter(0..ROW_COUNT));
    }
    Ok(())
}

#[tokio::test]
async fn a_lost_replica_blocks_no_purge_and_erases_the_data_when_it_returns() -> Result<()> {
    let mut options = ClusterOptions::new(BINARY, 3);
    options.arguments.push("--member-timeout-s=1".to_owned());
    let mut fixture = Fixture::start_with(&options).await?;
    delete_marked_rows(&mut fixture).await?;
    fixture.cluster.nodes[2].kill().await?;
    let output = wait_until("a purge without the lost replica", async || {
        let (is_success, output) = run_purge(&fixture.cluster.nodes[0])?;
        ensure!(is_success, "{output}");
        Ok(output)
    })
    .await?;
    assert!(output.contains("r2: deferred"), "{output}");
    check_no_markers(&fixture)?;
    assert!(!find_markers(&fixture.cluster.nodes[2])?.is_empty());
    fixture.recover().await?;
    wait_until_purged(&fixture.cluster.nodes[2]).await?;
    // A state transfer alone would have replaced most files.
    wait_until("the missed purge", async || {
        let log = fixture.cluster.nodes[2].read_log();
        ensure!(log.contains("purged deleted data on request"));
        Ok(())
    })
    .await
}

#[tokio::test]
async fn a_purge_fails_for_a_stopped_node_whose_url_another_node_has_taken() -> Result<()> {
    let mut fixture =
        Fixture::start_with(&ClusterOptions::new(BINARY, 1).with_shards(1, 1)).await?;
    let node = &mut fixture.cluster.nodes[1];
    node.kill().await?;
    let description = &mut node.description;
    let data_directory = description.data_dir.with_file_name("i9");
    description.set_flag("--index-node", "9".to_owned())?;
    description.set_flag("--data-dir", data_directory.display().to_string())?;
    node.restart()?;
    wait_until("a purge that reaches i9 under both names", async || {
        let (is_success, output) = run_purge(&fixture.cluster.nodes[0])?;
        assert!(!is_success, "{output}");
        ensure!(output.contains("i9: purged"), "{output}");
        ensure!(
            output.contains("i9 answers at the URL of node i0"),
            "{output}"
        );
        Ok(())
    })
    .await
}

#[tokio::test]
async fn idle_nodes_purge_deleted_rows_and_collections_by_themselves() -> Result<()> {
    let unsharded = ClusterOptions::new(BINARY, 3);
    for mut options in [unsharded, ClusterOptions::new(BINARY, 1).with_shards(1, 1)] {
        options
            .arguments
            .push("--deleted-data-retention-s=3".to_owned());
        let mut fixture = Fixture::start_with(&options).await?;
        delete_marked_rows(&mut fixture).await?;
        wait_until("a purge of the rows", async || check_no_markers(&fixture)).await?;

        let client = &fixture.clients[0];
        let upsert = json!({"id": TEXT_MARKER, "vector": generate_vector(0, DIMENSION)});
        client.write(json!({"upserts": [upsert]})).await?;
        assert!(check_no_markers(&fixture).is_err());
        client
            .call_until_success(Method::DELETE, "", json!({}))
            .await?;
        wait_until("a purge of the collection", async || {
            for node in &fixture.cluster.nodes {
                for path in list_files(&node.description.data_dir)? {
                    let extension = path.extension().unwrap_or_default();
                    ensure!(
                        extension != "rows" && extension != "index",
                        "{path:?} exists"
                    );
                }
            }
            check_no_markers(&fixture)
        })
        .await?;
    }
    Ok(())
}

#[tokio::test]
async fn saved_indexes_are_purged_while_the_log_waits_for_a_replica() -> Result<()> {
    let mut fixture = Fixture::start(3).await?;
    let token = delete_marked_rows(&mut fixture).await?.token;
    let (leader, lagging) = fixture.find_roles().await?;
    fixture.clients[leader].get_rows(0..1, &token).await?;
    let delay = json!({"log_delay_ms": 600_000});
    fixture.cluster.nodes[lagging].inject_faults(delay).await?;
    let node = &fixture.cluster.nodes[leader];
    assert!(find_markers(node)?.contains("part"));

    let mut purge = start_purge(node)?;
    let extensions = wait_until("the purge of the saved indexes", async || {
        let extensions = find_markers(node)?;
        ensure!(!extensions.contains("part"));
        Ok(extensions)
    })
    .await;
    purge.kill()?;
    purge.wait()?;
    // The rows are purged after the log.
    assert!(extensions?.contains("rows"));
    Ok(())
}

#[tokio::test]
async fn a_purge_through_a_lagging_replica_includes_a_new_member() -> Result<()> {
    let mut fixture = Fixture::start(3).await?;
    let (_, lagging) = fixture.find_roles().await?;
    let new_node = fixture.cluster.start_spare_node(0)?;
    let delay = json!({"log_delay_ms": 1500});
    fixture.cluster.nodes[lagging].inject_faults(delay).await?;
    fixture.cluster.add_member(&new_node).await?;
    // A purge may fail while the replica lags, but none may succeed without the new member.
    let output = wait_until("a successful purge", async || {
        let (is_success, output) = run_purge(&fixture.cluster.nodes[lagging])?;
        ensure!(is_success, "{output}");
        Ok(output)
    })
    .await?;
    assert!(output.contains("r3: purged"), "{output}");
    Ok(())
}

#[tokio::test]
async fn a_duplicate_of_a_refused_write_after_a_purge_logs_no_rows() -> Result<()> {
    let fixture = Fixture::start(3).await?;
    let client = &fixture.clients[0];
    let upsert = json!({"id": "ticket", "vector": vec![COMPONENT_MARKER; DIMENSION]});
    client.write(json!({"upserts": [upsert]})).await?;
    let write = json!({
        "request_id": Uuid::now_v7().to_string(),
        "upserts": [upsert],
        "conditions": [{"id": "ticket", "commit_timestamp": "0"}],
    });
    let send_refused_writes = async || {
        for client in &fixture.clients {
            let reply = client.call_until_final(Method::POST, "/write", write.clone());
            assert_eq!(reply.await?.get_error_code(), Some("FAILED_PRECONDITION"));
        }
        anyhow::Ok(())
    };
    send_refused_writes().await?;
    client.write(json!({"deletes": ["ticket"]})).await?;
    let (is_success, output) = run_purge(&fixture.cluster.nodes[0])?;
    assert!(is_success, "{output}");
    send_refused_writes().await?;
    check_no_markers(&fixture)
}

#[tokio::test]
async fn a_purge_covers_a_duplicate_that_is_still_being_replicated() -> Result<()> {
    const LOG_DELAY_MS: u64 = 3000;
    let mut fixture = Fixture::start_with(&ClusterOptions::new(BINARY, 3)).await?;
    let (leader, _) = fixture.find_roles().await?;
    for follower in (0..3).filter(|&index| index != leader) {
        let delay = json!({"log_delay_ms": LOG_DELAY_MS});
        fixture.cluster.nodes[follower].inject_faults(delay).await?;
    }
    let (client, node) = (&fixture.clients[leader], &fixture.cluster.nodes[leader]);
    let write = json!({
        "request_id": Uuid::now_v7().to_string(),
        "upserts": [{"id": "ticket", "vector": vec![COMPONENT_MARKER; DIMENSION]}],
        "timeout_ms": 30_000,
    });
    let send_copy = async |delay_ms| {
        tokio::time::sleep(Duration::from_millis(delay_ms)).await;
        client
            .call_until_success(Method::POST, "/write", write.clone())
            .await
    };
    let delete_and_start_purge = async {
        wait_until("the first copy", async || {
            ensure!(find_markers(node)?.contains("wal"));
            Ok(())
        })
        .await?;
        client
            .write(json!({"deletes": ["ticket"], "timeout_ms": 30_000}))
            .await?;
        start_purge(node)
    };
    // The duplicate follows the delete in the log, and is appended before the first copy commits.
    let (_, _, purge) = tokio::try_join!(
        send_copy(0),
        send_copy(LOG_DELAY_MS - 500),
        delete_and_start_purge
    )?;
    let (is_success, output) = finish_purge(purge)?;
    assert!(is_success, "{output}");
    check_no_markers(&fixture)
}

/// Repeats `write`, with a marked row, through every node after a purge, a state transfer and a restart.
async fn check_duplicates_after_purge(mut write: Value) -> Result<()> {
    let mut fixture = Fixture::start(3).await?;
    let id_time = SystemTime::now().duration_since(UNIX_EPOCH)? + Duration::from_secs(60);
    // The client's clock is ahead, so the time in the id is after the purge.
    let id = uuid::Builder::from_unix_timestamp_millis(id_time.as_millis() as u64, &[7; 10]);
    write["request_id"] = json!(id.into_uuid().to_string());
    write["upserts"] = json!([{"id": "ticket", "vector": vec![COMPONENT_MARKER; DIMENSION]}]);
    let client = fixture.clients[0].clone();
    let first_response = client
        .call_until_success(Method::POST, "/write", write.clone())
        .await?;
    client.write(json!({"deletes": ["ticket"]})).await?;
    let (is_success, output) = run_purge(&fixture.cluster.nodes[0])?;
    assert!(is_success, "{output}");
    let mut keys = 0..;
    for event in ["purge", "state transfer", "restart"] {
        if event == "state transfer" {
            fixture.cluster.nodes[2].kill().await?;
            empty_directory(&fixture.cluster.nodes[2].description.data_dir)?;
            fixture.recover().await?;
        } else if event == "restart" {
            fixture.restart_cluster().await?;
        }
        for (client, key) in fixture.clients.iter().zip(&mut keys) {
            let response = client
                .call_until_success(Method::POST, "/write", write.clone())
                .await?;
            for field in ["commit_timestamp", "deleted_count"] {
                assert_eq!(response[field], first_response[field], "{field}");
            }
            // A new write applies, although its id is older than that of the purged write.
            let token = client.load_rows(key..key + 1).await?.token;
            assert_eq!(client.get_rows(key..key + 1, &token).await?.len(), 1);
        }
        check_no_markers(&fixture).context(event)?;
    }
    Ok(())
}

#[tokio::test]
async fn a_duplicate_after_a_purge_logs_no_rows() -> Result<()> {
    check_duplicates_after_purge(json!({})).await
}

#[tokio::test]
async fn a_duplicate_of_a_staged_write_after_a_purge_logs_no_rows() -> Result<()> {
    check_duplicates_after_purge(json!({"delete_filter": {"text": "absent"}})).await
}

#[tokio::test]
async fn a_staged_duplicate_through_a_node_without_the_first_result_logs_no_rows() -> Result<()> {
    let mut fixture = Fixture::start_with(&ClusterOptions::new(BINARY, 3)).await?;
    let (leader, follower) = fixture.find_roles().await?;
    let delay = json!({"log_delay_ms": 600_000});
    fixture.cluster.nodes[follower].inject_faults(delay).await?;
    let request_id = Uuid::now_v7().to_string();
    let send_write = async |node_index: usize, component: f32| {
        let write = json!({
            "request_id": request_id,
            "upserts": [{"id": "ticket", "vector": vec![component; DIMENSION]}],
            "delete_filter": {"text": "absent"},
        });
        let client = &fixture.clients[node_index];
        client
            .call_until_success(Method::POST, "/write", write)
            .await
    };
    // A purge would wait for the follower, so only the duplicate has the marker.
    let first_response = send_write(leader, 1.0).await?;
    let response = send_write(follower, COMPONENT_MARKER).await?;
    for field in ["commit_timestamp", "deleted_count"] {
        assert_eq!(response[field], first_response[field], "{field}");
    }
    check_no_markers(&fixture)
}

#[tokio::test]
async fn a_purge_succeeds_for_a_copy_that_was_built_on_a_full_disk() -> Result<()> {
    let mut fixture =
        Fixture::start_with(&ClusterOptions::new(BINARY, 1).with_shards(1, 1)).await?;
    delete_marked_rows(&mut fixture).await?;
    let cluster = &mut fixture.cluster;
    cluster.nodes[1]
        .inject_faults(json!({"is_disk_full": true}))
        .await?;
    cluster.start_resharding(json!({"shards": 2})).await?;
    cluster.wait_until_settled().await?;
    assert!(cluster.nodes[1].read_log().contains("only in memory"));
    fixture.recover().await?;
    let (is_success, output) = run_purge(&fixture.cluster.nodes[0])?;
    assert!(is_success, "{output}");
    check_no_markers(&fixture)
}

#[tokio::test]
async fn a_purge_succeeds_for_a_copy_that_is_removed_meanwhile() -> Result<()> {
    let mut fixture =
        Fixture::start_with(&ClusterOptions::new(BINARY, 1).with_shards(1, 1)).await?;
    delete_marked_rows(&mut fixture).await?;
    let cluster = &mut fixture.cluster;
    // Without a checkpoint, the purge of the first copy waits until its layout is retired.
    cluster.nodes[1]
        .inject_faults(json!({"is_disk_full": true}))
        .await?;
    let purge = start_purge(&cluster.nodes[0])?;
    wait_until_purged(&cluster.nodes[0]).await?;
    cluster.start_resharding(json!({"shards": 2})).await?;
    let (is_success, output) = finish_purge(purge)?;
    assert!(is_success, "{output}");
    check_no_markers(&fixture)
}

#[tokio::test]
async fn a_purge_succeeds_while_a_discarded_copy_awaits_its_rebuild() -> Result<()> {
    let mut fixture =
        Fixture::start_with(&ClusterOptions::new(BINARY, 1).with_shards(1, 3)).await?;
    delete_marked_rows(&mut fixture).await?;
    fixture.cluster.nodes[1]
        .inject_faults(json!({"memory_limit_bytes": 1}))
        .await?;
    // The third discard is followed by a delay of 8 s.
    wait_until("the third discard", async || {
        fixture.clients[0].load_rows(0..1).await?;
        let log = fixture.cluster.nodes[1].read_log();
        ensure!(log.matches("discarding a copy").count() >= 3);
        Ok(())
    })
    .await?;
    let (is_success, output) = run_purge(&fixture.cluster.nodes[0])?;
    assert!(is_success, "{output}");
    check_no_markers(&fixture)
}

#[tokio::test]
async fn a_purge_succeeds_on_an_index_node_before_the_first_layout() -> Result<()> {
    // One index node for three replicas gets no layout.
    let fixture = Fixture::start_with(&ClusterOptions::new(BINARY, 3)).await?;
    let mut node = fixture.cluster.start_spare_node(0)?;
    node.kill().await?;
    node.description.data_dir.set_file_name("i3");
    let NodeDescription {
        command, data_dir, ..
    } = &mut node.description;
    for index in 1..command.len() {
        match command[index - 1].as_str() {
            "--replica" => command[index - 1] = "--index-node".to_owned(),
            "--data-dir" => command[index] = data_dir.display().to_string(),
            _ => {}
        }
    }
    node.restart()?;
    let output = wait_until("a purge that includes the index node", async || {
        let (is_success, output) = run_purge(&fixture.cluster.nodes[0])?;
        ensure!(is_success && output.contains("i3: purged"), "{output}");
        Ok(output)
    })
    .await?;
    let status = node.endpoint.get_status().await?;
    assert!(
        status["shards"].as_array().is_none_or(Vec::is_empty),
        "{output}"
    );
    Ok(())
}
