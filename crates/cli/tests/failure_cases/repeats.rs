//! Writes that the receiving node's own state would refuse, although the log does not.

use anyhow::{Result, anyhow, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use serde_json::json;
use tidegate_check::cluster::ClusterOptions;
use tidegate_check::wait::wait_until;
use tidegate_client::proto::{
    CommitRestoreRequest, CreateCollectionRequest, DeleteCollectionRequest, RebuildIndexRequest,
    RestoredCollection, WriteOptions,
};
use tidegate_client::{Connection, ConnectionOptions, ErrorCode};
use tidegate_core::command::restore::format_staging_name;
use tidegate_core::limits::MAX_COLLECTIONS;
use uuid::Uuid;

use crate::fixture::*;

pub fn connect_to_node(fixture: &Fixture, index: usize) -> Result<Connection> {
    let url = &fixture.cluster.nodes[index].description.url;
    Ok(Connection::new(url, &ConnectionOptions::default())?)
}

pub fn create_options() -> Option<WriteOptions> {
    Some(WriteOptions {
        request_id: Uuid::now_v7().to_string(),
        timeout_ms: Some(1000),
        ..WriteOptions::default()
    })
}

pub fn build_creation(collection: &str) -> CreateCollectionRequest {
    CreateCollectionRequest {
        tenant_attribute: String::new(),
        vector_type: String::new(),
        text_attributes: Vec::new(),
        collection: collection.to_owned(),
        dimension: 2,
        metric: "l2".to_owned(),
        options: create_options(),
    }
}

fn build_deletion(collection: &str) -> DeleteCollectionRequest {
    DeleteCollectionRequest {
        collection: collection.to_owned(),
        options: create_options(),
    }
}

pub fn build_restore(staging_name: &str) -> CommitRestoreRequest {
    CommitRestoreRequest {
        collections: vec![RestoredCollection {
            aliases: Vec::new(),
            staging_name: staging_name.to_owned(),
            name: "restored".to_owned(),
            row_count: 0,
        }],
        replace: true,
        options: create_options(),
    }
}

/// Repeats `request` while its failure is transient. Returns its commit timestamp or its refusal.
pub async fn write_until_final(
    connection: &Connection,
    request: &(impl tidegate_client::proto::WriteOperation + Clone),
) -> Result<tidegate_core::Result<u64>> {
    wait_until("a final result", async || {
        match connection.call(request.clone()).await {
            Err(error) if error.code.is_retryable() => Err(anyhow!(error)),
            result => Ok(result.map(|response| response.commit_timestamp)),
        }
    })
    .await
}

#[tokio::test]
async fn a_repeat_of_each_command_gets_its_first_result_under_overload() -> Result<()> {
    let mut fixture = Fixture::start_with(&ClusterOptions::new(BINARY, 3)).await?;
    let node = &connect_to_node(&fixture, 0)?;
    let staging_name = format_staging_name(Uuid::now_v7(), 0);
    let creation = build_creation(&staging_name);
    let [restore, refused_restore] = [(); 2].map(|()| build_restore(&staging_name));
    let rebuild = RebuildIndexRequest {
        collection: "restored".to_owned(),
        options: create_options(),
        ..RebuildIndexRequest::default()
    };
    let deletion = build_deletion("restored");
    let send_commands = async || {
        anyhow::Ok([
            write_until_final(node, &creation).await??,
            write_until_final(node, &restore).await??,
            write_until_final(node, &rebuild).await??,
            write_until_final(node, &deletion).await??,
        ])
    };
    let timestamps = send_commands().await?;
    let refusal = write_until_final(node, &refused_restore)
        .await?
        .unwrap_err();

    // Node 0 has no backlog that names a collection, so it delays every command.
    for peer in &mut fixture.cluster.nodes[1..] {
        peer.inject_faults(json!({"index_delay_ms": u32::MAX}))
            .await?;
    }
    fixture.clients[0].load_rows(0..1000).await?;
    wait_until("the refusal of a new command", async || {
        let error = node.call(build_restore(&staging_name)).await.unwrap_err();
        ensure!(error.code == ErrorCode::Overloaded, "{error}");
        Ok(())
    })
    .await?;

    assert_eq!(send_commands().await?, timestamps);
    // While the peers' reports are late, node 0 sees no overload, and logs the whole repeat.
    wait_until("a repeat under overload", async || {
        let repeat = write_until_final(node, &refused_restore)
            .await?
            .unwrap_err();
        assert_eq!(repeat.code, refusal.code);
        ensure!(repeat.message != refusal.message, "{repeat}");
        assert!(repeat.message.contains("the first result"), "{repeat}");
        Ok(())
    })
    .await
}

#[tokio::test]
async fn the_collection_limit_respects_acknowledged_deletions_and_first_results() -> Result<()> {
    let mut fixture = Fixture::start_with(&ClusterOptions::new(BINARY, 3)).await?;
    let (leader_index, follower_index) = fixture.find_roles().await?;
    let leader = &connect_to_node(&fixture, leader_index)?;
    let follower = &connect_to_node(&fixture, follower_index)?;
    stream::iter(2..MAX_COLLECTIONS)
        .map(anyhow::Ok)
        .try_for_each_concurrent(32, async |index| {
            write_until_final(leader, &build_creation(&index.to_string())).await??;
            Ok(())
        })
        .await?;
    let (applied, refused) = (build_creation("applied"), build_creation("refused"));
    let timestamp = write_until_final(leader, &applied).await??;
    let wait_for_follower = async |fixture: &Fixture| {
        let token = fixture.clients[leader_index].load_rows(0..1).await?.token;
        fixture.clients[follower_index].get_rows(0..1, &token).await
    };
    wait_for_follower(&fixture).await?;
    let refusal = write_until_final(follower, &refused).await?.unwrap_err();
    assert_eq!(refusal.code, ErrorCode::InvalidArgument);

    let faults = json!({"log_delay_ms": 500});
    fixture.cluster.nodes[follower_index]
        .inject_faults(faults)
        .await?;
    write_until_final(leader, &build_deletion("applied")).await??;
    write_until_final(follower, &build_creation("replacement")).await??;
    fixture.cluster.nodes[follower_index].clear_faults().await?;

    wait_for_follower(&fixture).await?;
    assert_eq!(write_until_final(follower, &applied).await??, timestamp);

    write_until_final(leader, &build_deletion("replacement")).await??;
    let repeat = write_until_final(leader, &refused).await?.unwrap_err();
    assert_eq!(repeat.code, ErrorCode::InvalidArgument);

    // The follower applies neither creation, so its own count stays below the limit.
    wait_for_follower(&fixture).await?;
    let faults = json!({"log_delay_ms": 60_000});
    fixture.cluster.nodes[follower_index]
        .inject_faults(faults)
        .await?;
    write_until_final(follower, &build_creation("last")).await??;
    let error = follower.call(build_creation("excess")).await.unwrap_err();
    assert_eq!(error.code, ErrorCode::Unavailable);
    Ok(())
}
