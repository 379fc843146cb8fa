#!/usr/bin/env python3
"""Measure one collection's latency while 32 clients send the costliest requests to others.

Give half of the node's passing rate, and `--replicas 1`.
"""

import contextlib
import http.client
import json
import random
import threading
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

from harness import Cluster, Json, create_parser, print_table, send_request, summarize_report
from overload import pin_nodes

CLIENT_COUNT = 32
# The dimension, the row count, the bytes of text in a row and the rows in a write.
COLLECTIONS = {
    "many": (64, 500_000, 0, 10_000),
    "verbose": (64, 4000, 60_000, 400),
    "wide": (4096, 10_000, 0, 1000),
}


def generate_vector(dimension: int) -> list[int]:
    return list(random.randbytes(dimension))


def generate_upserts(collection: str, first_id: int) -> Json:
    dimension, _, text_bytes, row_count = COLLECTIONS[collection]
    rows = [
        {
            "id": str(number),
            "vector": generate_vector(dimension),
            "attributes": {"body": "x" * text_bytes, "number": number, "tags": [number % 7, 9]},
        }
        for number in range(first_id, first_id + row_count)
    ]
    return {"upserts": rows, "timeout_ms": 60_000}


def create_cases() -> dict[str, tuple[str, Json]]:
    """Return the path and body of each case's request."""
    search = {"vector": generate_vector(64), "k": 10}
    ids = [str(number) for number in range(10_000)]
    no_match = {"$or": [{"tags": {"$ne": 9}, "number": {"$ne": value}} for value in range(500)]}
    updates = [{"id": row_id, "attributes": {"edited": True}} for row_id in ids]
    return {
        "exact-batch": ("many/search/batch", {"searches": [search | {"exact": True}] * 256}),
        "large-k-batch": ("many/search/batch", {"searches": [search | {"k": 1000}] * 256}),
        "long-filter": ("many/search", search | {"filter": no_match}),
        "long-list": ("many/count", {"filter": {"number": {"$nin": list(range(10_000))}}}),
        "filter-on-text": ("verbose/search", search | {"filter": {"tags": {"$ne": 9}}}),
        "large-hits": ("verbose/search", search | {"k": 1000}),
        "large-get": ("wide/get", {"ids": ids}),
        "large-upsert": ("verbose/write", generate_upserts("verbose", 0)),
        "many-upserts": ("many/write", generate_upserts("many", 0)),
        "wide-updates": ("wide/write", {"updates": updates}),
        "delete-filter": ("many/write", {"delete_filter": no_match}),
    }


def post_body(url: str, path: str, body: bytes) -> int:
    """Return the status of the response, which is discarded, or 0 if there is none."""
    with contextlib.closing(http.client.HTTPConnection(urlsplit(url).netloc, timeout=20)) as client:
        try:
            client.request("POST", f"/v1/collections/{path}", body)
            response = client.getresponse()
            while response.read(1 << 20):
                pass
        except (OSError, http.client.HTTPException):
            return 0
        return response.status


def load_collections(url: str) -> None:
    for name, (dimension, row_count, _, rows_per_write) in COLLECTIONS.items():
        settings = {"dimension": dimension, "metric": "l2"}
        send_request(f"{url}/v1/collections/{name}", "PUT", settings)
        for first_id in range(0, row_count, rows_per_write):
            body = json.dumps(generate_upserts(name, first_id)).encode()
            while (status := post_body(url, f"{name}/write", body)) != 200:
                if status != 429:
                    raise RuntimeError(f"a write to {name} got status {status}")


@contextlib.contextmanager
def repeat_request(url: str, path: str, body: Json) -> Iterator[list[int]]:
    """Send the request from every client until the block ends, and collect the statuses."""
    statuses: list[int] = []
    is_stopped = threading.Event()
    encoded_body = json.dumps(body).encode()

    def run_client() -> None:
        status = 200
        while not is_stopped.wait(0 if status == 200 else 0.2):
            statuses.append(status := post_body(url, path, encoded_body))

    with ThreadPoolExecutor(CLIENT_COUNT) as pool:
        for _ in range(CLIENT_COUNT):
            pool.submit(run_client)
        try:
            yield statuses
        finally:
            is_stopped.set()


def main() -> None:
    random.seed(1)
    cases = create_cases()
    parser = create_parser(__doc__)
    parser.add_argument("--node-cores", type=int, default=4, help="cores that only the nodes use")
    parser.add_argument("--cases", nargs="+", choices=cases, default=list(cases))
    arguments = parser.parse_args()
    with Cluster(arguments, ["--threads", arguments.node_cores]) as cluster:
        url = cluster.nodes[0].url
        load_collections(url)
        pin_nodes(cluster, arguments.node_cores)
        report = cluster.start_bench(cluster.nodes).finish("none")
        rows = [{"case": "none", **summarize_report(report), "statuses": {}}]
        for name in arguments.cases:
            bench = cluster.start_bench(cluster.nodes)
            bench.wait_for_measurement()
            with repeat_request(url, *cases[name]) as statuses:
                bench.wait_for_line("measurement finished")
            summary = summarize_report(bench.finish(name))
            rows.append({"case": name, **summary, "statuses": dict(Counter(statuses))})
            cluster.wait_until_healthy()
    print_table(rows)


if __name__ == "__main__":
    main()
