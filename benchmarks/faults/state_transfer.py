"""One of three replicas returns behind the log, under writes, with a share of its rows changed.

Target: `ratio` <= 1. It divides the bytes of the replica's peer connections until it is ready by
1.2 times the changed bytes plus 16 a row. With `--faults`, the transfer's connections are reset
periodically, and its source is killed halfway and restarted once the replica has chosen another.

It needs numpy and the package in clients/python.
"""

import argparse
import asyncio
import contextlib
import itertools
import re
import tempfile
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import tidegate

from harness import Json, Node, print_table, read_cpu_seconds, send_request, wait_until

COLLECTION = "notes"
REPLICA_COUNT = 3
BATCH_BYTES = 1 << 20
ID_BYTES = 12
TOPIC_COUNT = 1024
# A peer connection starts with a preamble, a frame length, a version, the replica and the lane.
GREETING_BYTES = 8
CATCH_UP_LANE = 3


class Proxy:
    """Forwards the peer connections, and counts those of the replica `receiver`."""

    def __init__(self, arguments: argparse.Namespace) -> None:
        self.arguments = arguments
        self.receiver: int | None = None
        self.byte_count = 0
        self.transfer_writers: set[asyncio.StreamWriter] = set()
        self.loop = asyncio.new_event_loop()
        for replica in range(REPLICA_COUNT):
            port = arguments.base_port + REPLICA_COUNT + replica
            server = asyncio.start_server(self.forward_connection, "127.0.0.1", port)
            self.loop.run_until_complete(server)
        threading.Thread(target=self.loop.run_forever, daemon=True).start()

    async def forward_connection(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        port = writer.get_extra_info("sockname")[1] - REPLICA_COUNT

        async def copy_stream(source: asyncio.StreamReader, target: asyncio.StreamWriter) -> None:
            with contextlib.closing(target), contextlib.suppress(OSError):
                while data := await source.read(1 << 20):
                    target.write(data)
                    await target.drain()
                    if is_transfer or port - self.arguments.base_port == self.receiver:
                        self.byte_count += len(data)
                    if is_transfer and self.arguments.link_mib_s:
                        await asyncio.sleep(len(data) / 2**20 / self.arguments.link_mib_s)

        with contextlib.closing(writer), contextlib.suppress(OSError, EOFError):
            greeting = await reader.readexactly(GREETING_BYTES)
            is_transfer = tuple(greeting[-2:]) == (self.receiver, CATCH_UP_LANE)
            if is_transfer:
                self.transfer_writers.add(writer)
            node_reader, node_writer = await asyncio.open_connection("127.0.0.1", port)
            node_writer.write(greeting)
            await asyncio.gather(copy_stream(reader, node_writer), copy_stream(node_reader, writer))

    def reset_transfer(self) -> None:
        while self.transfer_writers:
            self.loop.call_soon_threadsafe(self.transfer_writers.pop().transport.abort)


@contextlib.contextmanager
def start_nodes(arguments: argparse.Namespace) -> Iterator[list[Node]]:
    ports = range(arguments.base_port, arguments.base_port + REPLICA_COUNT)
    urls = [f"http://127.0.0.1:{port + REPLICA_COUNT}" for port in ports]
    with contextlib.ExitStack() as stack:
        directory = stack.enter_context(tempfile.TemporaryDirectory(dir=arguments.directory))
        nodes = []
        for replica, port in enumerate(ports):
            data_directory = f"{directory}/r{replica}"
            command = [arguments.binary, "serve", "--data-dir", data_directory]
            command += ["--listen", f"127.0.0.1:{port}", "--advertise-url", urls[replica]]
            command += ["--replica", str(replica), "--seeds", ",".join(urls)]
            description: Json = {"id": f"r{replica}", "url": f"http://127.0.0.1:{port}", "zone": ""}
            node = Node(description | {"command": command, "pid": None, "data_dir": data_directory})
            node.restart()
            stack.callback(stop_node, node)
            nodes.append(node)
        url = f"{nodes[0].url}/v1/cluster/init"
        wait_until("the founding", lambda: send_request(url, "POST", {"urls": urls})[0] == 200)
        yield nodes


def stop_node(node: Node) -> None:
    node.kill()
    node.wait_for_exit()


def is_ready(node: Node) -> bool:
    return send_request(f"{node.url}/readyz")[0] == 200


def read_log(node: Node) -> str:
    return node.data_directory.with_suffix(".log").read_text()


def list_sources(receiver: Node) -> list[int]:
    log_text = read_log(receiver)
    return [int(replica) for replica in re.findall(r'downloading.*source="r(\d)"', log_text)]


def truncate_logs(nodes: list[Node]) -> None:
    segments = [path for node in nodes for path in node.data_directory.glob("log/*.wal")]

    def is_truncated() -> bool:
        send_request(f"{nodes[0].url}/v1/cluster/purge", "POST", {}, timeout_seconds=600)
        return not any(path.exists() for path in segments)

    wait_until("the purge", is_truncated)


class Writer:
    """Upserts rows with new vectors."""

    def __init__(self, client: tidegate.Client, dimension: int) -> None:
        self.client = client
        self.centers = np.random.default_rng().standard_normal((TOPIC_COUNT, dimension), np.float32)
        self.row_bytes = ID_BYTES + 4 * dimension

    def write_batch(self, numbers: range) -> None:
        generator = np.random.default_rng()
        vectors = self.centers[generator.integers(TOPIC_COUNT, size=len(numbers))]
        vectors += generator.random(vectors.shape, np.float32)
        ids = [f"{number:0{ID_BYTES}}" for number in numbers]
        self.client.create_session().upsert(COLLECTION, ids, vectors, timeout_ms=60_000)

    def write_rows(self, row_count: int) -> None:
        step = BATCH_BYTES // self.row_bytes
        batches = (range(row_count)[start : start + step] for start in range(0, row_count, step))
        with ThreadPoolExecutor(4) as executor:
            list(executor.map(self.write_batch, batches))

    def write_until(self, is_stopped: threading.Event, first_number: int, rate: int) -> int:
        """Write `rate` consecutive rows a second, and return their number."""
        for start in itertools.count(first_number, rate // 10):
            if is_stopped.wait(0.1):
                break
            self.write_batch(range(start, start + rate // 10))
        return start - first_number


def wait_for_return(arguments: argparse.Namespace, proxy: Proxy, nodes: list[Node]) -> Json:
    """Start the receiver, and inject the faults until it is ready."""
    receiver = nodes[proxy.receiver or 0]
    start_time, reset_count, peak_mib = time.monotonic(), 0, 0.0
    killed_source: Node | None = None
    receiver.restart()

    def has_returned() -> bool:
        nonlocal reset_count, peak_mib, killed_source
        peak_mib = max(peak_mib, receiver.get_memory_mib())
        if arguments.faults:
            if time.monotonic() - start_time > (reset_count + 1) * arguments.reset_interval:
                proxy.reset_transfer()
                reset_count += 1
            progress = receiver.get_status().get("catch_up") or {}
            is_halfway = (
                progress.get("phase") == "transfer"
                and 2 * progress["completed"] > progress["total"]
            )
            if is_halfway and not killed_source:
                killed_source = nodes[list_sources(receiver)[-1]]
                stop_node(killed_source)
            has_left = "installed a" in read_log(receiver) or len(set(list_sources(receiver))) > 1
            if killed_source and not killed_source.pid and has_left:
                killed_source.restart()
        return is_ready(receiver)

    wait_until("the receiver to be ready", has_returned)
    return {
        "ready_s": time.monotonic() - start_time,
        "cpu_s": read_cpu_seconds(Path(f"/proc/{receiver.pid}")),
        "resets": reset_count,
        "listings": len(list_sources(receiver)),
        "peak_rss_mib": round(peak_mib),
    }


def measure_case(arguments: argparse.Namespace, proxy: Proxy, percent: float) -> Json:
    with start_nodes(arguments) as nodes:
        wait_until("ready nodes", lambda: all(map(is_ready, nodes)))
        leader_id = wait_until("a leader", lambda: nodes[0].get_status().get("leader_id"))
        receiver = next(node for node in nodes if node.id != leader_id)
        peers = [node for node in nodes if node is not receiver]
        with tidegate.Client([node.url for node in peers], discover_members=False) as client:
            client.create_session().create_collection(COLLECTION, dimension=arguments.dimension)
            writer = Writer(client, arguments.dimension)
            writer.write_rows(arguments.rows)
            truncate_logs(nodes)
            wait_until("ready nodes", lambda: all(map(is_ready, nodes)))
            stop_node(receiver)
            changed_count = round(arguments.rows * percent / 100)
            for _ in range(arguments.passes):
                writer.write_rows(changed_count)
            truncate_logs(peers)
            proxy.receiver, proxy.byte_count = nodes.index(receiver), 0
            is_stopped, rate = threading.Event(), arguments.write_rate
            with ThreadPoolExecutor() as executor:
                later_count = executor.submit(writer.write_until, is_stopped, changed_count, rate)
                try:
                    result = wait_for_return(arguments, proxy, nodes)
                finally:
                    byte_count, proxy.receiver = proxy.byte_count, None
                    is_stopped.set()
    changed_bytes = (changed_count + later_count.result()) * writer.row_bytes
    return {
        "changed_%": percent,
        "missed_writes": arguments.passes * changed_count,
        "changed_mb": changed_bytes / 1e6,
        "moved_mb": byte_count / 1e6,
        "ratio": byte_count / (1.2 * changed_bytes + 16 * arguments.rows),
        **result,
    }


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add = parser.add_argument
    add("--binary", default="target/release/tidegate", help="the tidegate binary")
    add("--rows", type=int, default=2_000_000, help="rows to load")
    add("--dimension", type=int, default=768, help="dimension of the vectors")
    add("--percents", type=float, nargs="+", default=[1, 10, 56], help="shares of changed rows")
    add("--passes", type=int, default=1, help="missed writes of each changed row")
    add("--write-rate", type=int, default=300, help="rows per second during the return")
    add("--faults", action="store_true", help="reset the connections and kill the source")
    add("--reset-interval", type=float, default=10, help="seconds between two resets")
    add("--link-mib-s", type=float, help="limit of each connection of the transfer")
    add("--base-port", type=int, default=7600, help="first of six ports")
    add("--directory", type=Path, help="parent of the temporary data directory")
    arguments = parser.parse_args()
    if arguments.write_rate < 10:
        parser.error(f"--write-rate must be at least 10, got {arguments.write_rate}")
    proxy = Proxy(arguments)
    print_table([measure_case(arguments, proxy, percent) for percent in arguments.percents])


if __name__ == "__main__":
    main()
