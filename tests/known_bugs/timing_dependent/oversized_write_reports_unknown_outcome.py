"""A write that is too large for the index node ends as OUTCOME_UNKNOWN, without the accepted size.

There is no fault. --control sends a write of the same size to the log node over HTTP.
"""

import time

import numpy
import tidegate
from cluster_harness import Cluster
from limits_support import IS_CONTROL, get_port, run_check
from membership_support import set_faults


def find_bug() -> str | None:
    with Cluster(get_port(12750), 3, 3, ["--threads", "2", "--enable-fault-injection"]) as cluster:
        node = cluster.nodes[0]
        node.create_collection("notes", 768)
        assert cluster.set_shards({"shards": 1})
        for index_node in cluster.index_nodes:
            set_faults(index_node, memory_limit_bytes=150 << 20)
        time.sleep(2)
        session = tidegate.Client(node.url).create_session()
        errors = []
        for _ in range(4):
            if IS_CONTROL:
                rows = [{"id": str(index), "vector": [1] * 768} for index in range(10_000)]
                errors.append(str(node.call("notes", "write", {"upserts": rows})[1]))
                continue
            try:
                session.upsert("notes", range(10_000), numpy.ones((10_000, 768), "float32"))
                raise AssertionError("the write was accepted")
            except tidegate.TidegateError as error:
                errors.append(str(error))
        print(*errors, sep="\n")
        count = sum("leave room for" not in error for error in errors)
        return f"{count} of 4 errors lack the accepted size" if count else None


run_check(find_bug)
