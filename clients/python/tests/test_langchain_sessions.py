"""Every method of the LangChain store uses its `session` argument, and refuses an unknown one."""

import uuid
from datetime import UTC, datetime
from typing import Any
from unittest.mock import NonCallableMock

import pytest
from langchain_core.documents import Document
from langchain_core.embeddings import DeterministicFakeEmbedding

from tidegate import Client, Session, TidegateError
from tidegate.langchain import TidegateVectorStore

EMBEDDING = DeterministicFakeEmbedding(size=4)
VECTOR = EMBEDDING.embed_query("refund")
ARGUMENTS_BY_METHOD: dict[str, list[object]] = {
    "add_texts": [["printer"]],
    "add_documents": [[Document("printer")]],
    "delete": [["a"]],
    "get_by_ids": [["a"]],
    "search": ["refund", "mmr"],
    "similarity_search": ["refund"],
    "similarity_search_by_vector": [VECTOR],
    "similarity_search_with_score": ["refund"],
    "similarity_search_with_relevance_scores": ["refund"],
    "max_marginal_relevance_search": ["refund"],
    "max_marginal_relevance_search_by_vector": [VECTOR],
}


@pytest.fixture
def store(session: Session) -> TidegateVectorStore:
    return TidegateVectorStore.from_texts(
        ["refund", "invoice"],
        EMBEDDING,
        ids=["a", "b"],
        collection=str(uuid.uuid4()),
        session=session,
    )


@pytest.mark.parametrize("is_async", [False, True])
@pytest.mark.parametrize("name", ARGUMENTS_BY_METHOD)
async def test_method_uses_or_refuses_each_keyword_argument(
    client: Client, store: TidegateVectorStore, name: str, is_async: bool
) -> None:
    async def call_method(**kwargs: Any) -> Any:
        if is_async:
            return await getattr(store, f"a{name}")(*ARGUMENTS_BY_METHOD[name], **kwargs)
        return getattr(store, name)(*ARGUMENTS_BY_METHOD[name], **kwargs)

    with pytest.raises(TypeError, match="namespace"):
        await call_method(namespace="acme")
    with pytest.raises(TypeError, match="AsyncSession"):
        await call_method(session=client.create_async_session())
    # Any use of the store's session raises `AttributeError`.
    writer_session, store.session = store.session, NonCallableMock(spec=[])
    assert await call_method(session=writer_session)
    new_session = client.create_session()
    await call_method(session=new_session)
    assert new_session.get_token()


async def test_retriever_uses_or_refuses_each_keyword_argument(store: TidegateVectorStore) -> None:
    session, store.session = store.session, NonCallableMock(spec=[])
    expected = [Document("refund", id="a")]
    assert store.as_retriever(k=1, session=session, tags=["tag"]).invoke("refund") == expected
    assert await store.as_retriever(k=1).ainvoke("refund", session=session) == expected
    with pytest.raises(TypeError, match="namespace"):
        store.as_retriever(namespace="acme", session=session).invoke("refund")
    with pytest.raises(TypeError, match="'k'"):
        store.as_retriever(k=1, search_kwargs={"k": 2})


async def test_retriever_adds_documents_with_its_session(store: TidegateVectorStore) -> None:
    session, store.session = store.session, NonCallableMock(spec=[])
    retriever = store.as_retriever(session=session)
    retriever.add_documents([Document("printer", id="c")])
    await retriever.aadd_documents([Document("password", id="d")])
    assert {document.id for document in retriever.invoke("refund")} == set("abcd")


@pytest.mark.parametrize("name", ["session", "filter"])
async def test_none_keeps_the_session_and_the_filter_of_a_retriever(
    store: TidegateVectorStore, name: str
) -> None:
    session, store.session = store.session, NonCallableMock(spec=[])
    retriever = store.as_retriever(session=session, filter={"page_content": "invoice"})
    arguments: dict[str, Any] = {name: None}
    retriever.add_documents([Document("printer")], session=None)
    expected = [Document("invoice", id="b")]
    assert retriever.invoke("refund", **arguments) == expected
    assert await retriever.ainvoke("refund", **arguments) == expected
    assert len(retriever.invoke("refund", filter={})) == 3


def test_delete_without_ids_checks_its_arguments(store: TidegateVectorStore) -> None:
    with pytest.raises(TypeError, match="namespace"):
        store.delete([], namespace="acme")
    with pytest.raises(TidegateError, match="FAILED_PRECONDITION"):
        store.delete([], conditions={"a": 1})


def test_current_time_is_the_default_of_the_time_metadata(store: TidegateVectorStore) -> None:
    current_time = datetime(2024, 1, 1, tzinfo=UTC)
    ids = store.add_texts(["printer"], [{"created_at": "earlier"}], current_time=current_time)
    [document] = store.get_by_ids(ids)
    assert document.metadata["created_at"] == "earlier"
    assert datetime.fromisoformat(document.metadata["last_accessed_at"]) == current_time
