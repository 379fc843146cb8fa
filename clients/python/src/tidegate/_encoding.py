"""Converts between Python values and protobuf messages, and refuses what cannot be encoded."""

import numbers
import secrets
import time
import uuid
from collections.abc import Iterable, Mapping, Sequence
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

from tidegate import _messages_pb2 as messages
from tidegate._errors import create_argument_error
from tidegate._json import decode_attributes
from tidegate._types import (
    Attributes,
    Collection,
    Hit,
    ReadOptions,
    Row,
    RowId,
    Tenant,
    WriteOptions,
)

_DEFAULT_READ_TIMEOUT_MS = 1000
_DEFAULT_WRITE_TIMEOUT_MS = 5000
_MAX_TIMEOUT_MS = 600_000
_REQUEST_ID_RENEWAL_AGE_MS = 60_000
"""About half of the time after which the cluster refuses a `request_id`."""
_GENERATED_ID_MARKER = 0xD6A
"""The `rand_a` field of each UUIDv7 that this client generates."""
_FLOAT32 = np.dtype("<f4")
_ON_LAG = {"auto": messages.ON_LAG_AUTO, "wait": messages.ON_LAG_WAIT, "fail": messages.ON_LAG_FAIL}
_CONSISTENCY = {"session": messages.CONSISTENCY_SESSION, "strong": messages.CONSISTENCY_STRONG}


def convert_unsigned(name: str, value: int, maximum: int = 2**32 - 1) -> int:
    """Return `value` as an `int` that fits its field."""
    if not isinstance(value, numbers.Integral) or not 0 <= value <= maximum:
        raise create_argument_error(f"{name} must be an integer from 0 to {maximum}, got {value!r}")
    return int(value)


def convert_array(name: str, values: ArrayLike, axis_count: int) -> NDArray[Any]:
    """Return `values` as an array of real numbers with `axis_count` axes, without copying one."""
    try:
        array = np.asarray(values)
        if array.dtype == object:
            # A pandas column of vectors holds one list or array for each row.
            array = np.asarray(array.tolist())
    except ValueError as error:
        raise create_argument_error(f"{name} must be a rectangular array: {error}") from None
    if array.shape == (0,):
        array = array.reshape((0,) * axis_count)
    if array.ndim != axis_count or array.dtype.kind not in "fiu":
        raise create_argument_error(
            f"{name} must be a {axis_count}-dimensional array of real numbers, "
            f"got shape {array.shape} and dtype {array.dtype}"
        )
    rows = values if axis_count == 2 and isinstance(values, Sequence) else [values]
    if any(map(np.ma.is_masked, rows)):
        raise create_argument_error(f"{name} has a masked component")
    return array


def encode_vectors(vectors: NDArray[Any]) -> list[bytes]:
    """Return the little-endian float32 bytes of each row. The server refuses non-finite values."""
    with np.errstate(over="ignore"):
        data = vectors.astype(_FLOAT32, copy=False).tobytes()
    row_bytes = vectors.shape[1] * _FLOAT32.itemsize
    return [data[index * row_bytes : (index + 1) * row_bytes] for index in range(len(vectors))]


def check_id_sequence(name: str, ids: object) -> None:
    """Refuse a value whose iteration gives characters, keys or column names."""
    if isinstance(ids, str | bytes | bytearray) or not np.iterable(ids):
        raise create_argument_error(f"{name} must be a sequence of ids, got the single id {ids!r}")
    if isinstance(ids, Mapping) or getattr(ids, "ndim", 1) != 1:
        raise create_argument_error(
            f"{name} must be a sequence of ids, got a mapping or table of type {type(ids).__name__}"
        )


def check_order(name: str, values: object) -> None:
    """Refuse a set as an argument whose elements are paired with those of another."""
    if isinstance(values, set | frozenset) and len(values) > 1:
        raise create_argument_error(
            f"{name} must be a sequence, got a {type(values).__name__}, which has no order"
        )


def convert_ids(name: str, ids: Iterable[RowId]) -> list[str]:
    """Return `ids` as strings. Integers are written in decimal, and UUIDs with hyphens."""
    check_id_sequence(name, ids)
    values = ids.tolist() if isinstance(ids, np.ndarray) else list(ids)
    for value_type in set(map(type, values)):
        if value_type is bool or not issubclass(value_type, str | numbers.Integral | uuid.UUID):
            raise create_argument_error(
                f"{name} must be strings, integers or UUIDs, got {value_type.__name__}"
            )
    return list(map(str, values))


def convert_tenant(tenant: Tenant) -> str:
    """Return the field `tenant`. An unset variable is refused, since it would cover all."""
    if tenant is ...:
        return ""
    [text] = convert_ids("tenant", [tenant])
    if not text:
        raise create_argument_error("tenant must not be empty")
    return text


def convert_strings(name: str, strings: Iterable[str]) -> list[str]:
    """Return `strings` as a list. A single string is refused."""
    if isinstance(strings, Iterable) and not isinstance(strings, str):
        values = list(strings)
        if all(isinstance(value, str) for value in values):
            return values
    raise create_argument_error(f"{name} must be a sequence of strings, got {strings!r:.80}")


