//! Who has sent a request, and what the node does about that before and after running it.

use std::collections::HashMap;
use std::sync::Arc;

use axum::http::HeaderMap;
use axum::http::header::AUTHORIZATION;
use axum::http::request::Parts;
use futures::FutureExt;
use tidegate_core::{Error, ErrorCode, Result};
use tidegate_node::{BatchRestriction, Node};
use tidegate_proto::{request, response};

use super::keys::{hash_key_name, parse_bearer_key};
use super::limits::KeyLimits;
use super::quota::KeyQuota;
use super::stored_keys::{KeyCache, StoredKey, parse_key_name};
use super::{ApiKeys, AuditRecord, KeyGenerator, Role};
use crate::startup::is_read;

/// The sender of a request.
#[derive(Clone)]
pub(crate) enum Caller {
    /// Has the configured key with this index, or needs none.
    Configured(usize, Role),
    /// Has a key of the log, which may be revoked at any time.
    Stored(Arc<StoredKey>),
}

impl Caller {
    /// Returns `PERMISSION_DENIED` unless the caller's role includes `required`.
    pub(crate) fn authorize(&self, required: Role) -> Result<()> {
        match self {
            Self::Configured(_, role) => role.authorize(required),
            Self::Stored(key) => key.role.authorize(required),
        }
    }

    /// Returns the limits of a key that has `collections` or a `scope`.
    pub(crate) fn get_limits(&self) -> Option<&KeyLimits> {
        match self {
            Self::Configured(..) => None,
            Self::Stored(key) => key.limits.as_deref(),
        }
    }

    /// Returns those limits for the requests of a batch.
    pub(crate) fn get_batch_restriction(&self) -> Option<Arc<dyn BatchRestriction>> {
        match self {
            Self::Configured(..) => None,
            Self::Stored(key) => Some(key.limits.clone()?),
        }
    }

    /// Returns the quota of a key whose definition has the field `limits`.
    pub(crate) fn get_quota(&self) -> Option<&KeyQuota> {
        match self {
            Self::Configured(..) => None,
            Self::Stored(key) => key.quota.as_ref(),
        }
    }

    /// Returns `PERMISSION_DENIED` if the caller has limits, which `subject` would not respect.
    pub(crate) fn check_unlimited(&self, subject: &str) -> Result<()> {
        self.get_limits()
            .map_or(Ok(()), |_| Err(KeyLimits::refuse(subject)))
    }
}

/// Checks the keys of both kinds.
pub(crate) struct Authenticator {
    api_keys: ApiKeys,
    generator: Option<KeyGenerator>,
    cache: Arc<KeyCache>,
}

impl Authenticator {
    pub(crate) fn new(api_keys: ApiKeys, generator: Option<KeyGenerator>, node: Node) -> Self {
        Self {
            api_keys,
            generator,
            cache: Arc::new(KeyCache::new(node)),
        }
    }

    /// Returns the caller whose key is in an `Authorization` header value, if that needs no wait.
    pub(crate) fn find_caller(&self, authorization: Option<&[u8]>) -> Option<Caller> {
        if let Ok((index, role)) = self.api_keys.find_key(authorization) {
            return Some(Caller::Configured(index, role));
        }
        let key = self
            .cache
            .find_cached_key(parse_bearer_key(authorization)?)?;
        let caller = Caller::Stored(key);
        self.is_verified(&caller).then_some(caller)
    }

    /// Returns the caller that has sent `request`.
    pub(crate) async fn authenticate(&self, request: &Parts) -> Result<Caller> {
        let authorization = get_authorization(&request.headers);
        let refusal = match self.api_keys.find_key(authorization) {
            Ok((index, role)) => return Ok(Caller::Configured(index, role)),
            Err(refusal) => refusal,
        };
        let key = parse_bearer_key(authorization);
        let (name, key) = key.and_then(parse_key_name).zip(key).ok_or(refusal)?;
        let key = self.cache.load_key(name, key).boxed().await;
        key.map(Caller::Stored)
            .map_err(|error| convert_lag_error(error, is_read(&request.method, request.uri.path())))
    }

    /// Returns whether `caller` is known to be still valid.
    pub(crate) fn is_verified(&self, caller: &Caller) -> bool {
        match caller {
            Caller::Configured(..) => true,
            Caller::Stored(key) => self.cache.check_lease(key),
        }
    }

