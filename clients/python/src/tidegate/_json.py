"""Converts attributes and filters to and from JSON text."""

import contextlib
import dataclasses
import datetime
import enum
import json
import math
import sys
import uuid
from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import Any

import numpy as np
import orjson

from tidegate._errors import create_argument_error
from tidegate._narrow_floats import create_arrow_converter, create_polars_converter, is_polars_map
from tidegate._types import Attributes, Filter

_ORJSON_INTEGERS = range(-(2**63), 2**64)
_INTEGER_CHARACTERS_TO_ZERO = bytes.maketrans(b"-123456789", b"0" * 10)
_SHORTEST_LARGE_INTEGER = b"0" * len(str(2**64))
_ORJSON_OPTIONS = orjson.OPT_PASSTHROUGH_DATETIME | orjson.OPT_PASSTHROUGH_DATACLASS
"""orjson changes some times and UTC offsets, and hides the infinities in a dataclass."""
_NARROW_FLOAT_TYPES = (np.float16, np.float32)
_DATE_UNITS = ("Y", "M", "W", "D")
_POLARS_CHUNK_ROWS = 256
_SET_OPERATORS = {"$eq": "$in", "$ne": "$nin"}


def _is_numpy_date(value: object) -> bool:
    if not isinstance(value, np.datetime64) or np.isnat(value):
        return False
    return np.datetime_data(value.dtype)[0] in _DATE_UNITS


def _format_datetime64(value: np.datetime64) -> str:
    """Return the `isoformat` of the equal datetime, with any nanoseconds."""
    # Unlike `astype`, formatting in the finest unit cannot overflow.
    text, _, fraction = str(np.datetime_as_string(value, "as", casting="unsafe")).partition(".")
    # This refuses a year outside 1 to 9999.
    text = datetime.datetime.fromisoformat(text).isoformat()
    if fraction := fraction.rstrip("0"):
        text += "." + fraction.ljust(6 if len(fraction) <= 6 else 9, "0")
    return text


def _format_date_or_time(value: datetime.date | datetime.time) -> str:
    if isinstance(value, datetime.time) and value.tzinfo is not None:
        raise ValueError(f"the time {value} has a tzinfo but no date")
    if (
        isinstance(value, datetime.datetime)
        and (offset := value.utcoffset())
        and offset % datetime.timedelta(minutes=1)
    ):
        # RFC 3339 has no seconds in an offset.
        value = value.astimezone(datetime.UTC)
    return value.isoformat()


def _get_shortest_decimal(value: np.floating[Any]) -> float:
    """Return the number that `tidegate import` stores for a float32, such as 0.7."""
    return float(np.format_float_scientific(np.float32(value)))


def _convert_numpy_scalar(value: np.generic) -> object:
    if isinstance(value, np.datetime64):
        return math.nan if np.isnat(value) else _format_datetime64(value)
    if isinstance(value, _NARROW_FLOAT_TYPES):
        return _get_shortest_decimal(value)
    return value.item() if value.dtype.kind in "biu" or isinstance(value, float) else value


def _restore_nanoseconds(value: datetime.datetime, numpy_value: np.datetime64) -> object:
    """Return `value`, or its text if `numpy_value` has a fraction of a microsecond."""
    fraction = _format_datetime64(numpy_value).partition(".")[2]
    if len(fraction) <= 6:
        return value
    text = _format_date_or_time(value.replace(microsecond=0))
    index = len("YYYY-MM-DDTHH:MM:SS")
    return f"{text[:index]}.{fraction}{text[index:]}"


def _restore_numpy_types(element: object, numpy_element: object) -> Any:
    """Return `element` with the float32 values, dates and nanoseconds of `numpy_element`."""
    if element is None:
        return None if numpy_element is None else math.nan
    if isinstance(numpy_element, _NARROW_FLOAT_TYPES) or _is_numpy_date(numpy_element):
        return numpy_element
    if isinstance(numpy_element, np.datetime64):
        if type(element) is datetime.date:
            return np.datetime64(element, "D")
        # The subclass of pandas has its own nanoseconds.
        if type(element) is datetime.datetime:
            return _restore_nanoseconds(element, numpy_element)
    if isinstance(element, list) and isinstance(numpy_element, np.ndarray):
        return [_restore_numpy_types(*pair) for pair in zip(element, numpy_element, strict=True)]
    if isinstance(element, dict) and isinstance(numpy_element, dict):
        return {key: _restore_numpy_types(element[key], numpy_element[key]) for key in element}
    return element


def _list_columns(table: Any) -> list[Any]:
    """Return the columns of a pandas, Polars or Arrow table."""
    if hasattr(table, "items"):
        return [column for _, column in table.items()]
    return [table[column] if isinstance(column, str) else column for column in table.columns]


def _format_nanosecond_time(nanoseconds: int) -> str:
    return _format_datetime64(np.datetime64(nanoseconds, "ns")).partition("T")[2]


