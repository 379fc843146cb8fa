//! API keys, TLS, and the protection of a node that has neither.

use std::net::TcpListener;

use reqwest::Method;
use serde_json::json;
use tidegate_client::{Connection, ConnectionOptions};
use tidegate_core::ErrorCode;
use tidegate_node::NodeRole;
use tidegate_proto::{
    ExchangeReportsRequest, GetLayoutRequest, HeartbeatRequest, PullChangesRequest,
    RebuildIndexRequest, ScoreRowsRequest, ShardSearchRequest, StatusRequest,
};
use tidegate_server::{ApiKeys, Server, ServerConfig, TlsFiles};
use tonic::Code;

use crate::grpc::{create_search, create_write, expect_error};
use crate::harness::*;

const READ_KEY: &str = "read-key-for-the-tests";
const WRITE_KEY: &str = "write-key-for-the-tests";
pub const ADMIN_KEY: &str = "admin-key-for-the-tests";

fn set_keys(config: &mut ServerConfig) {
    config.credentials.api_keys = ApiKeys {
        read: vec![READ_KEY.parse().unwrap()],
        write: vec![WRITE_KEY.parse().unwrap()],
        admin: vec![ADMIN_KEY.parse().unwrap()],
    };
}

pub fn set_credentials(config: &mut ServerConfig) {
    set_keys(config);
    set_cluster_secret(config);
}

fn set_cluster_secret(config: &mut ServerConfig) {
    config.credentials.cluster_secret = Some("cluster-secret-for-the-tests".parse().unwrap());
}

async fn start_node_with_keys() -> TestNode {
    let node = TestNode::start_with(|config| {
        set_keys(config);
        config.is_fault_injection_enabled = true;
    });
    let node = node.await;
    node.wait_until_ready().await;
    node
}

#[tokio::test]
async fn every_documented_operation_requires_its_role() {
    check_http_roles(&start_node_with_keys().await).await;
}

#[tokio::test]
async fn an_index_node_does_not_lend_its_own_key_to_a_caller() {
    let log_node = TestNode::start_with(set_credentials).await;
    log_node.wait_until_ready().await;
    let index_node = TestNode::start_with(|config| {
        set_credentials(config);
        config.node.role = NodeRole::Index {
            number: 0,
            has_fixed_replica: false,
        };
        config.node.seed_urls = vec![log_node.url.clone()];
    });
    let index_node = index_node.await;
    index_node.wait_until_ready().await;
    check_http_roles(&index_node).await;

    for node in [&log_node, &index_node] {
        let options = ConnectionOptions {
            api_key: Some(WRITE_KEY.to_owned()),
            ..Default::default()
        };
        let stream = Connection::new(&node.url, &options).unwrap();
        for error in [
            stream.call(RebuildIndexRequest::default()).await.err(),
            stream.call(ShardSearchRequest::default()).await.err(),
            stream.call(ScoreRowsRequest::default()).await.err(),
            stream.call(HeartbeatRequest::default()).await.err(),
            stream.call(GetLayoutRequest::default()).await.err(),
            stream.call(PullChangesRequest::default()).await.err(),
            stream.call(ExchangeReportsRequest::default()).await.err(),
        ] {
            assert_eq!(error.unwrap().code, ErrorCode::PermissionDenied);
        }
    }
}

/// Sends every documented operation with every key.
async fn check_http_roles(node: &TestNode) {
    const PUBLIC_PATHS: [&str; 4] = ["/healthz", "/readyz", "/readyz/writes", "/readyz/quorum"];
    let document = node.get("/openapi.json").await.expect_success();
    for (template, operations) in document["paths"].as_object().unwrap() {
        for (method, operation) in operations.as_object().unwrap() {
            let is_read = method == "get"
                || ["/search", "/batch", "/get", "/count", "/scan"]
                    .iter()
                    .any(|suffix| template.ends_with(suffix));
            let is_admin = operation["tags"][0] == "admin";
            let method: Method = method.to_uppercase().parse().unwrap();
            let path = template
                .replace("{name}", "notes")
                .replace("{node_id}", "r9");
            for (key, refusal) in [
                ("", Some(401)),
                ("not-one-of-the-test-keys", Some(401)),
                (READ_KEY, (!is_read || path == "/v1/keys").then_some(403)),
                (WRITE_KEY, is_admin.then_some(403)),
                (ADMIN_KEY, None),
            ] {
                let request = node.create_request(method.clone(), &path).body("malformed");
                let request = if key.is_empty() {
                    request
                } else {
                    request.bearer_auth(key)
                };
                let status = request.send().await.unwrap().status().as_u16();
                let expected = refusal.filter(|_| !PUBLIC_PATHS.contains(&&*path));
                let actual = [401, 403].contains(&status).then_some(status);
                assert_eq!(actual, expected, "{method} {path} with key {key:?}");
            }
        }
    }
    let reply = node.get("/v1/status").await;
    reply.expect_error(401, "UNAUTHENTICATED", &["Authorization"]);
    assert_eq!(reply.headers["www-authenticate"], "Bearer");
    let request = node
        .create_request(Method::POST, WRITE)
        .bearer_auth(READ_KEY);
    Reply::receive(request)
        .await
        .expect_error(403, "PERMISSION_DENIED", &["write", "read"]);
}

