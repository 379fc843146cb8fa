//! How the API keys and the cluster secret together close every way into a node.

use std::net::SocketAddr;

use anyhow::ensure;
use ring::hmac;
use tidegate_log::ClusterSecret;
use tidegate_node::NodeConfig;

use super::{ApiKeys, KeyGenerator, Secret};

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
    /// Fails if `address` is reachable from other machines, unless there is an API key and
    /// `is_encrypted` says that TLS or the network protects it.
    pub fn check_listen_address(
        &self,
        address: SocketAddr,
        is_encrypted: bool,
    ) -> anyhow::Result<()> {
        if address.ip().to_canonical().is_loopback() {
            return Ok(());
        }
        ensure!(
            !self.api_keys.is_empty(),
            "refusing to listen on {address}, which is not a loopback address, without \
             credentials: set TIDEGATE_ADMIN_KEY, and in a cluster TIDEGATE_CLUSTER_SECRET"
        );
        ensure!(
            is_encrypted,
            "refusing to listen on {address}, which is not a loopback address, without TLS: set \
             --tls-cert and --tls-key, or --allow-plaintext if the network encrypts all traffic"
        );
        Ok(())
    }

    /// Returns the generator of the keys in the log, if a configured key can manage them.
    pub(crate) fn create_key_generator(&self) -> Option<KeyGenerator> {
        let secret = self.cluster_secret.as_ref().or(self.api_keys.admin.first());
        secret.map(KeyGenerator::new)
    }

    /// Sets the peer credentials of `node`, and returns the keys that the node accepts.
    ///
    /// The peer protocol can read and write everything, so a node with API keys never accepts
    /// unauthenticated peers, and a node with the cluster secret never accepts unauthenticated
    /// clients. Members forward reads with a read key derived from the cluster secret. The nodes of
    /// a sharded cluster also use a derived admin key; others never send it.
    pub(crate) fn apply_to(self, node: &mut NodeConfig) -> anyhow::Result<ApiKeys> {
        let mut api_keys = self.api_keys;
        if api_keys.is_empty() {
            ensure!(
                self.cluster_secret.is_none(),
                "TIDEGATE_CLUSTER_SECRET is set, but there is no API key, so every local process \
                 could administer the cluster: set TIDEGATE_ADMIN_KEY"
            );
            return Ok(api_keys);
        }
        let cluster_secret = match self.cluster_secret {
            Some(secret) => secret.expose().to_owned(),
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
        api_keys.read.push(forwarding_key.parse()?);
        api_keys.admin.push(shard_key.parse()?);
        node.shard_api_key = Some(shard_key);
        node.forwarding.api_key = Some(forwarding_key);
        node.cluster_secret = Some(ClusterSecret::new(cluster_secret)?);
        Ok(api_keys)
    }
}

pub(super) fn encode_hex(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_loopback_needs_no_key_and_no_encryption() {
        let mut credentials = Credentials::default();
        let check = |credentials: &Credentials, address: &str, is_encrypted| {
            let result = credentials.check_listen_address(address.parse().unwrap(), is_encrypted);
            result.map_err(|error| error.to_string())
        };
        assert_eq!(check(&credentials, "[::ffff:127.0.0.1]:1", false), Ok(()));
        let message = check(&credentials, "0.0.0.0:1", true).unwrap_err();
        assert!(message.contains("without credentials"), "{message}");
        credentials.api_keys.read = vec!["read-key-for-the-tests".parse().unwrap()];
        let message = check(&credentials, "0.0.0.0:1", false).unwrap_err();
        assert!(message.contains("without TLS"), "{message}");
        assert_eq!(check(&credentials, "0.0.0.0:1", true), Ok(()));
    }
}
