//! Decides from its options whether a loading node may forward a request.

use std::time::Duration;

use axum::http::Method;
use axum::http::request::Parts;
use prost::Message;
use serde::Deserialize;
use tidegate_core::ClusterVersion;
use tidegate_core::limits::{DEFAULT_READ_TIMEOUT_MS, DEFAULT_WRITE_TIMEOUT_MS};
use tidegate_proto::{self as proto, ReadOperation, WriteOperation};

/// The flag and the length that precede a gRPC message.
const GRPC_PREFIX_BYTES: usize = 5;

type DecodeOptions = fn(&[u8]) -> Option<Options>;

/// A request that names a collection, or lists them.
pub(super) struct Operation {
    pub is_read: bool,
    /// `None` stands for HTTP.
    decode_grpc: Option<DecodeOptions>,
}

#[derive(Default, Deserialize)]
struct Options {
    timeout_ms: Option<u32>,
    on_lag: Option<String>,
    request_id: Option<String>,
}

impl Operation {
    pub fn from_path(method: &Method, path: &str) -> Option<Self> {
        if let Some(rest) = path.strip_prefix("/v1/collections") {
            let action = rest.split('/').nth(2);
            let is_read = method == Method::GET
                || matches!(action, Some("search" | "get" | "count" | "scan"));
            return Some(Self {
                is_read,
                decode_grpc: None,
            });
        }
        let (is_read, decode): (_, DecodeOptions) =
            match path.strip_prefix("/tidegate.v1.Tidegate/")? {
                "Search" => (true, decode_read::<proto::SearchRequest>),
                "BatchSearch" => (true, decode_read::<proto::BatchSearchRequest>),
                "Get" => (true, decode_read::<proto::GetRequest>),
                "Count" => (true, decode_read::<proto::CountRequest>),
                "Scan" => (true, decode_read::<proto::ScanRequest>),
                "GetCollection" => (true, decode_read::<proto::GetCollectionRequest>),
                "ListCollections" => (true, decode_read::<proto::ListCollectionsRequest>),
                "Dump" => (true, |_| None),
                "Write" => (false, decode_write::<proto::WriteRequest>),
                "CreateCollection" => (false, decode_write::<proto::CreateCollectionRequest>),
                "UpdateCollection" => (false, decode_write::<proto::UpdateCollectionRequest>),
                "DeleteCollection" => (false, decode_write::<proto::DeleteCollectionRequest>),
                _ => return None,
            };
        Some(Self {
            is_read,
            decode_grpc: Some(decode),
        })
    }

    /// Returns the timeout of the request if it may be forwarded. A write needs a `request_id`, which
    /// makes a late copy harmless.
    pub fn find_forwarding_timeout(&self, parts: &Parts, body: &[u8]) -> Option<Duration> {
        let options: Options = match self.decode_grpc {
            Some(decode) => decode(body.get(GRPC_PREFIX_BYTES..)?)?,
            None if body.is_empty() => {
                serde_urlencoded::from_str(parts.uri.query().unwrap_or_default()).ok()?
            }
            None => serde_json::from_slice(body).ok()?,
        };
        let (is_allowed, default_ms) = match self.is_read {
            true => (
                options.on_lag.is_none_or(|name| name == "auto"),
                DEFAULT_READ_TIMEOUT_MS,
            ),
            false => (
                options.request_id.is_some_and(|id| !id.is_empty()),
                DEFAULT_WRITE_TIMEOUT_MS,
            ),
        };
        is_allowed.then(|| Duration::from_millis(options.timeout_ms.unwrap_or(default_ms).into()))
    }
}

/// Returns `None` if a peer of the previous release would ignore a field of `request`.
fn check_required_version(request: impl proto::Operation) -> Option<()> {
    (request.into_body().get_required_version() <= ClusterVersion::OLDEST_ACTIVE).then_some(())
}

fn decode_read<R: ReadOperation + Message + Default>(bytes: &[u8]) -> Option<Options> {
    let mut request = R::decode(bytes).ok()?;
    let options = std::mem::take(request.get_options_mut());
    check_required_version(request)?;
    (options.on_lag() == proto::OnLag::Auto && !options.is_forwarded).then(|| Options {
        timeout_ms: options.timeout_ms,
        ..Options::default()
    })
}

fn decode_write<W: WriteOperation + Message + Default>(bytes: &[u8]) -> Option<Options> {
    let mut request = W::decode(bytes).ok()?;
    let options = std::mem::take(request.get_options_mut());
    check_required_version(request)?;
    Some(Options {
        timeout_ms: options.timeout_ms,
        request_id: Some(options.request_id),
        ..Options::default()
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_field_that_a_peer_may_ignore_prevents_forwarding() {
        for min_vector_score in [None, Some(0.5)] {
            let search = proto::SearchRequest {
                min_vector_score,
                ..Default::default()
            };
            let options = decode_read::<proto::SearchRequest>(&search.encode_to_vec());
            assert_eq!(options.is_some(), min_vector_score.is_none());
        }
    }
}
