"""LangChain's own vector store suite, and the features that it leaves out."""

import uuid
from typing import Any

import pytest
from langchain_core.documents import Document
from langchain_core.embeddings import DeterministicFakeEmbedding
from langchain_tests.integration_tests import VectorStoreIntegrationTests

from tidegate import Session, TidegateError
from tidegate.langchain import TidegateVectorStore


class TestStandardSuite(VectorStoreIntegrationTests):
    @pytest.fixture
    def vectorstore(self, session: Session) -> TidegateVectorStore:
        return TidegateVectorStore(self.get_embeddings(), str(uuid.uuid4()), session=session)


def test_filters_scores_and_diversity(session: Session) -> None:
    store = TidegateVectorStore.from_texts(
        ["refund", "refund", "password"],
        DeterministicFakeEmbedding(size=16),
        [{"team": "billing"}, {"team": "sales"}, {"team": "billing"}],
        collection=str(uuid.uuid4()),
        session=session,
    )
    [(document, relevance)] = store.similarity_search_with_relevance_scores(
        "refund", 1, filter={"team": "sales"}
    )
    assert document.metadata == {"team": "sales"}
    assert relevance == pytest.approx(1)
    diverse = store.max_marginal_relevance_search("refund", 2, lambda_mult=0.1)
    assert [document.page_content for document in diverse] == ["refund", "password"]
    store.delete(filter={"team": "billing"})
    assert len(store.as_retriever().invoke("refund")) == 1
    with pytest.raises(TidegateError, match="empty filter"):
        store.delete(filter={})
    assert len(store.similarity_search("refund")) == 1


async def test_delete_never_exceeds_its_ids(session: Session) -> None:
    store = TidegateVectorStore(
        DeterministicFakeEmbedding(size=4), str(uuid.uuid4()), session=session
    )
    ids = store.add_texts(["text"] * 3, [{"tenant": name} for name in "xxy"], ids=list("abc"))
    store.delete([], filter={"tenant": "x"})
    with pytest.raises(TidegateError, match="single id 'abc'"):
        store.delete("abc")  # type: ignore[arg-type]
    await store.adelete(["a", "c"], filter={"tenant": "x"})
    assert [document.id for document in store.get_by_ids(ids)] == ["b", "c"]


async def test_documents_may_be_an_iterator(session: Session) -> None:
    def create_documents(id: str) -> Any:
        return iter([Document("refund", id=id)])

    embedding = DeterministicFakeEmbedding(size=4)
    options = {"collection": str(uuid.uuid4()), "session": session}
    store = TidegateVectorStore.from_documents(create_documents("a"), embedding, **options)
    await TidegateVectorStore.afrom_documents(create_documents("b"), embedding, **options)
    store.add_documents(create_documents("c"))
    await store.aadd_documents(create_documents("d"))
    assert [document.id for document in store.get_by_ids(list("abcd"))] == list("abcd")
