//! The limits of gRPC health and reflection, which need no API key.

use futures::{StreamExt, stream};
use tonic::{Code, Request};
use tonic_health::pb::HealthCheckRequest;
use tonic_health::pb::health_client::HealthClient;
use tonic_reflection::pb::v1::ServerReflectionRequest;
use tonic_reflection::pb::v1::server_reflection_client::ServerReflectionClient;
use tonic_reflection::pb::v1::server_reflection_request::MessageRequest;

use crate::harness::*;

const API_KEY: &str = "admin-key-for-the-tests";

async fn start_node() -> TestNode {
    let keys = vec![API_KEY.parse().unwrap()];
    TestNode::start_with(|config| config.credentials.api_keys.admin = keys).await
}

fn create_reflection_request(host_bytes: usize) -> ServerReflectionRequest {
    ServerReflectionRequest {
        host: "x".repeat(host_bytes),
        message_request: Some(MessageRequest::ListServices(String::new())),
    }
}

#[tokio::test]
async fn a_large_message_is_refused() {
    let node = start_node().await;
    let service = "x".repeat(2000);
    let mut health = HealthClient::new(node.open_channel());
    let status = health
        .check(HealthCheckRequest { service })
        .await
        .unwrap_err();
    assert_eq!(status.code(), Code::InvalidArgument);
    assert_contains(status.message(), &["1024 bytes"]);

    let requests = stream::iter([0, 2000].map(create_reflection_request));
    let mut reflection = ServerReflectionClient::new(node.open_channel());
    let responses = reflection.server_reflection_info(requests).await.unwrap();
    assert_eq!(responses.into_inner().count().await, 1);
}

#[tokio::test]
async fn a_connection_has_16_health_calls_without_a_key() {
    let node = start_node().await;
    let mut health = HealthClient::new(node.open_channel());
    let mut calls = Vec::new();
    for _ in 0..16 {
        health.check(HealthCheckRequest::default()).await.unwrap();
        calls.push(health.watch(HealthCheckRequest::default()).await.unwrap());
    }
    let result = health.watch(HealthCheckRequest::default()).await;
    assert_contains(result.unwrap_err().message(), &["OVERLOADED", "16"]);

    let mut request = Request::new(HealthCheckRequest::default());
    let authorization = format!("Bearer {API_KEY}").parse().unwrap();
    request
        .metadata_mut()
        .insert("authorization", authorization);
    health.watch(request).await.unwrap();
    let mut probe = HealthClient::new(node.open_channel());
    probe.check(HealthCheckRequest::default()).await.unwrap();
}

#[tokio::test]
async fn a_node_has_32_reflection_calls_without_a_key() {
    let node = start_node().await;
    let start_call = async || {
        let requests = stream::iter([create_reflection_request(0)]).chain(stream::pending());
        let mut reflection = ServerReflectionClient::new(node.open_channel());
        reflection.server_reflection_info(requests).await
    };
    let mut calls = Vec::new();
    for _ in 0..32 {
        calls.push(start_call().await.unwrap());
    }
    let status = start_call().await.unwrap_err();
    assert_contains(status.message(), &["OVERLOADED", "32"]);
}
