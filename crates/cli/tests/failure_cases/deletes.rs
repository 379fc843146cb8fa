//! A deleted or overwritten row never returns.

use std::cell::Cell;

use anyhow::{Result, ensure};
use tidegate_check::rows::{Metric, generate_vector, get_score_tolerance, identify_attributes};
use tidegate_check::transport::{Method, Reply};
use tidegate_check::wait::{PROGRESS_TIMEOUT, wait_until};

use crate::fixture::*;

/// Overwriting this many rows writes several times the log that the fixture retains.
const CHURN_ROW_COUNT: u64 = 5000;

async fn churn_rows(client: &Client) -> Result<Commit> {
    client.load_rows(100_000..100_000 + CHURN_ROW_COUNT).await?;
    client.load_rows(100_000..100_000 + CHURN_ROW_COUNT).await?;
    client.load_rows(100_000..100_000 + CHURN_ROW_COUNT).await
}

#[tokio::test]
async fn delete_survives_checkpoints_compaction_and_restarts() -> Result<()> {
    for kind in INDEX_KINDS {
        check_delete_survives_maintenance(kind).await?;
    }
    Ok(())
}

async fn check_delete_survives_maintenance(kind: &str) -> Result<()> {
    let mut fixture = Fixture::start(1).await?;
    let client = fixture.clients[0].clone();
    // Row 0 has 10,000 rows after it, so it has left the tail. Row 1 is deleted as soon as written.
    client.load_rows(0..1).await?;
    client.load_rows(2..10_002).await?;
    client.switch_index(kind).await?;
    client.load_rows(1..2).await?;
    let deleted = client.delete_rows(0..2).await?;
    client.assert_absent(0..2, &deleted.token).await?;

    fixture.restart_cluster().await?;
    client.assert_absent(0..2, &deleted.token).await?;
    let churned = churn_rows(&client).await?;
    client.assert_absent(0..2, &churned.token).await?;
    fixture.restart_cluster().await?;
    client.assert_absent(0..2, &deleted.token).await?;
    fixture.cluster.nodes[0].terminate().await?;
    fixture.recover().await?;
    client.assert_absent(0..2, &deleted.token).await
}

#[tokio::test]
async fn delete_survives_state_transfer_to_a_replica_that_missed_it() -> Result<()> {
    let mut fixture = Fixture::start(3).await?;
    let (leader, follower) = fixture.find_roles().await?;
    let loaded = fixture.clients[leader].load_rows(0..2000).await?;
    fixture.clients[follower]
        .get_rows(0..1, &loaded.token)
        .await?;
    fixture.cluster.nodes[follower].terminate().await?;

    let deleted = fixture.clients[leader].delete_rows(0..1000).await?;
    // The others keep extra log for a member that they heard from recently.
    let mut written_bytes = 0;
    wait_until("the logs to be truncated past the delete", async || {
        churn_rows(&fixture.clients[leader]).await?;
        written_bytes += 3 * CHURN_ROW_COUNT * 4 * DIMENSION as u64;
        for index in [leader, 3 - leader - follower] {
            let log_bytes = fixture.clients[index]
                .get_metric("tidegate_log_size_bytes")
                .await?;
            ensure!(
                log_bytes < written_bytes as f64 / 2.0,
                "{log_bytes} bytes of log remain"
            );
        }
        Ok(())
    })
    .await?;
    fixture.recover().await?;
    let log = fixture.cluster.nodes[follower].read_log();
    assert!(
        log.contains("transfer"),
        "the replica did not need a state transfer:\n{log}"
    );
    for client in &fixture.clients {
        client.assert_absent(0..1000, &deleted.token).await?;
        assert_eq!(
            client.get_rows(1000..2000, &deleted.token).await?.len(),
            1000
        );
    }
    Ok(())
}

#[tokio::test]
async fn deleted_rows_do_not_leak_while_a_replica_starts() -> Result<()> {
    let mut fixture = Fixture::start(3).await?;
    let (leader, follower) = fixture.find_roles().await?;
    let loaded = fixture.clients[leader].load_rows(0..10_000).await?;
    fixture.clients[follower]
        .get_rows(0..1, &loaded.token)
        .await?;
    let (deleted, ()) = tokio::try_join!(
        fixture.clients[leader].delete_rows(0..8000),
        fixture.cluster.nodes[follower].kill(),
    )?;
    fixture.cluster.nodes[follower].restart()?;

    let deadline = tokio::time::Instant::now() + PROGRESS_TIMEOUT;
    let (mut key, mut answer_count) = (0, 0);
    while answer_count < 200 {
        assert!(
            tokio::time::Instant::now() < deadline,
            "the replica did not start serving"
        );
        key = (key + 37) % 8000;
        let mut search = build_search(key, 10);
        search["on_lag"] = "fail".into();
        if key % 2 == 0 {
            search["token"] = deleted.token.as_str().into();
        } else {
            search["consistency"] = "strong".into();
        }
        match fixture.clients[follower]
            .call(Method::POST, "/search", search)
            .await
        {
            Ok(Reply::Success(response)) => {
                let hits = list_hit_keys(&response);
                assert!(
                    hits.len() == 10 && hits.iter().all(|&hit| hit >= 8000),
                    "{response}"
                );
                answer_count += 1;
            }
            Ok(Reply::Error(error)) => assert_eq!(error["code"], "NOT_READY"),
            // The node is not listening yet.
            Err(_) => tokio::task::yield_now().await,
        }
    }
    Ok(())
}

#[tokio::test]
async fn hit_belongs_to_one_version_while_the_row_changes() -> Result<()> {
    let fixture = Fixture::start(1).await?;
    let client = &fixture.clients[0];
    let start = client.delete_rows([0]).await?;
    let hit_count = Cell::new(0);
    let is_writing = Cell::new(true);
    let change_row = async {
        let mut version = 0;
        while version < 300 || hit_count.get() < 300 {
            version += 1;
            client.write(build_upserts([(0, version)])).await?;
            if version % 3 == 0 {
                client.delete_rows([0]).await?;
            }
        }
        is_writing.set(false);
        anyhow::Ok(())
    };
    let search_row = async {
        let query = generate_vector(0, DIMENSION);
        while is_writing.get() {
            let response = client
                .read_locally("/search", build_search(0, 2), &start.token)
                .await?;
            let hits = get_array(&response, "hits");
            assert!(hits.len() <= 1, "two versions of one row: {response}");
            for hit in hits {
                let version =
                    identify_attributes(&hit["attributes"]).expect("attributes of one version");
                let expected =
                    Metric::L2.compute_score(&query, &generate_vector(version, DIMENSION));
                let score = hit["score"].as_f64().expect("a numeric score") as f32;
                assert!(
                    (score - expected).abs() <= get_score_tolerance(expected),
                    "{hit}"
                );
                hit_count.set(hit_count.get() + 1);
            }
        }
        Ok(())
    };
    tokio::try_join!(change_row, search_row).map(drop)
}
