//! The table of operations that HTTP, unary gRPC and the `Multiplex` stream share.

use std::sync::Arc;

use axum::body::Body;
use axum::response::Response;
use futures::FutureExt;
use futures::future::BoxFuture;
use tidegate_proto::wire::BatchKind;
use tidegate_proto::{Operation, request};

use crate::grpc::serve_unary;
use crate::security::{Caller, Role};
use crate::service::Service;

/// The request message of an operation.
pub(crate) trait Endpoint:
    Operation<Response: prost::Message> + prost::Message + Default
{
    const KIND: OperationKind;
    const MESSAGE_NAME: &str;
}

macro_rules! define_operations {
    ($($method:ident($request:ident) requires $role:ident;)*) => {
        /// An operation, named like its gRPC method.
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub(crate) enum OperationKind {
            $($method,)*
        }

        impl OperationKind {
            /// Every operation, in the order of the discriminants.
            pub(crate) const ALL: &[Self] = &[$(Self::$method,)*];

            /// Returns `None` for an absent body, which is how an unknown operation decodes.
            pub(crate) fn from_body(body: Option<&request::Body>) -> Option<Self> {
                match body {
                    $(Some(request::Body::$method(_)) => Some(Self::$method),)*
                    _ => None,
                }
            }

            pub(crate) fn get_name(self) -> &'static str {
                match self {
                    $(Self::$method => stringify!($method),)*
                }
            }

            /// Returns the weakest role that may run the operation.
            pub(crate) fn get_role(self) -> Role {
                match self {
                    $(Self::$method => Role::$role,)*
                }
            }
        }

        $(impl Endpoint for tidegate_proto::$request {
            const KIND: OperationKind = OperationKind::$method;
            const MESSAGE_NAME: &str = stringify!($request);
        })*

        /// Starts the unary gRPC call `method`, if there is such a method.
        pub(crate) fn start_unary(
            method: &str,
            service: Arc<Service>,
            caller: Caller,
            body: Body,
        ) -> Option<BoxFuture<'static, Response>> {
            match method {
                $(stringify!($method) => {
                    Some(serve_unary::<tidegate_proto::$request>(service, caller, body).boxed())
                })*
                _ => None,
            }
        }
    };
}

define_operations! {
    Search(SearchRequest) requires Read;
    BatchSearch(BatchSearchRequest) requires Read;
    Get(GetRequest) requires Read;
    Count(CountRequest) requires Read;
    Scan(ScanRequest) requires Read;
    GetCollection(GetCollectionRequest) requires Read;
    ListCollections(ListCollectionsRequest) requires Read;
    Status(StatusRequest) requires Read;
    GetPlacement(GetPlacementRequest) requires Read;
    FindKey(FindKeyRequest) requires Read;
    Write(WriteRequest) requires Write;
    CreateCollection(CreateCollectionRequest) requires Write;
    UpdateCollection(UpdateCollectionRequest) requires Write;
    DeleteCollection(DeleteCollectionRequest) requires Write;
    SetAlias(SetAliasRequest) requires Write;
    DeleteAlias(DeleteAliasRequest) requires Write;
    CommitRestore(CommitRestoreRequest) requires Write;
    RebuildIndex(RebuildIndexRequest) requires Admin;
    CreateKey(CreateKeyRequest) requires Admin;
    DeleteKey(DeleteKeyRequest) requires Admin;
    ListKeys(ListKeysRequest) requires Admin;
    ShardSearch(ShardSearchRequest) requires Admin;
    ScoreRows(ScoreRowsRequest) requires Admin;
    Heartbeat(HeartbeatRequest) requires Admin;
    GetLayout(GetLayoutRequest) requires Admin;
    PullChanges(PullChangesRequest) requires Admin;
    PurgeNode(PurgeNodeRequest) requires Admin;
    ExchangeReports(ExchangeReportsRequest) requires Admin;
}

impl From<BatchKind> for OperationKind {
    fn from(kind: BatchKind) -> Self {
        match kind {
            BatchKind::Write => Self::Write,
            BatchKind::Search => Self::Search,
            BatchKind::ShardSearch => Self::ShardSearch,
            BatchKind::ScoreRows => Self::ScoreRows,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use prost::Message;
    use prost_types::FileDescriptorSet;

    use super::*;

    #[test]
    fn the_failure_alert_counts_exactly_the_operations_of_applications() {
        let descriptors = FileDescriptorSet::decode(tidegate_proto::FILE_DESCRIPTOR_SET).unwrap();
        let services = descriptors.file.iter().flat_map(|file| &file.service);
        let methods = services
            .flat_map(|service| &service.method)
            .filter(|method| !method.server_streaming() && method.name() != "Status");
        let expected = BTreeSet::from_iter(methods.map(|method| method.name()));
        let rules = include_str!("../../../deploy/alerts.yml");
        for metric in ["request_errors_total", "request_duration_seconds_count"] {
            let (_, rest) = rules
                .split_once(&format!("{metric}{{operation=~\""))
                .expect(metric);
            let (pattern, _) = rest.split_once('"').unwrap();
            assert_eq!(BTreeSet::from_iter(pattern.split('|')), expected);
        }
    }

    #[test]
    fn every_unary_method_of_the_schema_is_served() {
        let descriptors = FileDescriptorSet::decode(tidegate_proto::FILE_DESCRIPTOR_SET).unwrap();
        let services = descriptors.file.iter().flat_map(|file| &file.service);
        for method in services.flat_map(|service| &service.method) {
            let is_match = |kind: &OperationKind| kind.get_name() == method.name();
            let is_stream = method.client_streaming() || method.server_streaming();
            let is_served = is_stream || OperationKind::ALL.iter().any(is_match);
            assert!(is_served, "{}", method.name());
        }
    }
}
