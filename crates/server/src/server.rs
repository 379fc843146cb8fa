//! Starts and stops a node together with its listener.

use std::net::TcpListener;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use axum::http::Uri;
use tidegate_log::NoLogResponder;
use tidegate_node::{Node, NodeConfig, NodeRole, StartingNode};
use tokio_util::task::{AbortOnDropHandle, TaskTracker};

use crate::router::Router;
use crate::security::{Authenticator, Credentials, OriginPolicy, TlsFiles};
use crate::service::Service;
use crate::transport::{Acceptor, ThreadPool, ThreadPoolGuard};

/// How long requests in progress may take to finish during a shutdown.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(2);
/// Each I/O thread carries tens of thousands of requests a second.
const MAX_IO_THREAD_COUNT: usize = 16;

/// Settings of a [`Server`].
#[derive(Clone)]
pub struct ServerConfig {
    /// Settings of the node. Its cluster secret and forwarding key come from `credentials`.
    pub node: NodeConfig,
    /// What clients and peers must present.
    pub credentials: Credentials,
    /// With these files, clients must use TLS.
    pub tls: Option<TlsFiles>,
    /// Allows an address beyond loopback without `tls`. Keys and rows then travel in plain text, so
    /// set it only on a network that encrypts all traffic itself. See `journal/decisions/serving/security.md`.
    pub is_plaintext_allowed: bool,
    /// Adds `PUT /v1/faults`, which can make the node unavailable. Only tests should set it.
    pub is_fault_injection_enabled: bool,
}

/// A running node and its listener.
pub struct Server {
    service: Arc<Service>,
    connections: TaskTracker,
    _acceptor: AbortOnDropHandle<()>,
    _certificate_monitor: Option<AbortOnDropHandle<()>>,
    _threads: ThreadPoolGuard,
}

impl Server {
    /// Starts a node that serves `listener`. Probes are answered while the node loads its rows.
    ///
    /// Fails if `listener` is reachable beyond loopback without credentials or without TLS.
    pub async fn start(listener: TcpListener, mut config: ServerConfig) -> anyhow::Result<Self> {
        let address = listener.local_addr()?;
        let is_encrypted = config.tls.is_some() || config.is_plaintext_allowed;
        config
            .credentials
            .check_listen_address(address, is_encrypted)?;
        let key_generator = config.credentials.create_key_generator();
        let api_keys = config.credentials.apply_to(&mut config.node)?;
        let (tls, certificate_monitor) = config
            .tls
            .as_ref()
            .map(TlsFiles::follow_files)
            .transpose()?
            .unzip();
        let url = &config.node.member.url;
        let advertised_url: Uri = url
            .parse()
            .with_context(|| format!("the advertised URL {url:?} is not valid"))?;
        let origin_policy = OriginPolicy {
            advertised_host: advertised_url.host().unwrap_or_default().to_owned(),
            requires_api_key: !api_keys.is_empty(),
        };
        listener.set_nonblocking(true)?;
        let listener = tokio::net::TcpListener::from_std(listener)?;
        let thread_count = config.node.thread_count.clamp(1, MAX_IO_THREAD_COUNT);
        crate::transport::check_file_limit(thread_count)?;
        let (pool, threads) = ThreadPool::start(thread_count)?;

        let no_log_responder = (config.node.role != NodeRole::Log)
            .then(|| NoLogResponder::new(config.node.cluster_secret.as_ref()))
            .transpose()?;
        let starting_node = Arc::new(StartingNode::new(config.node)?);
        let connections = TaskTracker::new();
        let acceptor = Arc::new(Acceptor {
            pool: pool.clone(),
            thread_count,
            shutdown: Default::default(),
            router: Router::new(starting_node.clone(), api_keys.clone(), origin_policy),
            tls,
            no_log_responder,
            connections: connections.clone(),
        });
        let acceptor_task = AbortOnDropHandle::new(tokio::spawn(acceptor.clone().run(listener)));
        let node = starting_node.load_node().await?;
        let service = Arc::new(Service {
            authenticator: Authenticator::new(api_keys, key_generator, node.clone()),
            node,
            pool,
            is_fault_injection_enabled: config.is_fault_injection_enabled,
            budget: Default::default(),
            metrics: Default::default(),
            shutdown: acceptor.shutdown.clone(),
        });
        acceptor.router.set_service(&service)?;
        Ok(Self {
            service,
            connections,
            _acceptor: acceptor_task,
            _certificate_monitor: certificate_monitor,
            _threads: threads,
        })
    }

    /// Returns the node.
    pub fn get_node(&self) -> &Node {
        &self.service.node
    }

    /// Hands over leadership, finishes the requests in progress and stops the node.
    pub async fn shutdown(self) {
        if let Ok(log) = self.service.node.get_log() {
            log.hand_over_leadership().await;
        }
        self.connections.close();
        self.service.shutdown.cancel();
        let drained = tokio::time::timeout(DRAIN_TIMEOUT, self.connections.wait()).await;
        if drained.is_err() {
            let connection_count = self.connections.len();
            tracing::info!(connection_count, "closing connections that are still open");
        }
        self.service.node.shutdown().await;
    }
}
