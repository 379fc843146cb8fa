"""An argument is stored as the caller passed it, or refused."""

import dataclasses
import uuid
from collections.abc import Callable
from typing import Any

import pandas as pd
import polars as pl
import pyarrow as pa
import pytest
from langchain_core.embeddings import DeterministicFakeEmbedding
from mock_nodes import URLS

from tidegate import Client, Session, TidegateError
from tidegate._encoding import convert_rows
from tidegate._json import (
    decode_attributes,
    encode_attribute_rows,
    encode_attributes,
    encode_filter,
)
from tidegate.langchain import TidegateVectorStore


@dataclasses.dataclass
class DefaultField:
    tenant: str = dataclasses.field(default="acme", init=False)
    unset: str = dataclasses.field(init=False)


@dataclasses.dataclass(slots=True)
class SlottedBase:
    tenant: str = "acme"


@dataclasses.dataclass
class InheritedSlot(SlottedBase):
    _cache: int = 0


class TenantDescriptor:
    def __get__(self, instance: object, owner: type) -> str:
        return getattr(instance, "_tenant", "acme")

    def __set__(self, instance: object, value: str) -> None:
        vars(instance)["_tenant"] = value


@dataclasses.dataclass
class DescriptorField:
    tenant: TenantDescriptor = TenantDescriptor()


@pytest.mark.parametrize("create_value", [DefaultField, InheritedSlot, DescriptorField])
def test_dataclass_keeps_fields_outside_its_dictionary(create_value: Callable[[], Any]) -> None:
    assert encode_attributes("attributes", create_value()) == b'{"tenant":"acme"}'


def test_float32_in_a_polars_struct_becomes_its_shortest_decimal() -> None:
    schema = {"score": pl.Float32, "scores": pl.List(pl.Float32)}
    frame = pl.DataFrame({"score": [0.7, None], "scores": [[0.1, None], None]}, schema)  # type: ignore[arg-type]
    rows: Any = frame.to_struct()
    assert list(map(decode_attributes, encode_attribute_rows(rows))) == [
        {"score": 0.7, "scores": [0.1, None]},
        {"score": None, "scores": None},
    ]


def test_subclass_of_uuid_is_stored_and_matched_like_a_uuid() -> None:
    class DriverUuid(uuid.UUID):
        pass

    for encode in (encode_attributes, encode_filter):
        assert encode("a", {"id": DriverUuid(int=7)}) == encode("a", {"id": uuid.UUID(int=7)})


def create_store(session: Session) -> TidegateVectorStore:
    return TidegateVectorStore(DeterministicFakeEmbedding(size=1), session=session)


VECTORS = [[1], [2]]
CALLS_WITH_PAIRED_ARGUMENTS: list[Callable[[Session, Any], object]] = [
    lambda session, values: session.upsert("notes", values, VECTORS),
    lambda session, values: session.bulk_load("notes", values, VECTORS),
    lambda session, values: session.upsert("notes", ["a", "b"], VECTORS, values),
    lambda session, values: session.search_batch("notes", VECTORS, texts=values),
    lambda session, values: create_store(session).add_texts(["x", "y"], ids=values),
    lambda session, values: create_store(session).add_texts(values, ids=["x", "y"]),
    lambda session, values: create_store(session).add_texts(values, [{"n": 1}, {"n": 2}]),
]


@pytest.mark.parametrize("set_type", [set, frozenset])
@pytest.mark.parametrize("call", CALLS_WITH_PAIRED_ARGUMENTS)
def test_set_is_refused_where_order_pairs_the_arguments(
    call: Callable[[Session, Any], object], set_type: type
) -> None:
    with Client(URLS[0]) as client:
        client.close()
        with pytest.raises(TidegateError, match="has no order"):
            call(client.create_session(), set_type(["a", "b"]))


def test_keys_of_a_dictionary_are_ordered_ids() -> None:
    assert convert_rows({"b": 1, "a": 2}.keys(), VECTORS, None)[0] == ["b", "a"]


@pytest.mark.parametrize(("api_key", "expected"), [(None, "admin-key"), ("", "")])
def test_empty_api_key_is_not_replaced_by_that_of_the_environment(
    monkeypatch: pytest.MonkeyPatch, api_key: str | None, expected: str
) -> None:
    monkeypatch.setenv("TIDEGATE_API_KEY", "admin-key")
    with Client(URLS[0], api_key=api_key) as client:
        assert client._cluster._credentials.api_key == expected


def test_float32_in_an_arrow_struct_becomes_its_shortest_decimal() -> None:
    data_type = pa.struct({"score": pa.float32(), "scores": pa.list_(pa.float32())})
    expected = [{"score": 0.7, "scores": [0.1, None]}, {"score": None, "scores": None}]
    array = pa.array(expected, data_type)
    column = pd.Series(array, dtype=pd.ArrowDtype(data_type))
    assert list(map(decode_attributes, encode_attribute_rows(column))) == expected
    for value in (array, column):
        assert decode_attributes(encode_attributes("a", {"x": value})) == {"x": expected}
