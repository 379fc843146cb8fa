"""A follower with older, narrow versions of the rows sends their update unstaged, so no memory
check runs.

One follower is paused while narrow rows are overwritten with wide ones. Each node then gets a
memory limit that the rows fill to 70%. The leader refuses an update of all rows for lack of
memory. The follower commits the same request as it resumes, and the other replicas exceed their
limit.

--control does not pause the follower.
"""

import signal
import sys
import time
import traceback

from cluster_harness import Cluster, Node

IS_CONTROL = "--control" in sys.argv
FIRST_PORT = 12000
ROW_COUNT, BATCH_LENGTH = 4000, 100
ATTRIBUTES = {"text": "x" * 60000}


def get_metric(node: Node, name: str) -> float:
    lines = node.send_request("GET", "/metrics")[1].decode().splitlines()
    return next(float(line.split()[-1]) for line in lines if line.startswith(f"tidegate_{name}"))


def check_bug() -> bool:
    with Cluster(
        FIRST_PORT,
        3,
        arguments=["--threads", "2", "--log-retention-mib", "16", "--enable-fault-injection"],
    ) as cluster:
        cluster.nodes[0].create_collection("notes", 2)
        time.sleep(2)
        leader_index = int(cluster.nodes[0].get_status()["leader_id"][1:])
        leader, follower, other = (cluster.nodes[leader_index - offset] for offset in range(3))
        leader.write_rows(
            "notes",
            {"upserts": [{"id": str(index), "vector": [index, 1]} for index in range(ROW_COUNT)]},
        )
        time.sleep(0.5)
        if not IS_CONTROL:
            follower.process.send_signal(signal.SIGSTOP)
        # Without this delay, the follower can apply the first wide rows before it handles the
        # request.
        time.sleep(5)
        for first_index in range(0, ROW_COUNT, BATCH_LENGTH):
            leader.write_rows(
                "notes",
                {
                    "upserts": [
                        {"id": str(index), "vector": [index, 1], "attributes": ATTRIBUTES}
                        for index in range(first_index, first_index + BATCH_LENGTH)
                    ]
                },
            )
        time.sleep(3)
        for node in (leader, other):
            limit_bytes = int((node.get_memory_mib("RssAnon") << 20) / 0.7)
            assert (
                node.send_request("PUT", "/v1/faults", {"memory_limit_bytes": limit_bytes})[0]
                == 200
            )
        time.sleep(0.5)
        assert not get_metric(leader, "space_alarm")
        updates = [
            {"id": str(index), "attributes": {"is_closed": True}} for index in range(ROW_COUNT)
        ]
        body = {"updates": updates, "timeout_ms": 30000}
        status, response = leader.call("notes", "write", body)
        print("through the leader:", status, response)
        assert status == 429
        follower.process.send_signal(signal.SIGCONT)
        start_time = time.monotonic()
        status, response = follower.call("notes", "write", body)
        print(
            f"through the follower, after {time.monotonic() - start_time:.2f} s:", status, response
        )
        time.sleep(0.3)
        print(
            "memory_used_ratio:",
            [round(get_metric(node, "memory_used_ratio"), 2) for node in (leader, other)],
        )
        return status == 200


def main() -> int:
    try:
        has_bug = check_bug()
    except Exception:
        traceback.print_exc()
        print("SETUP FAILED")
        return 2
    print("BUG" if has_bug else "OK")
    return int(has_bug)


if __name__ == "__main__":
    sys.exit(main())
