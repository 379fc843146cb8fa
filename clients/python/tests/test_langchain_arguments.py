"""The LangChain store follows its arguments and the current state of its collection."""

import math
import uuid
from typing import Any
from unittest.mock import MagicMock

import pytest
from langchain_core.documents import Document
from langchain_core.embeddings import DeterministicFakeEmbedding, Embeddings
from mock_nodes import TIMEOUT_MS, URLS, Network, start_nodes

from tidegate import Client, ErrorCode, GetResult, Metric, Session, TidegateError
from tidegate import _messages_pb2 as messages
from tidegate._encoding import _create_uuid7
from tidegate.langchain import TidegateVectorStore

EMBEDDING = DeterministicFakeEmbedding(size=16)


@pytest.fixture
def store(session: Session) -> TidegateVectorStore:
    return TidegateVectorStore(EMBEDDING, str(uuid.uuid4()), session=session)


async def test_relevance_follows_the_metric_of_the_collection(store: TidegateVectorStore) -> None:
    arguments: dict[str, Any] = {"collection": store.collection, "session": store.session}
    assert store.similarity_search_with_relevance_scores("refund") == []
    TidegateVectorStore.from_texts(["refund", "printer"], EMBEDDING, metric="l2", **arguments)
    results = store.similarity_search_with_relevance_scores("refund")
    assert [relevance for _, relevance in results] == pytest.approx([1, 0], abs=0.01)
    assert await store.asimilarity_search_with_relevance_scores("refund") == results
    store.add_texts(["password"])
    with pytest.raises(TidegateError, match="ALREADY_EXISTS"):
        TidegateVectorStore.from_texts(["invoice"], EMBEDDING, metric="dot", **arguments)


def test_diverse_search_keeps_a_row_that_is_updated_meanwhile(
    store: TidegateVectorStore, monkeypatch: pytest.MonkeyPatch
) -> None:
    store.add_texts(["refund"], [{"team": "billing"}], ids=["a"])
    get_rows = store.session.get

    def update_and_get_rows(*arguments: Any, **options: Any) -> GetResult:
        store.session.update(store.collection, {"a": {"team": "sales"}})
        return get_rows(*arguments, **options)

    monkeypatch.setattr(store.session, "get", update_and_get_rows)
    documents = store.max_marginal_relevance_search("refund", filter={"team": "billing"})
    assert documents == [Document("refund", id="a", metadata={"team": "billing"})]


def test_id_zero_is_kept(store: TidegateVectorStore) -> None:
    assert store.add_texts(["refund", "printer"], ids=[0, 1]) == ["0", "1"]


async def test_ids_none_keeps_the_ids_of_documents(store: TidegateVectorStore) -> None:
    documents = [Document("refund", id="a")]
    arguments: dict[str, Any] = {"collection": store.collection, "session": store.session}
    store.add_documents(documents, ids=None)
    await store.aadd_documents(documents, ids=None)
    TidegateVectorStore.from_documents(documents, EMBEDDING, ids=None, **arguments)
    await TidegateVectorStore.afrom_documents(documents, EMBEDDING, ids=None, **arguments)
    assert store.similarity_search("refund") == documents


def test_no_argument_is_ignored(store: TidegateVectorStore) -> None:
    ids = store.add_texts(["refund", "printer", "invoice"], batch_size=2)
    with pytest.raises(TidegateError, match="FAILED_PRECONDITION"):
        store.delete(ids, conditions={ids[0]: 1})
    with pytest.raises(TypeError, match="where"):
        store.delete(ids, where={"team": "sales"})
    with pytest.raises(TypeError, match="namespace"):
        store.add_texts(["password"], namespace="sales")
    with pytest.raises(TidegateError, match="single id"):
        store.add_texts(["password", "address"], ids="ab")
    assert store.session.count(store.collection).count == 3


