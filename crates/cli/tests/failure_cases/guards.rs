//! Requests that must be refused, and the operator's way out of a majority outage.

use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use serde_json::json;
use tidegate_check::cluster::ClusterOptions;
use tidegate_check::faults::disk::empty_directory;
use tidegate_check::transport::{Method, Reply};
use tidegate_check::wait::wait_until;
use uuid::{NoContext, Uuid};

use crate::fixture::*;

#[tokio::test]
async fn default_server_refuses_fault_injection() -> Result<()> {
    let options = ClusterOptions {
        arguments: Vec::new(),
        ..ClusterOptions::new(BINARY, 1)
    };
    let fixture = Fixture::start_with(&options).await?;
    let client = &fixture.clients[0];
    let faults = json!({"is_disk_full": true});
    let reply = client
        .0
        .send_json(Method::PUT, "/v1/faults", faults, REQUEST_TIMEOUT)
        .await;
    assert!(
        matches!(&reply, Ok(Reply::Error(error)) if error["code"] == "NOT_FOUND"),
        "{reply:?}"
    );
    client.load_rows(0..1).await.map(drop)
}

#[tokio::test]
async fn foreign_tokens_and_expired_requests_change_nothing() -> Result<()> {
    let (fixture, other) = tokio::try_join!(Fixture::start(1), Fixture::start(1))?;
    let client = &fixture.clients[0];
    let foreign_token = other.clients[0].load_rows(0..1).await?.token;
    let own_token = client.load_rows(0..1).await?.token;
    let create_request_id = |time: SystemTime| {
        let seconds = time
            .duration_since(SystemTime::UNIX_EPOCH)
            .expect("after 1970")
            .as_secs();
        Uuid::new_v7(uuid::Timestamp::from_unix(NoContext, seconds, 0)).to_string()
    };
    let day = Duration::from_secs(86_400);
    for (field, value, expected_code) in [
        ("token", foreign_token, "INVALID_TOKEN"),
        ("token", own_token[1..].to_owned(), "INVALID_TOKEN"),
        (
            "request_id",
            create_request_id(SystemTime::now() - day),
            "REQUEST_EXPIRED",
        ),
        (
            "request_id",
            create_request_id(SystemTime::now() + day),
            "REQUEST_EXPIRED",
        ),
    ] {
        let write = json!({"deletes": format_ids([0]), field: value});
        let reply = client
            .call_until_final(Method::POST, "/write", write)
            .await?;
        assert_eq!(
            reply.get_error_code(),
            Some(expected_code),
            "{field} {value}"
        );
    }
    let latest = client.load_rows(1..2).await?;
    assert_eq!(client.get_rows(0..1, &latest.token).await?.len(), 1);
    Ok(())
}

#[tokio::test]
async fn cluster_waits_for_a_missing_member_until_the_operator_proceeds() -> Result<()> {
    let mut fixture = Fixture::start(3).await?;
    let (leader, follower) = fixture.find_roles().await?;
    let lagging = 3 - leader - follower;
    let kept = fixture.clients[leader].load_rows(0..20).await?;
    fixture.clients[lagging].get_rows(0..1, &kept.token).await?;
    // SIGKILL could lose `kept` too, which the node can serve before it has written it.
    fixture.cluster.nodes[lagging].terminate().await?;
    let lost = fixture.clients[leader].load_rows(20..21).await?;

    // Only the leader, which stays down, still has the last write.
    fixture.cluster.kill_nodes(&[leader, follower]).await?;
    empty_directory(&fixture.cluster.nodes[follower].description.data_dir)?;
    fixture.cluster.nodes[follower].restart()?;
    fixture.cluster.nodes[lagging].restart()?;
    let (client, missing_id) = (
        &fixture.clients[lagging],
        &fixture.cluster.nodes[leader].description.id,
    );
    wait_until("the status to name the missing member", async || {
        let status = client.0.get_status().await?;
        assert_eq!(status["is_voter"], false, "{status}");
        ensure!(
            status["recovery_cause"]
                .as_str()
                .is_some_and(|cause| cause.contains(missing_id)),
            "{status}"
        );
        Ok(())
    })
    .await?;

    // This write waits for a leader while its token is still valid.
    let write = json!({"deletes": format_ids([99]), "token": lost.token});
    let (reply, ()) = tokio::try_join!(
        client.call_until_final(Method::POST, "/write", write),
        fixture.proceed_without(leader, lagging)
    )?;
    assert_eq!(reply.get_error_code(), Some("INVALID_TOKEN"), "{reply:?}");
    let latest = client.load_rows(21..22).await?;
    for index in [follower, lagging] {
        let client = &fixture.clients[index];
        assert_eq!(client.get_rows(0..22, &latest.token).await?.len(), 21);
        assert_eq!(client.get_rows(0..20, &kept.token).await?.len(), 20);
        let get = json!({"ids": format_ids([20]), "token": lost.token});
        let reply = client.call_until_final(Method::POST, "/get", get).await?;
        assert_eq!(reply.get_error_code(), Some("INVALID_TOKEN"), "{reply:?}");
    }
    Ok(())
}
