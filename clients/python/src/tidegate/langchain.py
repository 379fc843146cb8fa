"""A LangChain vector store. It needs the extra `tidegate[langchain]`."""

import asyncio
import contextlib
import functools
import itertools
import math
import sys
import uuid
from collections.abc import Callable, Iterable, Iterator, Sequence
from datetime import datetime
from typing import Any, Literal, Self, TypeAlias, get_args

import numpy as np
from langchain_core.callbacks import (
    AsyncCallbackManagerForRetrieverRun,
    CallbackManagerForRetrieverRun,
)
from langchain_core.documents import Document
from langchain_core.embeddings import Embeddings
from langchain_core.vectorstores import VectorStore, VectorStoreRetriever
from langchain_core.vectorstores.utils import maximal_marginal_relevance

from tidegate import (
    AsyncSession,
    Client,
    ErrorCode,
    Filter,
    Hit,
    Metric,
    ReadOptions,
    Row,
    RowId,
    Session,
    Tenant,
    TidegateError,
    VectorType,
)
from tidegate._bulk_load import BATCH_BYTES, PartialLoadError
from tidegate._call import MAX_REQUEST_BYTES
from tidegate._encoding import check_id_sequence, check_order, convert_ids, convert_tenant
from tidegate._errors import RETRYABLE_CODES, create_argument_error
from tidegate._json import encode_attribute_rows
from tidegate._token import MAX_OWN_ROWS

SearchMode: TypeAlias = Literal["vector", "text", "hybrid"]
"""Ranks documents by their embedding, by their words with BM25, or by both."""

_MAX_ID_BYTES = 512
_IDS_PER_REQUEST = 10_000
_IDS_PER_GET = 3000
"""This many rows of the largest size fit one response."""
_BATCH_TIMEOUT_MS = 60_000
_LARGE_WRITE_TIMEOUT_MS = 60_000
"""Leaves time to ask for the outcome before the `request_id` expires."""
_MAX_WRITE_BYTES = MAX_REQUEST_BYTES - (256 << 10)
"""Leaves room for the options, and for the field headers of `_IDS_PER_REQUEST` rows."""
_UNSATISFIABLE_CONDITIONS = {"outcome-query": 2**64 - 1}


@contextlib.contextmanager
def _ignore_missing_collection() -> Iterator[None]:
    """The collection is created by the first document, so until then the store is empty."""
    try:
        yield
    except TidegateError as error:
        if error.code != ErrorCode.NOT_FOUND:
            raise


def _split_ids(ids: Iterable[RowId], batch_size: int) -> Iterator[list[str]]:
    unique_ids = list(dict.fromkeys(convert_ids("ids", ids)))
    for start in range(0, len(unique_ids), batch_size):
        yield unique_ids[start : start + batch_size]


def _fill_ids(ids: Iterable[RowId | None]) -> tuple[list[str], list[str]]:
    """Return `ids` with a new one for each that is missing, and the new ones."""
    check_id_sequence("ids", ids)
    check_order("ids", ids)
    values = list(ids)
    new_ids = {i: str(uuid.uuid4()) for i, id in enumerate(values) if id is None or id == ""}
    filled: list[Any] = [new_ids.get(index, id) for index, id in enumerate(values)]
    return convert_ids("ids", filled), list(new_ids.values())


def _measure_rows(ids: list[str], component_count: int, attributes: list[dict[str, Any]]) -> int:
    fields = itertools.chain(map(str.encode, ids), encode_attribute_rows(attributes))
    return 4 * component_count + sum(map(len, fields))


def _add_document_ids(documents: list[Document], arguments: dict[str, Any]) -> dict[str, Any]:
    """LangChain passes on the documents' ids only if `ids` is absent, not if it is `None`."""
    if arguments.get("ids") is not None:
        return arguments
    return arguments | {"ids": [document.id for document in documents]}


def _get_read_options(arguments: dict[str, Any]) -> dict[str, Any]:
    names = arguments.keys() & {"session", *ReadOptions.__optional_keys__}
    return {name: arguments[name] for name in names}


def _check_session(session: Session) -> Session:
    if isinstance(session, AsyncSession):
        raise TypeError("session must be from Client.create_session, got an AsyncSession")
    return session


def _check_search_mode(search_mode: SearchMode) -> SearchMode:
    if search_mode not in get_args(SearchMode):
        raise ValueError(f"search_mode must be one of {get_args(SearchMode)}, got {search_mode!r}")
    return search_mode


