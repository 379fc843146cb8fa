//! A node on a free port, and clients for it.

#[path = "../../../core/tests/support/panic_guard.rs"]
mod panic_guard;

use std::collections::HashMap;
use std::net::TcpListener;
use std::time::Duration;

use reqwest::header::HeaderMap;
use reqwest::{Certificate, Method, RequestBuilder};
use serde::de::IgnoredAny;
use serde_json::{Value, json};
use tempfile::TempDir;
use tidegate_client::{Connection, ConnectionOptions, open_channel};
use tidegate_log::Member;
use tidegate_node::{NodeConfig, NodeRole};
use tidegate_proto::tidegate_client::TidegateClient;
use tidegate_server::{Server, ServerConfig};
use tonic::transport::Channel;

pub const NOTES: &str = "/v1/collections/notes";
pub const WRITE: &str = "/v1/collections/notes/write";
pub const SEARCH: &str = "/v1/collections/notes/search";
pub const GET: &str = "/v1/collections/notes/get";

pub struct TestNode {
    pub server: Server,
    pub url: String,
    pub http: reqwest::Client,
    pub connection_options: ConnectionOptions,
    _directory: TempDir,
    _panic_guard: panic_guard::PanicGuard,
}

pub struct Reply {
    pub status: u16,
    pub headers: HeaderMap,
    pub body: Value,
}

impl Reply {
    pub async fn receive(request: RequestBuilder) -> Self {
        let response = request.send().await.unwrap();
        Self {
            status: response.status().as_u16(),
            headers: response.headers().clone(),
            body: response.json().await.unwrap(),
        }
    }

    #[track_caller]
    pub fn expect_success(self) -> Value {
        assert_eq!(self.status, 200, "{}", self.body);
        self.body
    }

    /// Asserts the status and the code, and that the message contains all `fragments`.
    #[track_caller]
    pub fn expect_error(&self, status: u16, code: &str, fragments: &[&str]) -> Value {
        let error = &self.body["error"];
        assert_eq!(
            (self.status, &error["code"]),
            (status, &json!(code)),
            "{:.500}",
            self.body.to_string()
        );
        assert_contains(error["message"].as_str().unwrap(), fragments);
        error.clone()
    }

    #[track_caller]
    pub fn expect_invalid(&self, fragments: &[&str]) {
        self.expect_error(400, "INVALID_ARGUMENT", fragments);
    }
}

#[track_caller]
pub fn assert_contains(message: &str, fragments: &[&str]) {
    assert!(
        message.len() < 1000,
        "the message has {} bytes",
        message.len()
    );
    for fragment in fragments {
        assert!(message.contains(fragment), "{message:?} lacks {fragment:?}");
    }
}

pub fn parse_timestamp(value: &Value) -> u64 {
    value.as_str().unwrap().parse().unwrap()
}

pub fn get_ids(rows: &Value) -> Vec<&str> {
    let rows = rows.as_array().unwrap();
    rows.iter().map(|row| row["id"].as_str().unwrap()).collect()
}

pub fn create_request_id() -> String {
    uuid::Uuid::now_v7().to_string()
}

