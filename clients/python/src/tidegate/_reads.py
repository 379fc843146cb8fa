"""The operations that pass through the gate. Each function returns the task of one request."""

from collections.abc import Callable, Iterable
from itertools import zip_longest
from typing import TypeVar, Unpack

from numpy.typing import ArrayLike

from tidegate import _encoding as encoding
from tidegate import _messages_pb2 as messages
from tidegate._call import Call
from tidegate._errors import ErrorCode, TidegateError, create_argument_error
from tidegate._json import encode_filter
from tidegate._token import get_token_timestamp
from tidegate._types import (
    BatchSearchResult,
    Collection,
    CountResult,
    Filter,
    GetResult,
    ReadOptions,
    RowId,
    ScanResult,
    SearchResult,
    Tenant,
)

T = TypeVar("T")


def _create_call(
    frame: messages.RequestFrame,
    message: messages.ReadOptions,
    options: ReadOptions,
    create_result: Callable[[messages.Response, int, str], T],
) -> Call[T]:
    """Return a task whose result is `create_result(response, watermark, served_by)`."""

    def parse_response(response: messages.Response) -> tuple[T, str]:
        receipt = getattr(response, response.WhichOneof("body") or "search").receipt
        if receipt.watermark < (token_timestamp := get_token_timestamp(message.token)):
            raise TidegateError(
                ErrorCode.UNAVAILABLE,
                f"node {receipt.served_by} answered at watermark {receipt.watermark}, "
                f"before the token's timestamp {token_timestamp}",
            )
        return create_result(response, receipt.watermark, receipt.served_by), receipt.token

    encoding.set_read_options(message, options)
    return Call(frame, message, options.get("node_id"), parse_response)


def _set_query_fields(
    query: messages.SearchRequest | messages.Query,
    k: int,
    filter_text: bytes,
    exact: bool,
    score_threshold: float | None,
    min_vector_score: float | None,
    group_by: str | None,
    group_size: int | None,
) -> None:
    query.k, query.filter = encoding.convert_unsigned("k", k), filter_text
    query.exact = exact
    if group_by is not None:
        if not (isinstance(group_by, str) and group_by):
            raise create_argument_error(f"group_by must be a name, got {group_by!r:.80}")
        query.group_by = group_by
    if group_size is not None:
        query.group_size = encoding.convert_unsigned("group_size", group_size)
    if score_threshold is not None:
        query.score_threshold = score_threshold
    if min_vector_score is not None:
        query.min_vector_score = min_vector_score


def _convert_attribute_names(include_attributes: bool | Iterable[str]) -> list[str] | None:
    """Return the names of the attributes to include, or `None` for all."""
    if isinstance(include_attributes, Iterable):
        return encoding.convert_strings("include_attributes", include_attributes)
    return None if include_attributes else []


def _set_attribute_names(
    read: messages.SearchRequest | messages.Query | messages.GetRequest | messages.ScanRequest,
    names: list[str] | None,
) -> None:
    if names:
        read.attribute_names.names.extend(names)
    elif names is not None:
        read.include_attributes = False


def _set_text(
    query: messages.SearchRequest | messages.Query, text: str | None, weight: float | None
) -> None:
    if text is None and weight is None:
        return
    if not isinstance(text, str):
        raise create_argument_error(f"text must be a string, got {text!r:.80}")
    query.text.CopyFrom(messages.TextQuery(query=text, weight=weight))


def search(
    collection: str,
    vector: ArrayLike | None = None,
    k: int = 10,
    *,
    id: RowId | None = None,
    text: str | None = None,
    text_weight: float | None = None,
    filter: Filter | None = None,
    exact: bool = False,
    include_attributes: bool | Iterable[str] = True,
    score_threshold: float | None = None,
    min_vector_score: float | None = None,
    group_by: str | None = None,
    group_size: int | None = None,
    tenant: Tenant = ...,
    **options: Unpack[ReadOptions],
) -> Call[SearchResult]:
    """Return the `k` rows nearest to `vector`, or to the stored row `id` without that row.

    Args:
        collection: The name of an existing collection.
        vector: The query.
        k: From 1 to 1,000.
        id: The row whose vector is the query, instead of `vector`.
        text: Words to look for in the collection's `text_attributes`. Rows are ranked by BM25, or
            with `vector` or `id` by both.
        text_weight: The text's share of that fused score, from 0 to 1.
        filter: Restricts the rows by their attributes.
        exact: Whether to scan all matching rows instead of using the approximate index.
        include_attributes: Whether the hits carry their attributes, or the names of those to carry.
        score_threshold: The minimum score or, under l2, the maximum distance.
        min_vector_score: The same limit for the `vector_score`, if `text` and a vector both rank.
        group_by: An attribute. `k` then counts its values, and a row without it is its own group.
        group_size: The most hits for each value. The default is 1.
        tenant: In a collection with a `tenant_attribute`, the tenant. The default is that of the
            key's scope, or else all.
        options: See `ReadOptions`.
    """
    frame = messages.RequestFrame()
    request = frame.requests.add().search
    request.tenant = encoding.convert_tenant(tenant)
    request.collection = collection
    if vector is not None:
        [request.vector] = encoding.encode_vectors(
            encoding.convert_array("vector", vector, 1)[None]
        )
    if id is not None:
        [request.id] = encoding.convert_ids("id", [id])
    filter_text = encode_filter("filter", filter)
    _set_text(request, text, text_weight)
    _set_query_fields(
        request, k, filter_text, exact, score_threshold, min_vector_score, group_by, group_size
    )
    _set_attribute_names(request, _convert_attribute_names(include_attributes))

    def create_result(response: messages.Response, watermark: int, node_id: str) -> SearchResult:
        return SearchResult(watermark, node_id, encoding.decode_hits(response.search.hits))

    return _create_call(frame, request.options, options, create_result)


