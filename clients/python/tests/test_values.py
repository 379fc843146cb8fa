"""Values from Python, NumPy, pandas and Parquet keep their meaning."""

import os
import subprocess
import uuid
from datetime import UTC, datetime, timedelta
from pathlib import Path

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from conftest import DIMENSION, RunningCluster

from tidegate import Filter, Session, TidegateError

NOON = datetime(2026, 3, 1, 12, tzinfo=UTC)
VECTOR = [1.0] * DIMENSION


def find_ids(session: Session, collection: str, filter: Filter | None = None) -> list[str]:
    """Return the ids of the matching rows, on which scans, searches and counts must agree."""
    page = session.scan(collection, filter, consistency="strong", timeout_ms=60_000)
    ids = sorted(row.id for row in page.rows)
    assert sorted(hit.id for hit in session.search(collection, VECTOR, filter=filter).hits) == ids
    assert session.count(collection, filter).count == len(ids)
    return ids


@pytest.mark.parametrize("has_arrow_schema", [False, True])
def test_parquet_values_equal_python_values(
    cluster: RunningCluster,
    session: Session,
    collection: str,
    tmp_path: Path,
    has_arrow_schema: bool,
) -> None:
    owners = [uuid.UUID(int=0xAB + index) for index in range(4)]
    times = [NOON + timedelta(seconds=seconds) for seconds in (-3600, 0, 0.5, 10_800)]
    owner_column = pa.array([owner.bytes for owner in owners], pa.uuid())
    columns = {
        "id": list("abcd"),
        "vector": [VECTOR] * 4,
        "owner": owner_column,
        "owners": pa.ListArray.from_arrays(range(5), owner_column),
        "owner_hex": [owner.hex for owner in owners],
        "time": pa.array(times, pa.timestamp("us", "America/New_York")),
        "local_time": pa.array(times, pa.timestamp("ms")),
    }
    path = tmp_path / "rows.parquet"
    pq.write_table(pa.table(columns), path, store_schema=has_arrow_schema)
    options = [f"--collection={collection}", f"--url={cluster.get_urls()[0]}"]
    subprocess.run([os.environ["TIDEGATE_BINARY"], "import", path, *options], check=True)

    for name in ("owner", "owners", "owner_hex"):
        assert find_ids(session, collection, {name: owners[1]}) == ["b"]
    assert find_ids(session, collection, {"time": {"$in": times[1:3]}}) == ["b", "c"]
    assert find_ids(session, collection, {"local_time": times[2].replace(tzinfo=None)}) == ["c"]
    assert len(find_ids(session, collection, {"time": {"$gte": NOON.date()}})) == 4
    [row] = session.get(collection, ["a"]).rows
    assert [row.attributes["owner"]] == row.attributes["owners"] == [str(owners[0])]
    assert session.delete(collection, filter={"time": {"$lt": NOON}}).deleted_count == 1
    assert session.delete(collection, filter={"owner_hex": owners[1]}).deleted_count == 1
    assert find_ids(session, collection) == ["c", "d"]


def test_integers_beyond_64_bits_stay_exact(session: Session, collection: str) -> None:
    attributes = [{"serial": serial} for serial in (2**64, 2**64 + 1, -(2**63) - 1)]
    session.upsert(collection, range(3), [VECTOR] * 3, attributes)
    assert [row.attributes for row in session.get(collection, range(3)).rows] == attributes
    session.delete(collection, filter=attributes[1])
    assert find_ids(session, collection) == ["0", "2"]


def test_a_delete_never_exceeds_its_ids(session: Session, collection: str) -> None:
    session.upsert(collection, list("abc"), [VECTOR] * 3, [{"tenant": name} for name in "xxy"])
    filter = {"tenant": "x"}
    assert session.delete(collection, [], filter=filter).deleted_count == 0
    with pytest.raises(TidegateError, match=r"ids .* None"):
        session.delete(collection, None, filter=filter)  # type: ignore[arg-type]
    assert session.delete(collection, ["a", "c", "absent"], filter=filter).deleted_count == 1
    assert find_ids(session, collection) == ["b", "c"]
    assert session.delete(collection, ["a", "b"]).deleted_count == 1


def test_pandas_columns_are_accepted(session: Session, collection: str) -> None:
    time_text = "2026-03-01T12:00:00.000000001"
    frame = pd.DataFrame(
        {
            "id": [uuid.UUID(int=1), uuid.UUID(int=2)],
            "vector": [np.ones(DIMENSION), VECTOR],
            "time": [pd.Timestamp(time_text), pd.NaT],
            "size": pd.array([3, pd.NA], "Int64"),
            "score": np.array([0.1, np.nan], np.float32),
            "tags": [np.array(["x", "y"], object), np.arange(4)[::2]],
        },
        index=[7, 5],
    )
    attributes = [
        {name: frame.at[index, name] for name in frame.columns[2:]} for index in frame.index
    ]
    session.bulk_load(collection, frame["id"], frame["vector"], attributes)
    assert [row.attributes for row in session.get(collection, frame["id"]).rows] == [
        {"time": time_text, "size": 3, "score": 0.1, "tags": ["x", "y"]},
        {"time": None, "size": None, "score": None, "tags": [0, 2]},
    ]
    filter = {"time": {"$in": frame["time"].dropna()}}
    assert find_ids(session, collection, filter) == [str(uuid.UUID(int=1))]


@pytest.mark.parametrize(
    "operands",
    [
        [3.0, float("nan")],
        [np.float32("nan")],
        np.array([np.nan]),
        [pd.NA],
        [pd.NaT],
        [np.datetime64("NaT", "s")],
        pd.Series([1, None], dtype="Int64"),
        pa.array([1, None]),
        pa.array(["a", None]),
        np.ma.array([1], mask=[True]),
    ],
)
def test_a_filter_with_nan_is_refused(session: Session, collection: str, operands: object) -> None:
    session.upsert(collection, ["a"], [VECTOR])
    filter = {"parent": {"$in": operands}}
    for send_request in (session.delete, session.count, session.scan):
        with pytest.raises(TidegateError, match=r"filter\.parent\.\$in contains NaN"):
            send_request(collection, filter=filter)
    assert find_ids(session, collection, {"parent": None}) == ["a"]


@pytest.mark.parametrize("filter", [{}, {"$and": [{}]}, {"$or": [{"team": "x"}, {}]}])
def test_an_empty_delete_filter_is_refused(
    session: Session, collection: str, filter: Filter
) -> None:
    session.upsert(collection, ["a"], [VECTOR])
    with pytest.raises(TidegateError, match="empty filter"):
        session.delete(collection, filter=filter)
    with pytest.raises(TidegateError, match="empty filter"):
        session.delete(collection, ["a"], filter=filter)
    assert find_ids(session, collection, filter) == ["a"]
