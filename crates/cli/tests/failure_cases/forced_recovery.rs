//! What remains of the writes that a forced recovery loses.

use anyhow::{Result, ensure};
use serde_json::json;
use tidegate_check::cluster::ClusterOptions;
use tidegate_check::faults::disk::empty_directory;
use tidegate_check::transport::Method;
use tidegate_check::wait::wait_until;
use tidegate_client::{ClientOptions, Connection, ConnectionOptions, Route};
use tidegate_core::{ClusterVersion, ErrorCode, SessionToken};
use tidegate_proto::{ListCollectionsRequest, PullChangesRequest};

use crate::fixture::*;

struct LostWrite {
    commit: Commit,
    /// The last write that survives, of the rows before 20.
    kept: Commit,
    /// The index of the paused node that has the write.
    paused_index: usize,
    /// The index of a node of the new epoch.
    serving_index: usize,
}

/// Commits row 20 and loses it in a forced recovery.
async fn lose_write(fixture: &mut Fixture) -> Result<LostWrite> {
    let (leader, follower) = fixture.find_roles().await?;
    let lagging = 3 - leader - follower;
    let kept = fixture.clients[leader].load_rows(0..20).await?;
    fixture.clients[lagging].get_rows(0..1, &kept.token).await?;
    // A node can serve a committed write before it has written it, and SIGKILL would then lose that too.
    fixture.cluster.nodes[lagging].terminate().await?;
    let commit = fixture.clients[leader].load_rows(20..21).await?;
    fixture.clients[leader]
        .get_rows(20..21, &commit.token)
        .await?;

    fixture.cluster.nodes[leader].pause();
    fixture.cluster.nodes[follower].kill().await?;
    empty_directory(&fixture.cluster.nodes[follower].description.data_dir)?;
    fixture.cluster.nodes[follower].restart()?;
    fixture.cluster.nodes[lagging].restart()?;
    fixture.proceed_without(leader, lagging).await?;
    Ok(LostWrite {
        commit,
        kept,
        paused_index: leader,
        serving_index: lagging,
    })
}

#[tokio::test]
async fn a_node_whose_log_is_log_forked_answers_no_pull() -> Result<()> {
    let mut fixture =
        Fixture::start_with(&ClusterOptions::new(BINARY, 3).with_shards(2, 1)).await?;
    let settings = fixture.cluster.wait_until_settled().await?;
    let request = PullChangesRequest {
        layout: get_timestamp(&settings["active"], "layout"),
        max_cluster_version: ClusterVersion::CURRENT.to_number(),
        ..PullChangesRequest::default()
    };
    let pull_changes = async |fixture: &Fixture, index: usize| {
        let url = &fixture.cluster.nodes[index].description.url;
        let connection = Connection::new(url, &ConnectionOptions::default())?;
        connection.call(request).await
    };
    for index in 0..3 {
        wait_until("a pull", async || Ok(pull_changes(&fixture, index).await?)).await?;
    }

    let diverged = lose_write(&mut fixture).await?.paused_index;
    fixture.cluster.nodes[diverged].resume();
    wait_until("the node to stop as diverged", async || {
        let status = fixture.clients[diverged].0.get_status().await?;
        let cause = status["recovery_cause"].to_string();
        ensure!(cause.contains("move the directory away"), "{status}");
        Ok(())
    })
    .await?;
    let result = pull_changes(&fixture, diverged).await;
    assert_eq!(
        result.err().map(|error| error.code),
        Some(ErrorCode::NotReady)
    );
    Ok(())
}

#[tokio::test]
async fn a_merged_token_reports_a_lost_write() -> Result<()> {
    let mut fixture =
        Fixture::start_with(&ClusterOptions::new(BINARY, 3).with_shards(2, 1)).await?;
    fixture.cluster.wait_until_settled().await?;
    let lost = lose_write(&mut fixture).await?;
    let latest = fixture.clients[lost.serving_index].delete_rows([0]).await?;
    let merge_with_latest = |token: &str| -> Result<String> {
        let mut merged: SessionToken = token.parse()?;
        merged.merge(&latest.token.parse()?)?;
        Ok(merged.encode())
    };
    // The last node is an index node.
    for index in [lost.serving_index, fixture.clients.len() - 1] {
        let client = &fixture.clients[index];
        for (path, mut body) in [
            ("/search", build_search(1, 1)),
            ("/get", json!({"ids": format_ids([20])})),
            ("/write", json!({"deletes": format_ids([1])})),
        ] {
            body["token"] = merge_with_latest(&lost.kept.token)?.into();
            client
                .call_until_success(Method::POST, path, body.clone())
                .await?;
            for token in [
                lost.commit.token.clone(),
                merge_with_latest(&lost.commit.token)?,
            ] {
                body["token"] = token.into();
                let reply = client
                    .call_until_final(Method::POST, path, body.clone())
                    .await?;
                assert_eq!(reply.get_error_code(), Some("INVALID_TOKEN"), "{reply:?}");
            }
        }
    }

    let node = &fixture.cluster.nodes[lost.serving_index].description;
    let client = tidegate_client::Client::connect([&node.url], ClientOptions::default()).await?;
    let session = client
        .create_session()
        .with_route(Route::Only(node.id.as_str().into()));
    session.merge_token(&merge_with_latest(&lost.kept.token)?)?;
    session.read(ListCollectionsRequest::default()).await?;
    let token: SessionToken = session.get_token().parse()?;
    let kept: SessionToken = lost.kept.token.parse()?;
    assert_eq!(kept.iter_own_rows().len(), 16);
    assert!(token.iter_own_rows().eq(kept.iter_own_rows()));
    token.validate_positions(|term, _| {
        assert_ne!(term.identity, kept.get_identity());
        Ok(())
    })?;

    session.merge_token(&lost.commit.token)?;
    let result = session.read(ListCollectionsRequest::default()).await;
    assert_eq!(result.unwrap_err().code, ErrorCode::InvalidToken);
    Ok(())
}

