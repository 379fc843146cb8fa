"""Text search against a real cluster."""

import pytest

from tidegate import Session, TidegateError


@pytest.fixture
def tickets(session: Session, collection: str) -> str:
    """A collection with a text index on `body`."""
    name = f"{collection}-tickets"
    session.create_collection(name, 2, text_attributes=["body"])
    bodies = ["Late delivery", "Refund for the café", "Refund ORD-88213, a second refund"]
    attributes = [{"body": body, "title": "Ticket"} for body in bodies]
    session.upsert(name, ["a", "b", "c"], [[1, 0], [1, 1], [0, 1]], attributes)
    return name


def test_text_attributes_are_reported_and_replaced(session: Session, tickets: str) -> None:
    assert session.get_collection(tickets).text_attributes == ("body",)
    for names in [("title", "body"), ()]:
        session.update_collection(tickets, text_attributes=names)
        assert session.get_collection(tickets).text_attributes == names
        assert session.count(tickets, {"body": {"$match": "CAFE refund"}}).count == 1
    with pytest.raises(TidegateError, match="text_attributes must be a sequence of strings"):
        session.update_collection(tickets, text_attributes="body")


def test_text_ranks_alone_or_with_a_vector(session: Session, tickets: str) -> None:
    for node_id in ["r0", "r1", "r2"]:
        hits = session.search(tickets, text="refund", node_id=node_id).hits
        assert [hit.id for hit in hits] == ["c", "b"]
    for weight, expected in [(None, ["c", "a", "b"]), (0, ["a", "b", "c"])]:
        hits = session.search(tickets, [1, 0], text="is ORD-88213 paid?", text_weight=weight).hits
        assert [hit.id for hit in hits] == expected
    with pytest.raises(TidegateError, match="text must be a string"):
        session.search(tickets, [1, 0], text_weight=0.5)


def test_a_batch_takes_one_text_for_each_search(session: Session, tickets: str) -> None:
    for vectors in [None, [[1, 0], [1, 0]]]:
        results = session.search_batch(tickets, vectors, 1, texts=["88213", "cafe"]).results
        assert [hit.id for [hit] in results] == ["c", "b"]
    with pytest.raises(TidegateError, match="got 1 vectors and 2 texts"):
        session.search_batch(tickets, [[1, 0]], texts=["a", "b"])
