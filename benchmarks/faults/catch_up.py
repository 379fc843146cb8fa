"""A killed replica returns, on 4 cores, to a short or long backlog while the others are loaded.

Targets: serving_s <= 5 with a short backlog and <= 60 with 20M writes, by log replay and by state
transfer, while the search p99 stays <= 50 ms. `serving_s` runs from the start of the process until
it has itself answered a strong read of the benchmark's collection and /readyz succeeds.

Replay keeps the whole backlog in every replica's log: about 7 GB each for 20M writes.
"""

import math
import os
import time

from harness import (
    BENCH_COLLECTION,
    Cluster,
    Json,
    Node,
    create_parser,
    get_rates,
    print_table,
    send_request,
    summarize_report,
    wait_until,
)

CATCH_UP_CORE_COUNT = 4
LOG_BYTES_PER_WRITE = 500
SHORT_BACKLOG_SECONDS = 2


def is_serving(node: Node) -> bool:
    search = {
        "vector": [1.0] * 64,
        "k": 10,
        "consistency": "strong",
        "on_lag": "wait",
        "timeout_ms": 100,
    }
    url = f"{node.url}/v1/collections/{BENCH_COLLECTION}/search"
    return (
        send_request(f"{node.url}/readyz")[0] == 200 and send_request(url, "POST", search)[0] == 200
    )


def measure_return(node: Node, cores: list[int]) -> tuple[float, str]:
    """Restart `node`, and return the seconds until it serves and the phases that it reported."""
    phases: dict[str, bool] = {}

    def has_caught_up() -> bool:
        if progress := node.get_status().get("catch_up"):
            phases[progress["phase"]] = True
        return is_serving(node)

    start = time.monotonic()
    node.restart(cores=cores)
    wait_until(f"{node.id} to serve", has_caught_up)
    return time.monotonic() - start, "+".join(phases) or "-"


def measure_case(cluster: Cluster, case: str, cores: list[int]) -> Json:
    arguments = cluster.arguments
    node = cluster.list_followers()[-1]
    others = [other for other in cluster.nodes if other is not node]
    if case == "short":
        bench = cluster.start_bench(cluster.nodes)
        bench.wait_for_measurement()
        cluster.kill_nodes([node])
        time.sleep(SHORT_BACKLOG_SECONDS)
        backlog = SHORT_BACKLOG_SECONDS * get_rates(arguments)[1]
    else:
        cluster.kill_nodes([node])
        backlog = 0
        while backlog < arguments.backlog:
            rate = arguments.backlog_write_rate
            seconds = math.ceil((arguments.backlog - backlog) / rate)
            writer = cluster.start_bench(others, "--warmup", 0, rates=(0, rate), duration=seconds)
            backlog += writer.finish(f"{case} backlog")["writes_per_second"] * seconds
        bench = cluster.start_bench(others, duration=arguments.return_duration)
        bench.wait_for_measurement()
    serving_seconds, phases = measure_return(node, cores)
    report = bench.finish(f"catch-up {case}")
    cluster.wait_until_healthy()
    return {
        "case": case,
        "backlog": int(backlog),
        "serving_s": serving_seconds,
        "phases": phases,
        **summarize_report(report),
    }


def main() -> None:
    parser = create_parser(__doc__)
    add = parser.add_argument
    add("--backlog", type=int, default=20_000_000, help="writes that the replica misses")
    add("--backlog-write-rate", type=float, default=100_000, help="writes per second that build it")
    add("--return-duration", type=int, default=60, help="measured seconds after a long backlog")
    add(
        "--cases",
        nargs="+",
        default=["short", "transfer", "replay"],
        choices=["short", "transfer", "replay"],
    )
    arguments = parser.parse_args()

    # The returning replica gets cores of its own if enough remain for everything else.
    all_cores = sorted(os.sched_getaffinity(0))
    cores = all_cores[-CATCH_UP_CORE_COUNT:]
    if len(all_cores) >= 3 * CATCH_UP_CORE_COUNT:
        os.sched_setaffinity(0, all_cores[:-CATCH_UP_CORE_COUNT])

    backlog_mib = math.ceil(arguments.backlog * LOG_BYTES_PER_WRITE / 2**20)
    retention_mib = {
        "replay": 2 * backlog_mib + 512,
        "transfer": min(512, max(1, backlog_mib // 10)),
        "short": 512,
    }
    rows = []
    for case in arguments.cases:
        with Cluster(arguments, ["--log-retention-mib", retention_mib[case]]) as cluster:
            rows.append(measure_case(cluster, case, cores))
    print_table(rows)


if __name__ == "__main__":
    main()
