//! `cluster up --shards`, `serve --index-node` and `shards`.

use std::fs;

use rustix::process::Signal;
use serde_json::{Value, json};
use tidegate_client::proto::{ReadOptions, SearchRequest};
use tidegate_client::{Connection, ConnectionOptions};

use crate::harness::*;

/// Asserts that `node` itself answers a search with `token`, and finds the row of [`save_note`].
async fn assert_node_finds_note(node: &Value, token: &str) {
    let url = node["url"].as_str().unwrap();
    wait_until(|| get_status(url)["is_ready"] == true);
    let request = SearchRequest {
        collection: "notes".to_owned(),
        vector: vec![1.0, 2.0],
        k: 1,
        options: Some(ReadOptions {
            token: token.to_owned(),
            timeout_ms: Some(60_000),
            ..ReadOptions::default()
        }),
        ..SearchRequest::default()
    };
    let connection = Connection::new(url, &ConnectionOptions::default()).unwrap();
    let response = connection.call(request).await.unwrap();
    assert_eq!(response.hits[0].id, "note");
}

#[tokio::test]
async fn sharded_cluster_restarts_nodes_and_changes_its_map() {
    let directory = tempfile::tempdir().unwrap();
    let port = find_free_ports(7);
    let create_up_command = |flags| {
        create_command(&format!(
            "cluster up --replicas 2 --base-port {port} {flags}"
        ))
    };
    let (mut process, nodes) =
        start_cluster(&mut create_up_command("--shards 2"), directory.path());
    let fields = ["id", "role", "replica", "zone"].map(|name| &nodes[5][name]);
    assert_eq!(json!(fields), json!(["i3", "index", 1, "b"]));
    let url = nodes[2]["url"].as_str().unwrap();
    let token = save_note(&connect(url, Default::default()).await).await;
    let run = |arguments: &str| expect_success(create_command(arguments).env("TIDEGATE_URL", url));
    let get_shards = || serde_json::from_str::<Value>(&run("shards status --json")).unwrap();
    assert_eq!(get_shards()["active"]["shard_count"], 2);

    let mut restart = kill_node(&nodes[5]);
    let stopped_url = nodes[5]["url"].as_str().unwrap();
    assert!(run(&format!("shards status --url {stopped_url},{url}")).contains("of 4 index nodes"));
    fs::remove_dir_all(nodes[5]["data_dir"].as_str().unwrap()).unwrap();
    let restarted = Process::spawn(&mut restart);
    for node in &nodes {
        assert_node_finds_note(node, &token).await;
    }

    let flags = format!(
        "--listen 127.0.0.1:{} --seeds http://127.0.0.1:{port}",
        port + 6
    );
    let command = format!("serve --data-dir i9 --index-node 9 --replica 1 --zone b {flags}");
    let joined = Process::spawn(create_command(&command).current_dir(&directory));
    wait_until(|| run("shards status").contains("5 of 5 index nodes are ready"));
    assert!(run("status").contains("i9"));
    run("shards set --shards 3 --placement hash --wait");
    assert_eq!(get_shards()["active"]["shard_count"], 3);
    run("shards remove-node i9 --wait");
    drop(joined);
    run("shards rebalance --wait");
    assert_node_finds_note(&nodes[3], &token).await;
    expect_failure(
        &mut create_command(&format!("shards set --shards 0 --url {url}")),
        "shards",
    );

    drop(restarted);
    assert!(process.stop(Signal::INT).success());
    assert_eq!(nodes.iter().find(|node| is_alive(node)), None);
    expect_failure(
        create_up_command("--shards 1")
            .arg("--data-dir")
            .arg(directory.path()),
        "--shards 2 --copies 1",
    );
    let _cluster = start_cluster(&mut create_up_command("--shards 2"), directory.path());
    assert_node_finds_note(&nodes[4], &token).await;
}
