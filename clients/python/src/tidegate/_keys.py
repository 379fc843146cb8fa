"""The operations on API keys. They need an admin key."""

from collections.abc import Iterable, Mapping
from types import EllipsisType
from typing import Unpack, cast

from tidegate import _encoding as encoding
from tidegate import _messages_pb2 as messages
from tidegate import _reads as reads
from tidegate import _writes as writes
from tidegate._call import Call
from tidegate._errors import create_argument_error
from tidegate._json import decode_attributes, encode_attributes
from tidegate._types import KeyDefinition, KeyLimits, ReadOptions, Role, WriteOptions, WriteResult


def create_key(
    name: str,
    role: Role,
    *,
    collections: Iterable[str] | EllipsisType = ...,
    scope: Mapping[str, object] | EllipsisType = ...,
    limits: KeyLimits | None = None,
    **options: Unpack[WriteOptions],
) -> Call[str]:
    """Create an API key and return it. This revokes an earlier key with the same name.

    `collections` names the collections and aliases that the key may use. `scope` has equalities
    that every row read, replaced or written must satisfy. `limits` apply on each node.
    """
    if collections is None or scope is None:
        raise create_argument_error("collections and scope must not be None; leave them out")
    frame = messages.RequestFrame()
    request = frame.requests.add().create_key
    definition = request.definition
    definition.name, definition.role = name, role
    if collections is not ...:
        names = encoding.convert_strings("collections", collections)
        definition.collections.CopyFrom(messages.CollectionNames(names=names))
    if scope is not ...:
        definition.scope = encode_attributes("scope", scope).decode()
    for field, value in (limits or {}).items():
        if (
            field not in KeyLimits.__annotations__
            or type(value) is not int
            or not 0 < value < 2**32
        ):
            expected = "concurrent_reads and writes_per_second as positive integers"
            raise create_argument_error(f"limits takes {expected}, got {field}={value!r}")
        setattr(definition.limits, field, value)

    def parse_response(response: messages.Response) -> tuple[str, str]:
        return response.write.key, response.write.token

    encoding.set_write_options(request.options, options)
    is_id_generated = not options.get("request_id")
    return Call(frame, request.options, options.get("node_id"), parse_response, is_id_generated)


def delete_key(name: str, **options: Unpack[WriteOptions]) -> Call[WriteResult]:
    """Revoke an API key. It fails on every node within 5 seconds."""
    frame = messages.RequestFrame()
    request = frame.requests.add().delete_key
    request.name = name
    return writes._create_call(frame, request.options, options)


def _decode_key(key: messages.KeyDefinition) -> KeyDefinition:
    collections = tuple(key.collections.names) if key.HasField("collections") else None
    scope = decode_attributes(key.scope.encode()) if key.HasField("scope") else None
    limits = cast("KeyLimits", {field.name: value for field, value in key.limits.ListFields()})
    return KeyDefinition(key.name, key.role, collections, scope, limits or None)


def list_keys(**options: Unpack[ReadOptions]) -> Call[list[KeyDefinition]]:
    """Return the definitions of the API keys in the log."""
    frame = messages.RequestFrame()
    request = frame.requests.add().list_keys

    def create_result(
        response: messages.Response, _watermark: int, _node_id: str
    ) -> list[KeyDefinition]:
        return list(map(_decode_key, response.list_keys.keys))

    return reads._create_call(frame, request.options, options, create_result)
