"""On shards, a search misses an own row that is its best hit and that the token no longer names.

The own rows lie outside all topics, and each query is one of them with noise. With --control, the
searches are exact.
"""

import numpy
import tidegate
from cluster_harness import Cluster
from limits_support import IS_CONTROL, run_check

FIRST_PORT, DIMENSION, ROW_COUNT, TOPIC_COUNT, NOTE_COUNT = 12000, 64, 10_000, 50, 300
ROUND_COUNT, TIMEOUT_MS = 8, 60_000


def find_bug() -> str | None:
    generator = numpy.random.default_rng(1)
    centers = generator.standard_normal((TOPIC_COUNT, DIMENSION))
    rows = centers[generator.integers(0, TOPIC_COUNT, ROW_COUNT)]
    rows += 0.7 * generator.standard_normal(rows.shape)
    notes = generator.standard_normal((NOTE_COUNT, DIMENSION))
    vectors = numpy.vstack([notes, rows])
    vectors /= numpy.linalg.norm(vectors, axis=1, keepdims=True)
    with Cluster(FIRST_PORT, 1, 2) as cluster, tidegate.Client(cluster.nodes[0].url) as client:
        session = client.create_session()
        session.create_collection("notes", DIMENSION, "cosine", timeout_ms=TIMEOUT_MS)
        session.bulk_load("notes", range(NOTE_COUNT, len(vectors)), rows)
        settings = {"shards": 8, "placement": "neighborhood"}
        assert cluster.set_shards(settings, 180), "the layout did not settle"
        session.upsert("notes", range(NOTE_COUNT), notes, timeout_ms=TIMEOUT_MS)
        for _ in range(ROUND_COUNT):
            queries = notes + 1.2 * generator.standard_normal(notes.shape)
            nearest_ids = (queries @ vectors.T).argmax(axis=1)
            for query, nearest_id in zip(queries, nearest_ids):
                result = session.search("notes", query, 10, exact=IS_CONTROL, timeout_ms=TIMEOUT_MS)
                if nearest_id < NOTE_COUNT and all(
                    hit.id != str(nearest_id) for hit in result.hits
                ):
                    return f"own row {nearest_id} is the best hit, and was missed"
    return None


run_check(find_bug)
