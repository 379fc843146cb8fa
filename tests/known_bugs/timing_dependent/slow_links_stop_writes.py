"""With a round trip of 400 ms on every link, leadership rotates continuously and almost no write
succeeds.

--control uses a round trip of 100 ms.
"""

import time

from log_support import IS_CONTROL, create_nodes, found_cluster, get_first_port, require, run_script

PEER_DELAY_MS = 50 if IS_CONTROL else 200
SETTLING_SECONDS = 3
OBSERVATION_SECONDS = 30
MAX_EXPECTED_HANDOVER_COUNT = 2


def count_handovers(node):
    with open(node.log_path) as log_file:
        return sum("handing over leadership" in line for line in log_file)


def check_bug():
    with create_nodes(get_first_port(11270), 3, ["--enable-fault-injection"]) as nodes:
        found_cluster(nodes)
        nodes[0].create_collection("notes", 2)
        for node in nodes:
            require(
                node.send_request("PUT", "/v1/faults", {"peer_delay_ms": PEER_DELAY_MS})[0] == 200,
                "cannot set the delay",
            )
        time.sleep(SETTLING_SECONDS)
        statuses = []
        deadline = time.monotonic() + OBSERVATION_SECONDS
        while time.monotonic() < deadline:
            node = nodes[len(statuses) % len(nodes)]
            statuses.append(
                node.call("notes", "write", {"upserts": [{"id": "row", "vector": [1, 1]}]})[0]
            )
        success_count, handover_count = statuses.count(200), sum(map(count_handovers, nodes))
        has_bug = 2 * success_count < len(statuses) or handover_count > MAX_EXPECTED_HANDOVER_COUNT
        return (
            has_bug,
            f"{success_count} of {len(statuses)} writes succeeded; {handover_count} handovers",
        )


run_script(check_bug)
