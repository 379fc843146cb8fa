"""The load rises from 60% to 200% of the highest passing rate, and falls back.

Give the highest passing rate as --search-rate, or a higher one with --find-rate. Targets: on-time
searches and writes stay above 80% of that rate, memory stays bounded, and recovery_s <= 5.
`recovery_s` runs from the end of the overload to the end of the last second that missed the latency
or failure target.
"""

import os
import subprocess
from statistics import mean

from harness import Cluster, Json, create_parser, get_rates, print_table

NORMAL_FRACTION = 0.6
SECONDS_BEFORE = 5
SECONDS_AFTER = 12
TRIAL_SECONDS = 4
TRIAL_COUNT = 5


def meets_targets(second: Json) -> bool:
    p99_ms: float = max(second["search_p99_ms"], second["write_p99_ms"])
    return p99_ms <= 50 and float(second["failure_fraction"]) <= 0.001


def pin_nodes(cluster: Cluster, core_count: int) -> None:
    """Move the nodes to the first `core_count` cores, and later load generators to the others."""
    cores = sorted(os.sched_getaffinity(0))
    for node in cluster.nodes:
        command = ["taskset", "-apc", ",".join(map(str, cores[:core_count])), str(node.pid)]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
    os.sched_setaffinity(0, cores[core_count:])


def find_passing_rates(cluster: Cluster, protocol: str) -> tuple[float, float]:
    """Bisect between an eighth of the rates on the command line and those rates."""
    search_rate, write_rate = get_rates(cluster.arguments)
    passing, failing = 1 / 8, 1.0
    for _ in range(TRIAL_COUNT):
        factor = (passing * failing) ** 0.5
        rates = (factor * search_rate, factor * write_rate)
        bench = cluster.start_bench(
            cluster.nodes, "--protocol", protocol, rates=rates, duration=TRIAL_SECONDS
        )
        is_passing = meets_targets(bench.finish(f"trial {protocol} {rates[0]:.0f}"))
        passing, failing = (factor, failing) if is_passing else (passing, factor)
    return passing * search_rate, passing * write_rate


def measure_case(cluster: Cluster, protocol: str) -> Json:
    arguments = cluster.arguments
    search_rate, write_rate = (
        find_passing_rates(cluster, protocol) if arguments.find_rate else get_rates(arguments)
    )
    overload_end = SECONDS_BEFORE + arguments.duration
    burst = f"{SECONDS_BEFORE},{arguments.duration},{arguments.factor / NORMAL_FRACTION}"
    bench = cluster.start_bench(
        cluster.nodes,
        *("--protocol", protocol, "--burst", burst),
        rates=(NORMAL_FRACTION * search_rate, NORMAL_FRACTION * write_rate),
        duration=overload_end + SECONDS_AFTER,
    )
    bench.wait_for_measurement()
    memory_mib = bench.sample_until_finished(
        lambda: max(node.get_memory_mib() for node in cluster.nodes)
    )
    report = bench.finish(f"overload {protocol}")
    cluster.wait_until_healthy()

    during, after = report["series"][SECONDS_BEFORE:overload_end], report["series"][overload_end:]
    missed_seconds = [index + 1 for index, second in enumerate(after) if not meets_targets(second)]
    return {
        "client": protocol,
        "passing_rate": round(search_rate),
        "on_time_searches_%": 100
        * mean(second["on_time_searches_per_second"] for second in during)
        / search_rate,
        "on_time_writes_%": 100
        * mean(second["on_time_writes_per_second"] for second in during)
        / write_rate,
        "recovery_s": max(missed_seconds, default=0),
        "node_mib_before": round(memory_mib[0]),
        "node_mib_peak": round(max(memory_mib)),
        "violations": report["promise_violations"],
    }


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--factor", type=float, default=2.0, help="overload over the passing rate")
    parser.add_argument("--protocols", nargs="+", default=["grpc"])
    parser.add_argument("--find-rate", action="store_true", help="search for the passing rate")
    parser.add_argument("--node-cores", type=int, help="cores that only the nodes use")
    arguments = parser.parse_args()
    serve_flags = ["--threads", arguments.node_cores] if arguments.node_cores else []
    with Cluster(arguments, serve_flags) as cluster:
        if arguments.node_cores:
            pin_nodes(cluster, arguments.node_cores)
        rows = [measure_case(cluster, protocol) for protocol in arguments.protocols]
    print_table(rows)


if __name__ == "__main__":
    main()
