"""The operations that commit to the log. Each function returns the task of one request."""

from collections.abc import Iterable, Mapping, Sequence
from types import EllipsisType
from typing import Unpack

from numpy.typing import ArrayLike

from tidegate import _encoding as encoding
from tidegate import _messages_pb2 as messages
from tidegate._call import Call
from tidegate._errors import create_argument_error
from tidegate._json import encode_attribute_rows, encode_attributes, encode_delete_filter
from tidegate._types import (
    Attributes,
    Conditions,
    Filter,
    IndexKind,
    Metric,
    RowId,
    Tenant,
    VectorType,
    WriteOptions,
    WriteResult,
)


def _parse_write(response: messages.Response) -> tuple[WriteResult, str]:
    message = response.write
    deleted_count = message.deleted_count if message.HasField("deleted_count") else None
    return WriteResult(message.commit_timestamp, deleted_count), message.token


def _create_call(
    frame: messages.RequestFrame, message: messages.WriteOptions, options: WriteOptions
) -> Call[WriteResult]:
    encoding.set_write_options(message, options)
    is_id_generated = not options.get("request_id")
    return Call(frame, message, options.get("node_id"), _parse_write, is_id_generated)


def create_write_call(
    collection: str,
    tenant: Tenant,
    upserts: Iterable[tuple[str, bytes, bytes]],
    options: WriteOptions,
) -> tuple[messages.WriteRequest, Call[WriteResult]]:
    """Return a request with encoded `upserts`, to which more can be added, and its task."""
    frame = messages.RequestFrame()
    request = frame.requests.add().write
    request.collection, request.tenant = collection, encoding.convert_tenant(tenant)
    add_upsert = request.upserts.add
    for id, vector, attributes in upserts:
        add_upsert(id=id, vector=vector, attributes=attributes)
    return request, _create_call(frame, request.options, options)


def _add_conditions(request: messages.WriteRequest, conditions: Conditions) -> None:
    for key, timestamp in conditions.items():
        match key:
            case (str(collection), id) if collection:
                pass
            case tuple():
                raise create_argument_error(
                    f"a key of conditions must be an id or (collection, id), got {key!r:.80}"
                )
            case id:
                collection = ""
        [id] = encoding.convert_ids("conditions", [id])
        commit_timestamp = encoding.convert_unsigned("conditions", timestamp, 2**64 - 1)
        request.conditions.add(collection=collection, id=id, commit_timestamp=commit_timestamp)


def _set_max_deleted_count(request: messages.WriteRequest, count: int | None) -> None:
    if count is not None:
        request.max_deleted_count = encoding.convert_unsigned("max_deleted_count", count)


def create_collection(
    collection: str,
    dimension: int,
    metric: Metric = "cosine",
    *,
    vector_type: VectorType = "float32",
    text_attributes: Iterable[str] = (),
    tenant_attribute: str | None = None,
    **options: Unpack[WriteOptions],
) -> Call[WriteResult]:
    """Create a collection. Repeating the call with the same settings succeeds.

    The vectors of rows are rounded to `vector_type`. `text_attributes` names the attributes that
    the text index covers. With `tenant_attribute`, each row has its tenant in that attribute, and
    ids are unique within a tenant.
    """
    frame = messages.RequestFrame()
    request = frame.requests.add().create_collection
    request.collection, request.metric, request.vector_type = collection, metric, vector_type
    request.dimension = encoding.convert_unsigned("dimension", dimension)
    request.text_attributes.extend(encoding.convert_strings("text_attributes", text_attributes))
    if tenant_attribute is not None:
        if not (isinstance(tenant_attribute, str) and tenant_attribute):
            message = f"tenant_attribute must be a name, got {tenant_attribute!r:.80}"
            raise create_argument_error(message)
        request.tenant_attribute = tenant_attribute
    return _create_call(frame, request.options, options)


def update_collection(
    collection: str,
    *,
    text_attributes: Iterable[str],
    expected_text_attributes: Iterable[str] | None = None,
    **options: Unpack[WriteOptions],
) -> Call[WriteResult]:
    """Replace the attributes that the text index covers. An empty list drops the index.

    With `expected_text_attributes`, it raises `FAILED_PRECONDITION` if the collection has others.
    """
    frame = messages.RequestFrame()
    request = frame.requests.add().update_collection
    request.collection = collection
    names = encoding.convert_strings("text_attributes", text_attributes)
    request.text_attributes.CopyFrom(messages.TextAttributes(names=names))
    if expected_text_attributes is not None:
        names = encoding.convert_strings("expected_text_attributes", expected_text_attributes)
        request.expected_text_attributes.CopyFrom(messages.TextAttributes(names=names))
    return _create_call(frame, request.options, options)


def delete_collection(collection: str, **options: Unpack[WriteOptions]) -> Call[WriteResult]:
    """Delete a collection and its rows."""
    frame = messages.RequestFrame()
    request = frame.requests.add().delete_collection
    request.collection = collection
    return _create_call(frame, request.options, options)


