"""A quarter of the replicas lag by 2 s: latency, failures, queues and the spread of the load.

Targets: search p99 <= 50 ms, failures <= 0.1%, bounded queues, and max_share <= 1.15, where
max_share is the busiest healthy replica's searches divided by an even share of the searches that
the healthy replicas served.
"""

import itertools

from harness import Cluster, Json, create_parser, print_table, summarize_report

FAULT_FIELDS = {"log": "log_delay_ms", "index": "index_delay_ms"}
QUEUE_METRIC = "tidegate_read_queue_length"


def measure_case(cluster: Cluster, cause: str, protocol: str) -> Json:
    arguments = cluster.arguments
    lagging = cluster.list_followers()[: max(1, arguments.replicas // 4)]
    bench = cluster.start_bench(cluster.nodes, "--protocol", protocol)
    bench.wait_for_measurement()
    for node in lagging:
        node.set_faults(**{FAULT_FIELDS[cause]: arguments.lag_ms})
    queue_lengths = bench.sample_until_finished(
        lambda: max(node.get_metric(QUEUE_METRIC) for node in lagging)
    )
    for node in lagging:
        node.set_faults()
    report = bench.finish(f"lag {cause} {protocol}")
    cluster.wait_until_healthy()

    served = [report["served_by"].get(node.id, 0) for node in cluster.nodes if node not in lagging]
    return {
        "lag": cause,
        "client": protocol,
        **summarize_report(report),
        "max_queue": int(max(queue_lengths)),
        "max_share": max(served) * len(served) / max(1, sum(served)),
    }


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--lag-ms", type=int, default=2000, help="lag of the slow replicas")
    parser.add_argument("--causes", nargs="+", default=list(FAULT_FIELDS), choices=FAULT_FIELDS)
    parser.add_argument("--protocols", nargs="+", default=["grpc", "http"])
    arguments = parser.parse_args()
    with Cluster(arguments) as cluster:
        cases = itertools.product(arguments.causes, arguments.protocols)
        rows = [measure_case(cluster, cause, protocol) for cause, protocol in cases]
    print_table(rows)


if __name__ == "__main__":
    main()
