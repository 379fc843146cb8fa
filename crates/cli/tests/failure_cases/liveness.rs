//! Cases in which the fault runner found that the cluster stopped, or a node never recovered.

use anyhow::Result;
use serde_json::json;
use tidegate_check::faults::disk::empty_directory;

use crate::fixture::*;

#[tokio::test]
async fn writes_continue_when_the_leader_hears_its_peers_late() -> Result<()> {
    let mut fixture = Fixture::start(3).await?;
    let (leader, follower) = fixture.find_roles().await?;
    let faults = json!({"peer_delay_ms": 512});
    fixture.cluster.nodes[leader].inject_faults(faults).await?;
    for key in 0..10 {
        let mut write = build_upserts([(key, key)]);
        write["timeout_ms"] = 2000.into();
        fixture.clients[follower].write(write).await?;
    }
    Ok(())
}

#[tokio::test]
async fn emptied_node_rejoins_after_all_its_seeds_were_replaced() -> Result<()> {
    let mut fixture = Fixture::start(3).await?;
    let commit = fixture.clients[0].load_rows(0..20).await?;
    let original_command = fixture.cluster.nodes[0].description.command.clone();
    for index in 1..3 {
        let successor = fixture.cluster.start_spare_node(index)?;
        fixture.cluster.replace_member(index, &successor).await?;
        fixture.cluster.nodes[index] = successor;
        fixture.cluster.wait_until_healthy().await?;
        fixture.cluster.update_seeds(0).await?;
    }
    fixture.cluster.nodes[0].kill().await?;
    fixture.cluster.nodes[0].description.command = original_command;
    empty_directory(&fixture.cluster.nodes[0].description.data_dir)?;
    fixture.recover().await?;
    assert_eq!(
        fixture.clients[0]
            .get_rows(0..20, &commit.token)
            .await?
            .len(),
        20
    );
    Ok(())
}