def _convert_polars_series(polars: Any, series: Any) -> list[object]:
    """Convert a nested or `Time` series, whose NumPy array lacks the types of its values."""
    values = series.drop_nulls()
    elements: Iterator[object]
    if series.dtype == polars.Time:
        elements = map(_format_nanosecond_time, values.to_physical())
    elif is_polars_map(polars, series.dtype):
        elements = iter(_list_polars_values(polars, values))
    elif series.dtype != polars.Struct:
        elements = map(_convert_array, values)
    else:
        fields = {field.name: _convert_array(field) for field in values.struct.unnest()}
        elements = ({name: fields[name][index] for name in fields} for index in range(len(values)))
    return [math.nan if is_null else next(elements) for is_null in series.is_null()]


def _has_nanoseconds(polars: Any, dtype: Any) -> bool:
    if dtype == polars.Struct:
        return any(_has_nanoseconds(polars, field.dtype) for field in dtype.fields)
    if is_polars_map(polars, dtype):
        return _has_nanoseconds(polars, dtype.value)
    if isinstance(dtype, polars.List | polars.Array):
        return _has_nanoseconds(polars, dtype.inner)
    return bool(dtype == polars.Time or (dtype == polars.Datetime and dtype.time_unit == "ns"))


def _list_polars_values(polars: Any, series: Any) -> Any:
    """Return `series.to_list()`, except that times and narrow floats keep their precision."""
    if not _has_nanoseconds(polars, series.dtype):
        convert = create_polars_converter(polars, series.dtype)
        return list(map(convert, series.to_list())) if convert else series.to_list()
    values = series.drop_nulls()
    elements: Iterator[object]
    if series.dtype == polars.Struct:
        fields = {
            field.name: _list_polars_values(polars, field) for field in values.struct.unnest()
        }
        elements = ({name: fields[name][index] for name in fields} for index in range(len(values)))
    elif is_polars_map(polars, series.dtype):
        map_values = _list_polars_values(polars, values.map.values())
        entries = zip(values.map.keys().to_list(), map_values, strict=True)
        elements = (dict(zip(*entry, strict=True)) for entry in entries)
    elif series.dtype.is_nested():
        elements = (_list_polars_values(polars, value) for value in values)
    else:
        elements = iter(_convert_array(values))
    return [None if is_null else next(elements) for is_null in series.is_null()]


def _restore_arrow_floats(column: Any, elements: Iterable[Any]) -> Iterable[Any]:
    """Return the `elements` of `column`, with their narrow floats if Arrow holds that."""
    arrow, dtype = sys.modules.get("pyarrow"), getattr(column, "dtype", None)
    data_type = getattr(dtype, "pyarrow_dtype", getattr(column, "type", None))
    if arrow is None or not isinstance(data_type, arrow.DataType):
        return elements
    convert = create_arrow_converter(arrow, data_type)
    return map(convert, elements) if convert else elements


def _convert_array(value: Any) -> Any:
    polars = sys.modules.get("polars")
    if (
        polars is not None
        and isinstance(value, polars.Series)
        and (value.dtype.is_nested() or value.dtype == polars.Time)
    ):
        return _convert_polars_series(polars, value)
    if hasattr(type(value), "columns"):
        # One array would give all columns the same type.
        return list(zip(*map(_convert_array, _list_columns(value)), strict=True))
    if isinstance(value, np.ma.MaskedArray) and value.ndim > 0:
        return list(value)
    array = np.asarray(value)
    if array.ndim == 0:
        return value
    if isinstance(value, np.ndarray):
        return list(array)
    # `array` may have lost time zones, nulls and the digits of nullable integers.
    if hasattr(value, "to_pylist"):
        elements = _restore_arrow_floats(value, _restore_numpy_types(value.to_pylist(), array))
        return [math.nan if element is None else element for element in elements]
    convert_to_list = getattr(value, "tolist", None) or getattr(value, "to_list", None)
    if convert_to_list is None:
        return list(array)
    return list(_restore_arrow_floats(value, _restore_numpy_types(convert_to_list(), array)))


def _convert_dataclass(value: Any) -> dict[str, object]:
    """Return the public fields and instance attributes of `value`. An unset field is omitted."""
    names = [*(field.name for field in dataclasses.fields(value)), *getattr(value, "__dict__", ())]
    public_names = (name for name in names if not name.startswith("_"))
    return {name: getattr(value, name) for name in public_names if hasattr(value, name)}


def _convert_value(value: Any) -> object:
    """Return the JSON equivalent of a value that orjson must not encode, and others unchanged."""
    pandas = sys.modules.get("pandas")
    if pandas is not None and (value is pandas.NA or value is pandas.NaT):
        return math.nan
    if isinstance(value, np.generic):
        return _convert_numpy_scalar(value)
    if isinstance(value, datetime.date | datetime.time):
        return _format_date_or_time(value)
    if isinstance(value, uuid.UUID):
        return str(value)
    if isinstance(value, Mapping):
        return dict(value)
    if isinstance(value, enum.Enum):
        return _convert_value(value.value)
    if dataclasses.is_dataclass(value) and not isinstance(value, type):
        return _convert_dataclass(value)
    if value is np.ma.masked:
        return math.nan
    return _convert_array(value) if hasattr(value, "__array__") else value


