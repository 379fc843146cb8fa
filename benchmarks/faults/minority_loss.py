"""The leader, its zone, or the largest minority that includes it is destroyed or cut off.

Targets: no acknowledged write is lost, write_gap_s <= 1.5, and search p99 <= 50 ms when the leader
or a zone is lost. `tidegate check record` runs beside the load and reads its writes back from every
survivor; `history` is its verdict.
"""

import json
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from harness import (
    Cluster,
    Json,
    Node,
    create_parser,
    create_request_id,
    print_table,
    send_request,
    summarize_report,
)

CASES = [
    f"{victims}-{fault}"
    for victims in ("leader", "zone", "minority")
    for fault in ("destroyed", "cut")
]
FAULT_SECOND = 4
PROBE_PATH = "/v1/collections/probe"


def choose_victims(cluster: Cluster, selection: str) -> list[Node]:
    leader = cluster.find_leader()
    if selection == "zone":
        return [node for node in cluster.nodes if node.zone == leader.zone]
    count = 1 if selection == "leader" else (len(cluster.nodes) - 1) // 2
    return [leader, *cluster.list_followers()][:count]


def measure_write_gap(node: Node, duration_seconds: float) -> float:
    """Write through `node` continually, and return the longest time without an acknowledgement."""
    longest_gap = 0.0
    start = last_acknowledgement = time.monotonic()
    while time.monotonic() < start + duration_seconds:
        body = {"deletes": ["absent"], "timeout_ms": 100, "request_id": create_request_id()}
        status, _ = send_request(f"{node.url}{PROBE_PATH}/write", "POST", body)
        longest_gap = max(longest_gap, time.monotonic() - last_acknowledgement)
        if status == 200:
            last_acknowledgement = time.monotonic()
        time.sleep(0.01)
    return longest_gap


def measure_case(cluster: Cluster, case: str) -> Json:
    duration = cluster.arguments.duration
    selection, fault = case.split("-")
    victims = choose_victims(cluster, selection)
    survivors = [node for node in cluster.nodes if node not in victims]
    send_request(survivors[0].url + PROBE_PATH, "PUT", {"dimension": 1, "metric": "l2"})
    bench = cluster.start_bench(cluster.nodes)
    bench.wait_for_measurement()
    command: list[object] = [
        "check",
        "record",
        "--json",
        "--url",
        ",".join(node.url for node in survivors),
    ]
    command += [
        "--rate",
        100,
        "--rows",
        500,
        "--duration",
        duration - 1,
        "--collection-prefix",
        case,
    ]
    recorder = cluster.start_process(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)

    with ThreadPoolExecutor(1) as pool:
        write_gap = pool.submit(measure_write_gap, survivors[0], duration - 1)
        time.sleep(FAULT_SECOND)
        if fault == "destroyed":
            cluster.kill_nodes(victims)
        else:
            peer_ids = [node.id for node in survivors]
            for node in victims:
                node.set_faults(blocked_inbound=peer_ids, blocked_outbound=peer_ids)
    report = bench.finish(case)
    history = json.loads(recorder.communicate()[0])

    for node in victims:
        if fault == "destroyed":
            shutil.rmtree(node.data_directory)
            node.restart()
        else:
            node.set_faults()
    cluster.wait_until_healthy()
    return {
        "case": case,
        "lost": len(victims),
        "write_gap_s": write_gap.result(),
        **summarize_report(report),
        "history": history["failure"] or history["violation_counts"] or "passed",
    }


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--cases", nargs="+", default=CASES, choices=CASES)
    arguments = parser.parse_args()
    with Cluster(arguments) as cluster:
        rows = [measure_case(cluster, case) for case in arguments.cases]
    print_table(rows)


if __name__ == "__main__":
    main()
