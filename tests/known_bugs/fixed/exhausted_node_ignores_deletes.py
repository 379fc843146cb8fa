"""The alarm of a node at 93% of its memory does not end after 60% of all rows are deleted.

With --control the node is at 83%.
"""

import time

from cluster_harness import Cluster, wait_until
from limits_support import IS_CONTROL, call_unary, encode_upserts, get_port, open_channel, run_check

DIMENSION = 128
ROW_COUNT = 700_000


def create_attributes(row_id):
    return f'{{"group":{row_id * 7919 % 10},"text":"{"x" * 100}"}}'


def find_bug():
    with Cluster(
        get_port(17200),
        index_node_count=1,
        arguments=["--enable-fault-injection", "--log-retention-mib", "32"],
    ) as cluster:
        log_node = cluster.nodes[0]
        limited_node = cluster.index_nodes[0]
        log_node.create_collection("notes", DIMENSION)
        assert cluster.set_shards({"shards": 1})
        channel = open_channel(log_node)
        for start in range(0, ROW_COUNT, 2000):
            write = encode_upserts(
                "notes", range(start, start + 2000), DIMENSION, create_attributes
            )
            assert wait_until(lambda: call_unary(channel, "Write", write)[0] == "OK")

        def set_limit(used_ratio):
            limit_bytes = int((limited_node.get_memory_mib("RssAnon") << 20) / used_ratio)
            assert (
                limited_node.send_request("PUT", "/v1/faults", {"memory_limit_bytes": limit_bytes})[
                    0
                ]
                == 200
            )

        def upsert_row():
            return log_node.call(
                "notes", "write", {"upserts": [{"id": "new", "vector": [1] * DIMENSION}]}
            )

        # Under the alarm a node releases free memory, so the limit is set again until the use is
        # steady.
        for _ in range(6):
            set_limit(0.83 if IS_CONTROL else 0.93)
            time.sleep(2)
        assert upsert_row()[0] == 429, "the alarm was not raised"
        initial_mib = limited_node.get_memory_mib("RssAnon")
        deleted_count = log_node.write_rows("notes", {"delete_filter": {"group": {"$lt": 6}}})[
            "deleted_count"
        ]
        if wait_until(lambda: upsert_row()[0] == 200, 120, 0.5):
            return None
        print(upsert_row())
        return (
            f"120 s after {deleted_count} of {ROW_COUNT} rows were deleted, upserts are still refused; "
            f"RssAnon went from {initial_mib} to {limited_node.get_memory_mib('RssAnon')} MiB"
        )


run_check(find_bug)
