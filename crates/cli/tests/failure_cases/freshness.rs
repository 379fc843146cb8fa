//! A read never answers from state that is older than its token or its staleness bound.

use anyhow::{Result, ensure};
use serde_json::json;
use tidegate_check::transport::{Method, Reply};
use tidegate_check::wait::wait_until;
use tidegate_core::{SessionToken, Timestamp};
use uuid::Uuid;

use crate::fixture::*;

#[tokio::test]
async fn fresh_row_is_found_or_refused_but_never_missing() -> Result<()> {
    let mut fixture = Fixture::start(3).await?;
    let (leader, follower) = fixture.find_roles().await?;
    let (writer, reader) = (&fixture.clients[leader], &fixture.clients[follower]);
    writer.load_rows(0..100).await?;
    for key in 100..150 {
        let mut search = build_search(key, 3);
        search["token"] = writer.load_rows(key..key + 1).await?.token.into();
        let response = reader
            .call_until_success(Method::POST, "/search", search)
            .await?;
        assert_eq!(list_hit_keys(&response)[0], key);
    }

    fixture.cluster.isolate_nodes(&[follower]).await?;
    let commit = writer.load_rows(150..151).await?;
    for on_lag in ["auto", "wait", "fail"] {
        let mut search = build_search(150, 3);
        search["token"] = commit.token.as_str().into();
        search["on_lag"] = on_lag.into();
        search["timeout_ms"] = 200.into();
        match reader.call(Method::POST, "/search", search).await? {
            Reply::Success(response) => {
                assert_eq!((on_lag, list_hit_keys(&response)[0]), ("auto", 150));
                assert_ne!(
                    response["served_by"],
                    fixture.cluster.nodes[follower].description.id
                );
            }
            Reply::Error(error) => {
                assert_eq!(error["code"], "NOT_READY");
                assert!(
                    get_timestamp(&error, "watermark") < commit.timestamp,
                    "{error}"
                );
            }
        }
    }
    Ok(())
}

#[tokio::test]
async fn isolated_leader_stops_answering_and_still_reports_status() -> Result<()> {
    let mut fixture = Fixture::start(3).await?;
    let (leader, follower) = fixture.find_roles().await?;
    let isolated = &fixture.clients[leader];
    isolated.load_rows(0..20).await?;
    fixture.cluster.isolate_nodes(&[leader]).await?;
    fixture.clients[follower].delete_rows([0]).await?;

    let strong = json!({"ids": format_ids([0]), "consistency": "strong", "on_lag": "wait", "timeout_ms": 200});
    let reply = isolated.call(Method::POST, "/get", strong).await?;
    assert_eq!(reply.get_error_code(), Some("NOT_READY"), "{reply:?}");

    wait_until(
        "the default staleness bound to stop reads without a token",
        async || {
            let get = json!({"ids": format_ids([0]), "on_lag": "fail"});
            let reply = isolated.call(Method::POST, "/get", get).await?;
            ensure!(reply.get_error_code() == Some("NOT_READY"), "{reply:?}");
            ensure!(
                isolated.0.get_text("/readyz").await?.0 != 200,
                "/readyz succeeds"
            );
            ensure!(
                isolated.0.get_text("/readyz/writes").await?.0 != 200,
                "/readyz/writes succeeds"
            );
            ensure!(
                isolated.0.get_status().await?["is_ready"] == false,
                "is_ready is true"
            );
            Ok(())
        },
    )
    .await
}

#[tokio::test]
async fn clock_skew_neither_reorders_writes_nor_stalls_reads() -> Result<()> {
    let mut fixture = Fixture::start(3).await?;
    let mut previous = fixture.clients[0].load_rows(0..20).await?;
    for key in 20..23 {
        // The leader's clock is ahead, so each successor's clock is far behind the last timestamp.
        let leader = fixture.cluster.wait_for_leader().await?;
        for (index, node) in fixture.cluster.nodes.iter_mut().enumerate() {
            let offset_ms = if index == leader { 60_000 } else { -60_000 };
            node.inject_faults(json!({"clock_offset_ms": offset_ms}))
                .await?;
        }
        let before = fixture.clients[leader].load_rows(key..key + 1).await?;
        fixture.cluster.nodes[leader].kill().await?;
        let after = fixture.clients[(leader + 1) % 3]
            .load_rows(key..key + 1)
            .await?;
        assert!(previous.timestamp < before.timestamp && before.timestamp < after.timestamp);

        // One request with a timeout far below the skew: waiting out the skew would fail it.
        let mut search = build_search(key, 1);
        search["token"] = after.token.as_str().into();
        search["timeout_ms"] = 20_000.into();
        let reply = fixture.clients[(leader + 2) % 3]
            .call(Method::POST, "/search", search)
            .await?;
        assert!(
            matches!(&reply, Reply::Success(body) if list_hit_keys(body) == [key]),
            "{reply:?}"
        );
        previous = after;
        fixture.recover().await?;
    }
    Ok(())
}