    /// Fails unless `caller` is still valid. A stream calls this for each request or message.
    pub(crate) async fn verify_caller(&self, caller: &Caller, is_read: bool) -> Result<()> {
        let Caller::Stored(key) = caller else {
            return Ok(());
        };
        let result = self.cache.verify_key(key).await;
        result.map_err(|error| convert_lag_error(error, is_read))
    }

    /// Returns the name of the caller's key for the log, or `None` if the caller is another node.
    pub(crate) fn get_key_name(&self, caller: &Caller) -> Option<String> {
        match caller {
            Caller::Configured(index, _) => self.api_keys.describe_key(*index),
            Caller::Stored(key) => Some(key.name.clone()),
        }
    }

    /// Returns the stored keys that callers have presented to this node.
    pub(crate) fn list_stored_keys(&self) -> Vec<Arc<StoredKey>> {
        self.cache.list_keys()
    }

    /// Returns the names of those keys and of the configured ones, by their `key_hash`.
    pub(crate) fn list_key_names(&self) -> HashMap<u64, String> {
        let configured_names = (0..self.api_keys.count_keys().max(1)).map(|index| {
            let name = self.api_keys.describe_key(index);
            (index as u64, name.unwrap_or_else(|| "(nodes)".to_owned()))
        });
        let stored_keys = self.list_stored_keys().into_iter();
        let stored_names = stored_keys.map(|key| (hash_key_name(&key.name), key.name.clone()));
        configured_names.chain(stored_names).collect()
    }

    /// Runs a request that the role of `caller` allows, within the caller's limits.
    pub(crate) async fn execute_request(
        &self,
        node: &Node,
        caller: &Caller,
        mut request: request::Body,
    ) -> Result<response::Body> {
        self.verify_caller(caller, request.is_read()).await?;
        let _permit =
            (caller.get_quota()).map_or(Ok(None), |quota| quota.admit_request(&mut request))?;
        if let Some(limits) = caller.get_limits() {
            limits.restrict_request(&mut request)?;
        }
        let new_key = self.generate_key(&mut request)?;
        let changed_key_name = match &request {
            request::Body::CreateKey(request) => request.definition.clone().map(|key| key.name),
            request::Body::DeleteKey(request) => Some(request.name.clone()),
            _ => None,
        };
        let record = AuditRecord::start(&request, || self.get_key_name(caller));
        let mut response = node.execute(request).await;
        if let Some(record) = record {
            record.finish(&response);
        }
        if let Some(name) = changed_key_name {
            self.cache.end_leases(&name);
        }
        if let (Some(key), response::Body::Write(response)) = (new_key, &mut response) {
            response.key = key;
        }
        if let Some(limits) = caller.get_limits() {
            limits.restrict_response(&mut response);
        }
        Ok(response)
    }

    /// Returns the key that `request` creates, unless an index node has generated it.
    fn generate_key(&self, request: &mut request::Body) -> Result<Option<String>> {
        let request::Body::CreateKey(request) = request else {
            return Ok(None);
        };
        let generator = self.generator.as_ref().ok_or_else(|| {
            let message = "the node accepts every request without a key, so a new key would limit \
                           nothing: start the nodes with TIDEGATE_ADMIN_KEY";
            Error::new(ErrorCode::FailedPrecondition, message)
        })?;
        let is_generated = !request.digest.is_empty();
        (!is_generated)
            .then(|| generator.generate_key(request))
            .transpose()
    }
}

pub(crate) fn get_authorization(headers: &HeaderMap) -> Option<&[u8]> {
    headers.get(AUTHORIZATION).map(|value| value.as_bytes())
}

/// Returns whether `authorization` has the form of a key in the log.
pub(crate) fn has_stored_key(authorization: Option<&[u8]>) -> bool {
    parse_bearer_key(authorization)
        .and_then(parse_key_name)
        .is_some()
}

/// Only a read can get `NOT_READY`.
pub(crate) fn convert_lag_error(error: Error, is_read: bool) -> Error {
    match error.code {
        ErrorCode::NotReady if !is_read => Error::unavailable(error.message),
        _ => error,
    }
}
