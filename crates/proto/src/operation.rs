//! Pairs each request message with its response message, so that callers can be generic.

use crate::write::require_request_id;
use crate::{ReadOptions, ReadReceipt, WriteOptions, WriteResponse, request, response};

/// A request message.
pub trait Operation: Clone + Send + Sync + 'static {
    /// The message that answers the request.
    type Response: prost::Message + 'static;

    /// Applies [`ReadOptions::merge_tokens`] to the options, if the request has any.
    fn merge_tokens(&mut self) -> tidegate_core::Result<()> {
        Ok(())
    }

    /// Returns the field `tenant`, if the request has one.
    fn get_tenant_mut(&mut self) -> Option<&mut String> {
        None
    }

    /// Wraps the request for a multiplexed stream.
    fn into_body(self) -> request::Body;

    /// Wraps a response for a multiplexed stream.
    fn wrap_response(response: Self::Response) -> response::Body;

    /// Unwraps a response from a multiplexed stream.
    fn unwrap_response(body: response::Body) -> tidegate_core::Result<Self::Response>;
}

/// A request that passes through the gate.
pub trait ReadOperation: Operation {
    /// Returns the collection and the first query vector of a request that ranks by vectors alone. In a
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

    /// Returns `INVALID_ARGUMENT` if the operation requires a `request_id`, and the request has
    /// neither one nor `at_least_once`.
    fn check_request_id(&self) -> tidegate_core::Result<()> {
        Ok(())
    }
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
                | Self::ListKeys(_)
                | Self::FindKey(_)
                | Self::ShardSearch(_)
                | Self::ScoreRows(_)
        )
    }
}

macro_rules! implement_tenant_field {
    (@field) => {
        fn get_tenant_mut(&mut self) -> Option<&mut String> {
            Some(&mut self.tenant)
        }
    };
    (SearchRequest) => { implement_tenant_field!(@field); };
    (BatchSearchRequest) => { implement_tenant_field!(@field); };
    (CountRequest) => { implement_tenant_field!(@field); };
    (ScanRequest) => { implement_tenant_field!(@field); };
    (GetRequest) => { implement_tenant_field!(@field); };
    (WriteRequest) => { implement_tenant_field!(@field); };
    ($other:ident) => {};
}

macro_rules! implement_operation {
    ($request:ident as $request_variant:ident => $response:ident as $response_variant:ident $(, $options:ident)?) => {
        impl Operation for crate::$request {
            type Response = crate::$response;

            $(#[inline]
            fn merge_tokens(&mut self) -> tidegate_core::Result<()> {
                self.$options.as_mut().map_or(Ok(()), |options| options.merge_tokens())
            })?

            implement_tenant_field!($request);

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
        implement_operation!($request as $variant => $response as $variant, options);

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
    ($variant:ident: $request:ident $(, check_request_id: $check:expr)?) => {
        implement_operation!($request as $variant => WriteResponse as Write, options);

        impl WriteOperation for crate::$request {
            fn get_options_mut(&mut self) -> &mut WriteOptions {
                self.options.get_or_insert_default()
            }

            $(fn check_request_id(&self) -> tidegate_core::Result<()> {
                $check(self.options.as_ref())
            })?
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
    get_first_search: |request| request.text.is_none().then_some((&request.collection, &request.vector)));
implement_read_operation!(BatchSearch: BatchSearchRequest => BatchSearchResponse,
    get_first_search: |request| {
        let has_text = request.searches.iter().any(|search| search.text.is_some());
        (!has_text).then_some((&request.collection, &request.searches.first()?.vector))
    }
);
implement_read_operation!(Count: CountRequest => CountResponse);
implement_read_operation!(Scan: ScanRequest => ScanResponse);
implement_read_operation!(Get: GetRequest => GetResponse);
implement_read_operation!(GetCollection: GetCollectionRequest => GetCollectionResponse);
implement_read_operation!(ListCollections: ListCollectionsRequest => ListCollectionsResponse);
implement_read_operation!(ListKeys: ListKeysRequest => ListKeysResponse);
implement_read_operation!(FindKey: FindKeyRequest => FindKeyResponse);
implement_write_operation!(CreateKey: CreateKeyRequest);
implement_write_operation!(DeleteKey: DeleteKeyRequest);
implement_write_operation!(Write: WriteRequest, check_request_id: require_request_id);
implement_write_operation!(CreateCollection: CreateCollectionRequest);
implement_write_operation!(UpdateCollection: UpdateCollectionRequest);
implement_write_operation!(DeleteCollection: DeleteCollectionRequest, check_request_id: require_request_id);
implement_write_operation!(SetAlias: SetAliasRequest);
implement_write_operation!(DeleteAlias: DeleteAliasRequest);
implement_write_operation!(CommitRestore: CommitRestoreRequest);
implement_write_operation!(RebuildIndex: RebuildIndexRequest);

#[cfg(test)]
mod tests {
    use crate::{BatchSearchRequest, Query, ReadOperation, SearchRequest, TextQuery};

    /// An index node passes such a search on with a client, which must not choose an index node again.
    #[test]
    fn a_search_with_text_is_not_routed_to_index_nodes() {
        for text in [None, Some(TextQuery::default())] {
            let query = Query {
                text: text.clone(),
                ..Query::default()
            };
            let batch = BatchSearchRequest {
                searches: vec![Query::default(), query],
                ..BatchSearchRequest::default()
            };
            let single = SearchRequest {
                text: text.clone(),
                ..SearchRequest::default()
            };
            assert_eq!(batch.get_first_search().is_none(), text.is_some());
            assert_eq!(single.get_first_search().is_none(), text.is_some());
        }
    }
}
