//! Standbys, as `cluster up --standbys` starts them.

use std::process::Command;

use anyhow::Result;
use serde_json::json;
use tidegate_check::cluster::ClusterOptions;

use crate::fixture::*;

#[tokio::test]
async fn a_standby_serves_every_request_and_holds_up_no_write() -> Result<()> {
    let mut options = ClusterOptions::new(BINARY, 3);
    options.standby_count = 3;
    let mut fixture = Fixture::start_with(&options).await?;
    let (voter, standby) = (fixture.clients[0].clone(), fixture.clients[3].clone());
    let token = standby.load_rows(0..10).await?.token;
    let strong_count = json!({"consistency": "strong"});
    let response = standby.read_locally("/count", strong_count, &token).await?;
    assert_eq!(response["count"], 10);
    assert_eq!(response["served_by"], "r3");
    assert_eq!(standby.get_metric("tidegate_standby").await?, 1.0);
    assert_eq!(standby.get_metric("tidegate_members").await?, 3.0);
    assert!(standby.get_metric("tidegate_voter").await.is_err());
    let url = &fixture.cluster.nodes[0].description.url;
    let output = Command::new(BINARY)
        .args(["status", "--url", url])
        .output()?;
    let table = String::from_utf8(output.stdout)?;
    assert_eq!(table.matches(" standby ").count(), 3, "{table}");

    // On half of the voters, either fault would stop the writes.
    for node in &mut fixture.cluster.nodes[3..] {
        let faults = json!({"index_delay_ms": 600_000, "available_disk_bytes": 0});
        node.inject_faults(faults).await?;
    }
    let token = voter.load_rows(10..5000).await?.token;
    fixture.recover().await?;
    assert_eq!(standby.get_rows(0..5000, &token).await?.len(), 5000);
    Ok(())
}
