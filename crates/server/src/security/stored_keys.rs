//! The API keys in the log, of the form `tgk.NAME.SECRET`. The log has only their hashes.
//!
//! A node of either role verifies a key with an ordinary read of state that is at most
//! [`MAX_STALENESS`] old, and trusts the result for [`LEASE`] from before that read. So a revoked key
//! fails within the sum of the two, also on a node that is cut off or was paused. A key that this
//! read does not find may be new, so only a strong read refuses it.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::RwLock;
use ring::{digest, hmac};
use tidegate_core::limits::{MAX_KEY_NAME_BYTES, MAX_KEYS};
use tidegate_core::validation::parse_request_id;
use tidegate_core::{Error, ErrorCode, Result};
use tidegate_log::host::read_boot_time;
use tidegate_node::Node;
use tidegate_proto::{
    Consistency, CreateKeyRequest, FindKeyRequest, KeyDefinition, Operation, ReadOptions,
    WriteOperation,
};
use tokio::sync::Semaphore;

use super::credentials::encode_hex;
use super::keys::create_invalid_key_error;
use super::limits::KeyLimits;
use super::quota::KeyQuota;
use super::{Role, Secret};

const KEY_PREFIX: &str = "tgk.";
const GENERATOR_CONTEXT: &[u8] = b"tidegate stored key v1";

const MAX_STALENESS: Duration = Duration::from_secs(3);
const LEASE: Duration = Duration::from_secs(2);
/// A key in use is verified again in the background at this age, so its requests never wait.
const RENEWAL_AGE: Duration = Duration::from_millis(500);
const STRONG_READ_TIMEOUT: Duration = Duration::from_secs(3);
/// Bounds the share of the gate's queue that callers without a valid key can take.
const MAX_STRONG_READS: usize = 256;
const RETRY_AFTER_MS: u32 = 100;

type Digest = [u8; digest::SHA256_OUTPUT_LEN];

fn hash_key(key: &[u8]) -> Digest {
    let digest = digest::digest(&digest::SHA256, key);
    digest.as_ref().try_into().expect("the length is fixed")
}

/// Returns the name in `key`, if that has the form of a key in the log.
pub(super) fn parse_key_name(key: &[u8]) -> Option<&str> {
    let suffix = str::from_utf8(key).ok()?.strip_prefix(KEY_PREFIX)?;
    Some(suffix.rsplit_once('.')?.0).filter(|name| name.len() <= MAX_KEY_NAME_BYTES)
}

/// Generates keys. Copies of a request get the same key on every node, because only one of them applies.
pub(crate) struct KeyGenerator(hmac::Key);

impl KeyGenerator {
    pub(super) fn new(secret: &Secret) -> Self {
        let root_key = hmac::Key::new(hmac::HMAC_SHA256, secret.expose().as_bytes());
        let derived = hmac::sign(&root_key, GENERATOR_CONTEXT);
        Self(hmac::Key::new(hmac::HMAC_SHA256, derived.as_ref()))
    }

    /// Sets the digest of `request`, and returns its key.
    pub(super) fn generate_key(&self, request: &mut CreateKeyRequest) -> Result<String> {
        let nonce = match &*request.get_options_mut().request_id {
            "" => rand::random(),
            request_id => parse_request_id(request_id)?.into_bytes(),
        };
        let name = &request.definition.get_or_insert_default().name;
        let secret = hmac::sign(&self.0, &[&nonce, name.as_bytes()].concat());
        let key = format!("{KEY_PREFIX}{name}.{}", encode_hex(secret.as_ref()));
        request.digest = hash_key(key.as_bytes()).into();
        Ok(key)
    }
}

/// A key that the log has had. Its definition never changes, because a new one gets a new secret.
pub(crate) struct StoredKey {
    pub(crate) name: String,
    pub(super) role: Role,
    pub(super) limits: Option<Arc<KeyLimits>>,
    pub(crate) quota: Option<KeyQuota>,
    digest: Digest,
    /// When the last successful verification began, in microseconds on the boot clock.
    verified_at: AtomicU64,
    is_revoked: AtomicBool,
    is_renewing: AtomicBool,
}

impl StoredKey {
    fn get_age(&self) -> Duration {
        let verified_at = Duration::from_micros(self.verified_at.load(Ordering::Relaxed));
        read_boot_time().saturating_sub(verified_at)
    }
}

/// The keys that callers have presented to this node.
pub(super) struct KeyCache {
    node: Node,
    keys: RwLock<HashMap<Digest, Arc<StoredKey>>>,
    strong_reads: Semaphore,
}

impl KeyCache {
    pub(super) fn new(node: Node) -> Self {
        Self {
            node,
            keys: RwLock::default(),
            strong_reads: Semaphore::new(MAX_STRONG_READS),
        }
    }

    /// Returns the entry of `key`, whose lease may have ended.
    pub(super) fn find_cached_key(&self, key: &[u8]) -> Option<Arc<StoredKey>> {
        let digest = hash_key(key);
        self.keys.read().get(&digest).cloned()
    }

