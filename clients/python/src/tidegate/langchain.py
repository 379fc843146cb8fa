"""A LangChain vector store. It needs the extra `tidegate[langchain]`."""

import contextlib
import math
import uuid
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import Any, Self

import numpy as np
from langchain_core.documents import Document
from langchain_core.embeddings import Embeddings
from langchain_core.vectorstores import VectorStore
from langchain_core.vectorstores.utils import maximal_marginal_relevance

from tidegate import Client, ErrorCode, Filter, Hit, Metric, Row, Session, TidegateError
from tidegate._encoding import convert_ids

_IDS_PER_REQUEST = 10_000


@contextlib.contextmanager
def _ignore_missing_collection() -> Iterator[None]:
    """The collection is created by the first document, so until then the store is empty."""
    try:
        yield
    except TidegateError as error:
        if error.code != ErrorCode.NOT_FOUND:
            raise


def _split_ids(ids: Iterable[str]) -> Iterator[list[str]]:
    unique_ids = list(dict.fromkeys(convert_ids("ids", ids)))
    for start in range(0, len(unique_ids), _IDS_PER_REQUEST):
        yield unique_ids[start : start + _IDS_PER_REQUEST]


class TidegateVectorStore(VectorStore):
    """Stores each document as a row whose attributes are its metadata and its text.

    Searches see the documents that `session` has written, on whichever replica they run. Their
    `filter` argument is a Tidegate filter on the metadata. The asynchronous methods are LangChain's
    defaults, which run the synchronous ones in a thread.

    Args:
        embedding: Embeds documents and queries.
        collection: The name of the collection, which the first added document creates.
        session: The default is a new session of a client of http://127.0.0.1:7420.
        metric: The similarity measure of the collection.
        text_key: The attribute that holds the text.
    """

    def __init__(
        self,
        embedding: Embeddings,
        collection: str = "langchain",
        *,
        session: Session | None = None,
        metric: Metric = "cosine",
        text_key: str = "page_content",
    ) -> None:
        self.session = session or Client().create_session()
        self.collection = collection
        self._embedding = embedding
        self._metric: Metric = metric
        self._text_key = text_key
        self._has_created_collection = False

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

    def add_texts(
        self,
        texts: Iterable[str],
        metadatas: list[dict[str, Any]] | None = None,
        *,
        ids: Sequence[str | None] | None = None,
        **kwargs: Any,
    ) -> list[str]:
        """Embed and upsert `texts`, and return their ids. A missing id is generated."""
        texts = list(texts)
        if not texts:
            return []
        attributes = []
        for text, metadata in zip(texts, metadatas or [{}] * len(texts), strict=True):
            if self._text_key in metadata:
                raise ValueError(
                    f"metadata has the key {self._text_key!r}; choose another text_key"
                )
            attributes.append({**metadata, self._text_key: text})
        row_ids = [id or str(uuid.uuid4()) for id in ids or [None] * len(texts)]
        vectors = np.asarray(self._embedding.embed_documents(texts))
        if not self._has_created_collection:
            self.session.create_collection(self.collection, vectors.shape[1], self._metric)
            self._has_created_collection = True
        self.session.bulk_load(self.collection, row_ids, vectors, attributes, progress=False)
        return row_ids

    def delete(
        self, ids: list[str] | None = None, *, filter: Filter | None = None, **kwargs: Any
    ) -> bool:
        """Delete the documents `ids`, or those that match `filter`. Given both, both must hold."""
        if ids is None and filter is None:
            raise ValueError("delete needs ids or filter")
        with _ignore_missing_collection():
            if ids is None:
                self.session.delete(self.collection, filter=filter)
            else:
                for batch in _split_ids(ids):
                    self.session.delete(self.collection, batch, filter=filter)
        return True

    def get_by_ids(self, ids: Sequence[str], /) -> list[Document]:
        """Return the documents `ids`, leaving out absent ones."""
        rows: list[Row] = []
        with _ignore_missing_collection():
            for batch in _split_ids(ids):
                rows += self.session.get(self.collection, batch).rows
        return list(map(self._create_document, rows))

    def _create_document(self, row: Hit | Row) -> Document:
        metadata = dict(row.attributes)
        return Document(metadata.pop(self._text_key, ""), id=row.id, metadata=metadata)

    def _search_hits(self, vector: list[float], k: int, **kwargs: Any) -> list[Hit]:
        with _ignore_missing_collection():
            return self.session.search(self.collection, vector, k, **kwargs).hits
        return []

    def similarity_search(self, query: str, k: int = 4, **kwargs: Any) -> list[Document]:
        """Return the documents nearest to `query`. `kwargs` are those of `Session.search`."""
        return self.similarity_search_by_vector(self._embedding.embed_query(query), k, **kwargs)

    def similarity_search_by_vector(
        self, embedding: list[float], k: int = 4, **kwargs: Any
    ) -> list[Document]:
        """Return the documents nearest to `embedding`."""
        return list(map(self._create_document, self._search_hits(embedding, k, **kwargs)))

    def similarity_search_with_score(
        self, query: str, k: int = 4, **kwargs: Any
    ) -> list[tuple[Document, float]]:
        """Return the nearest documents, each with its cosine, dot product or distance."""
        hits = self._search_hits(self._embedding.embed_query(query), k, **kwargs)
        return [(self._create_document(hit), hit.score) for hit in hits]

    def _select_relevance_score_fn(self) -> Callable[[float], float]:
        """Map scores of unit vectors to [0, 1], where 0 is orthogonal or worse."""
        if self._metric == "l2":
            return lambda distance: max(1 - distance / math.sqrt(2), 0.0)
        return lambda score: min(max(score, 0.0), 1.0)

    def max_marginal_relevance_search(
        self, query: str, k: int = 4, fetch_k: int = 20, lambda_mult: float = 0.5, **kwargs: Any
    ) -> list[Document]:
        """Return `k` of the `fetch_k` nearest documents, chosen to differ from each other."""
        vector = self._embedding.embed_query(query)
        return self.max_marginal_relevance_search_by_vector(
            vector, k, fetch_k, lambda_mult, **kwargs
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
        hits = self._search_hits(embedding, fetch_k, **kwargs)
        if not hits:
            return []
        versions = {(hit.id, hit.commit_timestamp) for hit in hits}
        rows = self.session.get(self.collection, [hit.id for hit in hits]).rows
        # A row that has changed since the search may no longer match the filter.
        rows = [row for row in rows if (row.id, row.commit_timestamp) in versions]
        vectors = [row.vector.tolist() for row in rows]
        indexes = maximal_marginal_relevance(np.asarray(embedding), vectors, lambda_mult, k)
        return [self._create_document(rows[index]) for index in indexes]
