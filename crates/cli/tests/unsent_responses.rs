//! The limit on unsent responses is that of a process, so this test's index node has its own.

use anyhow::{Result, ensure};
use tidegate_check::cluster::{ClusterOptions, LocalCluster};
use tidegate_check::wait::wait_until;
use tidegate_client::{Client, ClientOptions, ErrorCode, Metric};
use tidegate_log::Member;
use tidegate_node::{NodeConfig, NodeRole, ResponseCharge, StartingNode};
use tidegate_proto::{GetRequest, Operation, Upsert};

#[tokio::test]
async fn index_node_refuses_a_large_response_beyond_the_limit() -> Result<()> {
    const DIMENSION: u32 = 4096;
    let (log_directory, index_directory) = (tempfile::tempdir()?, tempfile::tempdir()?);
    let options = ClusterOptions::new(env!("CARGO_BIN_EXE_tidegate"), 1);
    let cluster = LocalCluster::start(&options, log_directory.path()).await?;
    let url = &cluster.nodes[0].description.url;
    let session = Client::new([url], ClientOptions::default())?.create_session();
    let ids = Vec::from_iter((0..8).map(|id: u32| id.to_string()));
    wait_until("the rows to be saved", async || {
        session
            .create_collection("notes", DIMENSION, Metric::L2)
            .await?;
        let upserts = ids.iter().map(|id| Upsert {
            id: id.clone(),
            vector: vec![1.0; DIMENSION as usize],
            ..Upsert::default()
        });
        Ok(session.upsert("notes", upserts.collect()).await?)
    })
    .await?;

    let listener = std::net::TcpListener::bind("127.0.0.1:0")?;
    let node = StartingNode::new(NodeConfig {
        role: NodeRole::Index {
            number: 0,
            has_fixed_replica: false,
        },
        data_directory: index_directory.path().to_owned(),
        member: Member {
            replica: 0,
            url: format!("http://{}", listener.local_addr()?),
            zone: "a".to_owned(),
        },
        seed_urls: vec![url.clone()],
        thread_count: 1,
        cluster_secret: None,
        log_retention_bytes: None,
        deleted_data_retention: NodeConfig::DEFAULT_DELETED_DATA_RETENTION,
        is_standby: false,
        member_timeout: NodeConfig::DEFAULT_MEMBER_TIMEOUT,
        forwarding: Default::default(),
        shard_api_key: None,
    })?
    .load_node()
    .await?;
    let request = GetRequest {
        collection: "notes".into(),
        ids: ids.clone(),
        options: None,
        ..Default::default()
    };
    let get_rows =
        async || GetRequest::unwrap_response(node.execute(request.clone().into_body()).await);
    let charge = ResponseCharge::record(1 << 30);
    wait_until("OVERLOADED", async || {
        let code = get_rows().await.err().map(|error| error.code);
        ensure!(code == Some(ErrorCode::Overloaded), "got {code:?}");
        Ok(())
    })
    .await?;
    drop(charge);
    let response = wait_until("the rows", async || Ok(get_rows().await?)).await?;
    assert_eq!(response.rows.len(), ids.len());
    Ok(())
}