def _pair_queries(
    vectors: ArrayLike | None, texts: Iterable[str] | None
) -> Iterable[tuple[bytes | None, str | None]]:
    """Return the encoded vector and the text of each search of a batch."""
    if vectors is None and texts is None:
        raise create_argument_error("search_batch needs vectors, texts or both")
    encoding.check_order("texts", texts)
    text_list = [] if texts is None else encoding.convert_strings("texts", texts)
    if vectors is None:
        return [(None, text) for text in text_list]
    encoded = list(encoding.encode_vectors(encoding.convert_array("vectors", vectors, 2)))
    if texts is not None and len(text_list) != len(encoded):
        raise create_argument_error(f"got {len(encoded)} vectors and {len(text_list)} texts")
    return zip_longest(encoded, text_list)


def search_batch(
    collection: str,
    vectors: ArrayLike | None = None,
    k: int = 10,
    *,
    texts: Iterable[str] | None = None,
    text_weight: float | None = None,
    filter: Filter | None = None,
    exact: bool = False,
    include_attributes: bool | Iterable[str] = True,
    score_threshold: float | None = None,
    min_vector_score: float | None = None,
    group_by: str | None = None,
    group_size: int | None = None,
    tenant: Tenant = ...,
    **options: Unpack[ReadOptions],
) -> Call[BatchSearchResult]:
    """Run `search` for up to 256 `vectors`, `texts` or pairs of them, all at one watermark."""
    frame = messages.RequestFrame()
    request = frame.requests.add().batch_search
    request.tenant = encoding.convert_tenant(tenant)
    request.collection = collection
    filter_text = encode_filter("filter", filter)
    attribute_names = _convert_attribute_names(include_attributes)
    for vector, text in _pair_queries(vectors, texts):
        query = request.searches.add(vector=vector)
        _set_text(query, text, text_weight)
        _set_query_fields(
            query, k, filter_text, exact, score_threshold, min_vector_score, group_by, group_size
        )
        _set_attribute_names(query, attribute_names)

    def create_result(
        response: messages.Response, watermark: int, node_id: str
    ) -> BatchSearchResult:
        results = [encoding.decode_hits(result.hits) for result in response.batch_search.results]
        return BatchSearchResult(watermark, node_id, results)

    return _create_call(frame, request.options, options, create_result)


def get(
    collection: str,
    ids: Iterable[RowId],
    *,
    include_attributes: bool | Iterable[str] = True,
    tenant: Tenant = ...,
    **options: Unpack[ReadOptions],
) -> Call[GetResult]:
    """Return up to 10,000 rows by id, leaving out absent ones."""
    frame = messages.RequestFrame()
    request = frame.requests.add().get
    request.tenant = encoding.convert_tenant(tenant)
    request.collection = collection
    request.ids.extend(encoding.convert_ids("ids", ids))
    _set_attribute_names(request, _convert_attribute_names(include_attributes))

    def create_result(response: messages.Response, watermark: int, node_id: str) -> GetResult:
        return GetResult(watermark, node_id, encoding.decode_rows(response.get.rows))

    return _create_call(frame, request.options, options, create_result)


def count(
    collection: str,
    filter: Filter | None = None,
    *,
    tenant: Tenant = ...,
    **options: Unpack[ReadOptions],
) -> Call[CountResult]:
    """Return the number of rows that match `filter`."""
    frame = messages.RequestFrame()
    request = frame.requests.add().count
    request.tenant = encoding.convert_tenant(tenant)
    request.collection, request.filter = collection, encode_filter("filter", filter)

    def create_result(response: messages.Response, watermark: int, node_id: str) -> CountResult:
        return CountResult(watermark, node_id, response.count.count)

    return _create_call(frame, request.options, options, create_result)


def scan(
    collection: str,
    filter: Filter | None = None,
    *,
    limit: int = 100,
    cursor: str | None = None,
    include_vectors: bool = True,
    include_attributes: bool | Iterable[str] = True,
    tenant: Tenant = ...,
    **options: Unpack[ReadOptions],
) -> Call[ScanResult]:
    """Return one page of up to `limit` matching rows. Pass its `next_cursor` to get the next."""
    frame = messages.RequestFrame()
    request = frame.requests.add().scan
    request.tenant = encoding.convert_tenant(tenant)
    request.collection, request.filter = collection, encode_filter("filter", filter)
    request.limit, request.cursor = encoding.convert_unsigned("limit", limit), cursor or ""
    request.include_vectors = include_vectors
    _set_attribute_names(request, _convert_attribute_names(include_attributes))

    def create_result(response: messages.Response, watermark: int, node_id: str) -> ScanResult:
        page = response.scan
        return ScanResult(
            watermark, node_id, encoding.decode_rows(page.rows), page.next_cursor or None
        )

    return _create_call(frame, request.options, options, create_result)


def get_collection(collection: str, **options: Unpack[ReadOptions]) -> Call[Collection]:
    """Return the settings of a collection."""
    frame = messages.RequestFrame()
    request = frame.requests.add().get_collection
    request.collection = collection

    def create_result(response: messages.Response, _watermark: int, _node_id: str) -> Collection:
        return encoding.decode_collection(response.get_collection.collection)

    return _create_call(frame, request.options, options, create_result)


def list_collections(**options: Unpack[ReadOptions]) -> Call[list[Collection]]:
    """Return the settings of all collections."""
    frame = messages.RequestFrame()
    request = frame.requests.add().list_collections

    def create_result(
        response: messages.Response, _watermark: int, _node_id: str
    ) -> list[Collection]:
        return list(map(encoding.decode_collection, response.list_collections.collections))

    return _create_call(frame, request.options, options, create_result)
