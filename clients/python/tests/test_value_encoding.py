"""An accepted value reads back equal and matches itself. Any other is refused."""

import dataclasses
import enum
import math
import operator
import subprocess
import sys
from datetime import UTC, date, datetime, time, timedelta, timezone
from typing import Any

import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pytest
import pytz
from conftest import DIMENSION

from tidegate import Session, TidegateError
from tidegate._json import (
    decode_attributes,
    encode_attribute_rows,
    encode_attributes,
    encode_filter,
)

VECTOR = [1.0] * DIMENSION
NOON = datetime(2026, 3, 6, 12)
INSTANT = NOON.replace(tzinfo=UTC)
INSTANT_TEXT = "2026-03-06T12:00:00+00:00"


@dataclasses.dataclass
class ServiceLevel:
    hours: float


class Limit(enum.Enum):
    NONE = math.inf
    DAY = date(2026, 3, 1)


@pytest.mark.parametrize(
    ("value", "expected"),
    [
        (np.float32(0.7), 0.7),
        (np.array([0.7], np.float16), [0.7001953]),
        (pd.Series([0.7, None], dtype="Float32"), [0.7, None]),
        (pa.array([0.7, None], pa.float32()), [0.7, None]),
        (np.uint64(2**64 - 1), 2**64 - 1),
        (
            pytz.timezone("America/New_York").localize(NOON) + timedelta(days=3),
            "2026-03-09T12:00:00-05:00",
        ),
        (NOON.replace(tzinfo=timezone(timedelta(seconds=7185))), "2026-03-06T10:00:15+00:00"),
        (time(9, 30, 0, 40_000), "09:30:00.040000"),
        (Limit.DAY, "2026-03-01"),
        (np.datetime64("2026-03-01"), "2026-03-01T00:00:00"),
        (np.datetime64("2026-03-01T10:17"), "2026-03-01T10:17:00"),
        (np.datetime64("2026-03-01T10:17:05.5", "ns"), "2026-03-01T10:17:05.500000"),
        (np.datetime64("2026-03-01T10:17:05.00000001"), "2026-03-01T10:17:05.000000010"),
        (np.datetime64("9999-12-31T23:59:59"), "9999-12-31T23:59:59"),
        (pd.array([2**60 + 1, None], dtype="Int64"), [2**60 + 1, None]),
        (pd.Series([2**60 + 1, None], dtype="Int64"), [2**60 + 1, None]),
        (pd.Series(pd.Categorical([2**60 + 1, None])), [2**60 + 1, None]),
        (pd.Series([INSTANT]), [INSTANT_TEXT]),
        (pa.array([2**60 + 1, None]), [2**60 + 1, None]),
        (pa.array([INSTANT]), [INSTANT_TEXT]),
        (pa.chunked_array([pa.array(["a", None, "b"]).dictionary_encode()]), ["a", None, "b"]),
        (np.ma.array([1, 2], mask=[False, True]), [1, None]),
    ],
)
def test_value_reads_back_equal_and_matches(
    session: Session, collection: str, value: Any, expected: object
) -> None:
    # An object with a null is encoded by another path.
    attributes = [{"value": value}, {"value": value, "other": None}, {"value": expected}]
    session.upsert(collection, range(3), [VECTOR] * 3, attributes, timeout_ms=60_000)
    rows = session.get(collection, range(3), timeout_ms=60_000).rows
    assert [row.attributes["value"] for row in rows] == [expected] * 3
    operands = value[:1] if isinstance(expected, list) else [value]
    assert session.count(collection, {"value": {"$in": operands}}, timeout_ms=60_000).count == 3


@pytest.mark.parametrize(
    "value",
    [
        ServiceLevel(math.inf),
        Limit.NONE,
        np.datetime64("10000-01-01"),
        np.timedelta64(5, "ns"),
        np.complex64(1),
        time(9, tzinfo=UTC),
        datetime.min.replace(tzinfo=timezone(timedelta(seconds=1))),
    ],
)
def test_value_without_a_json_equivalent_is_refused(value: object) -> None:
    for encode_object in (encode_attributes, encode_filter):
        with pytest.raises(TidegateError, match="INVALID_ARGUMENT"):
            encode_object("object", {"value": value})


