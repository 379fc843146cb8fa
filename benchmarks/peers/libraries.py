"""Adapters for the peer libraries. Vectors have unit length, so the metric is the dot product."""

import json
import math
import shutil
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any, Protocol

import faiss
import hnswlib
import numpy as np
import numpy.typing as npt
import qdrant_edge as qdrant

K = 10
GRAPH_DEGREE = 16
GRAPH_BUILD_WIDTH = 100

Vectors = npt.NDArray[np.float32]
RowNumbers = npt.NDArray[np.int64]


class Library(Protocol):
    """One configuration of a library, holding the first rows of a dataset."""

    library_name: str
    settings: str
    rerank_factors: tuple[int, ...]

    def measure_insert(self, rows: Vectors) -> float:
        """Append `rows` on one thread and return the CPU seconds for each."""

    def search(self, queries: Vectors, effort: int, rerank_factor: int) -> RowNumbers:
        """Return the `K` best row numbers for each of `queries`, searched on one thread."""


class Hnswlib:
    """hnswlib's float32 graph. The effort is `ef`."""

    library_name = "hnswlib"
    settings = f"M={GRAPH_DEGREE}, efC={GRAPH_BUILD_WIDTH}"
    rerank_factors: tuple[int, ...] = (1,)

    def __init__(self, rows: Vectors, capacity: int, cache_directory: Path, threads: int) -> None:
        self.index = hnswlib.Index("ip", rows.shape[1])
        path = cache_directory / "hnswlib.bin"
        if path.exists():
            self.index.load_index(str(path), max_elements=capacity)
            return
        self.index.init_index(capacity, M=GRAPH_DEGREE, ef_construction=GRAPH_BUILD_WIDTH)
        self.index.add_items(rows, num_threads=threads)
        temporary_path = path.with_suffix(".partial")
        self.index.save_index(str(temporary_path))
        temporary_path.rename(path)

    def measure_insert(self, rows: Vectors) -> float:
        start = time.process_time()
        self.index.add_items(rows, num_threads=1)
        return (time.process_time() - start) / len(rows)

    def search(self, queries: Vectors, effort: int, rerank_factor: int) -> RowNumbers:
        self.index.set_ef(effort)
        return np.asarray(self.index.knn_query(queries, K, num_threads=1)[0], dtype=np.int64)


class Faiss:
    """A Faiss inverted file with float32 reranking. The effort is `nprobe`.

    Training is not charged. The index types here cannot remove rows.
    """

    library_name = "Faiss"
    rerank_factors: tuple[int, ...] = (2, 4, 8, 16, 32)

    def __init__(self, rows: Vectors, factory: str, cache_directory: Path, threads: int) -> None:
        self.settings = factory
        faiss.omp_set_num_threads(threads)
        path = cache_directory / f"faiss-{factory}.bin"
        if path.exists():
            self.index: Any = faiss.read_index(str(path))
        else:
            self.index = faiss.index_factory(rows.shape[1], factory)
            inverted_file: Any = faiss.extract_index_ivf(self.index)
            inverted_file.cp.niter = 10
            # Without this, k-means would retrain a quantized coarse quantizer in each iteration.
            clustering_index = faiss.IndexFlatL2(inverted_file.d)
            inverted_file.clustering_index = clustering_index
            self.index.train(rows[: max(48 * inverted_file.nlist, 65_536)])
            inverted_file.clustering_index = None
            faiss.write_index(self.index, str(path))
        self.inverted_file: Any = faiss.extract_index_ivf(self.index)
        self.quantizer: Any = faiss.downcast_index(self.inverted_file.quantizer)
        self.set_coarse_rerank_factor(8)
        self.index.add(rows)
        faiss.omp_set_num_threads(1)

    def set_coarse_rerank_factor(self, factor: float) -> None:
        if isinstance(self.quantizer, faiss.IndexRefine):
            self.quantizer.k_factor = factor

    def measure_insert(self, rows: Vectors) -> float:
        self.set_coarse_rerank_factor(8)
        # The float32 array doubles when it is full. That copy is amortized, so it is not timed.
        self.index.add(rows[:1])
        start = time.process_time()
        self.index.add(rows[1:])
        return (time.process_time() - start) / (len(rows) - 1)

    def search(self, queries: Vectors, effort: int, rerank_factor: int) -> RowNumbers:
        self.set_coarse_rerank_factor(1.5)
        self.inverted_file.nprobe = effort
        self.index.k_factor = rerank_factor
        return np.asarray(self.index.search(queries, K)[1], dtype=np.int64)