/// Leaves the leader with uncommitted entries that are 100 s ahead of the clock, and stops it.
/// The other log nodes restart. Returns the indexes of the leader and of those nodes.
async fn stop_leader_with_later_entries(fixture: &mut Fixture) -> Result<[usize; 3]> {
    let (leader, follower) = fixture.find_roles().await?;
    let indexes = [leader, follower, 3 - leader - follower];
    for &index in indexes.iter().rev() {
        let faults = json!({"clock_offset_ms": 100_000, "log_delay_ms": 20_000});
        fixture.cluster.nodes[index].inject_faults(faults).await?;
    }
    for _ in 0..10 {
        let body = json!({"deletes": format_ids([99]), "timeout_ms": 100});
        fixture.clients[leader]
            .call(Method::POST, "/write", body)
            .await?;
    }
    fixture.cluster.kill_nodes(&indexes).await?;
    for &index in &indexes[1..] {
        fixture.cluster.nodes[index].restart()?;
    }
    Ok(indexes)
}

#[tokio::test]
async fn the_later_entries_of_a_stalled_leader_validate_no_lost_token() -> Result<()> {
    let mut fixture =
        Fixture::start_with(&ClusterOptions::new(BINARY, 3).with_shards(2, 1)).await?;
    fixture.cluster.wait_until_settled().await?;
    let kept = fixture.clients[0].load_rows(0..20).await?;
    let [deposed, emptied, missing] = stop_leader_with_later_entries(&mut fixture).await?;
    let index_nodes = 3..fixture.clients.len();
    let mut lost_tokens = Vec::new();
    for (index, key) in [emptied, missing]
        .into_iter()
        .chain(index_nodes.clone())
        .zip(20..)
    {
        let client = &fixture.clients[index];
        lost_tokens.push(json!(client.load_rows(key..key + 1).await?.token));
        // These send no token, so each shows the term that its own path learns.
        for (path, mut body) in [
            ("/get", json!({"ids": format_ids([key])})),
            ("/search", build_search(1, 1)),
            // The coordinator has now cached the collection, and asks only shards.
            ("/search", build_search(1, 1)),
            ("/search", json!({"id": "absent", "k": 1})),
        ] {
            body["consistency"] = "strong".into();
            let reply = client.call_until_final(Method::POST, path, body).await?;
            lost_tokens.push(json!(reply.get_token().expect("an answer has a token")));
        }
    }

    fixture.cluster.kill_nodes(&[emptied, missing]).await?;
    empty_directory(&fixture.cluster.nodes[emptied].description.data_dir)?;
    fixture.cluster.nodes[emptied].restart()?;
    fixture.cluster.nodes[deposed].restart()?;
    fixture.proceed_without(missing, deposed).await?;
    for index in [deposed, emptied].into_iter().chain(index_nodes) {
        let (client, mut body) = (&fixture.clients[index], build_search(1, 100));
        (body["token"], body["consistency"]) = (json!(kept.token), json!("strong"));
        let response = client
            .call_until_success(Method::POST, "/search", body.clone())
            .await?;
        assert_eq!(
            collect_keys(get_array(&response, "hits")),
            (0..20).collect()
        );
        for (token_index, token) in lost_tokens.iter().enumerate() {
            body["token"] = token.clone();
            let reply = client
                .call_until_final(Method::POST, "/search", body.clone())
                .await?;
            assert_eq!(
                reply.get_error_code(),
                Some("INVALID_TOKEN"),
                "token {token_index} on node {index}"
            );
        }
    }
    Ok(())
}
