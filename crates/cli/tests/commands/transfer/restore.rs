//! A restore replaces collections atomically, whenever it is stopped.

use std::time::Duration;

use rustix::process::Signal;
use tidegate_client::proto::{ReadOptions, SearchRequest};
use tidegate_client::{Connection, Session};

use super::*;

const DIMENSION: usize = 8;
const ROW_COUNT: usize = 6000;
const HIT_COUNT: usize = 100;

/// Replaces the collection `notes` by one whose ids start with `generation`.
async fn write_generation(session: &Session, generation: &str) {
    session.delete_collection("notes").await.ok();
    session
        .create_collection("notes", DIMENSION as u32, Metric::L2)
        .await
        .unwrap();
    // The rows that a restore writes last are the nearest to the query.
    let create_row = |index| Upsert {
        id: format!("{generation}-{index}"),
        vector: vec![index as f32; DIMENSION],
        attributes: format!(r#"{{"text":"{index:0>2000}"}}"#),
    };
    let rows: Vec<_> = (0..ROW_COUNT).rev().map(create_row).collect();
    for rows in rows.chunks(500) {
        session.upsert("notes", rows.to_vec()).await.unwrap();
    }
}

/// Returns the generation that a search sees, after asserting that it sees all of it and no other.
async fn search_generation(connection: &Connection, token: &str, exact: bool) -> String {
    let request = SearchRequest {
        collection: "notes".to_owned(),
        vector: vec![0.0; DIMENSION],
        k: HIT_COUNT as u32,
        exact,
        include_attributes: Some(false),
        options: Some(ReadOptions {
            token: token.to_owned(),
            timeout_ms: Some(60_000),
            ..ReadOptions::default()
        }),
        ..SearchRequest::default()
    };
    let hits = connection.call(request).await.unwrap().hits;
    assert_eq!(hits.len(), HIT_COUNT);
    let (generation, _) = hits[0].id.split_once('-').unwrap();
    for (index, hit) in hits.iter().enumerate() {
        assert!(hit.id.starts_with(generation), "{hits:?}");
        assert!(
            !exact || hit.id == format!("{generation}-{index}"),
            "{hits:?}"
        );
    }
    generation.to_owned()
}

/// Returns the number of collections on a log node, staging collections included.
pub fn count_indexed_collections(url: &str) -> usize {
    let status = get_status(url);
    let indexes = status["indexes"].as_array().unwrap().iter();
    indexes
        .map(|index| index["collection"].as_str())
        .collect::<BTreeSet<_>>()
        .len()
}

/// Runs `restore` in short steps until its staging collection exists, then sends it `signal`.
fn interrupt_restore(restore: &mut Command, url: &str, signal: Signal) {
    let mut child = restore.spawn().unwrap();
    let pid = rustix::process::Pid::from_child(&child);
    let send_signal = |signal| rustix::process::kill_process(pid, signal).unwrap();
    wait_until(|| {
        send_signal(Signal::CONT);
        std::thread::sleep(Duration::from_millis(2));
        send_signal(Signal::STOP);
        count_indexed_collections(url) == 2
    });
    send_signal(signal);
    send_signal(Signal::CONT);
    assert!(!child.wait().unwrap().success());
}

async fn assert_restore_is_atomic(cluster_flags: &str) {
    let directory = tempfile::tempdir().unwrap();
    let port = find_free_ports(3);
    let mut up_command = create_command(&format!("cluster up --base-port {port} {cluster_flags}"));
    let (_process, nodes) = start_cluster(&mut up_command, directory.path());
    let urls: Vec<_> = nodes
        .iter()
        .map(|node| node["url"].as_str().unwrap())
        .collect();
    // The last node is a follower or an index node.
    let create_transfer = |arguments: &str| {
        let mut command = create_command(&format!("{arguments} --url {}", urls[2]));
        command.current_dir(directory.path());
        command
    };
    let session = connect(urls[0], Default::default()).await;
    write_generation(&session, "saved").await;
    expect_success(&mut create_transfer("backup all.backup"));
    write_generation(&session, "current").await;
    let token = session.get_token();
    let connections: Vec<_> = urls
        .iter()
        .map(|url| Connection::new(url, &Default::default()).unwrap())
        .collect();

    let mut restore = create_transfer("restore all.backup --replace");
    interrupt_restore(&mut restore, urls[0], Signal::TERM);
    wait_until(|| count_indexed_collections(urls[0]) == 1);
    interrupt_restore(&mut restore, urls[0], Signal::KILL);
    expect_success(&mut create_transfer("backup later.backup"));
    let listing = expect_success(&mut create_transfer("restore later.backup --dry-run"));
    assert_eq!(
        Vec::from_iter(listing.lines().skip(1)),
        [format!(
            "notes: {ROW_COUNT} rows, dimension {DIMENSION}, l2"
        )]
    );
    for connection in &connections {
        assert_eq!(search_generation(connection, &token, true).await, "current");
    }

    let restore = std::thread::spawn(move || expect_success(&mut restore));
    while !restore.is_finished() {
        for connection in &connections {
            search_generation(connection, &token, true).await;
            search_generation(connection, &token, false).await;
        }
    }
    restore.join().unwrap();
    let token = session
        .delete("notes", vec!["absent".to_owned()])
        .await
        .unwrap()
        .token;
    for connection in &connections {
        for exact in [true, false] {
            assert_eq!(search_generation(connection, &token, exact).await, "saved");
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn restore_is_atomic_on_replicas() {
    assert_restore_is_atomic("--replicas 3").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn restore_is_atomic_over_shards() {
    assert_restore_is_atomic("--replicas 1 --shards 2").await;
}

/// Release 0.1.0 wrote the backup, and could not restore it.
#[test]
fn attributes_that_only_the_first_release_stored_are_restored() {
    let directory = tempfile::tempdir().unwrap();
    let server = Server::start(directory.path());
    fs::write(
        directory.path().join("old.backup"),
        include_bytes!("reserved-keys-0.1.0.backup"),
    )
    .unwrap();
    server.run("restore old.backup");
    let expected = [
        ("top", r#"{"$serde_json::private::RawValue":1}"#),
        (
            "nested",
            r#"{"a":{"$serde_json::private::RawValue":1,"b":1}}"#,
        ),
        (
            "deep",
            &format!(r#"{{"a":{}{}}}"#, "[".repeat(200), "]".repeat(200)),
        ),
    ]
    .map(|(id, attributes)| {
        format!(r#"{{"id":"{id}","vector":[1.0,2.0],"attributes":{attributes}}}"#)
    });
    assert_eq!(server.export_lines("notes"), expected.into());
}
