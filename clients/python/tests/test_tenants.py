"""Collections with a `tenant_attribute`, in the client and in LangChain."""

import uuid
from typing import Any

import pytest
from langchain_core.embeddings import DeterministicFakeEmbedding

from tidegate import ReadOptions, Session, TidegateError
from tidegate.langchain import TidegateVectorStore

OPTIONS: ReadOptions = {"timeout_ms": 60_000}


@pytest.fixture
def notes(session: Session) -> str:
    """The tenants `a` and `7` both have the ids 0, 1 and 2."""
    name = str(uuid.uuid4())
    session.create_collection(name, 1, "l2", tenant_attribute="org", timeout_ms=60_000)
    session.bulk_load(name, range(3), [[0], [1], [2]], tenant="a")
    session.upsert(name, range(3), [[10], [11], [12]], tenant=7, timeout_ms=60_000)
    return name


def test_each_operation_selects_its_tenant(session: Session, notes: str) -> None:
    assert session.get_collection(notes, **OPTIONS).tenant_attribute == "org"
    session.update(notes, {"0": {"is_open": True}}, tenant=7, timeout_ms=60_000)
    session.delete(notes, ["1"], tenant="a", conditions={"3": 0}, timeout_ms=60_000)
    hits = session.search(notes, [0], **OPTIONS).hits
    assert [f"{hit.tenant}/{hit.id}" for hit in hits] == ["a/0", "a/2", "7/0", "7/1", "7/2"]
    assert hits[0].vector_score is None
    assert [hit.id for hit in session.search(notes, id=0, tenant="a", **OPTIONS).hits] == ["2"]
    [[hit]] = session.search_batch(notes, [[0]], 1, tenant=7, **OPTIONS).results
    assert hit.attributes == {"is_open": True, "org": "7"}
    [row] = session.get(notes, ["0", "1"], tenant="a", **OPTIONS).rows
    assert (row.tenant, row.id, row.attributes) == ("a", "0", {"org": "a"})
    assert session.count(notes, tenant="a", **OPTIONS).count == 2
    assert [row.tenant for row in session.scan(notes, tenant=7, **OPTIONS).rows] == ["7"] * 3


@pytest.mark.parametrize("tenant", [None, ""])
def test_an_unset_tenant_does_not_cover_all(session: Session, notes: str, tenant: Any) -> None:
    with pytest.raises(TidegateError, match="tenant must"):
        session.search(notes, [0], tenant=tenant)
    with pytest.raises(TidegateError, match="tenant must"):
        session.delete(notes, filter={"org": {"$ne": "b"}}, tenant=tenant)
    with pytest.raises(TidegateError, match="tenant must"):
        TidegateVectorStore(DeterministicFakeEmbedding(size=4), session=session, tenant=tenant)


def test_langchain_stores_of_two_tenants_share_a_collection(session: Session) -> None:
    arguments: dict[str, Any] = {
        "embedding": DeterministicFakeEmbedding(size=16),
        "collection": str(uuid.uuid4()),
        "session": session,
        "search_mode": "hybrid",
    }
    acme, globex = (TidegateVectorStore(**arguments, tenant=name) for name in ("acme", "globex"))
    acme.add_texts(["refund", "password"], ids=["1", "2"])
    globex.add_texts(["invoice"], ids=["1"])
    for documents in (
        globex.get_by_ids(["1", "2"]),
        globex.as_retriever(**OPTIONS).invoke("refund"),
        globex.max_marginal_relevance_search("refund", **OPTIONS),
    ):
        assert [document.page_content for document in documents] == ["invoice"]
    with pytest.raises(TypeError, match="tenant"):
        globex.similarity_search("refund", tenant="acme")
    documents = TidegateVectorStore(**arguments).max_marginal_relevance_search("refund", **OPTIONS)
    assert sorted(document.metadata["tenant"] for document in documents) == [
        "acme",
        "acme",
        "globex",
    ]
    globex.delete(["1", "2"])
    assert (len(acme.get_by_ids(["1", "2"])), globex.get_by_ids(["1"])) == (2, [])
