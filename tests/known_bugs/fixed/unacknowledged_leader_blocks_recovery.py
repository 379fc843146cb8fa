"""A node whose last peer dies just after its election keeps naming itself as the leader.

That makes it refuse `proceed-without`. The leader of three is killed, and the third node as soon as
a follower logs that it leads. With --control the second kill comes 0.5 s later.
"""

import time
from pathlib import Path

from cluster_harness import Cluster, Node, wait_until
from limits_support import IS_CONTROL, run_check
from membership_support import get_status, wait_for_leader

FIRST_PORT, TRIAL_COUNT = 12000, 4


def replace_leader(leader: Node, followers: list[Node]) -> Node | None:
    """Kill leader, and return the first of followers that logs its own leadership within 10 s."""
    offsets = {node: Path(node.log_path).stat().st_size for node in followers}
    leader.process.kill()
    deadline = time.monotonic() + 10
    while time.monotonic() < deadline:
        for node, offset in offsets.items():
            message = f"leader=Some({node.arguments[1]})".encode()
            if message in Path(node.log_path).read_bytes()[offset:]:
                return node
    return None


def is_leading_alone() -> bool:
    with Cluster(FIRST_PORT, 3) as cluster:
        cluster.nodes[0].create_collection("notes", 2)
        leader = wait_for_leader(cluster.nodes, 60)
        followers = [node for node in cluster.nodes if node is not leader]
        if not (survivor := replace_leader(leader, followers)):
            return False
        if IS_CONTROL:
            time.sleep(0.5)
        followers.remove(survivor)
        followers[0].stop()
        wait_until(lambda: get_status(survivor).get("leader_id"), 1)
        return not wait_until(lambda: not get_status(survivor).get("leader_id"), 6)


def find_bug() -> str | None:
    is_shown = any(is_leading_alone() for _ in range(TRIAL_COUNT))
    return "a node without a running peer still leads after 6 s" if is_shown else None


run_check(find_bug)