def test_delete_with_a_request_id_is_not_split(
    store: TidegateVectorStore, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("tidegate.langchain._IDS_PER_REQUEST", 1)
    ids = store.add_texts(["refund", "printer"])
    store.delete(ids, request_id=_create_uuid7())
    assert store.get_by_ids(ids) == []


def test_deleted_collection_is_created_again(store: TidegateVectorStore) -> None:
    store.add_texts(["refund"])
    store.session.delete_collection(store.collection)
    ids = store.add_texts(["printer"])
    assert [document.id for document in store.similarity_search("printer")] == ids


def test_get_by_ids_requests_fit_the_response_limit_and_their_timeout() -> None:
    session = MagicMock()
    TidegateVectorStore(EMBEDDING, session=session).get_by_ids(list(map(str, range(10_000))))
    calls, max_row_bytes = session.get.call_args_list, (64 << 10) + 4 * 4096
    assert sum(len(call.args[1]) for call in calls) == 10_000
    assert all(len(call.args[1]) * max_row_bytes < 256 << 20 for call in calls)
    assert all(call.kwargs["timeout_ms"] >= 60_000 for call in calls)


def test_arguments_of_a_retriever_are_accepted(store: TidegateVectorStore) -> None:
    ids = store.add_documents([Document("refund")], current_time="2024-01-01")
    with pytest.raises(TypeError, match="conditions"):
        store.add_texts(["printer"], ids=ids, conditions={ids[0]: 1})
    assert store.get_by_ids(ids)[0].page_content == "refund"


def test_asynchronous_session_is_refused(store: TidegateVectorStore) -> None:
    session: Any = store.session.to_async()
    with pytest.raises(TypeError, match="AsyncSession"):
        TidegateVectorStore(EMBEDDING, session=session)
    with pytest.raises(TypeError, match="AsyncSession"):
        store.session = session


@pytest.mark.parametrize(
    ("last_id", "expected_code", "expected_write_count"),
    [("a", "OUTCOME_UNKNOWN", 2), ("", "INVALID_ARGUMENT", 0), ("é" * 257, "INVALID_ARGUMENT", 0)],
    ids=["valid", "empty", "long"],
)
def test_partly_applied_delete_is_not_reported_as_refused(
    network: Network, last_id: str, expected_code: str, expected_write_count: int
) -> None:
    [node] = start_nodes(network, 7, URLS[:1])

    def refuse_second_write(_: messages.Request, response: messages.Response) -> None:
        if len(node.writes) > 1:
            response.error.code = "PERMISSION_DENIED"

    node.on_request = refuse_second_write
    with Client(URLS[0]) as client:
        store = TidegateVectorStore(EMBEDDING, session=client.create_session())
        with pytest.raises(TidegateError) as caught:
            store.delete([*map(str, range(10_000)), last_id], timeout_ms=TIMEOUT_MS)
    assert (caught.value.code.value, len(node.writes)) == (expected_code, expected_write_count)


@pytest.mark.parametrize("id_count", [10_000, 10_001])
def test_delete_can_be_repeated_with_the_request_id_of_its_error(
    monkeypatch: pytest.MonkeyPatch, network: Network, id_count: int
) -> None:
    error = TidegateError(ErrorCode.OUTCOME_UNKNOWN, "no response")
    error.request_id = "first-batch"
    delete = MagicMock(side_effect=[error, None, None])
    monkeypatch.setattr(Session, "delete", delete)
    ids = list(map(str, range(id_count)))
    with Client(URLS[0]) as client:
        store = TidegateVectorStore(EMBEDDING, session=client.create_session())
        with pytest.raises(TidegateError) as caught:
            store.delete(ids)
        store.delete(ids, request_id=caught.value.request_id)
    assert max(len(call.args[1]) for call in delete.call_args_list) == 10_000
    assert caught.value.request_id == ("first-batch" if id_count == 10_000 else None)


class AngleEmbedding(Embeddings):
    """Embeds a text as the unit vector whose angle in degrees is its last word."""

    def embed_query(self, text: str) -> list[float]:
        angle = math.radians(int(text.rsplit(maxsplit=1)[-1]))
        return [math.cos(angle), math.sin(angle)]

    def embed_documents(self, texts: list[str]) -> list[list[float]]:
        return list(map(self.embed_query, texts))


@pytest.mark.parametrize("metric", ["cosine", "dot", "l2"])
async def test_hybrid_threshold_rejects_unrelated_documents(
    session: Session, metric: Metric
) -> None:
    store = TidegateVectorStore.from_texts(
        ["refund refund 80", "refund refund 85", "refund for a double charge 10", "invoice 5"],
        AngleEmbedding(),
        ids=["a", "b", "c", "d"],
        collection=str(uuid.uuid4()),
        session=session,
        metric=metric,
        search_mode="hybrid",
    )
    retriever = store.as_retriever(
        search_type="similarity_score_threshold",
        search_kwargs={"k": 2, "score_threshold": 0.7, "text_weight": 0.9, "timeout_ms": 60_000},
    )
    assert retriever.invoke("refund 200") == []
    assert await retriever.ainvoke("refund 200") == []
    # Without the threshold, "a" and "b" are the best two.
    assert [document.id for document in retriever.invoke("refund 0")] == ["c", "d"]
    relevances = [
        {
            document.id: relevance
            for document, relevance in store.similarity_search_with_relevance_scores(
                "refund 0", search_mode=mode
            )
        }
        for mode in ["hybrid", "vector"]
    ]
    assert relevances[0] == pytest.approx(relevances[1])


def test_hybrid_hits_have_both_scores_and_honor_min_vector_score(session: Session) -> None:
    name = str(uuid.uuid4())
    session.create_collection(name, 2, "l2", text_attributes=["body"])
    session.upsert(name, ["near", "far"], [[0, 1], [0, 5]], [{}, {"body": "refund"}])
    options: dict[str, Any] = {"text_weight": 0.9, "timeout_ms": 60_000}
    far, near = session.search(name, [0, 0], text="refund", **options).hits
    [text_hit] = session.search(name, text="refund", **options).hits
    assert (far.vector_score, far.text_score) == pytest.approx((5, text_hit.score))
    assert (near.vector_score, near.text_score) == (1, 0)
    assert (text_hit.vector_score, text_hit.text_score) == (None, None)
    assert session.search(name, [0, 0], 1, text="refund", min_vector_score=1, **options).hits == [
        near
    ]
    batch = session.search_batch(name, [[0, 0]], texts=["refund"], min_vector_score=1, **options)
    assert batch.results == [[near]]
    with pytest.raises(TidegateError, match="min_vector_score must be finite"):
        session.search(name, [0, 0], text="refund", min_vector_score=math.nan)


def test_max_deleted_count_covers_the_whole_delete(store: TidegateVectorStore) -> None:
    store.add_texts(["refund", "invoice"], [{"team": "billing"}] * 2, ids=["0", "10000"])
    with pytest.raises(TidegateError, match=r"FAILED_PRECONDITION.*max_deleted_count is 1"):
        store.delete(filter={"team": "billing"}, max_deleted_count=1)
    with pytest.raises(TidegateError, match=r"FAILED_PRECONDITION.*max_deleted_count is 0"):
        store.session.write(store.collection, deletes=["0"], max_deleted_count=0)
    with pytest.raises(TidegateError, match="max_deleted_count must be an integer"):
        store.delete(["0"], max_deleted_count=-1)
    # Each of two batches would be within the limit.
    with pytest.raises(TidegateError, match="number of ids"):
        store.delete(list(map(str, range(10_001))), max_deleted_count=1)
    result = store.session.delete(store.collection, filter={"team": "billing"}, max_deleted_count=2)
    assert result.deleted_count == 2
