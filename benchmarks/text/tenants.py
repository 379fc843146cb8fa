"""Measures the hybrid searches of one tenant of 10,000 rows, on a local node with an admin key.

The collection grows to each of the given row counts. At each, a new tenant is searched over HTTP
beside 10,000 overwrites a second. With --isolation, other tenants search while that one keeps 256
searches in flight. Rows have 64 dimensions and 1,000 bytes of words that follow Zipf's law.
"""

import argparse
import asyncio
import json
import multiprocessing
import os
import random
import string
import time
import urllib.request
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass
from functools import cache, partial
from typing import Any
from urllib.parse import urlsplit

import numpy as np
from tidegate import Client

from load import read_cpu_times

PATH = "/v1/collections/notes"
DIMENSION = 64
TEXT_BYTES = 1_000
SEARCHED_ROW_COUNT = 10_000
WRITE_RATE = 10_000
SEARCH_RATE = 200
PHASE_SECONDS = 4
CONCURRENT_SEARCH_COUNT = 256


@cache
def create_corpus() -> str:
    letters = random.Random(0)
    words = [
        "".join(letters.choices(string.ascii_lowercase, k=2 + rank.bit_length() // 2))
        for rank in range(50_000)
    ]
    weights = [1 / rank for rank in range(1, len(words) + 1)]
    return " ".join(letters.choices(words, weights, k=2_000_000))


def draw_text() -> str:
    start = random.randrange(len(create_corpus()) - TEXT_BYTES)
    return create_corpus()[start : start + TEXT_BYTES]


def draw_vectors(count: int) -> Any:
    """Returns points near 256 topics."""
    topics = np.random.default_rng(0).standard_normal((256, DIMENSION), np.float32)
    generator = np.random.default_rng()
    noise = generator.standard_normal((count, DIMENSION), np.float32)
    return generator.choice(topics, count) + 0.7 * noise


@dataclass
class Run:
    url: str
    pid: int
    admin_key: str
    row_counts: list[int]
    tenant_count: int
    has_tenant_attribute: bool

    def send_request(self, method: str, path: str, body: object = None) -> Any:
        data = None if body is None else json.dumps(body).encode()
        headers = {"Authorization": f"Bearer {self.admin_key}"}
        request = urllib.request.Request(self.url + path, data, headers, method=method)
        with urllib.request.urlopen(request) as response:
            return json.load(response)

    def get_tenant(self, row: int) -> str:
        start = 0
        for end in self.row_counts:
            if start <= row < end and (row - start) % ((end - start) // SEARCHED_ROW_COUNT) == 0:
                return f"searched-{end}"
            start = end
        return str(int(self.tenant_count ** (row * 0.6180339887 % 1)))

    def create_key(self, tenant: str, **settings: object) -> str:
        body = {"role": "read", "scope": {"tenant": tenant}, **settings}
        return str(self.send_request("PUT", f"/v1/keys/{tenant}", body)["key"])


def write_rows(run: Run, session: Any, rows: list[int]) -> None:
    attributes = [{"tenant": run.get_tenant(row), "text": draw_text()} for row in rows]
    ids = list(map(str, rows))
    session.upsert("notes", ids, draw_vectors(len(rows)), attributes, timeout_ms=120_000)


def load_rows(run: Run, rows: range) -> None:
    with Client(run.url, api_key=run.admin_key) as client:
        for start in range(0, len(rows), 1_000):
            write_rows(run, client.create_session(), list(rows[start : start + 1_000]))


def overwrite_rows(run: Run, row_count: int, rate: float) -> None:
    session, deadline = Client(run.url, api_key=run.admin_key).create_session(), time.monotonic()
    while True:
        write_rows(run, session, random.sample(range(row_count), 100))
        deadline = max(deadline + 100 / rate, time.monotonic() - 1)
        time.sleep(max(0, deadline - time.monotonic()))


def encode_searches(key: str, selections: list[dict[str, object]]) -> list[bytes]:
    """Returns 1,000 requests, each with one of the `selections` of a tenant."""
    requests = []
    for vector in draw_vectors(1_000):
        text = {"query": " ".join(random.sample(draw_text().split()[1:-1], 12))}
        search = {"vector": vector.tolist(), "text": text, "k": 10, **random.choice(selections)}
        body = json.dumps(search)
        headers = f"Host: localhost\r\nAuthorization: Bearer {key}\r\nContent-Length: {len(body)}"
        requests.append(f"POST {PATH}/search HTTP/1.1\r\n{headers}\r\n\r\n{body}".encode())
    return requests


async def send_searches(url: str, requests: list[bytes], rate: float, seconds: float) -> str:
    """Sends Poisson arrivals, or with a `rate` of 0 keeps searches in flight. Returns a summary."""
    address, end_time = urlsplit(url), time.monotonic() + seconds
    streams: list[tuple[asyncio.StreamReader, asyncio.StreamWriter]] = []
    latencies, statuses = list[float](), Counter[int]()

    async def send_search(start_time: float) -> None:
        if not streams:
            streams.append(await asyncio.open_connection(address.hostname, address.port))
        reader, writer = streams.pop()
        writer.write(random.choice(requests))
        head = await reader.readuntil(b"\r\n\r\n")
        body = await reader.readexactly(int(head.split(b"content-length: ")[1].split()[0]))
        status = int(head[9:12])
        assert status != 200 or body.count(b'"score"') == 10, body
        streams.append((reader, writer))
        statuses[status] += 1
        latencies.append(1_000 * (time.monotonic() - start_time))

    async def repeat_searches() -> None:
        while time.monotonic() < end_time:
            await send_search(time.monotonic())

    async with asyncio.TaskGroup() as tasks:
        for _ in range(0 if rate else CONCURRENT_SEARCH_COUNT):
            tasks.create_task(repeat_searches())
        count = int(rate * seconds)
        for start_time in sorted(end_time - seconds * random.random() for _ in range(count)):
            await asyncio.sleep(start_time - time.monotonic())
            tasks.create_task(send_search(start_time))
    median, p99 = np.percentile(latencies, [50, 99])
    return f"p50 {median:.1f} ms, p99 {p99:.1f} ms, statuses {dict(statuses)}"


def measure_cpu(run: Run, tenant: str) -> None:
    """Prints the CPU time of the threads that serve requests, less what the writes take of it."""
    selection: dict[str, object] = {"filter": {"tenant": tenant}}
    variants = {
        "shared key": encode_searches(run.admin_key, [selection]),
        "scoped key": encode_searches(run.create_key(tenant), [{}]),
    }
    start = read_cpu_times(run.pid)
    time.sleep(PHASE_SECONDS)
    idle = read_cpu_times(run.pid) - start
    print(f"  writes take {idle['all'] / 1e9 / PHASE_SECONDS:.2f} cores")
    for name, requests in [*variants.items()] * 3:
        start = read_cpu_times(run.pid)
        summary = asyncio.run(send_searches(run.url, requests, SEARCH_RATE, PHASE_SECONDS))
        nanos = read_cpu_times(run.pid)["requests"] - start["requests"] - idle["requests"]
        print(f"  {name}: {nanos / 1e6 / SEARCH_RATE / PHASE_SECONDS:.2f} ms of CPU, {summary}")


def print_searches(name: str, url: str, requests: list[bytes], rate: float, seconds: float) -> None:
    print(f"    {name}: {asyncio.run(send_searches(url, requests, rate, seconds))}", flush=True)


def measure_isolation(run: Run, busy_tenant: str) -> None:
    tenants = [str(number) for number in range(10, 30)]
    with_scopes = [encode_searches(run.create_key(tenant), [{}])[:50] for tenant in tenants]
    others = [request for requests in with_scopes for request in requests]
    limits = {"concurrent_reads": 2}
    cases: dict[str, Callable[[], tuple[list[bytes], ...]]] = {
        "alone": lambda: ([], others),
        "scoped keys": lambda: (encode_searches(run.create_key(busy_tenant), [{}]), others),
        "scoped keys, with concurrent_reads 2": lambda: (
            encode_searches(run.create_key(busy_tenant, limits=limits), [{}]),
            others,
        ),
        "one key, with tenant": lambda: tuple(
            encode_searches(run.admin_key, [{"tenant": name} for name in names])
            for names in ([busy_tenant], tenants)
        ),
        "one key, with a filter": lambda: tuple(
            encode_searches(run.admin_key, [{"filter": {"tenant": name}} for name in names])
            for names in ([busy_tenant], tenants)
        ),
    }
    for name, create_requests in [*cases.items()] * 3:
        print(f"  {name}", flush=True)
        busy_requests, other_requests = create_requests()
        arguments = ("busy", run.url, busy_requests, 0, PHASE_SECONDS + 1)
        process = multiprocessing.Process(target=print_searches, args=arguments)
        if busy_requests:
            process.start()
            time.sleep(1)
        print_searches("others", run.url, other_requests, SEARCH_RATE, PHASE_SECONDS)
        if busy_requests:
            process.join()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("url")
    parser.add_argument("pid", type=int)
    parser.add_argument("row_counts", type=int, nargs="+")
    parser.add_argument("--tenants", type=int, default=1_000)
    parser.add_argument("--no-tenant-attribute", action="store_true")
    parser.add_argument("--isolation", action="store_true", help="replaces the CPU measurement")
    args = parser.parse_args()
    key = os.environ["TIDEGATE_ADMIN_KEY"]
    run = Run(args.url, args.pid, key, args.row_counts, args.tenants, not args.no_tenant_attribute)
    settings = {"dimension": DIMENSION, "metric": "cosine", "text_attributes": ["text"]}
    tenant_settings = {"tenant_attribute": "tenant"} if run.has_tenant_attribute else {}
    run.send_request("PUT", PATH, settings | tenant_settings)
    create_corpus()
    for start, end in zip([0, *run.row_counts], run.row_counts, strict=False):
        with multiprocessing.Pool(4) as pool:
            pool.map(partial(load_rows, run), [range(start + part, end, 4) for part in range(4)])
        writers = [
            multiprocessing.Process(target=overwrite_rows, args=(run, end, WRITE_RATE / 4))
            for _ in range(4)
        ]
        for writer in writers:
            writer.start()
        try:
            time.sleep(PHASE_SECONDS)
            indexes = run.send_request("GET", "/v1/status")["indexes"]
            sizes = {index["name"]: index["memory_bytes"] // end for index in indexes}
            print(f"{end} rows, bytes a row: {sizes}", flush=True)
            (measure_isolation if args.isolation else measure_cpu)(run, f"searched-{end}")
        finally:
            for writer in writers:
                writer.terminate()


if __name__ == "__main__":
    main()
