"""A leader whose fsync never returned reported itself as a voter, and kept the log in its memory.

A preloaded library blocks its flushes, while a client overwrites 500 rows through a follower.
--control ends before the fault.
"""

from pathlib import Path

from cluster_harness import wait_until
from fault_support import compile_shim
from limits_support import IS_CONTROL, get_port, run_check
from membership_support import create_nodes, found_cluster, get_status, wait_for_leader

DIMENSION, ROW_COUNT, WRITE_COUNT = 64, 500, 600
WRITTEN_MIB = WRITE_COUNT * ROW_COUNT * DIMENSION * 4 >> 20


def find_bug() -> str | None:
    with create_nodes(get_port(13500), 3) as nodes:
        for node in nodes:
            node.environment = {
                "LD_PRELOAD": compile_shim("blocked_sync_shim", node),
                "BLOCKED_SYNC_PATH": f"{node.directory}.blocked",
            }
        found_cluster(nodes)
        nodes[0].create_collection("large", DIMENSION)
        leader = wait_for_leader(nodes)
        receiver = next(node for node in nodes if node is not leader)
        if IS_CONTROL:
            return None
        Path(leader.environment["BLOCKED_SYNC_PATH"]).touch()

        def is_stall_reported() -> bool:
            members = get_status(receiver).get("members", [])
            return any(member["url"] == leader.url and not member["is_voter"] for member in members)

        if not wait_until(is_stall_reported, 60):
            return "the node with the stalled disk is still reported as a voter"
        initial_mib = leader.get_memory_mib("RssAnon")
        upserts = [{"id": str(index), "vector": [index] * DIMENSION} for index in range(ROW_COUNT)]
        for _ in range(WRITE_COUNT):
            path, body = "/v1/collections/large/write", {"upserts": upserts}
            receiver.retry_request("POST", path, body, (429, 503, 504))
        added_mib = leader.get_memory_mib("RssAnon") - initial_mib
        print(f"writes of {WRITTEN_MIB} MiB added {added_mib} MiB")
        assert leader.is_running()
        return "the node keeps the writes in memory" if added_mib > WRITTEN_MIB / 2 else None


run_check(find_bug)
