"""The Python client of Tidegate.

    import tidegate

    with tidegate.Client("http://127.0.0.1:7420") as client:
        session = client.create_session()
        session.create_collection("notes", dimension=2)
        session.upsert("notes", ["n1"], [[0.6, 0.8]], [{"team": "billing"}])
        print(session.search("notes", [0.6, 0.8], k=10).hits)

A session reads its own writes on every replica. `Client.create_async_session` returns a session
with the same methods for asyncio.
"""

from tidegate._client import Client
from tidegate._encoding import create_request_id
from tidegate._errors import ErrorCode, TidegateError
from tidegate._session import AsyncSession, Session
from tidegate._token import merge_tokens
from tidegate._types import (
    Attributes,
    BatchSearchResult,
    Collection,
    Conditions,
    CountResult,
    Filter,
    GetResult,
    Hit,
    IndexKind,
    KeyDefinition,
    KeyLimits,
    Metric,
    ReadOptions,
    Role,
    Row,
    RowId,
    ScanResult,
    SearchResult,
    Tenant,
    VectorType,
    WriteOptions,
    WriteResult,
)

__all__ = [
    "AsyncSession",
    "Attributes",
    "BatchSearchResult",
    "Client",
    "Collection",
    "Conditions",
    "CountResult",
    "ErrorCode",
    "Filter",
    "GetResult",
    "Hit",
    "IndexKind",
    "KeyDefinition",
    "KeyLimits",
    "Metric",
    "ReadOptions",
    "Role",
    "Row",
    "RowId",
    "ScanResult",
    "SearchResult",
    "Session",
    "Tenant",
    "TidegateError",
    "VectorType",
    "WriteOptions",
    "WriteResult",
    "create_request_id",
    "merge_tokens",
]
