"""An outage of the index node clears its memory alarm, and its copy no longer fits afterwards.

--control does not pause the index node.
"""

import itertools
import signal
import time

from cluster_harness import Cluster, Node, wait_until
from limits_support import IS_CONTROL, get_port, run_check
from membership_support import set_faults

LIMIT_MIB = 150


def has_alarm(node: Node) -> bool:
    return b"\ntidegate_space_alarm 1" in node.send_request("GET", "/metrics")[1]


def find_bug() -> str | None:
    with Cluster(get_port(18200), 1, 1, ["--threads", "2", "--enable-fault-injection"]) as cluster:
        log_node, index_node = cluster.nodes[0], cluster.index_nodes[0]
        log_node.create_collection("notes", 2)
        assert cluster.set_shards({"shards": 1})
        set_faults(index_node, memory_limit_bytes=LIMIT_MIB << 20)
        row_ids = itertools.count()

        def write_megabyte() -> bool:
            rows = [
                {"id": str(row_id), "vector": [row_id, 1], "attributes": {"text": "x" * 10_000}}
                for row_id in itertools.islice(row_ids, 100)
            ]
            time.sleep(0.1)
            return bool(log_node.call("notes", "write", {"upserts": rows})[0] == 200)

        def can_search() -> bool:
            return bool(log_node.call("notes", "search", {"vector": [1, 1], "k": 5})[0] == 200)

        assert wait_until(lambda: not write_megabyte() and has_alarm(log_node), 60, 0)
        assert wait_until(can_search)
        if not IS_CONTROL:
            index_node.process.send_signal(signal.SIGSTOP)
        deadline, accepted_megabytes = time.monotonic() + 22, 0
        while time.monotonic() < deadline:
            accepted_megabytes += write_megabyte()
        index_node.process.send_signal(signal.SIGCONT)
        print(f"{accepted_megabytes} MB were accepted after the alarm")
        time.sleep(10)
        return None if wait_until(can_search, 10) else "searches fail 20 s after the outage"


run_check(find_bug)
