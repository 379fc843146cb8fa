//! The fields that all reads share, and those that all writes share.
//!
//! `#[serde(flatten)]` can neither refuse unknown fields nor carry raw JSON, so macros add the
//! shared fields to each request type.

use serde::{Deserialize, Serialize};
use tidegate_core::limits::MAX_IDS_PER_REQUEST;
use tidegate_proto as proto;
use utoipa::ToSchema;

use super::json::{BoundedList, Integer, Timestamp};

pub(super) type RowList<T> = BoundedList<T, MAX_IDS_PER_REQUEST>;

/// A UUIDv7 of the current time. Copies of a write with one `request_id` apply at most once.
/// A write of rows and the deletion of a collection require it, unless `at_least_once` is true.
#[derive(Default, Deserialize, ToSchema)]
#[schema(
    pattern = "^([0-9a-fA-F]{8}-[0-9a-fA-F]{4}-7[0-9a-fA-F]{3}-[0-9a-fA-F]{4}-[0-9a-fA-F]{12})?$",
    example = "01a31b7e-5c00-7d3a-9b1e-6f0c2a4d8e57"
)]
pub(super) struct RequestId(pub String);

/// Allows a request without a `request_id`. A late copy of it can then apply, and undo later writes.
#[derive(Clone, Copy, Deserialize, ToSchema)]
pub(super) struct AtLeastOnce(pub bool);

/// The longest wait, in milliseconds: for a read's watermark (default 1000), or for a write's
/// commit (default 5000).
#[derive(Clone, Copy, Deserialize, ToSchema)]
#[schema(value_type = u32, maximum = 600_000, example = 5000)]
pub(super) struct TimeoutMs(pub Integer);

/// The greatest age of the state that answers a read, in milliseconds. The default is 5000.
#[derive(Clone, Copy, Deserialize, ToSchema)]
#[schema(value_type = u64, maximum = 4_294_967_295_u32, example = 5000)]
pub(super) struct MaxStalenessMs(pub Integer);

/// What a node does with a read that its indexes do not cover yet: `auto` (default) waits briefly
/// or forwards, `wait` never forwards, and `fail` returns `NOT_READY` at once.
#[derive(Clone, Copy, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub(super) enum OnLag {
    Auto = proto::OnLag::Auto as isize,
    Wait = proto::OnLag::Wait as isize,
    Fail = proto::OnLag::Fail as isize,
}

/// `session` (default) covers the token. `strong` also covers every write that was acknowledged
/// before the request began.
#[derive(Clone, Copy, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub(super) enum Consistency {
    Session = proto::Consistency::Session as isize,
    Strong = proto::Consistency::Strong as isize,
}

/// Defines a request type with the given fields and the read options.
macro_rules! define_read_request {
    ($(#[$($attribute:tt)*])* $visibility:vis struct $name:ident { $($fields:tt)* }) => {
        #[derive(serde::Deserialize, utoipa::ToSchema)]
        $(#[$($attribute)*])*
        #[serde(deny_unknown_fields)]
        $visibility struct $name {
            $($fields)*
            token: Option<$crate::http::tokens::Token>,
            timeout_ms: Option<$crate::http::options::TimeoutMs>,
            on_lag: Option<$crate::http::options::OnLag>,
            consistency: Option<$crate::http::options::Consistency>,
            max_staleness_ms: Option<$crate::http::options::MaxStalenessMs>,
        }

        impl $name {
            $visibility fn take_options(&mut self) -> Option<tidegate_proto::ReadOptions> {
                let token = self.token.take().unwrap_or_default();
                Some(tidegate_proto::ReadOptions {
                    token: token.single,
                    tokens: token.list,
                    timeout_ms: self.timeout_ms.map(|value| value.0.0),
                    on_lag: self.on_lag.map_or(0, |value| value as i32),
                    consistency: self.consistency.map_or(0, |value| value as i32),
                    max_staleness_ms: self.max_staleness_ms.map(|value| value.0.0),
                    ..Default::default()
                })
            }
        }
    };
}

/// Defines a request type with the given fields and the write options.
macro_rules! define_write_request {
    ($(#[$($attribute:tt)*])* $visibility:vis struct $name:ident { $($fields:tt)* }) => {
        #[derive(serde::Deserialize, utoipa::ToSchema)]
        $(#[$($attribute)*])*
        #[serde(deny_unknown_fields)]
        $visibility struct $name {
            $($fields)*
            token: Option<$crate::http::tokens::Token>,
            request_id: Option<$crate::http::options::RequestId>,
            at_least_once: Option<$crate::http::options::AtLeastOnce>,
            timeout_ms: Option<$crate::http::options::TimeoutMs>,
        }

        impl $name {
            $visibility fn take_options(&mut self) -> Option<tidegate_proto::WriteOptions> {
                let token = self.token.take().unwrap_or_default();
                Some(tidegate_proto::WriteOptions {
                    at_least_once: self.at_least_once.is_some_and(|value| value.0),
                    is_restore_limited: false,
                    scope: String::new(),
                    token: token.single,
                    tokens: token.list,
                    request_id: self.request_id.take().unwrap_or_default().0,
                    timeout_ms: self.timeout_ms.map(|value| value.0.0),
                })
            }
        }
    };
}

pub(super) use {define_read_request, define_write_request};

/// The snapshot from which a read was answered.
#[derive(Serialize, ToSchema)]
pub(super) struct ReadReceipt {
    watermark: Timestamp,
    /// The session token for the next request.
    token: String,
    /// The node whose gate admitted the read.
    served_by: String,
}

impl From<Option<proto::ReadReceipt>> for ReadReceipt {
    fn from(receipt: Option<proto::ReadReceipt>) -> Self {
        let receipt = receipt.unwrap_or_default();
        Self {
            watermark: Timestamp(receipt.watermark),
            token: receipt.token,
            served_by: receipt.served_by,
        }
    }
}

/// The acknowledgement of a committed write.
#[derive(Serialize, ToSchema)]
pub(super) struct WriteResponse {
    commit_timestamp: Timestamp,
    /// The session token for the next request.
    token: String,
    /// The rows that a write to rows deleted. It can be absent until the cluster is at version 2.
    #[serde(skip_serializing_if = "Option::is_none")]
    deleted_count: Option<u64>,
}

impl From<proto::WriteResponse> for WriteResponse {
    fn from(response: proto::WriteResponse) -> Self {
        Self {
            commit_timestamp: Timestamp(response.commit_timestamp),
            token: response.token,
            deleted_count: response.deleted_count,
        }
    }
}

/// Converts each element of a list.
pub(super) fn convert_all<T, U: From<T>>(elements: Vec<T>) -> Vec<U> {
    elements.into_iter().map(U::from).collect()
}