@pytest.mark.parametrize("threshold", [np.float32(0.1), np.float32(0.7)])
def test_float32_operand_matches_its_exact_value_and_its_shortest_decimal(
    session: Session, collection: str, threshold: np.float32
) -> None:
    scores = np.array([0.05, 0.1, 0.7, 0.9], np.float32)
    attributes = [{"score": score} for score in [*scores, *scores.tolist()]]
    session.upsert(collection, range(8), [VECTOR] * 8, attributes, timeout_ms=60_000)

    def count_rows(condition: object) -> int:
        return session.count(collection, {"$or": [{"score": condition}]}, timeout_ms=60_000).count

    for name in ("eq", "ne", "lt", "lte", "gt", "gte"):
        matches = getattr(operator, name.replace("te", "e"))(scores, threshold)
        assert count_rows({f"${name}": threshold}) == 2 * matches.sum()
    assert count_rows(threshold) == count_rows({"$in": pd.Series([threshold])}) == 2
    assert count_rows({"$eq": threshold, "$in": [1]}) == 0
    assert count_rows({"$eq": threshold, "$in": scores}) == 2
    assert count_rows({"$ne": threshold, "$nin": scores[:1]}) == 4


def test_no_datetime64_unit_ends_the_process() -> None:
    script = """
import numpy as np
from tidegate._json import decode_attributes, encode_attribute_rows, encode_attributes
for unit in ("15m", "10s", "M", "Y"):
    value = np.datetime64("1969-12-03T10:17:15").astype(f"datetime64[{unit}]")
    print(decode_attributes(encode_attributes("attributes", {"time": value}))["time"])
"""
    texts = subprocess.check_output([sys.executable, "-c", script], text=True).split()
    assert texts == [
        "1969-12-03T10:15:00",
        "1969-12-03T10:17:10",
        "1969-12-01T00:00:00",
        "1969-01-01T00:00:00",
    ]


@pytest.mark.parametrize("ids", [{"team": "x"}, pd.DataFrame({"team": ["x"]})])
def test_keys_and_column_names_are_not_ids(session: Session, collection: str, ids: Any) -> None:
    with pytest.raises(TidegateError, match="ids must be a sequence"):
        session.delete(collection, ids)


def test_masked_vector_component_is_refused(session: Session, collection: str) -> None:
    vectors = np.ma.masked_equal([range(DIMENSION)], 3)
    for form in (vectors, list(vectors)):
        with pytest.raises(TidegateError, match="masked"):
            session.upsert(collection, ["a"], form)


@dataclasses.dataclass
class Author:
    name: str
    _session_key: str = "private"

    def __post_init__(self) -> None:
        self.initial = self.name[0]


class ArrayLike:
    def __array__(self, dtype: Any = None, copy: bool | None = None) -> Any:
        return np.array([NOON], "datetime64[us]")


class PolarsLikeSeries(ArrayLike):
    def to_list(self) -> list[datetime]:
        return [INSTANT]


NESTED_FLOATS = pa.array([[0.7, None], None], pa.list_(pa.float32()))
MIXED_COLUMNS: dict[str, Any] = {"serial": [2**60 + 1], "score": np.array([0.7], np.float32)}


@pytest.mark.parametrize(
    ("value", "expected"),
    [
        (Author("Ann"), {"name": "Ann", "initial": "A"}),
        (ArrayLike(), [NOON.isoformat()]),
        (PolarsLikeSeries(), [INSTANT_TEXT]),
        (pd.DataFrame(MIXED_COLUMNS), [[2**60 + 1, 0.7]]),
        (pa.table(MIXED_COLUMNS), [[2**60 + 1, 0.7]]),
        (NESTED_FLOATS, [[0.7, None], None]),
        (NESTED_FLOATS.to_pandas(types_mapper=pd.ArrowDtype), [[0.7, None], None]),
        (pa.StructArray.from_arrays([NESTED_FLOATS], ["x"]), [{"x": [0.7, None]}, {"x": None}]),
    ],
)
def test_container_keeps_its_values(value: object, expected: object) -> None:
    assert decode_attributes(encode_attributes("object", {"value": value})) == {"value": expected}


@pytest.mark.parametrize(
    "array", [np.array([0.7, 0.1], np.float32), np.array([7, 1], "datetime64[D]")]
)
def test_array_operand_matches_both_stored_forms(
    session: Session, collection: str, array: Any
) -> None:
    attributes = [{"value": value} for value in (array, array.tolist(), array[::-1])]
    session.upsert(collection, range(3), [VECTOR] * 3, attributes, timeout_ms=60_000)
    cases: list[tuple[dict[str, Any], int]] = [
        ({"value": array}, 2),
        ({"value": {"$not": {"$ne": array}}}, 2),
        ({"value": {"$ne": array}}, 1),
        ({"$not": {"value": {"$eq": array, "$exists": True}}}, 1),
        ({"value": array, "$and": [{"other": 1}]}, 0),
    ]
    for filter, expected in cases:
        assert session.count(collection, filter, timeout_ms=60_000).count == expected