/// Adds a `request_id` to a write of rows, a collection or an alias, unless it has one or `body` is malformed.
pub fn add_request_id(method: &Method, path: &mut String, body: &mut String) {
    let is_write = match *method {
        Method::POST => path.ends_with("/write"),
        Method::GET => false,
        _ => path.starts_with("/v1/collections/") || path.starts_with("/v1/aliases/"),
    };
    if !is_write || path.contains("request_id") || body.contains("request_id") {
        return;
    }
    let request_id = create_request_id();
    if method == Method::DELETE {
        let separator = if path.contains('?') { '&' } else { '?' };
        path.push_str(&format!("{separator}request_id={request_id}"));
    } else if body.ends_with('}')
        && let Ok(fields) = serde_json::from_str::<HashMap<String, IgnoredAny>>(body)
    {
        // Appending keeps the spelling and the offset of every other field.
        let separator = if fields.is_empty() { "" } else { "," };
        let field = format!(r#"{separator}"request_id":"{request_id}""#);
        body.insert_str(body.len() - 1, &field);
    }
}

/// Returns the default settings for a node on `listener`.
pub fn create_config(listener: &TcpListener, directory: &TempDir) -> ServerConfig {
    let url = format!("http://127.0.0.1:{}", listener.local_addr().unwrap().port());
    ServerConfig {
        node: NodeConfig {
            role: NodeRole::Log,
            shard_api_key: None,
            data_directory: directory.path().to_owned(),
            member: Member {
                replica: 0,
                url,
                zone: "a".to_owned(),
            },
            seed_urls: Vec::new(),
            thread_count: 2,
            cluster_secret: None,
            log_retention_bytes: None,
            deleted_data_retention: NodeConfig::DEFAULT_DELETED_DATA_RETENTION,
            is_standby: false,
            member_timeout: NodeConfig::DEFAULT_MEMBER_TIMEOUT,
            forwarding: ConnectionOptions::default(),
        },
        credentials: Default::default(),
        tls: None,
        is_plaintext_allowed: false,
        is_fault_injection_enabled: false,
    }
}

impl TestNode {
    /// Starts a node without waiting for it to become ready.
    pub async fn start_with(configure: impl FnOnce(&mut ServerConfig)) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut config = create_config(&listener, &directory);
        configure(&mut config);
        let connection_options = config.node.forwarding.clone();
        let authority = connection_options
            .ca_certificate_pem
            .as_deref()
            .unwrap_or_default();
        #[expect(deprecated, reason = "the server uses the same provider")]
        rustls::crypto::ring::default_provider()
            .install_default()
            .ok();
        let http = reqwest::Client::builder()
            .no_proxy()
            .tls_certs_only(Certificate::from_pem_bundle(authority).unwrap());
        Self {
            _panic_guard: panic_guard::PanicGuard::install(),
            url: config.node.member.url.clone(),
            server: Server::start(listener, config).await.unwrap(),
            http: http.build().unwrap(),
            connection_options,
            _directory: directory,
        }
    }

    /// Starts a node that has the 2-dimension cosine collection `notes`.
    pub async fn start() -> Self {
        Self::start_with(|_| {}).await.create_notes().await
    }

    /// Starts such a node, whose indexes then stop, and writes the row `a`. Returns that response.
    pub async fn start_lagging() -> (Self, Value) {
        let node = Self::start_with(|config| config.is_fault_injection_enabled = true).await;
        let node = node.create_notes().await;
        node.assert_no_rows().await;
        node.set_faults(json!({"index_delay_ms": 600_000})).await;
        let write = json!({"upserts": [{"id": "a", "vector": [1, 0]}]});
        let written = node.post(WRITE, write).await.expect_success();
        (node, written)
    }

    pub async fn set_faults(&self, faults: Value) {
        self.send(Method::PUT, "/v1/faults", faults)
            .await
            .expect_success();
    }

    pub async fn create_notes(self) -> Self {
        self.wait_until_ready().await;
        let settings = json!({"dimension": 2, "metric": "cosine"});
        self.send(Method::PUT, NOTES, settings)
            .await
            .expect_success();
        self
    }

    pub async fn wait_until_ready(&self) {
        let wait = async {
            while !self.server.get_node().is_ready() {
                tokio::time::sleep(Duration::from_millis(5)).await;
            }
        };
        tokio::time::timeout(Duration::from_secs(60), wait)
            .await
            .unwrap();
    }

    pub fn create_request(&self, method: Method, path: &str) -> RequestBuilder {
        self.http.request(method, format!("{}{path}", self.url))
    }

    /// Sends `body`, with a `request_id` if it is a write.
    pub async fn send(&self, method: Method, path: &str, body: impl ToString) -> Reply {
        let (mut path, mut body) = (path.to_owned(), body.to_string());
        add_request_id(&method, &mut path, &mut body);
        self.send_unchanged(method, &path, body).await
    }

    /// Sends `body` without a content type, as many clients do.
    pub async fn send_unchanged(&self, method: Method, path: &str, body: impl ToString) -> Reply {
        Reply::receive(self.create_request(method, path).body(body.to_string())).await
    }

    pub async fn post(&self, path: &str, body: impl ToString) -> Reply {
        self.send(Method::POST, path, body).await
    }

    pub async fn get(&self, path: &str) -> Reply {
        self.send(Method::GET, path, "").await
    }

    pub fn open_channel(&self) -> Channel {
        open_channel(&self.url, &self.connection_options).unwrap()
    }

    pub fn connect_unary(&self) -> TidegateClient<Channel> {
        TidegateClient::new(self.open_channel()).max_decoding_message_size(usize::MAX)
    }

    pub fn connect_stream(&self) -> Connection {
        Connection::new(&self.url, &self.connection_options).unwrap()
    }

    /// Asserts that the collection `notes` has no rows.
    pub async fn assert_no_rows(&self) {
        let query = json!({"vector": [1, 0], "k": 1, "exact": true, "consistency": "strong"});
        assert_eq!(
            self.post(SEARCH, query).await.expect_success()["hits"],
            json!([])
        );
    }
}
