"""Each operation against a real cluster."""

import asyncio
import inspect
from collections.abc import Callable
from typing import Any

import numpy as np
import pytest
from conftest import DIMENSION

from tidegate import AsyncSession, Client, ErrorCode, Session, TidegateError, merge_tokens

VECTORS = np.random.default_rng(1).standard_normal((10_000, DIMENSION), dtype=np.float32)
NODE_IDS = ["r0", "r1", "r2"]


@pytest.fixture
def notes(session: Session, collection: str) -> str:
    """A collection with the rows 0 to 99."""
    session.upsert(collection, range(100), VECTORS[:100], [{"parity": i % 2} for i in range(100)])
    return collection


def test_token_carries_writes_to_another_session_and_replica(
    client: Client, session: Session, collection: str
) -> None:
    for index, node_id in enumerate(NODE_IDS):
        saved = session.upsert(collection, ["note"], VECTORS[[index]], [{"edit": index}])
        result = client.create_session(session.get_token()).search(
            collection, VECTORS[index], node_id=node_id, on_lag="wait", timeout_ms=30_000
        )
        [hit] = result.hits
        assert (hit.id, hit.attributes, result.served_by) == ("note", {"edit": index}, node_id)
        assert hit.score == pytest.approx(1)
        assert result.watermark >= hit.commit_timestamp == saved.commit_timestamp
    session.delete(collection, ["note"])
    assert session.search(collection, VECTORS[0]).hits == []
    assert client.list_node_ids() == NODE_IDS


def test_merged_token_covers_both_sessions(
    client: Client, session: Session, collection: str
) -> None:
    sessions = [client.create_session(session.get_token()) for _ in range(2)]
    for index, writer in enumerate(sessions):
        writer.upsert(collection, [index], VECTORS[[index]])
    first, second = (writer.get_token() for writer in sessions)
    merged = merge_tokens(first, None, second)
    assert merged == merge_tokens(second, first, merged)
    assert client.create_session(merged).count(collection).count == 2


def test_merge_agrees_with_the_server(session: Session, collection: str) -> None:
    session.upsert(collection, range(10), VECTORS[:10])
    earlier = session.get_token()
    session.upsert(collection, range(5, 15), VECTORS[:10])
    assert merge_tokens(earlier, session.get_token()) == session.get_token()


@pytest.mark.parametrize("token", ["corrupt", "é", "A" * 34, "!" * 36])
def test_corrupt_token_is_refused(client: Client, token: str) -> None:
    with pytest.raises(TidegateError, match="INVALID_TOKEN"):
        client.create_session(token)


def test_input_types_give_the_same_rows(session: Session, collection: str) -> None:
    vectors = VECTORS[:4]
    forms = [
        vectors.tolist(),
        vectors.astype(np.float64),
        np.asfortranarray(vectors),
        vectors.astype(">f4"),
    ]
    for form in forms:
        session.upsert(collection, np.arange(4), form, [{"size": np.int64(3)}] * 4)
        rows = session.get(collection, ["0", "1", "absent", 2, 3]).rows
        assert np.array_equal([row.vector for row in rows], vectors)
        assert rows[0].attributes == {"size": 3}


def test_search_variants(session: Session, notes: str) -> None:
    units = VECTORS[:100] / np.linalg.norm(VECTORS[:100], axis=1, keepdims=True)
    ranking = np.argsort(-units @ units[0]).astype(str).tolist()

    def search_ids(**arguments: Any) -> list[str]:
        return [hit.id for hit in session.search(notes, exact=True, **arguments).hits]

    assert search_ids(vector=VECTORS[0], k=5) == ranking[:5]
    assert search_ids(id=0, k=5) == ranking[1:6]
    assert search_ids(vector=VECTORS[0], score_threshold=0.999) == ["0"]
    assert (
        search_ids(vector=VECTORS[0], k=3, filter={"parity": 1})
        == [i for i in ranking if int(i) % 2][:3]
    )
    results = session.search_batch(
        notes, VECTORS[:3], 1, exact=True, include_attributes=False
    ).results
    assert [(hit.id, hit.attributes) for [hit] in results] == [("0", {}), ("1", {}), ("2", {})]


def test_update_condition_and_delete_by_filter(session: Session, notes: str) -> None:
    [before] = session.get(notes, [1]).rows
    conditions = {"1": before.commit_timestamp}
    session.update(notes, {"1": {"parity": None, "open": True}}, conditions=conditions)
    with pytest.raises(TidegateError, match="FAILED_PRECONDITION"):
        session.delete(notes, [1], conditions=conditions)
    [after] = session.get(notes, [1]).rows
    assert after.attributes == {"open": True}
    assert np.array_equal(after.vector, before.vector)
    session.delete(notes, filter={"parity": 1})
    assert session.count(notes).count == 51
    assert session.count(notes, {"open": True}).count == 1


