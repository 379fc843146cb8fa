//! An address whose node can be exchanged, as when a machine is reused.

use std::sync::Arc;

use tidegate_server::ServerConfig;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

use crate::harness::TestNode;

/// A connection passes no more bytes to the node once its client has sent this text.
pub const SILENCE_MARKER: &str = "silence-marker";

pub struct Relay {
    pub url: String,
    target_address: Arc<watch::Sender<String>>,
}

impl Relay {
    /// Starts a relay without a node.
    pub async fn start() -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let relay = Self {
            url: format!("http://{}", listener.local_addr().unwrap()),
            target_address: Arc::default(),
        };
        tokio::spawn(accept_connections(
            listener,
            Arc::clone(&relay.target_address),
        ));
        relay
    }

    /// Starts a node that advertises the URL of the relay.
    pub async fn start_node(&self, configure: impl FnOnce(&mut ServerConfig)) -> TestNode {
        let mut node_url = self.url.clone();
        let mut node = TestNode::start_with(|config| {
            std::mem::swap(&mut config.node.member.url, &mut node_url);
            configure(config);
        })
        .await;
        node.url = node_url;
        self.set_target(&node);
        node
    }

    /// Starts a relay and its one-replica cluster.
    pub async fn start_with_node() -> (Self, TestNode) {
        let relay = Self::start().await;
        let node = relay.start_node(|_| {}).await.create_notes().await;
        (relay, node)
    }

    /// Closes all connections, and passes new ones to `node`.
    pub fn set_target(&self, node: &TestNode) {
        self.target_address.send_replace(get_address(node));
    }
}

fn get_address(node: &TestNode) -> String {
    node.url.trim_start_matches("http://").to_owned()
}

async fn accept_connections(listener: TcpListener, target_address: Arc<watch::Sender<String>>) {
    while let Ok((mut inbound, _)) = listener.accept().await {
        let mut receiver = target_address.subscribe();
        let address = receiver.borrow().clone();
        let copy = async move {
            let mut outbound = TcpStream::connect(address).await?;
            inbound.set_nodelay(true)?;
            outbound.set_nodelay(true)?;
            let ((mut requests, mut client), (mut responses, mut node)) =
                (inbound.split(), outbound.split());
            let upload = async {
                let mut bytes = Vec::with_capacity(8 << 10);
                while requests.read_buf(&mut bytes).await? > 0 {
                    if String::from_utf8_lossy(&bytes).contains(SILENCE_MARKER) {
                        std::future::pending::<()>().await;
                    }
                    node.write_all(&bytes).await?;
                    bytes.clear();
                }
                node.shutdown().await
            };
            let download = async {
                tokio::io::copy(&mut responses, &mut client).await?;
                client.shutdown().await
            };
            tokio::try_join!(upload, download)
        };
        tokio::spawn(async move {
            tokio::select! {
                biased;
                _ = receiver.changed() => {}
                _ = copy => {}
            }
        });
    }
}
