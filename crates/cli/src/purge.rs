//! `tidegate purge`.

use anyhow::ensure;
use reqwest::Method;
use serde_json::json;

use crate::admin_client::NodeArgs;

pub async fn run(args: NodeArgs) -> anyhow::Result<()> {
    let client = args.select_node().await?;
    let response = client.call(Method::POST, "/v1/cluster/purge", json!({}));
    let response = response.await?;
    for node in response["nodes"].as_array().into_iter().flatten() {
        let node_id = node["node_id"].as_str().unwrap_or_default();
        match node["error"].as_str() {
            None if node["is_deferred"] == true => println!(
                "{node_id}: deferred: it is lost, and its disk keeps the data until it returns"
            ),
            None => println!("{node_id}: purged"),
            Some(error) => println!("{node_id}: failed: {error}"),
        }
    }
    ensure!(
        response["is_complete"] == true,
        "deleted data may remain on the nodes that failed"
    );
    Ok(())
}
