//! Writes whose precondition stops holding between their node's check and their position in the log.

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use serde_json::json;
use tidegate_check::cluster::ClusterOptions;
use tidegate_check::faults::disk::empty_directory;
use tidegate_check::transport::Method;
use tidegate_check::wait::wait_until;
use tidegate_client::proto::{
    Condition, SetAliasRequest, TextAttributes, UpdateCollectionRequest, Upsert, WriteOperation,
    WriteRequest,
};
use tidegate_client::{Connection, ErrorCode};
use tidegate_core::command::restore::format_staging_name;
use tidegate_core::limits::{MAX_COLLECTIONS, MAX_IDS_PER_REQUEST};
use uuid::Uuid;

use crate::fixture::*;
use crate::repeats::{
    build_creation, build_restore, connect_to_node, create_options, write_until_final,
};

fn connect_to_nodes(fixture: &Fixture) -> Result<Vec<Connection>> {
    let indexes = 0..fixture.cluster.nodes.len();
    indexes
        .map(|index| connect_to_node(fixture, index))
        .collect()
}

/// Returns `request` with a timeout that outlasts a recovery.
fn extend_timeout<W: WriteOperation>(mut request: W) -> W {
    request.get_options_mut().timeout_ms = Some(REQUEST_TIMEOUT.as_millis() as u32);
    request
}

#[tokio::test]
async fn a_waiting_restore_does_not_commit_after_a_forced_recovery_has_lost_its_write() -> Result<()>
{
    let mut fixture = Fixture::start(3).await?;
    let (leader, follower) = fixture.find_roles().await?;
    let lagging = 3 - leader - follower;
    let staging_name = format_staging_name(Uuid::now_v7(), 0);
    let connection = connect_to_node(&fixture, leader)?;
    write_until_final(&connection, &build_creation(&staging_name)).await??;
    let kept = fixture.clients[leader].load_rows(0..1).await?;
    fixture.clients[lagging].get_rows(0..1, &kept.token).await?;
    fixture.cluster.nodes[lagging].terminate().await?;
    let lost = fixture.clients[leader].load_rows(1..2).await?;

    fixture.cluster.kill_nodes(&[leader, follower]).await?;
    empty_directory(&fixture.cluster.nodes[follower].description.data_dir)?;
    fixture.cluster.nodes[follower].restart()?;
    fixture.cluster.nodes[lagging].restart()?;
    let client = &fixture.clients[lagging];
    let missing_id = &fixture.cluster.nodes[leader].description.id;
    wait_until("the status to name the missing member", async || {
        let cause = &client.0.get_status().await?["recovery_cause"];
        ensure!(cause.as_str().is_some_and(|text| text.contains(missing_id)));
        Ok(())
    })
    .await?;

    let mut commit = extend_timeout(build_restore(&staging_name));
    commit.get_options_mut().token = lost.token;
    let connection = connect_to_node(&fixture, lagging)?;
    // A node without a leader refuses its queue after a while, so the commit is sent again.
    let send_commit = async {
        loop {
            match connection.call(commit.clone()).await {
                Err(error) if error.code == ErrorCode::Unavailable => {}
                result => return anyhow::Ok(result),
            }
        }
    };
    let (result, ()) = tokio::try_join!(send_commit, fixture.proceed_without(leader, lagging))?;
    let error = result.unwrap_err();
    assert_eq!(error.code, ErrorCode::InvalidToken, "{error}");
    // Without a token, the same commit finds its staging collection.
    write_until_final(&connection, &build_restore(&staging_name)).await??;
    Ok(())
}