#[tokio::test]
async fn token_from_the_future_fails_and_moves_no_clock() -> Result<()> {
    let fixture = Fixture::start(3).await?;
    let commit = fixture.clients[0].load_rows(0..20).await?;
    let future =
        Timestamp::from_unix_millis(Timestamp(commit.timestamp).to_unix_millis() + 3_600_000);
    let token =
        SessionToken::new(commit.token.parse::<SessionToken>()?.get_identity(), future).encode();
    for client in &fixture.clients {
        let get = json!({"ids": format_ids([0]), "token": token, "timeout_ms": 100});
        let reply = client.call(Method::POST, "/get", get).await?;
        assert!(
            matches!(reply.get_error_code(), Some("NOT_READY" | "INVALID_TOKEN")),
            "{reply:?}"
        );
        // A write waits for no watermark, so it commits. Its token still covers the sent one.
        let write = json!({"deletes": format_ids([1]), "token": token});
        let commit = client.write(write).await?;
        assert!(commit.timestamp < future.0);
        assert_eq!(
            commit.token.parse::<SessionToken>()?.get_timestamp(),
            future
        );
        assert!(client.delete_rows([2]).await?.timestamp < future.0);
    }
    Ok(())
}

#[tokio::test]
async fn row_is_searchable_whenever_the_watermark_covers_it() -> Result<()> {
    const WRITE_COUNT: u64 = 100;
    const ROWS_PER_WRITE: u64 = 100;
    let mut fixture = Fixture::start(3).await?;
    let (leader, follower) = fixture.find_roles().await?;
    fixture.cluster.nodes[follower]
        .inject_faults(json!({"index_delay_ms": 100}))
        .await?;

    let (sender, mut commits) = tokio::sync::watch::channel(Vec::new());
    let write_rows = async {
        for first in (0..WRITE_COUNT).map(|index| index * ROWS_PER_WRITE) {
            let commit = fixture.clients[leader]
                .load_rows(first..first + ROWS_PER_WRITE)
                .await?;
            sender.send_modify(|timestamps| timestamps.push(commit.timestamp));
        }
        anyhow::Ok(())
    };
    // Searches carry no token, so own-row scoring cannot hide a gap in the index. Each asks for a
    // row of one of the last few writes that the previous watermark covered, or of the next write.
    let search_rows = async {
        commits
            .wait_for(|timestamps| !timestamps.is_empty())
            .await?;
        let (mut covered_count, mut step, mut found_count) = (0usize, 0, 0);
        while covered_count < WRITE_COUNT as usize || found_count < 300 {
            step += 1;
            let write = covered_count
                .min(commits.borrow().len() - 1)
                .saturating_sub(step * step % 29);
            let key = write as u64 * ROWS_PER_WRITE + step as u64 % ROWS_PER_WRITE;
            let mut search = build_search(key, 1);
            search["on_lag"] = "wait".into();
            let reply = fixture.clients[follower]
                .call_until_final(Method::POST, "/search", search)
                .await?;
            let Reply::Success(response) = reply else {
                continue;
            };
            let watermark = get_timestamp(&response, "watermark");
            covered_count = commits
                .borrow()
                .partition_point(|&timestamp| timestamp <= watermark);
            assert_eq!(
                list_hit_keys(&response) == [key],
                write < covered_count,
                "key {key}: {response}"
            );
            found_count += usize::from(write < covered_count);
        }
        Ok(())
    };
    tokio::try_join!(write_rows, search_rows).map(drop)
}

#[tokio::test]
async fn one_slow_clock_of_two_running_voters_refuses_no_write_after_an_outage() -> Result<()> {
    const OUTAGE_MS: u64 = 3_600_000;
    let mut fixture = Fixture::start(3).await?;
    fixture.cluster.kill_nodes(&[0, 1, 2]).await?;
    for node in &mut fixture.cluster.nodes[..2] {
        node.restart()?;
    }
    for client in &fixture.clients[..2] {
        client.load_rows(0..1).await?;
    }
    // The offsets simulate the elapsed time. The slow clock is first behind the log, then ahead of it.
    for (elapsed_ms, error_ms) in [(OUTAGE_MS, 2 * OUTAGE_MS), (2 * OUTAGE_MS, 600_000)] {
        for (node, error_ms) in fixture.cluster.nodes.iter_mut().zip([0, error_ms]) {
            let offset_ms = elapsed_ms as i64 - error_ms as i64;
            node.inject_faults(json!({"clock_offset_ms": offset_ms}))
                .await?;
        }
        wait_until("a write with the correct time", async || {
            let request_id = Uuid::now_v7().as_u128() + (u128::from(elapsed_ms) << 80);
            let mut body = build_upserts([(1, 1)]);
            body["request_id"] = Uuid::from_u128(request_id).to_string().into();
            fixture.clients[0].write(body).await
        })
        .await?;
    }
    Ok(())
}