def _convert_unsupported_value(value: object) -> object:
    if (converted := _convert_value(value)) is value:
        raise TypeError
    return converted


def _prepare_numbers(path: str, value: object, is_nan_allowed: bool) -> object:
    """Refuse the numbers that orjson writes as null, and encode the integers that it refuses."""
    if value is None or isinstance(value, str) or _is_numpy_date(value):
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


def _list_stored_forms(operand: Any) -> list[Any]:
    """Return the values as which `operand` may be stored.

    `np.float32(0.7)` is stored as 0.7, but as 0.699999988079071 after `tolist` or `to_dict`.
    Likewise, a NumPy date is stored as its midnight or as a date.
    """
    if isinstance(operand, list):
        element_forms = [_list_stored_forms(element) for element in operand]
        if any(len(forms) > 1 for forms in element_forms):
            return [[forms[index] for forms in element_forms] for index in (0, -1)]
    elif isinstance(operand, _NARROW_FLOAT_TYPES):
        return list(dict.fromkeys([_get_shortest_decimal(operand), float(operand)]))
    elif _is_numpy_date(operand):
        midnight = _format_datetime64(operand)
        return [midnight, midnight.partition("T")[0]]
    return [operand]


def _expand_operators(
    name: str, operators: dict[str, Any], clauses: list[object]
) -> dict[str, Any]:
    """Rewrite the `operators` of the attribute `name`. Some must move to `clauses`."""
    expanded: dict[str, Any] = {}
    for key, operand in operators.items():
        forms = _list_stored_forms(operand)
        if key == "$not" and isinstance(operand, dict):
            clauses.append({key: _expand_filter({name: operand})})
        elif len(forms) == 1:
            expanded[key] = operand
        elif key in ("$in", "$nin") and isinstance(operand, list):
            expanded[key] = [form for element in operand for form in _list_stored_forms(element)]
        elif key not in _SET_OPERATORS:
            expanded[key] = min(forms) if key in ("$lt", "$gte") else max(forms)
        elif isinstance(operand, list):
            clauses.append(
                {"$or" if key == "$eq" else "$and": [{name: {key: form}} for form in forms]}
            )
        elif _SET_OPERATORS[key] not in operators:
            expanded[_SET_OPERATORS[key]] = forms
        else:
            clauses.append({name: {_SET_OPERATORS[key]: forms}})
    return expanded


def _expand_filter(filter: object) -> object:
    """Make each operand in a filter, or in a list of filters, equal to all of its stored forms."""
    if isinstance(filter, list):
        return [_expand_filter(clause) for clause in filter]
    if not isinstance(filter, dict):
        return filter
    expanded = {}
    clauses: list[object] = []
    for name, condition in filter.items():
        if name in ("$and", "$or", "$not"):
            expanded[name] = _expand_filter(condition)
            continue
        operators = condition if isinstance(condition, dict) else {"$eq": condition}
        if (remaining := _expand_operators(name, operators, clauses)) or not operators:
            expanded[name] = (
                remaining if operators is condition else remaining.get("$eq", remaining)
            )
    if not clauses:
        return expanded
    return {"$and": [expanded, *clauses] if expanded else clauses}


def _encode_object(name: str, value: Mapping[str, Any] | None, *, is_filter: bool) -> bytes:
    if value is None:
        return b""
    with contextlib.suppress(TypeError):
        # Most objects need no pass in Python, which costs ten times as much.
        convert_value = None if is_filter else _convert_unsupported_value
        if b"null" not in (text := orjson.dumps(value, convert_value, _ORJSON_OPTIONS)):
            return text
    try:
        prepared = _prepare_numbers(name, value, is_nan_allowed=not is_filter)
        if is_filter:
            prepared = _expand_filter(prepared)
        return orjson.dumps(prepared, _convert_unsupported_value, _ORJSON_OPTIONS)
    except (TypeError, ValueError, OverflowError, RecursionError) as error:
        raise create_argument_error(f"{name} cannot be encoded as JSON: {error}") from None


def encode_attributes(name: str, attributes: Attributes | None) -> bytes:
    """Return the JSON text of `attributes`, which is empty for `None`. NaN becomes null."""
    return _encode_object(name, attributes, is_filter=False)


def encode_attribute_rows(rows: Sequence[Attributes | None]) -> Iterator[bytes]:
    """Yield the result of `encode_attributes` for each row. `rows` may be a Polars Series."""
    polars = sys.modules.get("polars")
    values: Iterable[Attributes | None] = _restore_arrow_floats(rows, rows)
    if polars is not None and isinstance(rows, polars.Series):
        starts = range(0, len(rows), _POLARS_CHUNK_ROWS)
        chunks = (rows.slice(start, _POLARS_CHUNK_ROWS) for start in starts)
        values = (value for chunk in chunks for value in _list_polars_values(polars, chunk))
    return (encode_attributes("attributes", value) for value in values)


def encode_filter(name: str, filter: Filter | None) -> bytes:
    """Return the JSON text of `filter`. NaN is refused, since null matches missing attributes."""
    return _encode_object(name, filter, is_filter=True)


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
