//! Readiness during a bulk load.

use serde_json::json;

use crate::harness::*;

#[tokio::test]
async fn an_index_backlog_that_all_replicas_have_leaves_them_ready() {
    let (node, _) = TestNode::start_lagging().await;
    let upserts = (0..1_500).map(|index| json!({"id": index.to_string(), "vector": [1, index]}));
    let write = json!({"upserts": Vec::from_iter(upserts)});
    node.post(WRITE, write).await.expect_success();
    // The search is refused once the watermark exceeds the default staleness bound.
    let search = json!({"vector": [1, 0], "k": 1, "on_lag": "fail"});
    while node.post(SEARCH, &search).await.status == 200 {
        tokio::time::sleep(std::time::Duration::from_millis(100)).await;
    }
    node.post(SEARCH, &search)
        .await
        .expect_error(503, "NOT_READY", &[]);
    node.wait_until_ready().await;
}

#[tokio::test]
async fn a_purge_without_a_leader_is_unavailable() {
    let node =
        TestNode::start_with(|config| config.node.seed_urls = vec![config.node.member.url.clone()])
            .await;
    node.post("/v1/cluster/purge", json!({}))
        .await
        .expect_error(503, "UNAVAILABLE", &["no leader"]);
}
