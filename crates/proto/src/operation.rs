//! Pairs each request message with its response message, so that callers can be generic.

use crate::{ReadOptions, ReadReceipt, WriteOptions, WriteResponse, request, response};

/// A request message.
pub trait Operation: Clone + Send + Sync + 'static {
    /// The message that answers the request.
    type Response: prost::Message + 'static;

    /// Wraps the request for a multiplexed stream.
    fn into_body(self) -> request::Body;

    /// Wraps a response for a multiplexed stream.
    fn wrap_response(response: Self::Response) -> response::Body;

    /// Unwraps a response from a multiplexed stream.
    fn unwrap_response(body: response::Body) -> tidegate_core::Result<Self::Response>;
}

/// A request that passes through the gate.
pub trait ReadOperation: Operation {
    /// Returns the collection and the first query vector of a request that uses a vector index. In a
    /// sharded cluster the index nodes answer exactly these reads, and pass all others on.
    fn get_first_search(&self) -> Option<(&str, &[f32])>;

    /// Returns the read options, inserting the defaults if they are absent.
    fn get_options_mut(&mut self) -> &mut ReadOptions;

    /// Returns the receipt of `response`, inserting an empty one if it is absent.
    fn get_receipt_mut(response: &mut Self::Response) -> &mut ReadReceipt;
}

/// A request that commits to the log.
pub trait WriteOperation: Operation<Response = WriteResponse> {
    /// Returns the write options, inserting the defaults if they are absent.
    fn get_options_mut(&mut self) -> &mut WriteOptions;
}

impl request::Body {
    /// Returns whether the request is a read or a subquery, which a `CancelReadsRequest` can stop.
    pub fn is_read(&self) -> bool {
        matches!(
            self,
            Self::Search(_)
                | Self::BatchSearch(_)
                | Self::Count(_)
                | Self::Scan(_)
                | Self::Get(_)
                | Self::GetCollection(_)
                | Self::ListCollections(_)
                | Self::ShardSearch(_)
                | Self::ScoreRows(_)
        )
    }
}

macro_rules! implement_operation {
    ($request:ident as $request_variant:ident => $response:ident as $response_variant:ident) => {
        impl Operation for crate::$request {
            type Response = crate::$response;

            fn into_body(self) -> request::Body {
                request::Body::$request_variant(self)
            }

            fn wrap_response(response: Self::Response) -> response::Body {
                response::Body::$response_variant(response)
            }

            fn unwrap_response(body: response::Body) -> tidegate_core::Result<Self::Response> {
                match body {
                    response::Body::$response_variant(response) => Ok(response),
                    response::Body::Error(error) => Err(error.into()),
                    _ => Err(tidegate_core::Error::outcome_unknown(concat!(
                        "the response is not a ",
                        stringify!($response)
                    ))),
                }
            }
        }
    };
}

macro_rules! implement_read_operation {
    ($variant:ident: $request:ident => $response:ident) => {
        implement_read_operation!($variant: $request => $response, get_first_search: |_| None);
    };
    ($variant:ident: $request:ident => $response:ident, get_first_search: $get:expr) => {
        implement_operation!($request as $variant => $response as $variant);

        impl ReadOperation for crate::$request {
            fn get_first_search(&self) -> Option<(&str, &[f32])> {
                let get: fn(&Self) -> Option<(&str, &[f32])> = $get;
                get(self)
            }

            fn get_options_mut(&mut self) -> &mut ReadOptions {
                self.options.get_or_insert_default()
            }

            fn get_receipt_mut(response: &mut Self::Response) -> &mut ReadReceipt {
                response.receipt.get_or_insert_default()
            }
        }
    };
}

macro_rules! implement_write_operation {
    ($variant:ident: $request:ident) => {
        implement_operation!($request as $variant => WriteResponse as Write);

        impl WriteOperation for crate::$request {
            fn get_options_mut(&mut self) -> &mut WriteOptions {
                self.options.get_or_insert_default()
            }
        }
    };
}

implement_operation!(StatusRequest as Status => StatusResponse as Status);
implement_operation!(ShardSearchRequest as ShardSearch => PartialResult as PartialResult);
implement_operation!(ScoreRowsRequest as ScoreRows => PartialResult as PartialResult);
implement_operation!(HeartbeatRequest as Heartbeat => HeartbeatResponse as Heartbeat);
implement_operation!(GetLayoutRequest as GetLayout => GetLayoutResponse as GetLayout);
implement_operation!(GetPlacementRequest as GetPlacement => GetPlacementResponse as GetPlacement);
implement_operation!(ExchangeReportsRequest as ExchangeReports => ExchangeReportsResponse as ExchangeReports);
implement_operation!(PurgeNodeRequest as PurgeNode => PurgeNodeResponse as PurgeNode);
implement_operation!(PullChangesRequest as PullChanges => PullChangesResponse as PullChanges);
implement_read_operation!(Search: SearchRequest => SearchResponse,
    get_first_search: |request| Some((&request.collection, &request.vector)));
implement_read_operation!(BatchSearch: BatchSearchRequest => BatchSearchResponse,
    get_first_search: |request| Some((&request.collection, &request.searches.first()?.vector)));
implement_read_operation!(Count: CountRequest => CountResponse);
implement_read_operation!(Scan: ScanRequest => ScanResponse);
implement_read_operation!(Get: GetRequest => GetResponse);
implement_read_operation!(GetCollection: GetCollectionRequest => GetCollectionResponse);
implement_read_operation!(ListCollections: ListCollectionsRequest => ListCollectionsResponse);
implement_write_operation!(Write: WriteRequest);
implement_write_operation!(CreateCollection: CreateCollectionRequest);
implement_write_operation!(DeleteCollection: DeleteCollectionRequest);
implement_write_operation!(CommitRestore: CommitRestoreRequest);
implement_write_operation!(RebuildIndex: RebuildIndexRequest);
