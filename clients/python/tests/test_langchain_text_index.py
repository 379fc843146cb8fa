"""The LangChain store adds its text attribute to a collection without removing the others."""

from typing import Any

import pytest
from conftest import DIMENSION
from langchain_core.embeddings import DeterministicFakeEmbedding
from mock_nodes import TIMEOUT_MS, URLS, Network, start_nodes

from tidegate import Client, Session
from tidegate import _messages_pb2 as messages
from tidegate.langchain import TidegateVectorStore


@pytest.mark.parametrize(
    ("stale_names", "current_names", "concurrent_names", "expected_names", "expected_updates"),
    [
        pytest.param(None, ["title"], None, ["title", "page_content"], 1, id="stale-absence"),
        pytest.param([], ["title"], None, ["title", "page_content"], 1, id="stale-names"),
        pytest.param(["page_content"], [], None, ["page_content"], 1, id="stale-index"),
        pytest.param(None, None, ["title"], ["title", "page_content"], 1, id="concurrent-creation"),
        pytest.param(None, None, None, ["page_content"], 0, id="new-collection"),
    ],
)
def test_first_document_keeps_other_text_attributes(
    network: Network,
    stale_names: list[str] | None,
    current_names: list[str] | None,
    concurrent_names: list[str] | None,
    expected_names: list[str],
    expected_updates: int,
) -> None:
    """`None` is an absent collection. Another client creates one with `concurrent_names` first."""
    [node] = start_nodes(network, 7, URLS[:1])
    node.max_cluster_version, update_count = 4, 0

    def apply_request(request: messages.Request, response: messages.Response) -> None:
        nonlocal stale_names, current_names, update_count
        if request.HasField("get_collection"):
            is_strong = request.get_collection.options.consistency == messages.CONSISTENCY_STRONG
            if (names := current_names if is_strong else stale_names) is None:
                response.error.code = "NOT_FOUND"
            else:
                collection = response.get_collection.collection
                collection.dimension, collection.metric = 2, "cosine"
                collection.text_attributes.extend(names)
        elif request.HasField("create_collection"):
            if current_names is None:
                current_names = concurrent_names or list(request.create_collection.text_attributes)
            if list(request.create_collection.text_attributes) not in ([], current_names):
                response.error.code = "ALREADY_EXISTS"
            stale_names = current_names
        elif request.HasField("update_collection"):
            stale_names = current_names = list(request.update_collection.text_attributes.names)
            update_count += 1

    node.on_request = apply_request
    with Client(URLS[0]) as client:
        TidegateVectorStore(
            DeterministicFakeEmbedding(size=2), session=client.create_session(), search_mode="text"
        ).add_texts(["refund"])
    assert (current_names, update_count) == (expected_names, expected_updates)


def test_update_between_the_read_and_the_write_is_kept(
    session: Session, collection: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    update_collection = session.update_collection

    def update_after_other_client(name: str, **arguments: Any) -> object:
        update_collection(name, text_attributes=["title"], timeout_ms=TIMEOUT_MS)
        return update_collection(name, timeout_ms=TIMEOUT_MS, **arguments)

    monkeypatch.setattr(session, "update_collection", update_after_other_client)
    embedding = DeterministicFakeEmbedding(size=DIMENSION)
    TidegateVectorStore(embedding, collection, session=session, search_mode="text").add_texts(["a"])
    names = session.get_collection(collection, timeout_ms=TIMEOUT_MS).text_attributes
    assert names == ("title", "page_content")