def _remove_unset_scope(arguments: dict[str, Any]) -> dict[str, Any]:
    """`None` would replace a retriever's `session`, `filter` or `tenant`, which limit it."""
    return {
        name: value
        for name, value in arguments.items()
        if value is not None or name not in ("session", "filter", "tenant")
    }


def _convert_to_relevance(metric: str, score: float) -> float:
    """Map the `score` of unit vectors to [0, 1], where 0 is orthogonal or worse."""
    return min(max(1 - score / math.sqrt(2) if metric == "l2" else score, 0.0), 1.0)


def _convert_to_score(metric: str, relevance: float) -> float:
    """Invert `_convert_to_relevance`."""
    return (1 - relevance) * math.sqrt(2) if metric == "l2" else relevance


class _SessionRetriever(VectorStoreRetriever):
    """Adds documents with the session of its searches, which then see them."""

    def _get_relevant_documents(
        self, query: str, *, run_manager: CallbackManagerForRetrieverRun, **kwargs: Any
    ) -> list[Document]:
        kwargs = _remove_unset_scope(kwargs)
        return super()._get_relevant_documents(query, run_manager=run_manager, **kwargs)

    async def _aget_relevant_documents(
        self, query: str, *, run_manager: AsyncCallbackManagerForRetrieverRun, **kwargs: Any
    ) -> list[Document]:
        kwargs = _remove_unset_scope(kwargs)
        return await super()._aget_relevant_documents(query, run_manager=run_manager, **kwargs)

    def add_documents(self, documents: list[Document], **kwargs: Any) -> list[str]:
        kwargs = _remove_unset_scope(kwargs)
        kwargs.setdefault("session", self.search_kwargs.get("session"))
        return super().add_documents(documents, **kwargs)

    async def aadd_documents(self, documents: list[Document], **kwargs: Any) -> list[str]:
        return await asyncio.to_thread(self.add_documents, documents, **kwargs)


