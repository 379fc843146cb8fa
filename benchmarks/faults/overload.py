"""The load rises from 60% to 200% of the highest passing rate, and falls back.

Give the highest passing rate as --search-rate. Targets: on-time searches and writes stay above 80%
of that rate, memory stays bounded, and recovery_s <= 5. `recovery_s` runs from the end of the
overload to the end of the last second that missed the latency or failure target.
"""

from statistics import mean

from harness import Cluster, Json, create_parser, get_rates, print_table

NORMAL_FRACTION = 0.6
SECONDS_BEFORE = 5
SECONDS_AFTER = 12


def meets_targets(second: Json) -> bool:
    p99_ms: float = max(second["search_p99_ms"], second["write_p99_ms"])
    return p99_ms <= 50 and float(second["failure_fraction"]) <= 0.001


def measure_case(cluster: Cluster, protocol: str) -> Json:
    arguments = cluster.arguments
    search_rate, write_rate = get_rates(arguments)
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
    arguments = parser.parse_args()
    with Cluster(arguments) as cluster:
        rows = [measure_case(cluster, protocol) for protocol in arguments.protocols]
    print_table(rows)


if __name__ == "__main__":
    main()
