"""The options and results of requests."""

import uuid
from collections.abc import Mapping
from dataclasses import dataclass
from types import EllipsisType
from typing import Any, Literal, TypeAlias, TypedDict

import numpy as np
from numpy.typing import NDArray

Attributes: TypeAlias = Mapping[str, Any]
"""A JSON object."""
Filter: TypeAlias = Mapping[str, Any]
"""A condition on attributes, such as `{"team": "billing", "created": {"$gte": 17}}`."""
RowId: TypeAlias = str | int | uuid.UUID
"""An id, which is stored as its `str`."""
Tenant: TypeAlias = RowId | EllipsisType
"""A tenant, as its `str`. The default `...` selects none, and `None` is refused."""
Conditions: TypeAlias = (
    Mapping[str, int] | Mapping[tuple[str, str], int] | Mapping[str | tuple[str, str], int]
)
"""Commit timestamps by id, or by `(collection, id)` for a row of another collection."""
Metric: TypeAlias = Literal["cosine", "dot", "l2"]
VectorType: TypeAlias = Literal["float32", "float16"]
Role: TypeAlias = Literal["read", "write", "admin"]
IndexKind: TypeAlias = Literal["graph", "partitioned"]


class ReadOptions(TypedDict, total=False):
    """The keyword arguments that every read accepts."""

    timeout_ms: int
    """Covers all attempts. The default is 1,000."""
    on_lag: Literal["auto", "wait", "fail"]
    """What a replica that is behind the token does. The default is "auto"."""
    consistency: Literal["session", "strong"]
    """A strong read also covers the acknowledged writes of all other sessions."""
    max_staleness_ms: int
    """The greatest age of the state that answers. The default is 5,000."""
    node_id: str
    """Send the request only to this node."""


class WriteOptions(TypedDict, total=False):
    """The keyword arguments that every write accepts."""

    timeout_ms: int
    """Covers all attempts. The default is 5,000."""
    request_id: str
    """A UUIDv7. Pass `TidegateError.request_id` to repeat a write whose outcome is unknown."""
    node_id: str
    """Send the request only to this node."""


@dataclass(frozen=True, slots=True)
class WriteResult:
    """A committed write."""

    commit_timestamp: int
    deleted_count: int | None = 0
    """The number of rows that it deleted. It is `None` before cluster version 2."""


@dataclass(frozen=True, slots=True)
class Collection:
    """The settings of a collection."""

    name: str
    dimension: int
    metric: str
    index: str
    text_attributes: tuple[str, ...] = ()
    vector_type: VectorType = "float32"
    aliases: tuple[str, ...] = ()
    tenant_attribute: str | None = None


class KeyLimits(TypedDict, total=False):
    """What each node accepts from an API key. Past a limit, it answers `OVERLOADED`."""

    concurrent_reads: int
    writes_per_second: int


@dataclass(frozen=True, slots=True)
class KeyDefinition:
    """What an API key may do. `None` stands for no limit."""

    name: str
    role: str
    collections: tuple[str, ...] | None
    scope: dict[str, Any] | None
    limits: KeyLimits | None = None


@dataclass(slots=True)
class Hit:
    """A search result. `score` is the cosine, the dot product or the Euclidean distance."""

    id: str
    score: float
    commit_timestamp: int
    attributes: dict[str, Any]
    vector_score: float | None = None
    """In a hybrid search, whose `score` is fused, the `score` without the text."""
    text_score: float | None = None
    """In a hybrid search, the BM25 score."""
    tenant: str | None = None
    """`None` unless the collection has a `tenant_attribute`."""


@dataclass(slots=True, eq=False)
class Row:
    """A stored row. `vector` is read-only, and empty if it was not requested."""

    id: str
    vector: NDArray[np.float32]
    commit_timestamp: int
    attributes: dict[str, Any]
    tenant: str | None = None
    """`None` unless the collection has a `tenant_attribute`."""


@dataclass(frozen=True, slots=True)
class _ReadResult:
    watermark: int
    """The result is a snapshot at exactly this timestamp."""
    served_by: str
    """The id of the node that answered."""


@dataclass(frozen=True, slots=True)
class SearchResult(_ReadResult):
    """The hits of one query, best first."""

    hits: list[Hit]


@dataclass(frozen=True, slots=True)
class BatchSearchResult(_ReadResult):
    """The hits of each query, in the order of the queries."""

    results: list[list[Hit]]


@dataclass(frozen=True, slots=True)
class GetResult(_ReadResult):
    """The requested rows, without the absent ones."""

    rows: list[Row]


@dataclass(frozen=True, slots=True)
class CountResult(_ReadResult):
    """The number of matching rows."""

    count: int


@dataclass(frozen=True, slots=True)
class ScanResult(_ReadResult):
    """One page of rows. `next_cursor` is `None` on the last page."""

    rows: list[Row]
    next_cursor: str | None
