//! Restarts lose nothing, need no help, and leave the replicas identical.

use std::cell::RefCell;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::{Either, select};
use serde_json::json;
use tidegate_check::cluster::ClusterOptions;
use tidegate_check::faults::disk::list_files;
use tidegate_check::transport::Method;
use tidegate_check::wait::wait_until;
use uuid::Uuid;

use crate::fixture::*;

/// The number of rows written, and the commit of the last write.
type WriteProgress = RefCell<(u64, Option<Commit>)>;

/// Inserts consecutive rows through `client` until `disturb` has finished.
async fn insert_rows_during(
    client: &Client,
    rows_per_write: u64,
    disturb: impl AsyncFnOnce(&WriteProgress) -> Result<()>,
) -> Result<(u64, Commit)> {
    let progress = WriteProgress::default();
    let insert_rows = async {
        loop {
            let first = progress.borrow().0;
            let commit = client.load_rows(first..first + rows_per_write).await?;
            progress.replace((first + rows_per_write, Some(commit)));
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    let (Either::Left((result, _)) | Either::Right((result, _))) =
        select(Box::pin(insert_rows), Box::pin(disturb(&progress))).await;
    result?;
    let (row_count, commit) = progress.take();
    Ok((row_count, commit.context("no write was acknowledged")?))
}

async fn wait_for_more_rows(progress: &WriteProgress, count: u64) -> Result<()> {
    let expected = progress.borrow().0 + count;
    wait_until("more acknowledged rows", async || {
        (progress.borrow().0 >= expected)
            .then_some(())
            .context("too few")
    })
    .await
}

#[tokio::test]
async fn forced_stops_during_writes_and_checkpoints_lose_nothing() -> Result<()> {
    // One replica, so that no peer can repair what recovery loses. With the fixture's log
    // retention, a checkpoint starts every few thousand rows.
    let mut fixture = Fixture::start(1).await?;
    let client = fixture.clients[0].clone();
    let (row_count, commit) = insert_rows_during(&client, 500, async |progress| {
        for round in 1..=8 {
            wait_for_more_rows(progress, 500 * round).await?;
            fixture.restart_cluster().await?;
        }
        Ok(())
    })
    .await?;
    let rows = client.get_rows(0..row_count, &commit.token).await?;
    assert_eq!(collect_keys(&rows), (0..row_count).collect());
    for first in (0..row_count).step_by(1000) {
        let last = row_count.min(first + 1000);
        let mut search = build_search(first, 1000);
        search["exact"] = true.into();
        search["filter"] = json!({"version": {"$gte": first, "$lt": last}});
        let response = client
            .read_locally("/search", search, &commit.token)
            .await?;
        assert_eq!(
            collect_keys(get_array(&response, "hits")),
            (first..last).collect()
        );
    }
    Ok(())
}

#[tokio::test]
async fn replicas_catch_up_unaided_and_hold_identical_rows() -> Result<()> {
    let mut fixture = Fixture::start(3).await?;
    let client = fixture.clients[0].clone();
    let (row_count, commit) = insert_rows_during(&client, 10, async |progress| {
        for index in 0..3 {
            fixture.cluster.nodes[index].kill().await?;
            if index != 0 {
                wait_for_more_rows(progress, 200).await?;
            }
            fixture.recover().await?;
        }
        Ok(())
    })
    .await?;
    let expected = client.get_rows(0..row_count, &commit.token).await?;
    assert_eq!(expected.len() as u64, row_count);
    for client in &fixture.clients[1..] {
        assert!(client.get_rows(0..row_count, &commit.token).await? == expected);
    }
    Ok(())
}

#[tokio::test]
async fn last_token_works_after_an_idle_cluster_restarts() -> Result<()> {
    let mut fixture = Fixture::start(3).await?;
    let commit = fixture.clients[0].load_rows(0..20).await?;
    // The token of a later read covers tick entries as well as the write.
    let response = fixture.clients[1]
        .read_locally("/search", build_search(7, 1), &commit.token)
        .await?;
    let token = response["token"]
        .as_str()
        .context("the read returned no token")?;
    fixture.restart_cluster().await?;
    for client in &fixture.clients {
        assert_eq!(
            list_hit_keys(
                &client
                    .read_locally("/search", build_search(7, 1), token)
                    .await?
            ),
            [7]
        );
    }
    Ok(())
}

#[tokio::test]
async fn retry_of_a_timed_out_write_does_not_undo_a_later_delete() -> Result<()> {
    let mut fixture = Fixture::start(3).await?;
    let (leader, _) = fixture.find_roles().await?;
    let client = fixture.clients[leader].clone();
    client.load_rows(1..20).await?;
    let mut write = build_upserts([(0, 0)]);
    write["request_id"] = Uuid::now_v7().to_string().into();

    fixture.cluster.nodes[leader]
        .inject_faults(json!({"peer_delay_ms": 100}))
        .await?;
    let mut first_copy = write.clone();
    first_copy["timeout_ms"] = 50.into();
    let reply = client.call(Method::POST, "/write", first_copy).await?;
    fixture.cluster.heal().await?;
    let first = client
        .write(write.clone())
        .await
        .with_context(|| format!("after {reply:?}"))?;
    client.delete_rows([0]).await?;

    // The record of the request must survive checkpoints, truncation of the log and restarts.
    client.load_rows(100..8000).await?;
    fixture.restart_cluster().await?;
    for client in &fixture.clients {
        assert_eq!(
            client.write(write.clone()).await?.timestamp,
            first.timestamp
        );
        let latest = client.delete_rows([1]).await?;
        client.assert_absent(0..1, &latest.token).await?;
    }
    Ok(())
}

async fn check_restart_loads_saved_index(row_count: u64) -> Result<()> {
    const BACKLOG_ROW_COUNT: u64 = 100;
    let mut fixture = Fixture::start_with(&ClusterOptions::new(BINARY, 3)).await?;
    let (leader, follower) = fixture.find_roles().await?;
    let loaded = fixture.clients[leader].load_rows(0..row_count).await?;
    fixture.clients[follower]
        .read_locally("/search", build_search(0, 1), &loaded.token)
        .await?;
    fixture.cluster.nodes[follower].terminate().await?;
    let backlog = fixture.clients[leader]
        .load_rows(row_count..row_count + BACKLOG_ROW_COUNT)
        .await?;

    fixture.recover().await?;
    for key in [0, row_count / 2, row_count] {
        let response =
            fixture.clients[follower].read_locally("/search", build_search(key, 1), &backlog.token);
        assert_eq!(list_hit_keys(&response.await?), [key]);
    }
    let inserted_row_count = fixture.clients[follower]
        .get_metric("tidegate_index_inserted_rows_total")
        .await?;
    // The rows that were in the tail at shutdown may be inserted again.
    assert!(
        inserted_row_count < 10_000.0,
        "{inserted_row_count} of {row_count} rows were reinserted"
    );
    Ok(())
}

#[tokio::test]
async fn restart_with_50_000_rows_loads_the_saved_index() -> Result<()> {
    check_restart_loads_saved_index(50_000).await
}

#[tokio::test]
#[ignore = "loads 500,000 rows into three replicas, which takes a minute on two cores"]
async fn restart_with_500_000_rows_loads_the_saved_index() -> Result<()> {
    check_restart_loads_saved_index(500_000).await
}

#[tokio::test]
async fn the_last_replica_does_not_set_its_damaged_rows_aside() -> Result<()> {
    let mut fixture = Fixture::start(2).await?;
    let (survivor, removed) = fixture.find_roles().await?;
    fixture.cluster.remove_member(removed).await?;
    fixture.clients[survivor].load_rows(0..10).await?;
    let node = &mut fixture.cluster.nodes[survivor];
    node.terminate().await?;
    let row_files = list_files(&node.description.data_dir.join("rows"))?;
    row_files
        .iter()
        .try_for_each(|path| std::fs::write(path, "damaged"))?;
    node.restart()?;
    let error = wait_until("the node to refuse to start", async || {
        assert!(row_files.iter().all(|path| path.exists()));
        node.check_process().err().context("the node runs")
    })
    .await?;
    assert!(error.to_string().contains("corrupt"), "{error}");
    Ok(())
}

/// A named pipe in place of a row file blocks the load.
#[tokio::test]
async fn a_loading_node_forwards_reads_and_writes_that_have_a_request_id() -> Result<()> {
    let mut fixture = Fixture::start(3).await?;
    let (client, node) = (&fixture.clients[0], &mut fixture.cluster.nodes[0]);
    let token = client.load_rows(0..10).await?.token;
    client.get_rows(0..10, &token).await?;
    let directory = node.description.data_dir.clone();
    wait_until("the saved cluster id", async || {
        Ok(std::fs::metadata(directory.join("cluster-id"))?)
    })
    .await?;
    node.terminate().await?;
    let mut paths = list_files(&directory)?;
    paths.retain(|path| path.extension() == Some("rows".as_ref()));
    std::fs::remove_file(&paths[0])?;
    assert!(
        std::process::Command::new("mkfifo")
            .arg(&paths[0])
            .status()?
            .success()
    );
    node.restart()?;

    let token = client.load_rows(10..20).await?.token;
    let mut search = build_search(0, 100);
    search["token"] = token.into();
    let answer = client
        .call_until_success(Method::POST, "/search", search.clone())
        .await?;
    assert_eq!(list_hit_keys(&answer).len(), 20);
    let options = tidegate_client::ConnectionOptions::default();
    let channel = tidegate_client::open_channel(&node.description.url, &options)?;
    wait_until("a forwarded gRPC read", async || {
        let mut grpc_client = tidegate_proto::tidegate_client::TidegateClient::new(channel.clone());
        Ok(grpc_client
            .list_collections(tidegate_proto::ListCollectionsRequest::default())
            .await?)
    })
    .await?;
    search["on_lag"] = "wait".into();
    let mut write_without_id = build_upserts([(0, 1)]);
    write_without_id["at_least_once"] = true.into();
    for (suffix, body, expected) in [
        ("/search", search, "NOT_READY"),
        ("/write", write_without_id, "UNAVAILABLE"),
    ] {
        let reply = client.call(Method::POST, suffix, body).await?;
        assert_eq!(reply.get_error_code(), Some(expected));
    }
    Ok(())
}