def convert_rows(
    ids: Iterable[RowId], vectors: ArrayLike, attributes: Sequence[Attributes | None] | None
) -> tuple[list[str], NDArray[Any], Sequence[Attributes | None]]:
    """Return the three columns of some rows, after checking that their lengths agree."""
    check_order("ids", ids)
    check_order("attributes", attributes)
    id_list, matrix = convert_ids("ids", ids), convert_array("vectors", vectors, 2)
    if isinstance(attributes, Mapping):
        raise create_argument_error("attributes must be a sequence with one mapping for each id")
    if attributes is None:
        attributes = [None] * len(id_list)
    for name, length in (("vectors", len(matrix)), ("attributes", len(attributes))):
        if length != len(id_list):
            raise create_argument_error(f"{name} has {length} rows, but ids has {len(id_list)}")
    return id_list, matrix, attributes


def _check_option_names(options: Mapping[str, object], known_names: frozenset[str]) -> None:
    if unknown_names := options.keys() - known_names:
        raise TypeError(f"unexpected keyword argument {min(unknown_names)!r}")


def _get_choice(name: str, value: str, choices: Mapping[str, Any]) -> Any:
    if value not in choices:
        raise create_argument_error(f"{name} must be one of {', '.join(choices)}, got {value!r}")
    return choices[value]


def set_read_options(message: messages.ReadOptions, options: ReadOptions) -> None:
    """Copy `options` into `message`."""
    _check_option_names(options, ReadOptions.__optional_keys__)
    timeout_ms = options.get("timeout_ms", _DEFAULT_READ_TIMEOUT_MS)
    message.timeout_ms = convert_unsigned("timeout_ms", timeout_ms, _MAX_TIMEOUT_MS)
    if "on_lag" in options:
        message.on_lag = _get_choice("on_lag", options["on_lag"], _ON_LAG)
    if "consistency" in options:
        message.consistency = _get_choice("consistency", options["consistency"], _CONSISTENCY)
    if "max_staleness_ms" in options:
        message.max_staleness_ms = convert_unsigned("max_staleness_ms", options["max_staleness_ms"])


def set_write_options(message: messages.WriteOptions, options: WriteOptions) -> None:
    """Copy `options` into `message`, with a new `request_id` unless they have one."""
    _check_option_names(options, WriteOptions.__optional_keys__)
    timeout_ms = options.get("timeout_ms", _DEFAULT_WRITE_TIMEOUT_MS)
    message.timeout_ms = convert_unsigned("timeout_ms", timeout_ms, _MAX_TIMEOUT_MS)
    message.request_id = options.get("request_id") or _create_uuid7()


def is_request_id_old(request_id: str) -> bool:
    """Return whether the generated `request_id` could expire before a commit."""
    age_ms = time.time_ns() // 1_000_000 - (uuid.UUID(request_id).int >> 80)
    return age_ms >= _REQUEST_ID_RENEWAL_AGE_MS


def renew_request_id(message: messages.WriteOptions) -> None:
    """Give `message` a new `request_id`."""
    message.request_id = _create_uuid7()


def has_generated_id_marker(request_id: str) -> bool:
    """Return whether a Python client in any process may have generated `request_id`."""
    return request_id.split("-")[2:3] == [f"7{_GENERATED_ID_MARKER:03x}"]


def create_request_id() -> str:
    """Return a UUIDv7, for a caller that stores a write's `request_id` before it sends it."""
    return _create_uuid7(marker=0)


def _create_uuid7(marker: int = _GENERATED_ID_MARKER) -> str:
    """Return a UUID of version 7, which the standard library has only from Python 3.14."""
    unix_ms = time.time_ns() // 1_000_000
    version, variant = 7 << 76, 2 << 62
    random_bits = marker << 64 | secrets.randbits(62)
    return str(uuid.UUID(int=unix_ms << 80 | version | variant | random_bits))


def decode_hits(hits: Sequence[messages.Hit]) -> list[Hit]:
    """Return the hits of one search."""
    is_hybrid = bool(hits) and hits[0].HasField("vector_score")
    if is_hybrid or (hits and hits[0].tenant):
        return [
            Hit(
                hit.id,
                hit.score,
                hit.commit_timestamp,
                decode_attributes(hit.attributes),
                hit.vector_score if is_hybrid else None,
                hit.text_score if is_hybrid else None,
                hit.tenant or None,
            )
            for hit in hits
        ]
    return [
        Hit(hit.id, hit.score, hit.commit_timestamp, decode_attributes(hit.attributes))
        for hit in hits
    ]


def decode_rows(rows: Iterable[messages.Row]) -> list[Row]:
    """Return the rows of a response."""
    return [
        Row(
            row.id,
            np.frombuffer(row.vector, _FLOAT32),
            row.commit_timestamp,
            decode_attributes(row.attributes),
            row.tenant or None,
        )
        for row in rows
    ]


def decode_collection(message: messages.Collection) -> Collection:
    """Return the settings in a response."""
    return Collection(
        message.name,
        message.dimension,
        message.metric,
        message.index,
        tuple(message.text_attributes),
        "float16" if message.vector_type == "float16" else "float32",
        tuple(message.aliases),
        message.tenant_attribute or None,
    )