class TidegateVectorStore(VectorStore):
    """Stores each document as a row whose attributes are its metadata and its text.

    Searches see the documents that `session` has written, on whichever replica they run. Their
    `filter` argument is a Tidegate filter on the metadata. Every method takes a `session` that
    replaces the store's for that call. The asynchronous methods run the synchronous ones in a
    thread.

    Args:
        embedding: Embeds documents and queries.
        collection: The name of the collection, which the first added document creates.
        session: The default is a new session of a client of http://127.0.0.1:7420.
        metric: The similarity measure. The default is that of the collection, or cosine for a
            new one.
        text_key: The attribute that holds the text.
        search_mode: The default for searches with a query string, which take it too. Unless it is
            "vector", the first added document gives the collection a text index on `text_key`.
        tenant: The tenant of all documents and searches. A store is cheap, so create one for each.
        tenant_attribute: The attribute that has the tenant, if such a store creates the collection.
    """

    def __init__(
        self,
        embedding: Embeddings,
        collection: str = "langchain",
        *,
        session: Session | None = None,
        metric: Metric | None = None,
        text_key: str = "page_content",
        search_mode: SearchMode = "vector",
        tenant: Tenant = ...,
        tenant_attribute: str = "tenant",
    ) -> None:
        tenant = convert_tenant(tenant)
        # A call that passes another `tenant` then raises `TypeError`.
        self._tenant_argument: dict[str, Any] = {"tenant": tenant} if tenant else {}
        self._tenant_attribute = tenant_attribute if tenant else None
        self.session = session or Client().create_session()
        self.collection = collection
        self._embedding = embedding
        self._metric: Metric | None = metric
        self._text_key = text_key
        self._search_mode = _check_search_mode(search_mode)
        self._is_collection_checked = metric is None and search_mode == "vector"

    @property
    def session(self) -> Session:
        """The session of every synchronous or asynchronous call without a `session` argument."""
        return self._session

    @session.setter
    def session(self, session: Session) -> None:
        self._session = _check_session(session)

    def _select_session(self, session: Session | None) -> Session:
        return self._session if session is None else _check_session(session)

    @property
    def embeddings(self) -> Embeddings:
        """The model that embeds documents and queries."""
        return self._embedding

    @classmethod
    def from_texts(
        cls,
        texts: list[str],
        embedding: Embeddings,
        metadatas: list[dict[str, Any]] | None = None,
        *,
        ids: list[str] | None = None,
        **kwargs: Any,
    ) -> Self:
        """Create a store with the constructor arguments `kwargs`, and add `texts` to it."""
        store = cls(embedding, **kwargs)
        store.add_texts(texts, metadatas, ids=ids)
        return store

    @classmethod
    def from_documents(
        cls, documents: list[Document], embedding: Embeddings, **kwargs: Any
    ) -> Self:
        """Run `from_texts` for `documents`."""
        documents = list(documents)
        return super().from_documents(documents, embedding, **_add_document_ids(documents, kwargs))

    @classmethod
    async def afrom_documents(
        cls, documents: list[Document], embedding: Embeddings, **kwargs: Any
    ) -> Self:
        """Run `from_documents` in a thread."""
        return await asyncio.to_thread(cls.from_documents, documents, embedding, **kwargs)

    def as_retriever(self, **kwargs: Any) -> VectorStoreRetriever:
        """Return a retriever. `kwargs` that are not its fields are added to its `search_kwargs`."""
        names = kwargs.keys() - VectorStoreRetriever.model_fields.keys()
        search_kwargs = {name: kwargs.pop(name) for name in names}
        # Unlike `|`, this refuses a name that is in both.
        search_kwargs = dict(**search_kwargs, **kwargs.pop("search_kwargs", {}))
        kwargs["tags"] = kwargs.get("tags") or self._get_retriever_tags()
        return _SessionRetriever(vectorstore=self, search_kwargs=search_kwargs, **kwargs)

    def add_documents(self, documents: list[Document], **kwargs: Any) -> list[str]:
        """Run `add_texts` for `documents`."""
        documents = list(documents)
        return super().add_documents(documents, **_add_document_ids(documents, kwargs))

    def add_texts(
        self,
        texts: Iterable[str],
        metadatas: list[dict[str, Any]] | None = None,
        *,
        ids: Sequence[RowId | None] | None = None,
        batch_size: int | None = None,
        batch_timeout_ms: int = _BATCH_TIMEOUT_MS,
        session: Session | None = None,
        current_time: datetime | None = None,
        **kwargs: Any,
    ) -> list[str]:
        """Embed and upsert `texts`, and return their ids. A missing id is generated.

        Up to 10,000 texts and 31 MiB are one atomic write. More texts are a `Session.bulk_load`,
        and so are over 1 MiB whose one write gets a retryable error. `batch_timeout_ms` is the
        timeout of each write.
        `batch_size` limits the texts in one call of the embedding model. As in LangChain's
        time-weighted retriever, which passes it on, `current_time` is the default of the metadata
        `created_at` and `last_accessed_at`. Any `kwargs` raise `TypeError`.
        """
        if kwargs:
            raise TypeError(f"unsupported keyword argument {min(kwargs)!r}")
        session = self._select_session(session)
        time_keys = () if current_time is None else ("created_at", "last_accessed_at")
        default_metadata = dict.fromkeys(time_keys, current_time)
        if metadatas or ids is not None:
            check_order("texts", texts)
        texts = list(texts)
        if not texts:
            return []
        attributes = []
        for text, metadata in zip(texts, metadatas or [{}] * len(texts), strict=True):
            if self._text_key in metadata:
                raise ValueError(
                    f"metadata has the key {self._text_key!r}; choose another text_key"
                )
            attributes.append({**default_metadata, **metadata, self._text_key: text})
        row_ids, new_ids = _fill_ids([None] * len(texts) if ids is None else ids)
        batch_size = batch_size or len(texts)
        batches = (texts[start : start + batch_size] for start in range(0, len(texts), batch_size))
        vectors = np.concatenate([self._embedding.embed_documents(batch) for batch in batches])

        byte_count = _measure_rows(row_ids, vectors.size, attributes)
        is_single_write = len(row_ids) <= _IDS_PER_REQUEST and byte_count <= _MAX_WRITE_BYTES
        is_large = byte_count > BATCH_BYTES
        timeout_ms = (
            min(batch_timeout_ms, _LARGE_WRITE_TIMEOUT_MS) if is_large else batch_timeout_ms
        )

        def load_rows() -> list[str]:
            nonlocal is_single_write
            if is_single_write:
                try:
                    session.upsert(
                        self.collection,
                        row_ids,
                        vectors,
                        attributes,
                        timeout_ms=timeout_ms,
                        **self._tenant_argument,
                    )
                    return row_ids
                except TidegateError as error:
                    if not is_large or error.code not in RETRYABLE_CODES:
                        raise
                    if self._resolve_outcome(session, error, batch_timeout_ms):
                        # A repeat applies nothing, but its token names its rows.
                        with contextlib.suppress(TidegateError):
                            session.write(
                                self.collection,
                                ids=row_ids[-MAX_OWN_ROWS:],
                                vectors=vectors[-MAX_OWN_ROWS:],
                                attributes=attributes[-MAX_OWN_ROWS:],
                                conditions=_UNSATISFIABLE_CONDITIONS,
                                request_id=error.request_id or "",
                                timeout_ms=batch_timeout_ms,
                                **self._tenant_argument,
                            )
                        return row_ids
                # The link or the node may be too slow for the write, but not for batches.
                is_single_write = False
            try:
                session.bulk_load(
                    self.collection,
                    row_ids,
                    vectors,
                    attributes,
                    progress=False,
                    batch_timeout_ms=batch_timeout_ms,
                    **self._tenant_argument,
                )
            except PartialLoadError as error:
                if error.code in (ErrorCode.NOT_FOUND, ErrorCode.OUTCOME_UNKNOWN):
                    raise
                raise self._undo_load(session, error, row_ids, new_ids, batch_timeout_ms) from None
            return row_ids

        if self._is_collection_checked:
            with _ignore_missing_collection():
                return load_rows()
        self._prepare_collection(session, vectors.shape[1])
        self._is_collection_checked = True
        return load_rows()

    def _resolve_outcome(self, session: Session, error: TidegateError, timeout_ms: int) -> bool:
        """Return whether the write that got `error` has applied. If not, it never will."""
        if error.code != ErrorCode.OUTCOME_UNKNOWN:
            return False
        try:
            session.write(
                self.collection,
                conditions=_UNSATISFIABLE_CONDITIONS,
                request_id=error.request_id or "",
                timeout_ms=timeout_ms,
                **self._tenant_argument,
            )
        except TidegateError as query_error:
            if query_error.code not in (ErrorCode.FAILED_PRECONDITION, ErrorCode.NOT_FOUND):
                raise error from query_error
            return False
        return True

    def _undo_load(
        self,
        session: Session,
        error: PartialLoadError,
        row_ids: list[str],
        new_ids: list[str],
        timeout_ms: int,
    ) -> TidegateError:
        """Delete the rows `new_ids`, which a repeat would not replace, and return the error."""
        with contextlib.suppress(TidegateError):
            if new_ids:
                self.delete(new_ids, session=session, timeout_ms=timeout_ms)
            if len(new_ids) == len(row_ids):
                return TidegateError(error.code, f"{error.message}; they were deleted again")
        return TidegateError(ErrorCode.OUTCOME_UNKNOWN, f"a batch of documents got {error}")

    def _prepare_collection(self, session: Session, dimension: int) -> None:
        """Create the collection or check its metric, and add the text index if it needs one."""
        # `update_collection` replaces all names, so it must not start from a stale list.
        options: ReadOptions = {"consistency": "strong", "timeout_ms": 5000}
        required_names = [] if self._search_mode == "vector" else [self._text_key]
        existing = None
        with _ignore_missing_collection():
            existing = session.get_collection(self.collection, **options)
        settings = (dimension, self._metric or (existing.metric if existing else "cosine"))
        # A key with a scope cannot create a collection. With other settings, the call fails.
        if existing is None or (existing.dimension, existing.metric) != settings:
            vector_type: VectorType = existing.vector_type if existing else "float32"
            create_collection = functools.partial(
                session.create_collection,
                self.collection,
                dimension,
                self._metric or "cosine",
                vector_type=vector_type,
                tenant_attribute=existing.tenant_attribute if existing else self._tenant_attribute,
            )
            try:
                create_collection(text_attributes=required_names)
                return
            except TidegateError as error:
                if error.code != ErrorCode.ALREADY_EXISTS:
                    raise
            # Another client may have created it first, with other `text_attributes`.
            create_collection()
            existing = session.get_collection(self.collection, **options)
        while required_names and self._text_key not in (names := existing.text_attributes):
            try:
                session.update_collection(
                    self.collection,
                    text_attributes=[*names, self._text_key],
                    expected_text_attributes=names,
                )
                return
            except TidegateError as error:
                if error.code != ErrorCode.FAILED_PRECONDITION:
                    raise
                existing = session.get_collection(self.collection, **options)
                if existing.text_attributes == names:
                    raise

    def delete(
        self,
        ids: list[str] | None = None,
        *,
        filter: Filter | None = None,
        session: Session | None = None,
        **kwargs: Any,
    ) -> bool:
        """Delete the documents `ids`, or those that match `filter`. Given both, both must hold.

        `kwargs` are those of `Session.delete`. With `conditions`, `max_deleted_count` or
        `request_id` it is one write, of at most 10,000 ids.
        """
        if ids is None and filter is None:
            raise ValueError("delete needs ids or filter")
        session = self._select_session(session)
        kwargs = dict(**self._tenant_argument, **kwargs)
        is_single_write = (
            kwargs.get("conditions")
            or kwargs.get("request_id")
            or kwargs.get("max_deleted_count") is not None
        )
        try:
            if ids is None:
                session.delete(self.collection, filter=filter, **kwargs)
            else:
                batch_size = sys.maxsize if is_single_write else _IDS_PER_REQUEST
                # An empty write still checks `kwargs`, such as `conditions`.
                batches = list(_split_ids(ids, batch_size)) or [[]]
                self._delete_batches(session, batches, filter=filter, **kwargs)
        except TidegateError as error:
            if error.code != ErrorCode.NOT_FOUND:
                raise
            # The missing collection may be that of a condition.
            if kwargs.get("conditions") and self._has_collection(session):
                raise
        return True

    def _has_collection(self, session: Session) -> bool:
        with _ignore_missing_collection():
            session.get_collection(self.collection, timeout_ms=_BATCH_TIMEOUT_MS)
            return True
        return False

    def _delete_batches(self, session: Session, batches: list[list[str]], **options: Any) -> None:
        # The node would refuse such an id only after the first batch has applied.
        for id in itertools.chain.from_iterable(batches[1:]):
            if not 1 <= (length := len(id.encode())) <= _MAX_ID_BYTES:
                raise create_argument_error(
                    f"ids must have 1 to {_MAX_ID_BYTES} bytes, got {length}"
                )
        processed_count = 0
        for batch in batches:
            try:
                session.delete(self.collection, batch, **options)
            except TidegateError as error:
                if len(batches) > 1:
                    # The id covers one batch, but a repeat with it would send all ids as one write.
                    error.request_id = None
                if processed_count == 0 or error.code == ErrorCode.NOT_FOUND:
                    raise
                message = f"the delete applied to the first {processed_count} ids, then got {error}"
                raise TidegateError(ErrorCode.OUTCOME_UNKNOWN, message) from error
            processed_count += len(batch)

    def get_by_ids(
        self, ids: Sequence[str], /, *, session: Session | None = None
    ) -> list[Document]:
        """Return the documents `ids`, leaving out absent ones."""
        rows = self._get_rows(ids, session, timeout_ms=_BATCH_TIMEOUT_MS, **self._tenant_argument)
        return list(map(self._create_document, rows))

    async def aget_by_ids(
        self, ids: Sequence[str], /, *, session: Session | None = None
    ) -> list[Document]:
        """Run `get_by_ids` in a thread."""
        return await asyncio.to_thread(self.get_by_ids, ids, session=session)

    def _get_rows(
        self, ids: Iterable[str], session: Session | None = None, **options: Any
    ) -> list[Row]:
        session = self._select_session(session)
        rows: list[Row] = []
        with _ignore_missing_collection():
            for batch in _split_ids(ids, _IDS_PER_GET):
                rows += session.get(self.collection, batch, **options).rows
        return rows

    def _create_document(self, row: Hit | Row) -> Document:
        metadata = dict(row.attributes)
        return Document(metadata.pop(self._text_key, ""), id=row.id, metadata=metadata)

    def _search_hits(
        self, vector: list[float] | None, k: int, session: Session | None = None, **kwargs: Any
    ) -> list[Hit]:
        kwargs = dict(**self._tenant_argument, **kwargs)
        with _ignore_missing_collection():
            return self._select_session(session).search(self.collection, vector, k, **kwargs).hits
        return []

    def _build_query(
        self, query: str, search_mode: SearchMode | None = None, **kwargs: Any
    ) -> tuple[list[float] | None, dict[str, Any]]:
        """Return the vector of a search for `query`, and its other arguments."""
        search_mode = _check_search_mode(search_mode or self._search_mode)
        if search_mode == "text" or (search_mode == "hybrid" and query):
            kwargs.setdefault("text", query)
        return None if search_mode == "text" else self._embedding.embed_query(query), kwargs

    def similarity_search(self, query: str, k: int = 4, **kwargs: Any) -> list[Document]:
        """Return the documents best for `query`.

        `kwargs` are `search_mode` and those of `Session.search`, such as `filter` and `group_by`.
        """
        return [document for document, _ in self.similarity_search_with_score(query, k, **kwargs)]

    def similarity_search_by_vector(
        self, embedding: list[float], k: int = 4, **kwargs: Any
    ) -> list[Document]:
        """Return the documents nearest to `embedding`."""
        return list(map(self._create_document, self._search_hits(embedding, k, **kwargs)))

    def similarity_search_with_score(
        self, query: str, k: int = 4, **kwargs: Any
    ) -> list[tuple[Document, float]]:
        """Return the best documents, each with its similarity, distance, BM25 or fused score."""
        vector, arguments = self._build_query(query, **kwargs)
        hits = self._search_hits(vector, k, **arguments)
        return [(self._create_document(hit), hit.score) for hit in hits]

    def similarity_search_with_relevance_scores(
        self, query: str, k: int = 4, *, score_threshold: float | None = None, **kwargs: Any
    ) -> list[tuple[Document, float]]:
        """Return the best documents whose relevance, from 0 to 1, reaches `score_threshold`.

        A hybrid search orders them by the fused score. That is high for the best document of any
        query, so the relevance is that of the embedding alone.
        """
        min_relevance = score_threshold or 0.0
        results = []
        with _ignore_missing_collection():
            results = self._search_with_relevance(query, k, min_relevance, **kwargs)
        return [
            (self._create_document(hit), relevance)
            for hit, relevance in results
            if relevance >= min_relevance
        ]

    async def asimilarity_search_with_relevance_scores(
        self, query: str, k: int = 4, **kwargs: Any
    ) -> list[tuple[Document, float]]:
        """Run `similarity_search_with_relevance_scores` in a thread."""
        return await asyncio.to_thread(
            self.similarity_search_with_relevance_scores, query, k, **kwargs
        )

    def _search_with_relevance(
        self, query: str, k: int, min_relevance: float, **kwargs: Any
    ) -> list[tuple[Hit, float]]:
        """Only a hybrid search applies `min_relevance`, because it has another order."""
        vector, arguments = self._build_query(query, **kwargs)
        if vector is None:
            # BM25 has no upper bound.
            hits = self._search_hits(vector, k, **arguments)
            return [(hit, hit.score / (hit.score + 1)) for hit in hits]
        metric = self._fetch_metric(**_get_read_options(kwargs))
        if min_relevance > 0 and arguments.get("text") is not None:
            arguments.setdefault("min_vector_score", _convert_to_score(metric, min_relevance))
        hits = self._search_hits(vector, k, **arguments)
        scores = (hit.score if hit.vector_score is None else hit.vector_score for hit in hits)
        return [
            (hit, _convert_to_relevance(metric, score))
            for hit, score in zip(hits, scores, strict=True)
        ]

    def _fetch_metric(self, session: Session | None = None, **options: Any) -> str:
        return self._select_session(session).get_collection(self.collection, **options).metric

    def _select_relevance_score_fn(self) -> Callable[[float], float]:
        return functools.partial(_convert_to_relevance, self._fetch_metric())

    def max_marginal_relevance_search(
        self, query: str, k: int = 4, fetch_k: int = 20, lambda_mult: float = 0.5, **kwargs: Any
    ) -> list[Document]:
        """Return `k` of the `fetch_k` nearest documents, chosen to differ from each other."""
        vector, arguments = self._build_query(query, **kwargs)
        if vector is None:
            raise ValueError('maximal marginal relevance needs search_mode "vector" or "hybrid"')
        return self.max_marginal_relevance_search_by_vector(
            vector, k, fetch_k, lambda_mult, **arguments
        )

    def max_marginal_relevance_search_by_vector(
        self,
        embedding: list[float],
        k: int = 4,
        fetch_k: int = 20,
        lambda_mult: float = 0.5,
        **kwargs: Any,
    ) -> list[Document]:
        """Run `max_marginal_relevance_search` for `embedding`."""
        hits = {
            (hit.tenant, hit.id): hit for hit in self._search_hits(embedding, fetch_k, **kwargs)
        }
        rows: list[Row] = []
        for tenant in dict.fromkeys(tenant for tenant, _ in hits):
            ids = [id for other, id in hits if other == tenant]
            rows += self._get_rows(ids, tenant=tenant or ..., **_get_read_options(kwargs))
        vectors = [row.vector.tolist() for row in rows]
        indexes = maximal_marginal_relevance(np.asarray(embedding), vectors, lambda_mult, k)
        # A row may have changed since the search. Only its hit is known to match the filter.
        return [
            self._create_document(hits[rows[index].tenant, rows[index].id]) for index in indexes
        ]