#[tokio::test]
async fn grpc_requires_keys_on_calls_and_on_each_request_of_a_stream() {
    let node = start_node_with_keys().await;
    let mut client = node.connect_unary();
    expect_error(client.status(StatusRequest {}).await, Code::Unauthenticated);
    expect_error(
        client.multiplex(futures::stream::empty()).await,
        Code::Unauthenticated,
    );
    let mut request = tonic::Request::new(create_write("a", &[1.0]));
    request.metadata_mut().insert(
        "authorization",
        format!("Bearer {READ_KEY}").parse().unwrap(),
    );
    expect_error(client.write(request).await, Code::PermissionDenied);

    let options = ConnectionOptions {
        api_key: Some(READ_KEY.to_owned()),
        ..Default::default()
    };
    let stream = Connection::new(&node.url, &options).unwrap();
    assert_eq!(
        stream
            .call(create_write("a", &[1.0]))
            .await
            .unwrap_err()
            .code,
        ErrorCode::PermissionDenied
    );
    assert_eq!(
        stream
            .call(create_search(&[1.0], ""))
            .await
            .unwrap_err()
            .code,
        ErrorCode::NotFound
    );
}

#[tokio::test]
async fn tls_carries_http_and_grpc_and_plain_text_is_refused() {
    let directory = tempfile::tempdir().unwrap();
    let identity = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    let files = TlsFiles {
        certificate: directory.path().join("certificate.pem"),
        private_key: directory.path().join("key.pem"),
    };
    std::fs::write(&files.certificate, identity.cert.pem()).unwrap();
    std::fs::write(&files.private_key, identity.signing_key.serialize_pem()).unwrap();
    let node = TestNode::start_with(|config| {
        config.tls = Some(files);
        config.node.member.url = config.node.member.url.replace("http", "https");
        config.node.forwarding.ca_certificate_pem = Some(identity.cert.pem().into());
    });
    let node = node.await.create_notes().await;
    let written = node
        .connect_unary()
        .write(create_write("a", &[1.0, 0.0]))
        .await
        .unwrap();
    let found = node
        .connect_stream()
        .call(create_search(&[1.0, 0.0], &written.get_ref().token))
        .await;
    assert_eq!(found.unwrap().hits[0].id, "a");

    let plain_url = format!("{}/v1/status", node.url.replace("https", "http"));
    Reply::receive(node.http.get(plain_url))
        .await
        .expect_invalid(&["TLS"]);
}

#[tokio::test]
async fn web_pages_of_other_origins_cannot_write() {
    let node = TestNode::start().await;
    let create_request = || {
        let upserts = json!([{"id": "a", "vector": [1, 0]}]);
        let write = json!({"upserts": upserts, "request_id": create_request_id()});
        node.create_request(Method::POST, WRITE)
            .body(write.to_string())
    };
    let cross_origin = create_request()
        .header("origin", "http://example.test")
        .header("content-type", "text/plain");
    Reply::receive(cross_origin).await.expect_error(
        403,
        "PERMISSION_DENIED",
        &["Origin", "example.test"],
    );
    let rebound = create_request()
        .header("origin", "http://example.test")
        .header("host", "example.test");
    Reply::receive(rebound)
        .await
        .expect_error(403, "PERMISSION_DENIED", &["Host", "example.test"]);
    node.assert_no_rows().await;

    let curl_default = create_request().header("content-type", "application/x-www-form-urlencoded");
    Reply::receive(curl_default).await.expect_success();
}

#[tokio::test]
async fn status_page_loads_through_a_proxy_that_replaces_the_host() {
    let node = TestNode::start().await;
    for (path, has_origin, expected) in [
        ("/", false, 200),
        ("/status.css", false, 200),
        ("/status.js", true, 200),
        ("/v1/status", false, 200),
        ("/metrics", false, 200),
        ("/v1/status", true, 403),
    ] {
        let mut request = node
            .create_request(Method::GET, path)
            .header("host", "upstream");
        if has_origin {
            request = request.header("origin", "https://db.example.test");
        }
        assert_eq!(request.send().await.unwrap().status(), expected, "{path}");
    }
}

async fn expect_start_error(address: &str, configure: fn(&mut ServerConfig), fragment: &str) {
    let directory = tempfile::tempdir().unwrap();
    let listener = TcpListener::bind(address).unwrap();
    let mut config = create_config(&listener, &directory);
    configure(&mut config);
    let error = Server::start(listener, config).await.err().unwrap();
    assert_contains(&error.to_string(), &[fragment]);
}

#[tokio::test]
async fn incomplete_credentials_stop_the_start() {
    let set_keys_and_seeds = |config: &mut ServerConfig| {
        set_keys(config);
        config.node.seed_urls = vec![config.node.member.url.clone()];
    };
    expect_start_error("127.0.0.1:0", set_keys_and_seeds, "TIDEGATE_CLUSTER_SECRET").await;
    expect_start_error("127.0.0.1:0", set_cluster_secret, "TIDEGATE_ADMIN_KEY").await;
}

#[tokio::test]
async fn an_embedded_server_needs_tls_beyond_loopback() {
    expect_start_error("0.0.0.0:0", set_keys, "without TLS").await;
}
