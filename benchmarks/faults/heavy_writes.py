"""Run the reference workload while 32 clients send the costliest writes that the limits allow to
another collection."""

import collections
import itertools
import json
import time
import urllib.error
import urllib.request
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from harness import (
    OPENER,
    Cluster,
    Json,
    Node,
    add_request_id,
    create_parser,
    create_request_id,
    print_table,
    send_request,
    summarize_report,
)
from overload import pin_nodes

PATH = "/v1/collections/heavy"
CLIENT_COUNT = 32
TIMEOUT_SECONDS = 60


def encode_write(**fields: object) -> bytes:
    body = {**fields, "timeout_ms": TIMEOUT_SECONDS * 1000}
    return json.dumps(body, separators=(",", ":")).encode()


def send_write(node: Node, body: bytes) -> int:
    """Return the HTTP status of the write, or 0 if there is none."""
    request = urllib.request.Request(f"{node.url}{PATH}/write", add_request_id(body))
    try:
        with OPENER.open(request, timeout=2 * TIMEOUT_SECONDS) as response:
            return int(response.status)
    except urllib.error.HTTPError as error:
        return error.code
    except OSError:
        return 0


def delete_collection(node: Node) -> int:
    """Return the HTTP status of the deletion, or 0 if there is none."""
    return send_request(f"{node.url}{PATH}?request_id={create_request_id()}", "DELETE")[0]


def encode_upserts(indexes: range, dimension: int, text_bytes: int) -> bytes:
    rows = [
        {
            "id": str(index),
            "vector": [(index + 1) * (axis + 7) % (997 + axis) for axis in range(dimension)],
            "attributes": {"document": index // 30, "text": "x" * text_bytes, "version": 1},
        }
        for index in indexes
    ]
    return encode_write(upserts=rows)


def load_rows(node: Node, row_count: int, dimension: int, text_bytes: int = 0) -> None:
    send_request(node.url + PATH, "PUT", {"dimension": dimension, "metric": "l2"})
    for start in range(0, row_count, 2000):
        body = encode_upserts(range(start, start + 2000), dimension, text_bytes)
        if (status := send_write(node, body)) != 200:
            raise RuntimeError(f"loading rows failed with status {status}")


def prepare_wide_filter(node: Node) -> bytes:
    load_rows(node, 40_000, 2, 6000)
    alternatives = [{"document": index, "version": {"$lt": 2}} for index in range(500)]
    return encode_write(delete_filter={"$or": alternatives})


def prepare_long_filter(node: Node) -> bytes:
    load_rows(node, 40_000, 2)
    return encode_write(delete_filter={"document": {"$in": list(range(500, 500_000))}})


def prepare_mass_delete(node: Node) -> bytes:
    load_rows(node, 2_000_000, 2)
    return encode_write(delete_filter={"version": 1})


def prepare_updates(node: Node) -> bytes:
    load_rows(node, 10_000, 3072)
    updates = [{"id": str(index), "attributes": {"seen": 1}} for index in range(10_000)]
    return encode_write(updates=updates)


def prepare_upserts(node: Node) -> bytes:
    load_rows(node, 0, 768)
    return encode_upserts(range(10_000), 768, 0)


def prepare_drop(node: Node) -> None:
    load_rows(node, 2_000_000, 2)


CASES: dict[str, Callable[[Node], bytes | None]] = {
    "none": lambda node: load_rows(node, 0, 2),
    "wide-filter": prepare_wide_filter,
    "long-filter": prepare_long_filter,
    "mass-delete": prepare_mass_delete,
    "updates": prepare_updates,
    "upserts": prepare_upserts,
    "drop": prepare_drop,
}


def measure_case(cluster: Cluster, name: str) -> Json:
    node = cluster.nodes[0]
    body = CASES[name](node)
    bench = cluster.start_bench(cluster.nodes)
    bench.wait_for_measurement()
    start_time, start_mib = time.monotonic(), node.get_memory_mib()

    def run_client(target: Node) -> tuple[int, float]:
        status = send_write(target, body) if body else delete_collection(target)
        return status, time.monotonic() - start_time

    with ThreadPoolExecutor(CLIENT_COUNT) as pool:
        targets = itertools.islice(itertools.cycle(cluster.nodes), CLIENT_COUNT)
        results = pool.map(run_client, targets)
        memory_samples = bench.sample_until_finished(node.get_memory_mib)
        statuses, durations = zip(*results, strict=True)
    summary = summarize_report(bench.finish(name))
    delete_collection(node)
    return {
        "case": name,
        **summary,
        "added_mib": round(max(memory_samples) - start_mib),
        "last_write_s": max(durations),
        "statuses": dict(collections.Counter(statuses)),
    }


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--node-cores", type=int, default=4, help="cores that only the nodes use")
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES))
    arguments = parser.parse_args()
    with Cluster(arguments, ["--threads", arguments.node_cores]) as cluster:
        pin_nodes(cluster, arguments.node_cores)
        print_table([measure_case(cluster, name) for name in arguments.cases])


if __name__ == "__main__":
    main()
