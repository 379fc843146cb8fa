//! What the metrics behind the alerts show of a failed replica that can still be scraped.

use anyhow::{Result, ensure};
use serde_json::json;
use tidegate_check::wait::wait_until;

use crate::fixture::*;

async fn wait_for_metric(client: &Client, name: &str, is_expected: fn(f64) -> bool) -> Result<()> {
    wait_until(name, async || {
        let value = client.get_metric(name).await?;
        ensure!(is_expected(value), "the value is {value}");
        Ok(())
    })
    .await
}

#[tokio::test]
async fn a_replica_that_is_cut_off_or_out_of_space_is_not_counted_as_a_voter() -> Result<()> {
    let mut fixture = Fixture::start(3).await?;
    let client = &fixture.clients[2].clone();
    fixture.cluster.isolate_nodes(&[2]).await?;
    wait_for_metric(client, "tidegate_voter", |value| value == 0.0).await?;
    wait_for_metric(client, "tidegate_watermark_lag_seconds", |lag| lag > 2.0).await?;
    fixture.recover().await?;
    wait_for_metric(client, "tidegate_voter", |value| value == 1.0).await?;

    let fault = json!({"available_disk_bytes": 0});
    fixture.cluster.nodes[2].inject_faults(fault).await?;
    wait_for_metric(client, "tidegate_voter", |value| value == 0.0).await
}

#[tokio::test]
async fn a_member_without_a_vote_does_not_raise_the_quorum_size() -> Result<()> {
    let fixture = Fixture::start(3).await?;
    let mut new_node = fixture.cluster.start_spare_node(0)?;
    wait_until("the new node's fault", async || {
        new_node
            .inject_faults(json!({"log_delay_ms": 600_000}))
            .await
    })
    .await?;
    let client = &fixture.clients[0];
    let learner = wait_until("a fourth member", async || {
        ensure!(get_array(&client.0.get_status().await?, "members").len() == 4);
        Ok(())
    });
    tokio::select! {
        result = fixture.cluster.add_member(&new_node) => panic!("the addition ended: {result:?}"),
        result = learner => result?,
    }
    assert_eq!(client.get_metric("tidegate_members").await?, 3.0);
    Ok(())
}

#[tokio::test]
async fn a_space_alarm_fails_the_quorum_probe_while_the_other_voters_accept_upserts() -> Result<()>
{
    let mut fixture = Fixture::start(3).await?;
    for (alarmed_index, expected) in [(2, [200, 200, 503]), (1, [200; 3])] {
        // Above the limit of exhaustion, so that the node keeps up and serves reads.
        let fault = json!({"available_disk_bytes": 768 << 20});
        fixture.cluster.nodes[alarmed_index]
            .inject_faults(fault)
            .await?;
        let client = &fixture.clients[alarmed_index];
        wait_for_metric(client, "tidegate_space_alarm", |value| value == 1.0).await?;
        wait_until("the probes", async || {
            for (client, expected) in fixture.clients.iter().zip(expected) {
                ensure!(client.0.get_text("/readyz").await?.0 == 200);
                let (status, body) = client.0.get_text("/readyz/quorum").await?;
                ensure!(status == expected, "{body}");
            }
            Ok(())
        })
        .await?;
    }
    Ok(())
}
