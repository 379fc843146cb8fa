//! Nodes that are low on memory or disk space.

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use tidegate_check::cluster::ClusterOptions;
use tidegate_check::rows::Key;
use tidegate_check::transport::{Method, Reply};
use tidegate_check::wait::wait_until;
use tidegate_core::limits::DEFAULT_WRITE_TIMEOUT_MS;

use crate::fixture::*;

/// Returns each resource's name in errors, and a fault that exhausts it.
fn list_faults() -> [(&'static str, Value); 2] {
    [
        ("memory", json!({"memory_limit_bytes": 1})),
        ("disk space", json!({"available_disk_bytes": 0})),
    ]
}

async fn wait_for_refusal(client: &Client, resource: &str) -> Result<()> {
    wait_until("a refusal that names the resource", async || {
        let reply = client
            .call(Method::POST, "/write", build_upserts([(0, 0)]))
            .await?;
        let is_named = format!("{reply:?}").contains(&format!("is low on {resource}"));
        ensure!(
            reply.get_error_code() == Some("OVERLOADED") && is_named,
            "{reply:?}"
        );
        Ok(())
    })
    .await
}

#[tokio::test]
async fn a_majority_without_space_accepts_only_reads_and_deletes() -> Result<()> {
    let mut fixture = Fixture::start(3).await?;
    for (resource, fault) in list_faults() {
        let token = fixture.clients[0].load_rows(0..100).await?.token;
        for client in &fixture.clients {
            client.get_rows(0..1, &token).await?;
        }
        for node in &mut fixture.cluster.nodes[1..] {
            node.inject_faults(fault.clone()).await?;
        }
        for (key, client) in (1..).zip(&fixture.clients) {
            wait_for_refusal(client, resource).await?;
            let token = client.delete_rows([key]).await?.token;
            fixture.clients[0]
                .assert_absent(key..key + 1, &token)
                .await?;
        }
        fixture.recover().await?;
    }
    fixture.clients[0].load_rows(0..100).await.map(drop)
}

#[tokio::test]
async fn a_leader_without_space_takes_no_more_rows_and_stops_no_write() -> Result<()> {
    for (_, fault) in list_faults() {
        let mut fixture = Fixture::start(3).await?;
        let (small, other) = fixture.find_roles().await?;
        fixture.cluster.nodes[small].inject_faults(fault).await?;
        wait_until("another leader", async || {
            ensure!(fixture.cluster.wait_for_leader().await? != small);
            Ok(())
        })
        .await?;
        let token = fixture.clients[small].load_rows(0..100).await?.token;
        assert_eq!(
            fixture.clients[other].get_rows(0..100, &token).await?.len(),
            100
        );
        let body = json!({"ids": format_ids([0]), "token": token, "on_lag": "wait"});
        let reply = fixture.clients[small]
            .call(Method::POST, "/get", body)
            .await?;
        assert_eq!(reply.get_error_code(), Some("NOT_READY"));

        fixture.recover().await?;
        assert_eq!(
            fixture.clients[small].get_rows(0..100, &token).await?.len(),
            100
        );
    }
    Ok(())
}

async fn count_hits(client: &Client, token: &str) -> Result<usize> {
    let answer = client
        .read_locally("/search", build_search(0, 1000), token)
        .await?;
    Ok(get_array(&answer, "hits").len())
}

#[tokio::test]
async fn an_index_node_without_memory_takes_deletes_but_no_rows_and_stops_no_write() -> Result<()> {
    let mut fixture =
        Fixture::start_with(&ClusterOptions::new(BINARY, 3).with_shards(1, 1)).await?;
    let [writer, small] = [0, 3].map(|index| fixture.clients[index].clone());
    writer.load_rows(0..100).await?;
    for client in &fixture.clients[3..] {
        client.wait_for_hosted_rows(100).await?;
    }
    for node in &mut fixture.cluster.nodes[3..] {
        node.inject_faults(json!({"memory_limit_bytes": 1})).await?;
    }
    wait_until("the space alarm", async || {
        ensure!(writer.get_metric("tidegate_space_alarm").await? > 0.0);
        Ok(())
    })
    .await?;
    let token = writer.delete_rows(0..10).await?.token;
    assert_eq!(count_hits(&small, &token).await?, 90);
    small.wait_for_hosted_rows(90).await?;
    wait_for_refusal(&writer, "memory").await?;

    for node in &mut fixture.cluster.nodes[4..] {
        node.clear_faults().await?;
    }
    let token = writer.load_rows(0..200).await?.token;
    small.wait_for_hosted_rows(0).await?;
    assert_eq!(count_hits(&writer, &token).await?, 200);
    fixture.recover().await?;
    small.wait_for_hosted_rows(200).await
}

#[tokio::test]
async fn an_index_node_with_a_full_disk_keeps_serving() -> Result<()> {
    let mut fixture =
        Fixture::start_with(&ClusterOptions::new(BINARY, 1).with_shards(1, 1)).await?;
    fixture.cluster.nodes[1]
        .inject_faults(json!({"available_disk_bytes": 0}))
        .await?;
    fixture.clients[0].load_rows(0..100).await?;
    fixture
        .cluster
        .start_resharding(json!({"shards": 2}))
        .await?;
    fixture.cluster.wait_until_settled().await?;
    let token = fixture.clients[0].load_rows(100..200).await?.token;
    assert_eq!(count_hits(&fixture.clients[1], &token).await?, 200);
    Ok(())
}

/// An update needs five times the size of its rows. For this many of 60 KB, that is 92% of the
/// rlimit, which is more than even an idle node leaves free.
#[cfg(target_os = "linux")]
const OVERSIZED_UPDATE_ROW_COUNT: Key = 3500;

#[cfg(target_os = "linux")]
async fn start_under_rlimit() -> Result<Fixture> {
    start_cluster_under_rlimit(ClusterOptions::new(BINARY, 1)).await
}

#[cfg(target_os = "linux")]
async fn start_cluster_under_rlimit(mut options: ClusterOptions) -> Result<Fixture> {
    options.arguments.push("--threads=2".to_owned());
    let mut fixture = Fixture::start_with(&options).await?;
    // Just above the size of the allocator's default arena.
    let prefix = ["sh", "-c", r#"ulimit -d 1120000 && exec "$@""#, "sh"];
    for node in &mut fixture.cluster.nodes {
        node.description
            .command
            .splice(..0, prefix.map(str::to_owned));
    }
    fixture.restart_cluster().await?;
    Ok(fixture)
}

/// Upserts rows with `attributes` no faster than they are indexed.
async fn load_wide_rows(client: &Client, row_count: Key, attributes: Value) -> Result<()> {
    for first_key in (0..row_count).step_by(100) {
        let mut body = build_upserts((first_key..first_key + 100).map(|key| (key, key)));
        for upsert in body["upserts"].as_array_mut().into_iter().flatten() {
            upsert["attributes"] = attributes.clone();
        }
        client.write(body).await?;
        wait_until_indexed(client).await?;
    }
    Ok(())
}

async fn wait_until_indexed(client: &Client) -> Result<()> {
    wait_until("an attribute index without a backlog", async || {
        let (_, metrics) = client.0.get_text("/metrics").await?;
        ensure!(metrics.lines().any(|line| {
            line.starts_with("tidegate_index_backlog_rows")
                && line.contains("attributes")
                && line.rsplit(' ').next().unwrap().parse() == Ok(0.0)
        }));
        Ok(())
    })
    .await
}

/// Returns the CPU time of the live threads that apply the log in the process `pid`.
#[cfg(target_os = "linux")]
fn read_apply_cpu_time_ms(pid: i32) -> Result<u32> {
    const CLOCK_TICK_MS: u32 = 10;
    let threads = std::fs::read_dir(format!("/proc/{pid}/task"))?.flatten();
    let mut tick_count = 0;
    // A thread can exit after it was listed.
    for stat in threads.flat_map(|thread| std::fs::read_to_string(thread.path().join("stat"))) {
        if let Some((_, fields)) = stat.split_once("(log-apply) ") {
            // These fields are `utime` and `stime`.
            for field in fields.split(' ').skip(11).take(2) {
                tick_count += field.parse::<u32>()?;
            }
        }
    }
    Ok(tick_count * CLOCK_TICK_MS)
}

fn build_updates(row_count: Key) -> Value {
    let build_update = |key| json!({"id": format_ids([key])[0], "attributes": {"is_closed": true}});
    json!({"updates": Value::from_iter((0..row_count).map(build_update))})
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_small_update_of_more_stored_bytes_than_fit_is_refused() -> Result<()> {
    let fixture = start_under_rlimit().await?;
    let client = &fixture.clients[0];
    load_wide_rows(
        client,
        OVERSIZED_UPDATE_ROW_COUNT,
        json!({"text": "x".repeat(60_000)}),
    )
    .await?;
    let reply = client
        .call(
            Method::POST,
            "/write",
            build_updates(OVERSIZED_UPDATE_ROW_COUNT),
        )
        .await?;
    assert!(format!("{reply:?}").contains("send fewer"), "{reply:?}");
    client.write(build_updates(100)).await.map(drop)
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn an_update_of_rows_with_many_values_fits_under_an_rlimit() -> Result<()> {
    const ROW_COUNT: Key = 900;
    let mut fixture = start_under_rlimit().await?;
    let client = &fixture.clients[0];
    let attributes = Value::from_iter((0..365).map(|day| (format!("d{day}"), vec![day % 10; 64])));
    load_wide_rows(client, ROW_COUNT, attributes).await?;
    // Its preparation waits for about 100 flushes in sequence, so the test limits CPU time instead.
    let mut update = build_updates(ROW_COUNT);
    update["timeout_ms"] = (REQUEST_TIMEOUT.as_millis() as u64).into();
    let token = client.write(update).await?.token;
    let pid = fixture.cluster.nodes[0].get_live_pid();
    let cpu_time_ms = read_apply_cpu_time_ms(pid.context("the node has exited")?.as_raw())?;
    println!("applying the writes took {cpu_time_ms} ms of CPU time");
    assert!((1..DEFAULT_WRITE_TIMEOUT_MS).contains(&cpu_time_ms));
    wait_until_indexed(client).await?;
    let mut body = build_search(0, 1000);
    body["filter"] = json!({"is_closed": true, "d7": 7});
    body["include_attributes"] = false.into();
    let answer = client.read_locally("/search", body, &token).await?;
    assert_eq!(get_array(&answer, "hits").len(), ROW_COUNT as usize);
    Ok(())
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn the_buffers_of_large_requests_count_toward_an_rlimit_only_while_in_use() -> Result<()> {
    let fixture = start_under_rlimit().await?;
    let client = &fixture.clients[0];
    client.load_rows(0..1).await?;
    let idle_ratio = client.get_metric("tidegate_memory_used_ratio").await?;
    // The id is too long, so the write stores nothing.
    let body = json!({"deletes": ["x".repeat(30 << 20)]});
    let send_write = || client.call(Method::POST, "/write", body.clone());
    tokio::try_join!(send_write(), send_write(), send_write(), send_write())?;
    tokio::time::sleep(std::time::Duration::from_millis(300)).await;
    wait_until("the address space to be released", async || {
        let ratio = client.get_metric("tidegate_memory_used_ratio").await?;
        ensure!(ratio < idle_ratio + 0.12, "{ratio}; idle: {idle_ratio}");
        Ok(())
    })
    .await
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_node_that_is_filled_under_an_rlimit_restarts_and_recovers_by_a_delete() -> Result<()> {
    let mut fixture = start_under_rlimit().await?;
    let client = fixture.clients[0].clone();
    // A string of over 256 bytes would leave the memory at the next checkpoint.
    let attributes = Value::from_iter((0..32).map(|index| (format!("t{index}"), "x".repeat(250))));
    let mut row_count: Key = 0;
    loop {
        let mut body = build_upserts((row_count..row_count + 100).map(|key| (key, key)));
        for upsert in body["upserts"].as_array_mut().into_iter().flatten() {
            upsert["attributes"] = attributes.clone();
        }
        match client.call(Method::POST, "/write", body).await? {
            Reply::Success(_) => row_count += 100,
            Reply::Error(error) if error.to_string().contains("RLIMIT_DATA") => break,
            Reply::Error(_) => {}
        }
    }
    assert!(row_count >= 10_000, "only {row_count} rows were accepted");

    fixture.restart_cluster().await?;
    let token = client.delete_rows([0]).await?.token;
    assert_eq!(
        client
            .get_rows(row_count - 100..row_count, &token)
            .await?
            .len(),
        100
    );
    let full_ratio = client.get_metric("tidegate_memory_used_ratio").await?;
    for keys in Vec::from_iter(0..row_count).chunks(5000) {
        client.delete_rows(keys.iter().copied()).await?;
    }
    wait_until("the memory to be released", async || {
        let ratio = client.get_metric("tidegate_memory_used_ratio").await?;
        ensure!(
            ratio < full_ratio - 0.1,
            "{ratio} of the limit is used, and {full_ratio} was"
        );
        Ok(())
    })
    .await?;
    client.load_rows(0..1000).await.map(drop)
}

#[tokio::test]
async fn a_large_update_needs_memory_on_a_majority_whichever_node_receives_it() -> Result<()> {
    const ROW_COUNT: Key = 100;
    let mut fixture = Fixture::start(3).await?;
    let (leader, follower) = fixture.find_roles().await?;
    let attributes = json!({"text": "x".repeat(60_000)});
    load_wide_rows(&fixture.clients[follower], ROW_COUNT, attributes).await?;
    for (index, is_accepted) in [(follower, true), (leader, false)] {
        let client = &fixture.clients[index];
        let token = client.write(build_updates(1)).await?.token;
        client.get_rows(0..1, &token).await?;
        fixture.cluster.nodes[index]
            .inject_faults(json!({"memory_limit_bytes": 1}))
            .await?;
        wait_until("the space alarm", async || {
            ensure!(client.get_metric("tidegate_space_alarm").await? > 0.0);
            Ok(())
        })
        .await?;
        wait_until("the expected reply", async || {
            let reply = client
                .call(Method::POST, "/write", build_updates(ROW_COUNT))
                .await?;
            let expected = (!is_accepted).then_some("OVERLOADED");
            ensure!(reply.get_error_code() == expected, "{reply:?}");
            Ok(())
        })
        .await?;
    }
    Ok(())
}

#[tokio::test]
async fn rows_are_saved_when_their_reserve_reaches_the_required_disk_space() -> Result<()> {
    let mut fixture = Fixture::start_with(&ClusterOptions::new(BINARY, 1)).await?;
    let node = &mut fixture.cluster.nodes[0];
    let rows_directory = node.description.data_dir.join("rows");
    let total_bytes = tidegate_store::file::measure_disk(&rows_directory).total_bytes;
    let available_bytes = (total_bytes / 4).min(1 << 30) + (1 << 20);
    node.inject_faults(json!({"available_disk_bytes": available_bytes}))
        .await?;
    // The first checkpoint is also due because the disk has become low.
    for text in ["x", "y", "z"].map(|letter| letter.repeat(60_000)) {
        load_wide_rows(&fixture.clients[0], 100, json!({"text": text})).await?;
        wait_until("a checkpoint with the new rows", async || {
            let mut contents = std::fs::read_dir(&rows_directory)?
                .filter_map(|entry| std::fs::read(entry.ok()?.path()).ok());
            ensure!(contents.any(|bytes| String::from_utf8_lossy(&bytes).contains(&text[..100])));
            Ok(())
        })
        .await?;
    }
    Ok(())
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_follower_without_the_rows_refuses_an_update_that_does_not_fit() -> Result<()> {
    let mut fixture = start_cluster_under_rlimit(ClusterOptions::new(BINARY, 3)).await?;
    let (leader, follower) = fixture.find_roles().await?;
    fixture.cluster.nodes[follower]
        .inject_faults(json!({"available_disk_bytes": 0}))
        .await?;
    let attributes = json!({"text": "x".repeat(60_000)});
    load_wide_rows(
        &fixture.clients[leader],
        OVERSIZED_UPDATE_ROW_COUNT,
        attributes,
    )
    .await?;
    let reply = fixture.clients[follower]
        .call(
            Method::POST,
            "/write",
            build_updates(OVERSIZED_UPDATE_ROW_COUNT),
        )
        .await?;
    assert!(format!("{reply:?}").contains("send fewer"), "{reply:?}");
    Ok(())
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_follower_with_smaller_versions_refuses_an_update_that_does_not_fit() -> Result<()> {
    let mut fixture = start_cluster_under_rlimit(ClusterOptions::new(BINARY, 3)).await?;
    let (leader, follower) = fixture.find_roles().await?;
    load_wide_rows(
        &fixture.clients[leader],
        OVERSIZED_UPDATE_ROW_COUNT,
        json!({}),
    )
    .await?;
    let token = fixture.clients[leader].write(build_updates(1)).await?.token;
    fixture.clients[follower].get_rows(0..1, &token).await?;
    fixture.cluster.nodes[follower]
        .inject_faults(json!({"available_disk_bytes": 0}))
        .await?;
    wait_until("the space alarm", async || {
        ensure!(
            fixture.clients[follower]
                .get_metric("tidegate_space_alarm")
                .await?
                > 0.0
        );
        Ok(())
    })
    .await?;
    let attributes = json!({"text": "x".repeat(60_000)});
    load_wide_rows(
        &fixture.clients[leader],
        OVERSIZED_UPDATE_ROW_COUNT,
        attributes,
    )
    .await?;
    let reply = fixture.clients[follower]
        .call(
            Method::POST,
            "/write",
            build_updates(OVERSIZED_UPDATE_ROW_COUNT),
        )
        .await?;
    assert!(format!("{reply:?}").contains("send fewer"), "{reply:?}");
    Ok(())
}

#[tokio::test]
async fn queued_updates_that_grow_the_same_rows_enter_the_log_once() -> Result<()> {
    const ROW_COUNT: Key = 2500;
    const WRITE_COUNT: usize = 8;
    let fixture = Fixture::start_with(&ClusterOptions::new(BINARY, 1)).await?;
    let client = &fixture.clients[0];
    client.load_rows(0..ROW_COUNT).await?;
    let bodies = Vec::from_iter((0..WRITE_COUNT).map(|index| {
        let mut body = build_updates(ROW_COUNT);
        for update in body["updates"].as_array_mut().into_iter().flatten() {
            update["attributes"] = json!({format!("field{index}"): "x".repeat(200)});
        }
        body["timeout_ms"] = 60_000.into();
        body
    }));
    let request_bytes = (WRITE_COUNT * bodies[0].to_string().len()) as f64;
    let initial_bytes = client.get_metric("tidegate_log_size_bytes").await?;
    futures::future::try_join_all(bodies.into_iter().map(|body| client.write(body))).await?;
    let added_bytes = client.get_metric("tidegate_log_size_bytes").await? - initial_bytes;
    assert!(
        (0.5 * request_bytes..2.0 * request_bytes).contains(&added_bytes),
        "requests of {request_bytes} bytes added {added_bytes} bytes to the log"
    );
    Ok(())
}