def list_faiss_factories(row_count: int, dimension: int) -> Iterator[str]:
    """Yield fast-scan configurations: few or many lists, and codes of several sizes."""
    few_lists = 2 ** round(math.log2(2 * math.sqrt(row_count)))
    # Short vectors need 4 bits a dimension. Long ones can do with 2 or 1.
    subvector_count = dimension if dimension <= 128 or dimension % 2 else dimension // 2
    product_codes = f"PQ{subvector_count}x4fs"
    for list_count in (few_lists, 4 * few_lists):
        lists = f"IVF{list_count}({product_codes},RFlat)"
        yield f"{lists},{product_codes},RFlat"
        if dimension > 128 and dimension % 4 == 0:
            yield f"{lists},PQ{subvector_count // 2}x4fs,RFlat"
    yield f"IVF{few_lists},{product_codes},RFlat"


class Qdrant:
    """Qdrant's engine in process: one segment, int8 codes, rescoring. The effort is `hnsw_ef`.

    It indexes whole segments and scans newer rows exactly, so an insert is charged the mean CPU of
    building the segment, which is stored with the cached index. Storing the rows is not charged.
    """

    library_name = "Qdrant Edge"
    settings = f"m={GRAPH_DEGREE}, efC={GRAPH_BUILD_WIDTH}, int8"
    rerank_factors: tuple[int, ...] = (1, 2, 4)

    def __init__(self, rows: Vectors, cache_directory: Path, threads: int) -> None:
        path = cache_directory / "qdrant"
        cost_path = cache_directory / "qdrant.json"
        if cost_path.exists():
            self.shard = qdrant.EdgeShard.load(str(path))
        else:
            shutil.rmtree(path, ignore_errors=True)
            path.mkdir()
            self.shard = qdrant.EdgeShard.create(str(path), create_qdrant_config(rows, threads))
            for first in range(0, len(rows), 10_000):
                vectors = enumerate(rows[first : first + 10_000].tolist(), first)
                points = [qdrant.Point(number, vector) for number, vector in vectors]
                self.shard.update(qdrant.UpdateOperation.upsert_points(points))
            start = time.process_time()
            self.shard.optimize()
            insert_seconds = (time.process_time() - start) / len(rows)
            self.shard.flush()
            cost_path.write_text(json.dumps(insert_seconds))
        self.insert_seconds = float(json.loads(cost_path.read_text()))

    def measure_insert(self, rows: Vectors) -> float:
        return self.insert_seconds

    def search(self, queries: Vectors, effort: int, rerank_factor: int) -> RowNumbers:
        rescoring = qdrant.QuantizationSearchParams(rescore=True, oversampling=rerank_factor)
        params = qdrant.SearchParams(hnsw_ef=effort, quantization=rescoring)
        results = np.full((len(queries), K), -1, dtype=np.int64)
        for index, query in enumerate(queries.tolist()):
            request = qdrant.SearchRequest(qdrant.Query.Nearest(query), K, params=params)
            hits = self.shard.search(request)
            results[index, : len(hits)] = [hit.id for hit in hits]
        return results


def create_qdrant_config(rows: Vectors, threads: int) -> "qdrant.EdgeConfig":
    return qdrant.EdgeConfig(
        vectors=qdrant.EdgeVectorParams(rows.shape[1], qdrant.Distance.Dot),
        hnsw_config=qdrant.HnswIndexConfig(GRAPH_DEGREE, GRAPH_BUILD_WIDTH, 10, threads),
        quantization_config=qdrant.ScalarQuantizationConfig(qdrant.ScalarType.Int8, 0.999, True),
        optimizers=qdrant.EdgeOptimizersConfig(
            default_segment_number=1, max_segment_size=rows.nbytes, indexing_threshold=1
        ),
        max_search_threads=1,
        wal_enabled=False,
    )
