"""Restores the float32 values that Arrow and Polars widen when they convert nested data."""

from collections.abc import Callable
from typing import Any, TypeAlias

import numpy as np

Converter: TypeAlias = Callable[[Any], Any]


def _convert_float(value: Any) -> Any:
    return np.float32(value) if isinstance(value, float) else value


def _create_list_converter(convert: Converter | None) -> Converter | None:
    if convert is None:
        return None
    return lambda value: list(map(convert, value)) if isinstance(value, list) else value


def _create_struct_converter(fields: dict[Any, Converter | None]) -> Converter | None:
    converters = {name: convert for name, convert in fields.items() if convert is not None}

    def convert_struct(value: Any) -> Any:
        if not isinstance(value, dict):
            return value
        return value | {name: convert(value[name]) for name, convert in converters.items()}

    return convert_struct if converters else None


def _create_map_converter(convert: Converter | None) -> Converter | None:
    def convert_map(value: Any) -> Any:
        assert convert is not None
        if isinstance(value, dict):
            return {key: convert(item) for key, item in value.items()}
        return [(key, convert(item)) for key, item in value] if isinstance(value, list) else value

    return convert and convert_map


def create_arrow_converter(arrow: Any, data_type: Any) -> Converter | None:
    """Return the function for a Python value of `data_type`, unless that has no narrow float."""
    if arrow.types.is_float32(data_type) or arrow.types.is_float16(data_type):
        return _convert_float
    if arrow.types.is_struct(data_type):
        fields = {field.name: create_arrow_converter(arrow, field.type) for field in data_type}
        return _create_struct_converter(fields)
    if arrow.types.is_map(data_type):
        return _create_map_converter(create_arrow_converter(arrow, data_type.item_type))
    if not hasattr(data_type, "value_type"):
        return None
    convert = create_arrow_converter(arrow, data_type.value_type)
    return _create_list_converter(convert) if hasattr(data_type, "value_field") else convert


def is_polars_map(polars: Any, dtype: Any) -> bool:
    """Return whether `dtype` is a map, which earlier releases of Polars lack."""
    return hasattr(polars, "Map") and isinstance(dtype, polars.Map)


def create_polars_converter(polars: Any, dtype: Any) -> Converter | None:
    """Like `create_arrow_converter`, for a type of Polars."""
    if dtype == polars.Struct:
        fields = {
            field.name: create_polars_converter(polars, field.dtype) for field in dtype.fields
        }
        return _create_struct_converter(fields)
    if is_polars_map(polars, dtype):
        return _create_map_converter(create_polars_converter(polars, dtype.value))
    if isinstance(dtype, polars.List | polars.Array):
        return _create_list_converter(create_polars_converter(polars, dtype.inner))
    return _convert_float if dtype.is_float() and dtype != polars.Float64 else None