    /// Returns all entries, those of revoked keys included.
    pub(super) fn list_keys(&self) -> Vec<Arc<StoredKey>> {
        self.keys.read().values().cloned().collect()
    }

    /// Returns the entry of `key`, which has `name`, if the key is valid.
    pub(super) async fn load_key(
        self: &Arc<Self>,
        name: &str,
        key: &[u8],
    ) -> Result<Arc<StoredKey>> {
        if let Some(key) = self.find_cached_key(key) {
            return self.verify_key(&key).await.map(|()| key);
        }
        let (digest, started_at) = (hash_key(key), read_boot_time());
        let definition = self.fetch_definition(name, &digest).await?;
        let definition = definition.ok_or_else(create_invalid_key_error)?;
        let key = Arc::new(StoredKey {
            role: Role::from_name(&definition.role).ok_or_else(create_invalid_key_error)?,
            limits: KeyLimits::parse(&definition)?.map(Arc::new),
            quota: (definition.limits).map(|limits| KeyQuota::new(&definition.name, limits)),
            name: definition.name,
            digest,
            verified_at: AtomicU64::new(started_at.as_micros() as u64),
            is_revoked: AtomicBool::new(false),
            is_renewing: AtomicBool::new(false),
        });
        let mut keys = self.keys.write();
        if keys.len() >= 2 * MAX_KEYS {
            keys.retain(|_, key| key.get_age() < LEASE);
        }
        Ok(Arc::clone(keys.entry(digest).or_insert(key)))
    }

    /// Returns whether `key` has a lease, and starts to renew that when it is due.
    pub(super) fn check_lease(self: &Arc<Self>, key: &Arc<StoredKey>) -> bool {
        let age = key.get_age();
        if age >= LEASE || key.is_revoked.load(Ordering::Relaxed) {
            return false;
        }
        if age >= RENEWAL_AGE && !key.is_renewing.swap(true, Ordering::Relaxed) {
            let (cache, key) = (Arc::clone(self), Arc::clone(key));
            tokio::spawn(async move {
                // After a failure, the next request tries again.
                let _ = cache.renew_lease(&key).await;
                key.is_renewing.store(false, Ordering::Relaxed);
            });
        }
        true
    }

    /// Returns `UNAUTHENTICATED` if `key` is revoked, and a retryable error if the node cannot tell.
    pub(super) async fn verify_key(self: &Arc<Self>, key: &Arc<StoredKey>) -> Result<()> {
        match self.check_lease(key) {
            true => Ok(()),
            false => Box::pin(self.renew_lease(key)).await,
        }
    }

    /// Ends the leases of the keys called `name`, which a request through this node has changed.
    pub(super) fn end_leases(&self, name: &str) {
        for key in self.keys.read().values().filter(|key| key.name == name) {
            key.verified_at.store(0, Ordering::Relaxed);
        }
    }

    async fn renew_lease(&self, key: &StoredKey) -> Result<()> {
        let started_at = read_boot_time().as_micros() as u64;
        if key.is_revoked.load(Ordering::Relaxed)
            || self
                .fetch_definition(&key.name, &key.digest)
                .await?
                .is_none()
        {
            key.is_revoked.store(true, Ordering::Relaxed);
            return Err(create_invalid_key_error());
        }
        key.verified_at.fetch_max(started_at, Ordering::Relaxed);
        Ok(())
    }

    async fn fetch_definition(&self, name: &str, digest: &Digest) -> Result<Option<KeyDefinition>> {
        let read_definition = async |options| {
            let request = FindKeyRequest {
                name: name.to_owned(),
                digest: digest.into(),
                options: Some(options),
            };
            let response = self.node.execute(request.into_body()).await;
            let response = FindKeyRequest::unwrap_response(response).map_err(|error| Error {
                code: match error.code {
                    ErrorCode::NotReady | ErrorCode::Overloaded => error.code,
                    _ => ErrorCode::Unavailable,
                },
                message: format!("the node cannot verify the API key: {}", error.message),
                token: None,
                ..error
            });
            response.map(|response| response.definition)
        };
        let recent = read_definition(ReadOptions {
            max_staleness_ms: Some(MAX_STALENESS.as_millis() as u32),
            ..ReadOptions::default()
        });
        if let Some(definition) = recent.await? {
            return Ok(Some(definition));
        }
        let _permit = self.strong_reads.try_acquire().map_err(|_| {
            let message = format!("the node is verifying {MAX_STRONG_READS} unknown API keys");
            Error::overloaded(message, RETRY_AFTER_MS)
        })?;
        let current = read_definition(ReadOptions {
            consistency: Consistency::Strong.into(),
            timeout_ms: Some(STRONG_READ_TIMEOUT.as_millis() as u32),
            ..ReadOptions::default()
        });
        current.await
    }
}