def set_alias(name: str, collection: str, **options: Unpack[WriteOptions]) -> Call[WriteResult]:
    """Make `name` another name of `collection`. An existing alias moves atomically."""
    frame = messages.RequestFrame()
    request = frame.requests.add().set_alias
    request.name, request.collection = name, collection
    return _create_call(frame, request.options, options)


def delete_alias(name: str, **options: Unpack[WriteOptions]) -> Call[WriteResult]:
    """Delete the alias `name`. Its collection stays."""
    frame = messages.RequestFrame()
    request = frame.requests.add().delete_alias
    request.name = name
    return _create_call(frame, request.options, options)


def rebuild_index(
    collection: str, index: IndexKind | None = None, **options: Unpack[WriteOptions]
) -> Call[WriteResult]:
    """Rebuild the vector index in the background, as the kind `index` or the default kind."""
    frame = messages.RequestFrame()
    request = frame.requests.add().rebuild_index
    request.collection, request.index = collection, index or ""
    return _create_call(frame, request.options, options)


def write(
    collection: str,
    *,
    ids: Iterable[RowId] = (),
    vectors: ArrayLike = (),
    attributes: Sequence[Attributes | None] | None = None,
    updates: Mapping[str, Attributes] | None = None,
    deletes: Iterable[RowId] = (),
    delete_filter: Filter | None = None,
    max_deleted_count: int | None = None,
    conditions: Conditions | None = None,
    tenant: Tenant = ...,
    **options: Unpack[WriteOptions],
) -> Call[WriteResult]:
    """Apply several kinds of change atomically, to at most 10,000 ids.

    Args:
        collection: The name of an existing collection.
        ids: The rows to insert or replace.
        vectors: One row for each of `ids`.
        attributes: One JSON object or `None` for each of `ids`.
        updates: Attributes to merge into existing rows, by id. `None` removes a key.
        deletes: The rows to delete.
        delete_filter: Also deletes every row that matches before this write, in `deletes` or not.
        max_deleted_count: If the write would delete more rows, nothing changes and the error is
            `FAILED_PRECONDITION`.
        conditions: The `commit_timestamp` that each row must have, by id or by
            `(collection, id)`; 0 means absent. Otherwise nothing changes and the error is
            `FAILED_PRECONDITION`.
        tenant: In a collection with a `tenant_attribute`, the tenant of all ids and filters. It
            also sets that attribute of upserts. The default is that of the key's scope.
        options: See `WriteOptions`.
    """
    id_list, matrix, attribute_list = encoding.convert_rows(ids, vectors, attributes)
    texts = encode_attribute_rows(attribute_list)
    upserts = zip(id_list, encoding.encode_vectors(matrix), texts, strict=True)
    request, call = create_write_call(collection, tenant, upserts, options)
    request.deletes.extend(encoding.convert_ids("deletes", deletes))
    request.delete_filter = encode_delete_filter("delete_filter", delete_filter)
    updates = updates or {}
    for id, value in zip(
        encoding.convert_ids("updates", updates.keys()), updates.values(), strict=True
    ):
        request.updates.add(id=id, attributes=encode_attributes("updates", value))
    _set_max_deleted_count(request, max_deleted_count)
    _add_conditions(request, conditions or {})
    return call


def upsert(
    collection: str,
    ids: Iterable[RowId],
    vectors: ArrayLike,
    attributes: Sequence[Attributes | None] | None = None,
    *,
    conditions: Conditions | None = None,
    tenant: Tenant = ...,
    **options: Unpack[WriteOptions],
) -> Call[WriteResult]:
    """Insert or replace up to 10,000 rows atomically. `write` describes the arguments."""
    return write(
        collection,
        ids=ids,
        vectors=vectors,
        attributes=attributes,
        conditions=conditions,
        tenant=tenant,
        **options,
    )


def update(
    collection: str,
    updates: Mapping[str, Attributes],
    *,
    conditions: Conditions | None = None,
    tenant: Tenant = ...,
    **options: Unpack[WriteOptions],
) -> Call[WriteResult]:
    """Merge attributes into existing rows, by id, and keep their vectors. `None` removes a key."""
    return write(collection, updates=updates, conditions=conditions, tenant=tenant, **options)


def delete(
    collection: str,
    ids: Iterable[RowId] | EllipsisType = ...,
    *,
    filter: Filter | None = None,
    max_deleted_count: int | None = None,
    conditions: Conditions | None = None,
    tenant: Tenant = ...,
    **options: Unpack[WriteOptions],
) -> Call[WriteResult]:
    """Delete the rows `ids`, or those that match `filter`, atomically. Absent ids are ignored.

    Given both, it deletes only those of `ids` that match `filter`, so none if `ids` is empty.
    `write` describes the other arguments.
    """
    request, call = create_write_call(collection, tenant, (), options)
    filter_text = encode_delete_filter("delete_filter", filter)
    if ids is ...:
        request.delete_filter = filter_text
    elif (id_list := encoding.convert_ids("ids", ids)) and filter_text:
        request.delete_if.ids.extend(id_list)
        request.delete_if.filter = filter_text
    else:
        request.deletes.extend(id_list)
    _set_max_deleted_count(request, max_deleted_count)
    _add_conditions(request, conditions or {})
    return call
