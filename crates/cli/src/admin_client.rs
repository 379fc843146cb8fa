//! HTTP calls to one node, for the administrative commands.

use std::io;
use std::time::Duration;

use anyhow::{Context, anyhow, bail};
use clap::Args;
use futures::future::join_all;
use reqwest::{Method, RequestBuilder};
use serde::de::DeserializeOwned;
use serde_json::Value;
use tidegate_client::{CredentialArgs, is_tls_url, prefetch_address};
use tidegate_server::NodeStatus;
use tidegate_transfer::{STATUS_TIMEOUT, find_single_cluster};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);

/// A node did not answer, but may do so later.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Unreachable(String);

/// The flags that select a node.
#[derive(Args)]
pub struct NodeArgs {
    /// URLs of one or more nodes, separated by commas
    #[arg(
        long,
        env = "TIDEGATE_URL",
        value_delimiter = ',',
        default_value = "http://127.0.0.1:7420"
    )]
    pub url: Vec<String>,
    #[command(flatten)]
    pub credentials: CredentialArgs,
}

impl NodeArgs {
    /// Returns whether a `url` that a node has reported would get the API key without TLS, although
    /// the user's URLs have it.
    pub fn would_expose_key(&self, url: &str) -> bool {
        let has_tls = self.url.iter().all(|url| is_tls_url(url));
        has_tls && self.credentials.api_key.is_some() && !is_tls_url(url)
    }

    /// Returns a client of the only node in `url`, or of the first that has a leader, or else of
    /// the first that answers. It fails if nodes of different clusters answer.
    pub async fn select_node(&self) -> anyhow::Result<AdminClient> {
        if let [url] = self.url.as_slice() {
            return AdminClient::new(url, &self.credentials);
        }
        let create_client = |url: &String| AdminClient::new(url, &self.credentials);
        let clients: Vec<_> = self
            .url
            .iter()
            .map(create_client)
            .collect::<Result<_, _>>()?;
        let statuses = join_all(clients.iter().map(AdminClient::get_status)).await;
        let (mut answers, mut errors) = (Vec::new(), Vec::new());
        for (client, status) in clients.into_iter().zip(statuses) {
            match status {
                Ok(status) => answers.push((client, status)),
                Err(error) => errors.push(format!("{error:#}")),
            }
        }
        let reports = answers
            .iter()
            .filter_map(|(client, status)| Some((status.cluster_id.clone()?, client.url.as_str())));
        find_single_cluster(reports)?;
        errors.dedup();
        let selected = answers
            .into_iter()
            .min_by_key(|(_, status)| (!has_leader(status), is_loading(status)));
        Ok(selected.with_context(|| errors.join("; "))?.0)
    }
}

/// Returns whether the node is loading its data directory, and so knows no cluster yet.
pub fn is_loading(status: &NodeStatus) -> bool {
    let progress = status.catch_up.as_ref();
    progress.is_some_and(|progress| progress.phase == tidegate_node::StartingNode::PHASE)
}

/// An index node that is cut off still reports its last `leader_id`, but is not ready.
pub fn has_leader(status: &NodeStatus) -> bool {
    status.leader_id.is_some() && (status.is_voter || status.is_ready)
}

/// Sends requests to one node.
pub struct AdminClient {
    http: reqwest::Client,
    url: String,
}

impl AdminClient {
    pub fn new(url: &str, credentials: &CredentialArgs) -> anyhow::Result<Self> {
        let builder = credentials.load_options()?.create_http_builder(url)?;
        Ok(Self {
            http: builder.connect_timeout(CONNECT_TIMEOUT).build()?,
            url: url.trim_end_matches('/').to_owned(),
        })
    }

    /// Returns the node's status as `T`: [`NodeStatus`], or [`Value`] to keep unknown fields.
    pub async fn get_status_as<T: DeserializeOwned>(&self) -> anyhow::Result<T> {
        self.get("/v1/status").await
    }

    pub async fn get_status(&self) -> anyhow::Result<NodeStatus> {
        self.get_status_as().await
    }

    pub async fn get<T: DeserializeOwned>(&self, path: &str) -> anyhow::Result<T> {
        let request = self.create_request(Method::GET, path);
        self.send(request.timeout(STATUS_TIMEOUT)).await
    }

    /// Sends `body`, and waits as long as the node works on it.
    pub async fn call(&self, method: Method, path: &str, body: Value) -> anyhow::Result<Value> {
        self.send(self.create_request(method, path).json(&body))
            .await
    }

    fn create_request(&self, method: Method, path: &str) -> RequestBuilder {
        self.http.request(method, format!("{}{path}", self.url))
    }

    async fn send<T: DeserializeOwned>(&self, request: RequestBuilder) -> anyhow::Result<T> {
        let url = &self.url;
        // A slow name server must not use up the timeouts, which start with `send`.
        prefetch_address(url).await;
        let response = request.send().await.map_err(|error| {
            let error = anyhow::Error::from(error);
            let cause = error.root_cause();
            let message = format!("cannot reach {url}: {cause}");
            match cause.downcast_ref::<io::Error>().map(io::Error::kind) {
                // rustls reports a refused certificate as one of these.
                Some(io::ErrorKind::InvalidData | io::ErrorKind::Other) => anyhow!(message),
                _ => Unreachable(message).into(),
            }
        })?;
        let status = response.status();
        let describe_response = || format!("{url} sent an unexpected response (HTTP {status})");
        if status.is_success() {
            return response.json().await.with_context(describe_response);
        }
        let body: Value = response.json().await.with_context(describe_response)?;
        match (
            body["error"]["code"].as_str(),
            body["error"]["message"].as_str(),
        ) {
            (Some(code @ "UNAUTHENTICATED"), Some(message)) => {
                bail!("{code}: {message}; set TIDEGATE_API_KEY")
            }
            (Some(code), Some(message)) => bail!("{code}: {message}"),
            _ => bail!(describe_response()),
        }
    }
}
