"""After a purge, centroids in the files still have the signs of all components of a deleted vector.

Some rows share a vector that is far from all others, so it becomes a centroid of the index and of the
shard layout. With --control those rows are deleted before either exists.
"""

import pathlib

import numpy
from cluster_harness import Cluster, Node, wait_until
from limits_support import IS_CONTROL, run_check
from record_support import save_records

DIMENSION, ROW_COUNT, COPY_COUNT = 64, 3000, 100


def upsert_rows(node: Node, prefix: str, vectors: numpy.ndarray) -> None:
    rows = enumerate(vectors.tolist())
    upserts = [{"id": f"{prefix}{index}", "vector": vector} for index, vector in rows]
    node.write_rows("notes", {"upserts": upserts})


def rotate_vector(vector: numpy.ndarray) -> numpy.ndarray:
    """Applies the rotation of the index (crates/kernels/src/rotation.rs), without its scale."""
    state, indexes = 0, range(DIMENSION)
    hadamard = numpy.array([[(-1) ** (a & b).bit_count() for a in indexes] for b in indexes])
    for _ in range(2):
        signs = []
        for _ in indexes:
            state = (state * 6364136223846793005 + 1442695040888963407) % 2**64
            signs.append(-1 if state >> 63 else 1)
        vector = hadamard @ (vector * signs)
    return vector


def list_copies(cluster: Cluster, vector: numpy.ndarray) -> list[str]:
    """Returns the files with the signs of vector in 4-bit codes, or those of its rotation in int8."""
    signs, rotated_signs = (vector > 0).tobytes(), (rotate_vector(vector) > 0).tobytes()
    paths = []
    for path in pathlib.Path(cluster.directory).rglob("*"):
        if path.is_file():
            content = numpy.fromfile(path, numpy.uint8)
            codes = numpy.stack([content & 15, content >> 4], axis=1).ravel()
            values = content.view(numpy.int8)
            if signs in (codes > 7).tobytes() or rotated_signs in (values > 0).tobytes():
                paths.append(str(path.relative_to(cluster.directory)))
    return paths


def find_bug() -> str | None:
    generator = numpy.random.default_rng(1)
    vector = generator.choice([-20.0, 20.0], DIMENSION)
    deletes = {"deletes": [f"copy{index}" for index in range(COPY_COUNT)]}
    with Cluster(27160, 1, 2) as cluster:
        node = cluster.nodes[0]
        node.create_collection("notes", DIMENSION)
        upsert_rows(node, "copy", numpy.tile(vector, (COPY_COUNT, 1)))
        if IS_CONTROL:
            node.write_rows("notes", deletes)
        upsert_rows(node, "row", generator.standard_normal((ROW_COUNT, DIMENSION)))
        assert cluster.set_shards({"shards": 2, "copies": 1, "placement": "neighborhood"}, 120)
        assert wait_until(lambda: any(pathlib.Path(cluster.directory).glob("i*/**/*.index")), 90)
        node.write_rows("notes", deletes)
        save_records(node)
        for other in cluster.nodes + cluster.index_nodes:
            other.stop()
        paths = list_copies(cluster, vector)
        return f"the deleted vector is in {paths}" if paths else None


run_check(find_bug)