#[tokio::test]
async fn concurrent_creations_stop_at_the_limit_of_collections() -> Result<()> {
    const FREE_COUNT: usize = 5;
    let fixture = Fixture::start_with(&ClusterOptions::new(BINARY, 3)).await?;
    let connections = &connect_to_nodes(&fixture)?;
    let create_collection = async |index: usize| {
        let creation = extend_timeout(build_creation(&index.to_string()));
        write_until_final(&connections[index % 3], &creation).await
    };
    // The fixture has one collection.
    stream::iter(1..MAX_COLLECTIONS - FREE_COUNT)
        .map(anyhow::Ok)
        .try_for_each_concurrent(64, async |index| {
            Ok(create_collection(index).await?.map(drop)?)
        })
        .await?;
    let indexes = MAX_COLLECTIONS..MAX_COLLECTIONS + 60;
    let results = try_join_all(indexes.map(create_collection)).await?;
    let errors = Vec::from_iter(results.iter().filter_map(|result| result.as_ref().err()));
    assert_eq!(results.len() - errors.len(), FREE_COUNT);
    for error in errors {
        assert_eq!(error.code, ErrorCode::InvalidArgument, "{error}");
    }
    Ok(())
}

#[tokio::test]
async fn one_of_the_updates_that_expect_the_same_text_attributes_applies() -> Result<()> {
    let fixture = Fixture::start(3).await?;
    let connections = &connect_to_nodes(&fixture)?;
    let mut names = Vec::new();
    for round in 0..5 {
        let updates = Vec::from_iter((0..12).map(|index| UpdateCollectionRequest {
            collection: "notes".to_owned(),
            text_attributes: Some(TextAttributes {
                names: [names.clone(), vec![format!("text-{round}-{index}")]].concat(),
            }),
            expected_text_attributes: Some(TextAttributes {
                names: names.clone(),
            }),
            options: create_options(),
        }));
        let writes = updates.iter().zip(connections.iter().cycle());
        let writes = writes.map(|(update, connection)| write_until_final(connection, update));
        let mut applied_count = 0;
        for (result, update) in try_join_all(writes).await?.iter().zip(&updates) {
            match result {
                Ok(_) => names = update.text_attributes.clone().unwrap().names,
                Err(error) => assert_eq!(error.code, ErrorCode::FailedPrecondition, "{error}"),
            }
            applied_count += usize::from(result.is_ok());
        }
        assert_eq!(applied_count, 1, "round {round}");
    }
    Ok(())
}

/// Returns a write like a batch of an import. With the most rows, it is staged.
fn build_batch(name: &str, row_count: usize, read_watermark: u64) -> WriteRequest {
    let ids = Vec::from_iter((0..row_count).map(|index| format!("{name}-{index}")));
    let create_upsert = |id: &String| Upsert {
        id: id.clone(),
        vector: vec![1.0; DIMENSION],
        attributes: json!({"name": id}).to_string(),
    };
    let require_absence = |id: &String| Condition {
        id: id.clone(),
        ..Condition::default()
    };
    extend_timeout(WriteRequest {
        collection: "notes".to_owned(),
        upserts: ids.iter().map(create_upsert).collect(),
        conditions: ids.iter().map(require_absence).collect(),
        read_watermark: Some(read_watermark),
        options: create_options(),
        ..WriteRequest::default()
    })
}

