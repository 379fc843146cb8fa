"""Groups and lists of attributes, in the client and in LangChain."""

import uuid
from typing import Any

import pytest
from langchain_core.embeddings import DeterministicFakeEmbedding

from tidegate import ReadOptions, Session, TidegateError
from tidegate.langchain import TidegateVectorStore

OPTIONS: ReadOptions = {"timeout_ms": 60_000}
EMBEDDING = DeterministicFakeEmbedding(size=16)


@pytest.fixture
def chunks(session: Session) -> str:
    """Three tickets of four rows. The higher a row's id, the further it is from the origin."""
    name = str(uuid.uuid4())
    session.create_collection(name, 1, "l2", timeout_ms=60_000)
    attributes = [{"ticket": id // 4, "title": "Refund"} for id in range(12)]
    session.upsert(name, range(12), [[id] for id in range(12)], attributes, timeout_ms=60_000)
    return name


def test_k_counts_groups(session: Session, chunks: str) -> None:
    hits = session.search(chunks, [0], 2, group_by="ticket", group_size=2, **OPTIONS).hits
    assert [hit.id for hit in hits] == ["0", "1", "4", "5"]
    results = session.search_batch(chunks, [[0], [11]], 2, group_by="ticket", **OPTIONS).results
    assert [[hit.id for hit in hits] for hits in results] == [["0", "4"], ["11", "7"]]
    with pytest.raises(TidegateError, match="group_by must be a name"):
        session.search(chunks, [0], group_by="")


def test_reads_include_only_the_named_attributes(session: Session, chunks: str) -> None:
    for names, expected in [(["title"], {"title": "Refund"}), ([], {}), (False, {})]:
        options: dict[str, Any] = {"include_attributes": names, **OPTIONS}
        assert session.search(chunks, [0], **options).hits[0].attributes == expected
        assert session.search_batch(chunks, [[0]], **options).results[0][0].attributes == expected
        assert session.get(chunks, [0], **options).rows[0].attributes == expected
        assert session.scan(chunks, **options).rows[0].attributes == expected
    with pytest.raises(TidegateError, match="include_attributes must be a sequence of strings"):
        session.get(chunks, [0], include_attributes="title")


@pytest.mark.parametrize("is_collection_new", [True, False])
def test_langchain_ranks_by_text_and_groups(session: Session, is_collection_new: bool) -> None:
    name = str(uuid.uuid4())
    if not is_collection_new:
        session.create_collection(name, 16, "l2", text_attributes=["title"], timeout_ms=60_000)
    store = TidegateVectorStore(EMBEDDING, name, session=session, search_mode="hybrid")
    texts = [f"Refund for order ORD-88{id:03}" for id in range(30)]
    store.add_texts(texts, [{"ticket": id // 10} for id in range(30)], ids=range(30))
    expected_names = ("page_content",) if is_collection_new else ("title", "page_content")
    assert session.get_collection(name, **OPTIONS).text_attributes == expected_names

    query = "what about 88017?"
    for mode in ["hybrid", "text"]:
        [(document, score)] = store.similarity_search_with_score(
            query, 1, search_mode=mode, **OPTIONS
        )
        assert document.id == "17"
        assert score >= 0.7
    [(_, relevance)] = store.similarity_search_with_relevance_scores(
        query, 1, search_mode="text", **OPTIONS
    )
    assert 0.7 <= relevance <= 1
    assert store.similarity_search("printer", search_mode="text", **OPTIONS) == []
    assert len(store.max_marginal_relevance_search(query, **OPTIONS)) == 4
    documents = store.as_retriever(k=5, group_by="ticket", **OPTIONS).invoke(query)
    assert documents[0].id == "17"
    assert sorted(document.metadata["ticket"] for document in documents) == [0, 1, 2]
    with pytest.raises(ValueError, match="search_mode must be one of"):
        store.similarity_search(query, search_mode="keyword")