def test_numpy_date_operand_equals_the_date_and_its_midnight(
    session: Session, collection: str
) -> None:
    days = np.array([1, 2, 3, 4], "datetime64[D]")
    attributes = [{"due": day} for day in [*days.tolist(), *days.astype("datetime64[s]")]]
    session.upsert(collection, range(8), [VECTOR] * 8, attributes, timeout_ms=60_000)
    counts = {"$eq": 2, "$ne": 6, "$lt": 2, "$lte": 4, "$gt": 4, "$gte": 6, "$in": 2, "$nin": 6}
    for name, expected in counts.items():
        filter = {"due": {name: pa.array(days[1:2]) if name.endswith("in") else days[1]}}
        assert session.count(collection, filter, timeout_ms=60_000).count == expected


@pytest.mark.parametrize("fraction", ["", ".123456", ".000000001", ".123456789"])
@pytest.mark.parametrize("year", [1969, 2026])
def test_polars_series_keeps_its_nanoseconds(year: int, fraction: str) -> None:
    text = f"{year}-03-01T10:00:00{fraction}"
    series = pl.Series(np.array([text], "datetime64[ns]"))
    cases: list[tuple[object, object]] = [
        (series, [text]),
        (series.dt.replace_time_zone("Asia/Kolkata"), [f"{text}+05:30"]),
        (series.implode(), [[text]]),
        (series.to_frame(), [[text]]),
    ]
    for value, expected in cases:
        for encode in (encode_attributes, encode_filter):
            assert decode_attributes(encode("value", {"time": value})) == {"time": expected}


def test_arrow_date64_is_encoded_like_a_numpy_date() -> None:
    days = np.array([-1, 1], "datetime64[D]")
    array = pa.array(days.tolist(), pa.date64())
    for encode in (encode_attributes, encode_filter):
        assert encode("value", {"due": {"$nin": array}}) == encode("value", {"due": {"$nin": days}})


def test_polars_struct_keeps_its_nanoseconds() -> None:
    text = "2026-03-01T10:00:00.123456789"
    instants = pl.Series(np.array([text, "NaT", text], "datetime64[ns]"))
    scores = pl.Series([0.7, None, 0], dtype=pl.Float32)
    frame = pl.DataFrame({"instant": instants, "time": instants.dt.time(), "score": scores})
    series = frame.to_struct().gather(pl.Series([0, 1, None]))
    first = {"instant": text, "time": "10:00:00.123456789", "score": 0.7}
    rows = [first, dict.fromkeys(first), None]
    cases: list[tuple[object, object]] = [
        (series, rows),
        (series.implode(), [rows]),
        (series.to_frame("inner").to_struct(), [{"inner": row} for row in rows]),
        (frame["time"].head(2).implode(), [[first["time"], None]]),
    ]
    for value, expected in cases:
        assert decode_attributes(encode_attributes("value", {"x": value})) == {"x": expected}


@pytest.mark.parametrize("method", ["upsert", "bulk_load"])
def test_polars_attribute_rows_keep_their_nanoseconds(session: Session, method: str) -> None:
    text = "2026-03-01T10:00:00.123456789"
    instants = pl.Series(np.array([text, "NaT"], "datetime64[ns]"))
    frame = pl.DataFrame({"instant": instants, "time": instants.dt.time()})
    frame = frame.with_columns(day=instants.dt.date(), nested=pl.concat_list(pl.struct("instant")))
    attributes: Any = frame.to_struct().gather(pl.Series([0, 1, None] * 100))
    first = {"instant": text, "time": text[11:], "day": text[:10], "nested": [{"instant": text}]}
    second = dict.fromkeys(first) | {"nested": [{"instant": None}]}
    collection, ids = f"polars-rows-{method}", range(len(attributes))
    session.create_collection(collection, 1)
    getattr(session, method)(collection, ids, np.ones((len(ids), 1)), attributes)
    rows = session.get(collection, ids).rows
    assert [row.attributes for row in rows] == [first, second, {}] * 100


def test_polars_maps_keep_their_values() -> None:
    text = "1970-01-01T00:00:00.000000001"
    counts = pl.Series([{"b": 1, "a": None}, {}, None], dtype=pl.Map(pl.String, pl.Int64))
    times = counts.cast(pl.Map(pl.String, pl.Datetime("ns")))
    for series, value in ((counts, 1), (times, text)):
        expected = [{"b": value, "a": None}, {}, None]
        rows: Any = series.to_frame("x").to_struct()
        assert [decode_attributes(row)["x"] for row in encode_attribute_rows(rows)] == expected
        assert decode_attributes(encode_attributes("value", {"x": series})) == {"x": expected}
