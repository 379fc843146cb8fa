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
