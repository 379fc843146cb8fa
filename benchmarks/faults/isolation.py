#!/usr/bin/env python3
"""Measure one collection's latency while 32 clients send the costliest requests to others.

Give half of the node's passing rate, and `--replicas 1`. `--protocol grpc` needs the Python client.
"""

import argparse
import array
import contextlib
import functools
import http.client
import importlib
import json
import os
import random
import threading
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

from cpu_limits import emulate_quota, enter_mount_namespace, occupy_core, run_in_process
from harness import (
    Cluster,
    Json,
    add_request_id,
    create_parser,
    create_request_id,
    print_table,
    send_request,
    summarize_report,
)
from overload import pin_nodes

MAX_ERROR_BYTES = 4096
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
    longest_list = {"number": {"$in": list(range(500, 440_000))}}
    updates = [{"id": row_id, "attributes": {"edited": True}} for row_id in ids]
    return {
        "exact-batch": ("many/search/batch", {"searches": [search | {"exact": True}] * 256}),
        "small-k-batch": ("many/search/batch", {"searches": [search] * 256}),
        "large-k-batch": ("many/search/batch", {"searches": [search | {"k": 1000}] * 256}),
        "long-filter": ("many/search", search | {"filter": no_match}),
        "long-list": ("many/count", {"filter": {"number": {"$nin": list(range(10_000))}}}),
        "longest-list": ("many/search", search | {"filter": longest_list}),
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
    if path.endswith("/write"):
        body = add_request_id(body)
    with contextlib.closing(http.client.HTTPConnection(urlsplit(url).netloc, timeout=20)) as client:
        try:
            client.request("POST", f"/v1/collections/{path}", body)
            response = client.getresponse()
            while response.read(1 << 20):
                pass
        except (OSError, http.client.HTTPException):
            return 0
        return response.status


def prepare_http(url: str, path: str, body: Json) -> Callable[[], int]:
    return functools.partial(post_body, url, path, json.dumps(body).encode())


def convert_json_fields(fields: Json) -> Json:
    """Return `fields` in the form of the Python client's protobuf messages."""
    if "vector" in fields:
        fields["vector"] = array.array("f", fields["vector"]).tobytes()
    names = fields.keys() & {"filter", "delete_filter", "attributes"}
    return fields | {name: json.dumps(fields[name]).encode() for name in names}


def prepare_grpc(url: str, path: str, body: Json) -> Callable[[], int]:
    """Return a function that sends the request on a new stream and returns its HTTP status."""
    grpc, messages = map(importlib.import_module, ["grpc", "tidegate._messages_pb2"])
    collection, operation = path.replace("search/batch", "batch_search").split("/")
    fields = json.loads(json.dumps(body), object_hook=convert_json_fields)
    fields |= {"collection": collection, "options": {"timeout_ms": fields.pop("timeout_ms", None)}}
    first_id = create_request_id().encode()
    if operation == "write":
        fields["options"]["request_id"] = first_id
    encoded_frame = messages.RequestFrame(requests=[{operation: fields}]).SerializeToString()
    options = [("grpc.max_receive_message_length", -1), ("grpc.use_local_subchannel_pool", 1)]
    options.append(("grpc.enable_http_proxy", 0))

    def send_frame() -> int:
        # Ids have one length, so a new one needs no new encoding.
        frame = encoded_frame.replace(first_id, create_request_id().encode())
        channel = grpc.insecure_channel(urlsplit(url).netloc, options)
        with channel, contextlib.suppress(grpc.RpcError):
            open_stream = channel.stream_stream("/tidegate.v1.Tidegate/Multiplex")
            for encoded in open_stream(iter([frame]), timeout=20):
                if len(encoded) > MAX_ERROR_BYTES:
                    return 200
                for response in messages.ResponseFrame.FromString(encoded).responses:
                    return {"": 200, "OVERLOADED": 429}.get(response.error.code, 500)
        return 0

    return send_frame


PROTOCOLS = {"http": prepare_http, "grpc": prepare_grpc}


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
def repeat_request(
    send: Callable[[], int], client_count: int, pause_seconds: float = 0
) -> Iterator[list[int]]:
    """Send the request from every client until the block ends, and collect the statuses."""
    statuses: list[int] = []
    is_stopped = threading.Event()

    def run_client() -> None:
        status = 200
        while not is_stopped.wait(pause_seconds if status == 200 else 0.2):
            statuses.append(status := send())

    with ThreadPoolExecutor(client_count) as pool:
        for _ in range(client_count):
            pool.submit(run_client)
        try:
            yield statuses
        finally:
            is_stopped.set()


def start_conditions(cluster: Cluster, arguments: argparse.Namespace) -> None:
    """Pin the nodes, and start what the flags add to every case."""
    url, enter = cluster.nodes[0].url, cluster.cleanup.enter_context
    if arguments.scraped_collections:
        urls = [
            f"{url}/v1/collections/empty-{index}" for index in range(arguments.scraped_collections)
        ]
        with ThreadPoolExecutor(arguments.clients) as pool:
            list(
                pool.map(
                    functools.partial(
                        send_request, method="PUT", body={"dimension": 2, "metric": "l2"}
                    ),
                    urls,
                )
            )
        enter(repeat_request(lambda: send_request(f"{url}/metrics")[0], 1, 1))
    if arguments.rebuild:
        rebuild_url = f"{url}/v1/collections/many/rebuild"
        enter(repeat_request(lambda: send_request(rebuild_url, "POST", {})[0], 1, 1))
    if arguments.busy_loops:
        for core in sorted(os.sched_getaffinity(0))[: arguments.node_cores]:
            enter(run_in_process(occupy_core, core))
    pin_nodes(cluster, arguments.node_cores)
    for node in cluster.nodes:
        if arguments.cpu_quota and node.pid:
            enter(emulate_quota(node.pid, arguments.cpu_quota))


def main() -> None:
    random.seed(1)
    cases = create_cases()
    parser = create_parser(__doc__)
    parser.add_argument("--node-cores", type=int, default=4, help="cores that only the nodes use")
    parser.add_argument("--cases", nargs="+", choices=cases, default=list(cases))
    parser.add_argument("--protocol", choices=PROTOCOLS, default="http", help="of costly requests")
    parser.add_argument("--shards", type=int, default=1, help="shards in the cluster")
    parser.add_argument("--clients", type=int, default=32, help="senders of costly requests")
    parser.add_argument("--cpu-quota", type=float, help="emulated quota of each node; needs root")
    parser.add_argument("--busy-loops", action="store_true", help="run one on each node core")
    parser.add_argument("--rebuild", action="store_true", help="keep rebuilding another index")
    parser.add_argument("--scraped-collections", type=int, help="add so many, and scrape /metrics")
    arguments = parser.parse_args()
    if arguments.cpu_quota:
        enter_mount_namespace()
    flags = ["--threads", arguments.node_cores, "--shards", arguments.shards]
    with Cluster(arguments, flags) as cluster:
        url = cluster.nodes[0].url
        load_collections(url)
        start_conditions(cluster, arguments)
        report = cluster.start_bench(cluster.nodes).finish("none")
        rows = [{"case": "none", **summarize_report(report), "statuses": {}}]
        for name in arguments.cases:
            send = PROTOCOLS[arguments.protocol](url, *cases[name])
            bench = cluster.start_bench(cluster.nodes)
            bench.wait_for_measurement()
            with repeat_request(send, arguments.clients) as statuses:
                bench.wait_for_line("measurement finished")
            summary = summarize_report(bench.finish(name))
            rows.append({"case": name, **summary, "statuses": dict(Counter(statuses))})
            cluster.wait_until_healthy()
    print_table(rows)


if __name__ == "__main__":
    main()
