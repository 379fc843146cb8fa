"""Finds the likeliest shard of a query, like `route_query` in crates/placement.

Any index node gives a right answer, so a wrong shard costs only a hop.
"""

import struct

import numpy as np

_L2_METRIC = 2
_CODE_OFFSET = 7.5
_MAX_PROJECTED_MAGNITUDE = 1e6


class _PostcardReader:
    def __init__(self, data: bytes) -> None:
        self._data, self._position = data, 0

    def read_bytes(self, count: int) -> bytes:
        self._position += count
        return self._data[self._position - count : self._position]

    def read_varint(self) -> int:
        value = shift = 0
        while (byte := self.read_bytes(1)[0]) >= 128:
            value, shift = value | (byte - 128) << shift, shift + 7
        return value | byte << shift

    def read_floats(self, count: int) -> tuple[float, ...]:
        return struct.unpack(f"<{count}f", self.read_bytes(4 * count))


class Placement:
    """The cells of one collection, from the `neighborhoods` of a `GetPlacementResponse`."""

    def __init__(self, data: bytes, shard_count: int) -> None:
        reader = _PostcardReader(data)
        self._is_normalized = reader.read_varint() != _L2_METRIC
        self._center = np.array(reader.read_floats(reader.read_varint()), np.float32)
        self._scale, _ = reader.read_floats(2)
        cell_count = reader.read_varint()
        steps, codes = np.empty((cell_count, 1), np.float32), bytearray()
        # The rows that each cell gives to each shard.
        self._row_counts = np.zeros((shard_count, cell_count), np.float32)
        for cell in range(cell_count):
            steps[cell] = reader.read_floats(1)
            codes += reader.read_bytes(reader.read_varint())
            [row_count] = reader.read_floats(1)
            for _ in range(reader.read_varint()):
                self._row_counts[reader.read_varint(), cell] += row_count
        self._mean_error, _, self._bandwidth = reader.read_floats(3)
        pairs = np.frombuffer(codes, np.uint8).reshape(cell_count, -1)
        values = np.stack([pairs & 15, pairs >> 4], axis=2).reshape(cell_count, -1)
        centroids = (values[:, : len(self._center)] - np.float32(_CODE_OFFSET)) * steps
        self._centroids = np.ascontiguousarray(centroids.T)
        self._squared_norms = np.square(centroids).sum(axis=1)

    def find_shard(self, vector: bytes) -> int | None:
        """Return the likeliest shard for a float32 `vector`, unless that is no valid query."""
        if len(vector) != self._center.nbytes:
            return None
        query = np.frombuffer(vector, "<f4").astype(np.float64)
        if not np.isfinite(norm := np.sqrt(query @ query)):
            return None
        if self._is_normalized and norm > 0:
            query /= norm
        limit = _MAX_PROJECTED_MAGNITUDE
        projected = ((query - self._center) * self._scale).clip(-limit, limit).astype(np.float32)
        # Unlike `@`, `einsum` starts no BLAS threads.
        distances = self._squared_norms - 2 * np.einsum("d,dc->c", projected, self._centroids)
        min_distance = distances.min()
        reference = max(0.5 * (min_distance + projected @ projected + self._mean_error), 1e-6)
        exponents = (min_distance - distances) / np.float32(self._bandwidth * reference)
        weights = np.exp2(np.maximum(exponents, -100))
        return int(np.einsum("sc,c->s", self._row_counts, weights).argmax())
