//! The errors of an index node whose log node does not answer.

use std::net::TcpListener;

use tidegate_node::NodeRole;
use tokio::io::AsyncReadExt;
use tokio::net::TcpSocket;

use crate::harness::*;
use crate::http2::{self, read_frame};

const REBALANCE: &str = "/v1/cluster/shards/rebalance";

async fn start_index_node(seed_url: String) -> TestNode {
    let identity = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    let node = TestNode::start_with(|config| {
        config.node.role = NodeRole::Index {
            number: 0,
            has_fixed_replica: false,
        };
        config.node.seed_urls = vec![seed_url];
        config.node.forwarding.ca_certificate_pem = Some(identity.cert.pem().into());
    });
    node.await
}

#[tokio::test]
async fn refused_connection_is_unavailable() {
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let node = start_index_node(format!("http://{}", socket.local_addr().unwrap())).await;
    let reply = node.post(REBALANCE, "").await;
    reply.expect_error(503, "UNAVAILABLE", &["cannot connect"]);
}

#[tokio::test]
async fn unanswered_handshake_times_out() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let node = start_index_node(format!("https://{}", listener.local_addr().unwrap())).await;
    let reply = node.post(REBALANCE, "").await;
    reply.expect_error(503, "UNAVAILABLE", &["timeout of 3s"]);
}

#[tokio::test]
async fn lost_connection_leaves_only_a_change_unknown() {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let node = start_index_node(format!("http://{}", listener.local_addr().unwrap())).await;
    tokio::spawn(async move {
        while let Ok((mut stream, _)) = listener.accept().await {
            tokio::spawn(async move {
                stream.read_exact(&mut [0; http2::PREFACE.len()]).await?;
                while read_frame(&mut stream).await?.0 != http2::HEADERS {}
                std::io::Result::Ok(())
            });
        }
    });
    let reply = node.post(REBALANCE, "").await;
    reply.expect_error(504, "OUTCOME_UNKNOWN", &["did not answer"]);
    let reply = node.get("/v1/cluster/shards").await;
    reply.expect_error(503, "UNAVAILABLE", &["did not answer"]);
}
