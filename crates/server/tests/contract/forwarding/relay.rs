//! An address whose node can be exchanged, as when a machine is reused.

use std::sync::Arc;

use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

use crate::harness::TestNode;

pub struct Relay {
    pub url: String,
    target_address: Arc<watch::Sender<String>>,
}

impl Relay {
    /// Starts a one-replica cluster that advertises the URL of a relay.
    pub async fn start_with_node() -> (Self, TestNode) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let mut node_url = url.clone();
        let mut node = TestNode::start_with(|config| {
            std::mem::swap(&mut config.node.member.url, &mut node_url);
        })
        .await;
        node.url = node_url;
        let target_address = Arc::new(watch::Sender::new(get_address(&node)));
        tokio::spawn(accept_connections(listener, Arc::clone(&target_address)));
        let relay = Self {
            url,
            target_address,
        };
        (relay, node.create_notes().await)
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
            tokio::io::copy_bidirectional(&mut inbound, &mut outbound).await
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
