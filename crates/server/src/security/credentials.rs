//! How the API keys and the cluster secret together close every way into a node.

use std::net::SocketAddr;

use anyhow::ensure;
use ring::hmac;
use tidegate_log::ClusterSecret;
use tidegate_node::NodeConfig;

use super::{ApiKeys, Secret};

const FORWARDING_KEY_CONTEXT: &[u8] = b"tidegate forwarding key v1";
const SHARD_KEY_CONTEXT: &[u8] = b"tidegate shard key v1";

/// The secrets of a node.
#[derive(Clone, Debug, Default)]
pub struct Credentials {
    /// Authenticate clients.
    pub api_keys: ApiKeys,
    /// Authenticates and encrypts peer traffic. All members have the same one.
    pub cluster_secret: Option<Secret>,
}

impl Credentials {
    /// Fails if `address` is reachable from other machines and there is no API key.
    pub fn check_listen_address(&self, address: SocketAddr) -> anyhow::Result<()> {
        ensure!(
            address.ip().to_canonical().is_loopback() || !self.api_keys.is_empty(),
            "refusing to listen on {address}, which is not a loopback address, without \
             credentials: set TIDEGATE_ADMIN_KEY, and in a cluster TIDEGATE_CLUSTER_SECRET"
        );
        Ok(())
    }

    /// Sets the peer credentials of `node`, and returns the keys that the node accepts.
    ///
    /// The peer protocol can read and write everything, so a node with API keys never accepts
    /// unauthenticated peers. Members forward reads with a read key derived from the cluster secret.
    /// The nodes of a sharded cluster also use a derived admin key; others never send it.
    pub(crate) fn apply_to(self, node: &mut NodeConfig) -> anyhow::Result<ApiKeys> {
        let mut api_keys = self.api_keys;
        let cluster_secret = match self.cluster_secret {
            Some(secret) => secret.expose().to_owned(),
            None if api_keys.is_empty() => return Ok(api_keys),
            None => {
                ensure!(
                    node.seed_urls.is_empty(),
                    "a cluster with API keys also needs TIDEGATE_CLUSTER_SECRET"
                );
                encode_hex(&rand::random::<[u8; 32]>())
            }
        };
        let hmac_key = hmac::Key::new(hmac::HMAC_SHA256, cluster_secret.as_bytes());
        let [forwarding_key, shard_key] = [FORWARDING_KEY_CONTEXT, SHARD_KEY_CONTEXT]
            .map(|context| encode_hex(hmac::sign(&hmac_key, context).as_ref()));
        if !api_keys.is_empty() {
            api_keys.read.push(forwarding_key.parse()?);
            api_keys.admin.push(shard_key.parse()?);
        }
        node.shard_api_key = Some(shard_key);
        node.forwarding.api_key = Some(forwarding_key);
        node.cluster_secret = Some(ClusterSecret::new(cluster_secret)?);
        Ok(api_keys)
    }
}

fn encode_hex(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}
