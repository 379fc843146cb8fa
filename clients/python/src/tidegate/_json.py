"""Converts attributes and filters to and from JSON text."""

import contextlib
import datetime
import json
import math
import sys
from collections.abc import Mapping
from typing import Any

import numpy as np
import orjson

from tidegate._errors import create_argument_error
from tidegate._types import Attributes, Filter

_ORJSON_INTEGERS = range(-(2**63), 2**64)
_INTEGER_CHARACTERS_TO_ZERO = bytes.maketrans(b"-123456789", b"0" * 10)
_SHORTEST_LARGE_INTEGER = b"0" * len(str(2**64))


def _convert_value(value: Any) -> object:
    """Return the JSON equivalent of a NumPy or pandas value or a mapping, and others unchanged."""
    pandas = sys.modules.get("pandas")
    if pandas is not None and (value is pandas.NA or value is pandas.NaT):
        return math.nan
    if isinstance(value, np.datetime64) and value != value.astype("datetime64[us]"):
        # orjson would drop the nanoseconds.
        return math.nan if np.isnat(value) else str(value)
    if isinstance(value, np.number | np.bool_ | np.datetime64):
        # Unlike `item`, this gives a float32 its shortest decimal form.
        return orjson.Fragment(orjson.dumps(value, option=orjson.OPT_SERIALIZE_NUMPY))
    if isinstance(value, datetime.datetime):
        return value.isoformat()
    if isinstance(value, Mapping):
        return dict(value)
    if hasattr(value, "__array__") and (array := np.asarray(value)).ndim > 0:
        return list(array)
    return value


def _convert_unsupported_value(value: object) -> object:
    if (converted := _convert_value(value)) is value:
        raise TypeError
    return converted


def _prepare_numbers(path: str, value: object, is_nan_allowed: bool) -> object:
    """Refuse the numbers that orjson writes as null, and encode the integers that it refuses."""
    if value is None or isinstance(value, str):
        return value
    if not isinstance(value, (int, float, dict, list, np.floating)):
        value = _convert_value(value)
    if isinstance(value, dict):
        return {k: _prepare_numbers(f"{path}.{k}", v, is_nan_allowed) for k, v in value.items()}
    if isinstance(value, list | tuple):
        return [_prepare_numbers(path, element, is_nan_allowed) for element in value]
    if isinstance(value, float | np.floating):
        if math.isinf(value):
            raise ValueError(f"{path} contains an infinite number")
        if math.isnan(value) and not is_nan_allowed:
            raise ValueError(f"{path} contains NaN, NA or NaT; None matches a missing attribute")
    if type(value) is int and value not in _ORJSON_INTEGERS:
        return orjson.Fragment(str(value))
    return value


def _encode_object(name: str, value: Mapping[str, Any] | None, *, is_nan_allowed: bool) -> bytes:
    if value is None:
        return b""
    with contextlib.suppress(TypeError):
        # Most objects need no pass in Python, which costs ten times as much.
        if b"null" not in (text := orjson.dumps(value, _convert_unsupported_value)):
            return text
    try:
        prepared = _prepare_numbers(name, value, is_nan_allowed)
        return orjson.dumps(prepared, _convert_unsupported_value)
    except (TypeError, ValueError, RecursionError) as error:
        raise create_argument_error(f"{name} cannot be encoded as JSON: {error}") from None


def encode_attributes(name: str, attributes: Attributes | None) -> bytes:
    """Return the JSON text of `attributes`, which is empty for `None`. NaN becomes null."""
    return _encode_object(name, attributes, is_nan_allowed=True)


def encode_filter(name: str, filter: Filter | None) -> bytes:
    """Return the JSON text of `filter`. NaN is refused, since null matches missing attributes."""
    return _encode_object(name, filter, is_nan_allowed=False)


def _contains_empty_object(value: object) -> bool:
    if isinstance(value, dict):
        return not value or any(map(_contains_empty_object, value.values()))
    return isinstance(value, list) and any(map(_contains_empty_object, value))


def encode_delete_filter(name: str, filter: Filter | None) -> bytes:
    """Return the result of `encode_filter`, unless `filter` or one of its clauses is empty."""
    text = encode_filter(name, filter)
    if b"{}" in text and _contains_empty_object(json.loads(text)):
        raise create_argument_error(
            f"{name} must not be or contain the empty filter {{}}, which matches every row, "
            f"got {text.decode():.200}; delete_collection deletes all rows"
        )
    return text


def decode_attributes(text: bytes) -> dict[str, Any]:
    """Return the attributes in `text`, which is empty if they were not requested."""
    # orjson rounds an integer beyond 64 bits to a float.
    needs_exact_integers = _SHORTEST_LARGE_INTEGER in text.translate(_INTEGER_CHARACTERS_TO_ZERO)
    attributes: dict[str, Any] = (json if needs_exact_integers else orjson).loads(text or b"{}")
    return attributes
