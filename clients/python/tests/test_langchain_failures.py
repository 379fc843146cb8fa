"""The LangChain store reports failed writes, and says truly whether they may have applied."""

import contextlib
import functools
from typing import Any

import pytest
from conftest import DIMENSION
from langchain_core.embeddings import DeterministicFakeEmbedding
from mock_nodes import TIMEOUT_MS, URLS, Network, start_nodes

from tidegate import Client, ErrorCode, Session, TidegateError
from tidegate import _messages_pb2 as messages
from tidegate._encoding import _create_uuid7
from tidegate._token import _decode_token
from tidegate.langchain import TidegateVectorStore


@pytest.mark.parametrize(
    ("ids", "is_delete_refused", "expected_code", "expected_row_count"),
    [
        ([None, None, None], False, "INVALID_ARGUMENT", 0),
        ([None, None, None], True, "OUTCOME_UNKNOWN", 2),
        (["a", None, "c"], False, "OUTCOME_UNKNOWN", 1),
        (["a", "b", "c"], False, "OUTCOME_UNKNOWN", 2),
    ],
)
def test_refused_batch_leaves_no_row_that_the_error_denies(
    network: Network,
    monkeypatch: pytest.MonkeyPatch,
    ids: list[str | None],
    is_delete_refused: bool,
    expected_code: str,
    expected_row_count: int,
) -> None:
    monkeypatch.setattr("tidegate._bulk_load._MAX_BATCH_ROWS", 2)
    monkeypatch.setattr("tidegate.langchain._MAX_WRITE_BYTES", 0)
    [node] = start_nodes(network, 7, URLS[:1])
    stored_ids: set[str] = set()

    def apply_write(request: messages.Request, response: messages.Response) -> None:
        write = request.write
        is_invalid = any(b"invalid" in row.attributes for row in write.upserts)
        if is_invalid or (write.deletes and is_delete_refused):
            response.error.code = "INVALID_ARGUMENT"
        else:
            stored_ids.update(row.id for row in write.upserts)
            stored_ids.difference_update(write.deletes)

    node.on_request = apply_write
    with Client(URLS[0]) as client, pytest.raises(TidegateError) as caught:
        TidegateVectorStore(
            DeterministicFakeEmbedding(size=2), session=client.create_session()
        ).add_texts(["first", "second", "invalid"], ids=ids)
    assert (caught.value.code.value, len(stored_ids)) == (expected_code, expected_row_count)


@pytest.mark.parametrize(
    ("row_count", "text_bytes", "is_atomic"),
    [(10_000, 1, True), (10_001, 1, False), (540, 60_000, True), (560, 60_000, False)],
)
def test_add_that_fits_one_request_is_one_write(
    network: Network, row_count: int, text_bytes: int, is_atomic: bool
) -> None:
    [node] = start_nodes(network, 7, URLS[:1])
    with Client(URLS[0]) as client:
        TidegateVectorStore(
            DeterministicFakeEmbedding(size=2), session=client.create_session()
        ).add_texts(["x" * text_bytes] * row_count)
    row_counts = {write.upserts[0].id: len(write.upserts) for write in node.writes}
    assert (len(row_counts) == 1, sum(row_counts.values())) == (is_atomic, row_count)


@pytest.mark.parametrize("has_applied", [False, True])
def test_large_add_with_an_unknown_outcome_applies_once(
    session: Session, collection: str, monkeypatch: pytest.MonkeyPatch, has_applied: bool
) -> None:
    request_id, copies = _create_uuid7(), []
    upsert = session.upsert

    def delay_upsert(*arguments: Any, **options: Any) -> None:
        copies.append(functools.partial(upsert, *arguments, **options, request_id=request_id))
        if has_applied:
            copies[0]()
            session.delete(collection, ["0"], timeout_ms=TIMEOUT_MS)
        error = TidegateError(ErrorCode.OUTCOME_UNKNOWN, "scripted")
        error.request_id = request_id
        raise error

    monkeypatch.setattr(session, "upsert", delay_upsert)
    store = TidegateVectorStore(
        DeterministicFakeEmbedding(size=DIMENSION), collection, session=session
    )
    ids = store.add_texts(["x" * 60_000] * 20, ids=range(20))
    assert len(store.get_by_ids(ids)) == 20 - has_applied
    store.delete(ids, timeout_ms=TIMEOUT_MS)
    with contextlib.suppress(TidegateError):
        copies[0]()
    assert session.count(collection, consistency="strong", timeout_ms=TIMEOUT_MS).count == 0


def test_token_names_the_rows_of_a_large_add_whose_response_was_lost(
    client: Client, session: Session, collection: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    other_session = client.create_session()

    def lose_response(*arguments: Any, **options: Any) -> None:
        error = TidegateError(ErrorCode.OUTCOME_UNKNOWN, "scripted")
        error.request_id = _create_uuid7()
        other_session.upsert(*arguments, **options, request_id=error.request_id)
        raise error

    monkeypatch.setattr(session, "upsert", lose_response)
    embedding = DeterministicFakeEmbedding(size=DIMENSION)
    TidegateVectorStore(embedding, collection, session=session).add_texts(["x" * 60_000] * 20)
    actual, expected = (_decode_token(s.get_token()).own_rows for s in (session, other_session))
    assert actual == expected


@pytest.mark.parametrize("code", [ErrorCode.OUTCOME_UNKNOWN, ErrorCode.OVERLOADED])
def test_first_add_that_fails_as_one_write_is_sent_in_batches(
    session: Session, monkeypatch: pytest.MonkeyPatch, code: ErrorCode
) -> None:
    timeouts = []

    def fail_upsert(*_: object, timeout_ms: int) -> None:
        timeouts.append(timeout_ms)
        error = TidegateError(code, "scripted")
        error.request_id = _create_uuid7()
        raise error

    monkeypatch.setattr(session, "upsert", fail_upsert)
    embedding = DeterministicFakeEmbedding(size=2)
    store = TidegateVectorStore(embedding, f"new-{code.value}", session=session)
    ids = store.add_texts(["x" * 60_000] * 20, batch_timeout_ms=600_000)
    assert (len(store.get_by_ids(ids)), timeouts) == (20, [60_000])


def test_delete_reports_the_missing_collection_of_a_condition(
    session: Session, collection: str
) -> None:
    embedding = DeterministicFakeEmbedding(size=2)
    arguments: dict[str, Any] = {"conditions": {("absent", "a"): 0}, "timeout_ms": TIMEOUT_MS}
    with pytest.raises(TidegateError, match=r"NOT_FOUND.*absent"):
        TidegateVectorStore(embedding, collection, session=session).delete(["a"], **arguments)
    assert TidegateVectorStore(embedding, "empty", session=session).delete(["a"], **arguments)
