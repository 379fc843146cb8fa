"""The LangChain store reports failed writes, and says truly whether they may have applied."""

from typing import Any

import pytest
from langchain_core.embeddings import DeterministicFakeEmbedding
from mock_nodes import TIMEOUT_MS, URLS, Network, start_nodes

from tidegate import Client, Session, TidegateError
from tidegate import _messages_pb2 as messages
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


def test_delete_reports_the_missing_collection_of_a_condition(
    session: Session, collection: str
) -> None:
    embedding = DeterministicFakeEmbedding(size=2)
    arguments: dict[str, Any] = {"conditions": {("absent", "a"): 0}, "timeout_ms": TIMEOUT_MS}
    with pytest.raises(TidegateError, match=r"NOT_FOUND.*absent"):
        TidegateVectorStore(embedding, collection, session=session).delete(["a"], **arguments)
    assert TidegateVectorStore(embedding, "empty", session=session).delete(["a"], **arguments)
