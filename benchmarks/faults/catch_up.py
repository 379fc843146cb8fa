"""A killed replica returns, on 4 cores, to a short or long backlog while the others are loaded.

Targets: serving_s <= 5 with a short backlog and <= 60 with 20M writes, by log replay and by state
transfer, while the search p99 stays <= 50 ms. `serving_s` runs from the start of the process until
it has itself answered a strong read of the benchmark's collection and /readyz succeeds.

The case `copy` kills an index node instead. `serving_s` then ends when its copy of a shard has the
writes that were acknowledged 1 s earlier. `cpu_s` is the CPU time that the returning node has used by then.

Replay keeps the whole backlog in every replica's log: about 7 GB each for 20M writes.
"""

import math
import os
import time
from pathlib import Path

from harness import (
    BENCH_COLLECTION,
    Cluster,
    Json,
    Node,
    create_parser,
    get_rates,
    print_table,
    read_cpu_seconds,
    send_request,
    summarize_report,
    wait_until,
)

CATCH_UP_CORE_COUNT = 4
LOG_OVERHEAD_BYTES = 244
MAX_COPY_LAG_SECONDS = 1
LOGICAL_TIMESTAMP_BITS = 20


def is_copy_current(node: Node) -> bool:
    min_watermark = int((time.time() - MAX_COPY_LAG_SECONDS) * 1000) << LOGICAL_TIMESTAMP_BITS
    copies = node.get_status().get("shards") or []
    return any(copy["is_ready"] and int(copy["watermark"]) >= min_watermark for copy in copies)


def is_serving(node: Node, dimension: int) -> bool:
    if "--index-node" in node.command:
        return is_copy_current(node)
    search = {
        "vector": [1.0] * dimension,
        "k": 10,
        "consistency": "strong",
        "on_lag": "wait",
        "timeout_ms": 100,
    }
    url = f"{node.url}/v1/collections/{BENCH_COLLECTION}/search"
    return (
        send_request(f"{node.url}/readyz")[0] == 200 and send_request(url, "POST", search)[0] == 200
    )


def measure_return(node: Node, cores: list[int], dimension: int) -> Json:
    """Restart `node`, and return its costs until it serves and the phases that it reported."""
    phases: dict[str, bool] = {}

    def has_caught_up() -> bool:
        if progress := node.get_status().get("catch_up"):
            phases[progress["phase"]] = True
        return is_serving(node, dimension)

    start = time.monotonic()
    node.restart(cores=cores)
    wait_until(f"{node.id} to serve", has_caught_up)
    return {
        "serving_s": time.monotonic() - start,
        "cpu_s": read_cpu_seconds(Path(f"/proc/{node.pid}")),
        "phases": "+".join(phases) or "-",
    }


def measure_case(cluster: Cluster, case: str, cores: list[int]) -> Json:
    arguments = cluster.arguments
    node = cluster.nodes[-1] if case == "copy" else cluster.list_followers()[-1]
    others = [other for other in cluster.nodes if other is not node]
    if case in ("short", "copy"):
        bench = cluster.start_bench(cluster.nodes)
        bench.wait_for_measurement()
        cluster.kill_nodes([node])
        time.sleep(arguments.stop_seconds)
        backlog = arguments.stop_seconds * get_rates(arguments)[1]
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
    costs = measure_return(node, cores, arguments.dimension)
    report = bench.finish(f"catch-up {case}")
    cluster.wait_until_healthy()
    return {
        "case": case,
        "backlog": int(backlog),
        **costs,
        "writes_per_s": round(report["writes_per_second"]),
        **summarize_report(report),
    }


def main() -> None:
    parser = create_parser(__doc__)
    add = parser.add_argument
    add("--dimension", type=int, default=64, help="dimension of the vectors")
    add("--stop-seconds", type=float, default=2, help="duration of the short backlog")
    add("--backlog", type=int, default=20_000_000, help="writes that the replica misses")
    add("--backlog-write-rate", type=float, default=100_000, help="writes per second that build it")
    add("--return-duration", type=int, default=60, help="measured seconds after a long backlog")
    add(
        "--cases",
        nargs="+",
        default=["short", "transfer", "replay"],
        choices=["short", "transfer", "replay", "copy"],
    )
    arguments = parser.parse_args()

    # The returning replica gets cores of its own if enough remain for everything else.
    all_cores = sorted(os.sched_getaffinity(0))
    cores = all_cores[-CATCH_UP_CORE_COUNT:]
    if len(all_cores) >= 3 * CATCH_UP_CORE_COUNT:
        os.sched_setaffinity(0, all_cores[:-CATCH_UP_CORE_COUNT])

    backlog_mib = math.ceil(
        arguments.backlog * (LOG_OVERHEAD_BYTES + 4 * arguments.dimension) / 2**20
    )
    retention_mib = {
        "replay": 2 * backlog_mib + 512,
        "transfer": min(512, max(1, backlog_mib // 10)),
    }
    rows = []
    for case in arguments.cases:
        flags = ["--log-retention-mib", retention_mib[case]] if case in retention_mib else []
        flags += ["--shards", 1, "--copies", 2] if case == "copy" else []
        with Cluster(arguments, flags, ["--dimension", arguments.dimension]) as cluster:
            rows.append(measure_case(cluster, case, cores))
    print_table(rows)


if __name__ == "__main__":
    main()