def test_scan_visits_each_row_once(session: Session, notes: str) -> None:
    page = session.scan(notes, {"parity": 0}, limit=7)
    ids = [row.id for row in page.rows]
    while page.next_cursor:
        page = session.scan(notes, {"parity": 0}, limit=7, cursor=page.next_cursor)
        ids += [row.id for row in page.rows]
    assert sorted(map(int, ids)) == list(range(0, 100, 2))


def test_collection_lifecycle(session: Session, notes: str) -> None:
    settings = session.get_collection(notes)
    assert (settings.name, settings.dimension, settings.metric) == (notes, DIMENSION, "cosine")
    assert settings in session.list_collections()
    session.rebuild_index(notes, "graph")
    assert session.search(notes, VECTORS[3], 1).hits[0].id == "3"
    deleted = session.delete_collection(notes)
    with pytest.raises(TidegateError, match="NOT_FOUND") as caught:
        session.get_collection(notes)
    assert (caught.value.watermark or 0) >= deleted.commit_timestamp


def test_bulk_load_shows_progress(
    session: Session, collection: str, capsys: pytest.CaptureFixture[str]
) -> None:
    session.bulk_load(collection, range(len(VECTORS)), VECTORS, progress=True)
    assert "100%" in capsys.readouterr().err
    rows = session.get(collection, range(len(VECTORS)), timeout_ms=60_000).rows
    assert np.array_equal([row.vector for row in rows], VECTORS)


def test_bulk_load_names_the_failed_batch(session: Session, collection: str) -> None:
    vectors = VECTORS.copy()
    vectors[5000, 0] = np.nan
    with pytest.raises(TidegateError, match=r"INVALID_ARGUMENT.*rows 4096 to 8191"):
        session.bulk_load(collection, range(len(vectors)), vectors)


@pytest.mark.parametrize(
    ("send_request", "expected"),
    [
        (lambda s, c: s.upsert(c, "ab", VECTORS[:2]), "single id 'ab'"),
        (lambda s, c: s.upsert(c, [1.5], VECTORS[:1]), "got float"),
        (lambda s, c: s.upsert(c, ["a"], VECTORS[:2]), "vectors has 2 rows, but ids has 1"),
        (lambda s, c: s.upsert(c, ["a"], VECTORS[0]), r"shape \(8,\)"),
        (lambda s, c: s.upsert(c, ["a"], [[1.0]]), "dimension|components"),
        (lambda s, c: s.upsert(c, ["a"], [[1e300] * DIMENSION]), "inf"),
        (lambda s, c: s.upsert(c, ["a"], VECTORS[:1], [{"tags": {1}}]), "attributes"),
        (lambda s, c: s.upsert(c, ["a"], np.ones((1, 9 << 20))), "limit"),
        (lambda s, c: s.upsert(c, ["a"], VECTORS[:1], [{"a": [np.inf]}]), "attributes .* infinite"),
        (lambda s, c: s.delete(c, filter={"a": np.float32("-inf")}), "delete_filter .* infinite"),
        (lambda s, c: s.update(c, {1.0: {}}), "updates .* got float"),
        (lambda s, c: s.bulk_load(c, ["a", "a"], VECTORS[:2]), "repeats 'a'"),
        (lambda s, c: s.search(c, VECTORS[0], node_id="r9", timeout_ms=60_000), "node_id .* 'r9'"),
        (lambda s, c: s.search(c, VECTORS[0], -1), "k .* got -1"),
        (lambda s, c: s.search(c, VECTORS[0], on_lag="never"), "on_lag .* 'never'"),
    ],
)
def test_bad_input_is_named_and_changes_nothing(
    session: Session, collection: str, send_request: Callable[[Session, str], object], expected: str
) -> None:
    with pytest.raises(TidegateError, match=expected) as caught:
        send_request(session, collection)
    assert caught.value.code == ErrorCode.INVALID_ARGUMENT
    assert session.count(collection, consistency="strong").count == 0


def test_misspelled_option_is_refused(session: Session, collection: str) -> None:
    with pytest.raises(TypeError, match="filters"):
        session.search(collection, VECTORS[0], filters={})  # type: ignore[call-arg]


async def test_overlapping_async_requests_share_the_token(
    session: Session, collection: str
) -> None:
    async_session = session.to_async()
    writes = [
        async_session.upsert(collection, [i], VECTORS[[i]], timeout_ms=60_000) for i in range(200)
    ]
    newest = max(result.commit_timestamp for result in await asyncio.gather(*writes))
    result = await async_session.count(collection)
    assert result.count == 200
    assert result.watermark >= newest


def test_both_sessions_have_the_same_documented_methods() -> None:
    names = {name for name in vars(AsyncSession) if not name.startswith("_")}
    assert names == {name for name in vars(Session) if not name.startswith("_")} - {"to_async"}
    assert all(inspect.iscoroutinefunction(getattr(AsyncSession, name)) for name in names)
    assert list(inspect.signature(Session.search).parameters)[:2] == ["self", "collection"]