#[tokio::test]
async fn a_write_is_refused_only_if_a_delete_after_its_read_covers_one_of_its_rows() -> Result<()> {
    let fixture = Fixture::start(3).await?;
    let (leader, follower) = fixture.find_roles().await?;
    let (client, connection) = (
        &fixture.clients[leader],
        connect_to_node(&fixture, follower)?,
    );
    for (kind, row_count) in (0..4).flat_map(|kind| [(kind, 2), (kind, MAX_IDS_PER_REQUEST)]) {
        let name = format!("{kind}-{row_count}");
        let delete_row = async |id: String| {
            let delete = match kind {
                0 => json!({"deletes": [id]}),
                1 => json!({"delete_filter": {"name": id}}),
                2 => json!({"delete_if": {"ids": [id], "filter": {"name": id}}}),
                // Its filter makes this write a staged one.
                _ => json!({"deletes": [id], "delete_filter": {"name": "other"}}),
            };
            anyhow::Ok(client.write(delete).await?.timestamp)
        };
        let read_watermark = delete_row(format!("{name}-0")).await?;
        let renewed_watermark = delete_row(format!("{name}-1")).await?;
        let batch = build_batch(&name, row_count, read_watermark);
        for _ in 0..2 {
            let error = write_until_final(&connection, &batch).await?.unwrap_err();
            assert_eq!(error.code, ErrorCode::FailedPrecondition, "{name}: {error}");
        }
        delete_row("other".to_owned()).await?;
        // Its conditions show that the refused batch has inserted nothing.
        let batch = build_batch(&name, row_count, renewed_watermark);
        let timestamp = write_until_final(&connection, &batch).await??;
        delete_row(format!("{name}-1")).await?;
        assert_eq!(write_until_final(&connection, &batch).await??, timestamp);
    }
    Ok(())
}

#[tokio::test]
async fn a_write_is_refused_if_a_filter_has_removed_another_version_of_its_row() -> Result<()> {
    let fixture = Fixture::start(1).await?;
    let (client, connection) = (&fixture.clients[0], connect_to_node(&fixture, 0)?);
    let read_watermark = client.load_rows(0..1).await?.timestamp;
    let row = json!({"id": "a-0", "vector": vec![1; DIMENSION], "attributes": {"name": "newer"}});
    client.write(json!({"upserts": [row]})).await?;
    client
        .write(json!({"delete_filter": {"name": "newer"}}))
        .await?;
    let batch = build_batch("a", 1, read_watermark);
    let error = write_until_final(&connection, &batch).await?.unwrap_err();
    assert_eq!(error.code, ErrorCode::FailedPrecondition, "{error}");
    write_until_final(&connection, &build_batch("b", 1, read_watermark)).await??;
    Ok(())
}

#[tokio::test]
async fn a_change_of_an_alias_refuses_only_the_writes_that_name_it() -> Result<()> {
    let fixture = Fixture::start(1).await?;
    let connection = connect_to_node(&fixture, 0)?;
    let read_watermark = fixture.clients[0].load_rows(0..1).await?.timestamp;
    let alias = SetAliasRequest {
        name: "current".to_owned(),
        collection: "notes".to_owned(),
        options: create_options(),
    };
    write_until_final(&connection, &alias).await??;
    write_until_final(&connection, &build_batch("a", 1, read_watermark)).await??;
    let mut batch = build_batch("b", 1, read_watermark);
    batch.collection = alias.name;
    let error = write_until_final(&connection, &batch).await?.unwrap_err();
    assert_eq!(error.code, ErrorCode::FailedPrecondition, "{error}");
    Ok(())
}

#[tokio::test]
async fn a_delete_refuses_an_earlier_read_after_a_restart_or_a_new_collection() -> Result<()> {
    let mut fixture = Fixture::start(1).await?;
    for is_restart in [true, false] {
        let client = &fixture.clients[0];
        let read_watermark = client.load_rows(0..1).await?.timestamp;
        if is_restart {
            client.write(json!({"deletes": ["a-0"]})).await?;
            fixture.cluster.nodes[0].terminate().await?;
            fixture.recover().await?;
        } else {
            let request_id = Uuid::now_v7();
            let path = format!("?request_id={request_id}");
            (client.call_until_success(Method::DELETE, &path, json!(null))).await?;
            let settings = json!({"dimension": DIMENSION, "metric": "l2"});
            client.call_until_success(Method::PUT, "", settings).await?;
        }
        let (connection, batch) = (
            connect_to_node(&fixture, 0)?,
            build_batch("a", 1, read_watermark),
        );
        let error = write_until_final(&connection, &batch).await?.unwrap_err();
        assert_eq!(error.code, ErrorCode::FailedPrecondition, "{error}");
    }
    Ok(())
}
