"""Shared parts of the fault benchmarks: a local cluster, `tidegate bench`, and the summary.

The scripts need Linux, Python 3.11 and a release build. Each prints a summary table last.
"""

import argparse
import contextlib
import json
import os
import signal
import subprocess
import sys
import tempfile
import threading
import time
import urllib.error
import urllib.request
import uuid
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any, Self, TypeVar

Json = dict[str, Any]
T = TypeVar("T")

BENCH_COLLECTION = "tidegate-bench"
WAIT_TIMEOUT_SECONDS = 600
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def create_parser(description: str | None) -> argparse.ArgumentParser:
    """Return a parser with the flags that all fault benchmarks take."""
    parser = argparse.ArgumentParser(
        description=description, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add = parser.add_argument
    add("--binary", default="target/release/tidegate", help="the tidegate binary")
    add("--search-rate", type=float, required=True, help="searches per second")
    add("--write-rate", type=float, help="writes per second; a fifth of the searches if omitted")
    add("--rows", type=int, default=3_000_000, help="rows to load")
    add("--replicas", type=int, default=12, help="replicas in the cluster")
    add("--duration", type=int, default=20, help="measured seconds of each case")
    add("--base-port", type=int, default=7600, help="port of the first node")
    add("--directory", help="parent of the temporary data directory")
    add("--reports", type=Path, help="directory to save the full bench reports in")
    return parser


def get_rates(arguments: argparse.Namespace) -> tuple[float, float]:
    """Return the search rate and the write rate on the command line."""
    return arguments.search_rate, arguments.write_rate or arguments.search_rate / 5


def create_request_id() -> str:
    """Return a new UUIDv7."""
    random_bits = uuid.uuid4().int & (1 << 76) - 1
    return str(uuid.UUID(int=time.time_ns() // 10**6 << 80 | 7 << 76 | random_bits))


def add_request_id(write: bytes) -> bytes:
    """Return the JSON object `write`, which has some field, with a new `request_id`."""
    return b'{"request_id":"%s",%s' % (create_request_id().encode(), write[1:])


def send_request(
    url: str, method: str = "GET", body: Json | None = None, timeout_seconds: float = 5
) -> tuple[int, str]:
    """Return the HTTP status and text of the response, or (0, "") if there is none."""
    data = None if body is None else json.dumps(body).encode()
    request = urllib.request.Request(url, data, {"Content-Type": "application/json"}, method=method)
    try:
        with OPENER.open(request, timeout=timeout_seconds) as response:
            return response.status, response.read().decode()
    except urllib.error.HTTPError as error:
        return error.code, error.read().decode()
    except OSError:
        return 0, ""


def wait_until(description: str, get_result: Callable[[], T | None]) -> T:
    """Return the first true value of `get_result()`."""
    deadline = time.monotonic() + WAIT_TIMEOUT_SECONDS
    while not (result := get_result()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {WAIT_TIMEOUT_SECONDS} s for {description}")
        time.sleep(0.02)
    return result


def read_cpu_seconds(task: Path) -> float:
    """Return the CPU time of the process or thread whose directory in /proc is `task`."""
    fields = (task / "stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


class Node:
    """One entry of cluster.json."""

    def __init__(self, description: Json) -> None:
        self.id, self.url, self.zone = description["id"], description["url"], description["zone"]
        self.command = description["command"]
        self.pid: int | None = description["pid"]
        self.data_directory = Path(description["data_dir"])
        self.process: subprocess.Popen[bytes] | None = None

    def get_status(self) -> Json:
        status, text = send_request(f"{self.url}/v1/status")
        return dict(json.loads(text)) if status == 200 else {}

    def get_metric(self, name: str) -> float:
        """Return the sum of the samples of metric `name`."""
        lines = send_request(f"{self.url}/metrics")[1].splitlines()
        samples = [line for line in lines if line.startswith((f"{name} ", f"{name}{{"))]
        return sum(float(line.split()[-1]) for line in samples)

    def get_memory_mib(self) -> float:
        resident_pages = int(Path(f"/proc/{self.pid}/statm").read_text().split()[1])
        return resident_pages * os.sysconf("SC_PAGE_SIZE") / 2**20

    def set_faults(self, **faults: object) -> None:
        status, text = send_request(f"{self.url}/v1/faults", "PUT", faults)
        if status != 200:
            raise RuntimeError(f"{self.id} refused faults {faults}: {status} {text}")

    def kill(self, signal_number: int = signal.SIGKILL) -> None:
        if self.pid is not None:
            with contextlib.suppress(ProcessLookupError):
                os.kill(self.pid, signal_number)

    def wait_for_exit(self) -> None:
        if self.process:
            self.process.wait()
        wait_until(f"{self.id} to exit", lambda: not Path(f"/proc/{self.pid}").exists())
        self.pid = self.process = None

    def restart(self, cores: Sequence[int] = ()) -> None:
        prefix = ["taskset", "-c", ",".join(map(str, cores))] if cores else []
        with self.data_directory.with_suffix(".log").open("a") as log:
            command = [*prefix, *self.command]
            self.process = subprocess.Popen(command, stdout=log, stderr=log)
        self.pid = self.process.pid


class Cluster:
    """A loaded cluster that accepts injected faults. Use it in a `with` statement."""

    def __init__(
        self,
        arguments: argparse.Namespace,
        serve_flags: Sequence[object] = (),
        bench_flags: Sequence[object] = (),
    ) -> None:
        self.bench_flags = bench_flags
        self.arguments = arguments
        self.serve_flags = serve_flags
        self.nodes: list[Node] = []
        self.cleanup = contextlib.ExitStack()

    def __enter__(self) -> Self:
        signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
        with contextlib.ExitStack() as stack:
            stack.push(self.cleanup)
            self._start()
            self.load_rows()
            stack.pop_all()
        return self

    def __exit__(self, *_: object) -> None:
        self.cleanup.close()

    def load_rows(self) -> None:
        self.start_bench(self.nodes, "--load-only").finish("load")

    def _start(self) -> None:
        arguments = self.arguments
        directory = self.cleanup.enter_context(tempfile.TemporaryDirectory(dir=arguments.directory))
        command = ["cluster", "up", "--replicas", arguments.replicas, "--data-dir", directory]
        command += ["--base-port", arguments.base_port, "--enable-fault-injection"]
        launcher = self.start_process([*command, *self.serve_flags], stdout=subprocess.DEVNULL)
        path = Path(directory, "cluster.json")
        wait_until("the cluster", lambda: path.exists() or launcher.poll() is not None)
        self.nodes = [Node(node) for node in json.loads(path.read_text())["nodes"]]
        self.cleanup.callback(lambda: self.kill_nodes([node for node in self.nodes if node.pid]))

    def start_process(
        self, command: Sequence[object], stdout: int, stderr: int | None = None
    ) -> subprocess.Popen[str]:
        """Run a tidegate subcommand, which is stopped with the cluster at the latest."""
        process = subprocess.Popen(
            [self.arguments.binary, *map(str, command)], text=True, stdout=stdout, stderr=stderr
        )
        self.cleanup.callback(process.wait)
        self.cleanup.callback(process.terminate)
        return process

    def start_bench(
        self,
        nodes: Sequence[Node],
        *flags: object,
        rates: tuple[float, float] | None = None,
        duration: int | None = None,
    ) -> "Bench":
        """Start `tidegate bench`, by default at the rates on the command line."""
        arguments = self.arguments
        search_rate, write_rate = rates or get_rates(arguments)
        command: list[object] = [
            "bench",
            "--json",
            "--reuse",
            "--url",
            ",".join(node.url for node in nodes),
        ]
        command += ["--rows", arguments.rows, "--duration", duration or arguments.duration]
        command += self.bench_flags
        command += ["--search-rate", search_rate, "--write-rate", write_rate, *flags]
        process = self.start_process(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
        return Bench(process, arguments.reports)

    def find_leader(self) -> Node:
        def find_claimant() -> Node | None:
            claimants = (
                node for node in self.nodes if node.get_status().get("leader_id") == node.id
            )
            return next(claimants, None)

        return wait_until("a leader", find_claimant)

    def list_followers(self) -> list[Node]:
        leader = self.find_leader()
        return [node for node in self.nodes if node is not leader]

    def kill_nodes(self, nodes: Sequence[Node]) -> None:
        for node in nodes:
            node.kill()
        for node in nodes:
            node.wait_for_exit()

    def wait_until_healthy(self) -> None:
        def is_healthy(node: Node) -> bool:
            status = node.get_status()
            is_index_node = "--index-node" in node.command
            return bool(status.get("is_ready") and (is_index_node or status.get("is_voter")))

        wait_until("every node to be a ready voter", lambda: all(map(is_healthy, self.nodes)))


class Bench:
    """A running `tidegate bench`."""

    def __init__(self, process: subprocess.Popen[str], reports_directory: Path | None) -> None:
        self.process = process
        self.reports_directory = reports_directory

    def wait_for_line(self, expected: str) -> None:
        lines: list[str] = []
        for line in self.process.stderr or ():
            if expected in line:
                return
            lines.append(line)
        raise RuntimeError(f"bench ended before {expected!r}:\n{''.join(lines)}")

    def wait_for_measurement(self) -> None:
        self.wait_for_line("measurement started")

    def sample_until_finished(self, take_sample: Callable[[], float]) -> list[float]:
        """Return the results of `take_sample()`, called four times a second while measuring."""
        waiter = threading.Thread(target=self.wait_for_line, args=["measurement finished"])
        waiter.start()
        samples = []
        while waiter.is_alive():
            samples.append(take_sample())
            waiter.join(0.25)
        return samples

    def finish(self, name: str) -> Json:
        """Wait for the report and return it."""
        output, errors = self.process.communicate()
        if not output.strip():
            raise RuntimeError(f"bench printed no report:\n{errors}")
        text = output.splitlines()[-1]
        if self.reports_directory:
            self.reports_directory.mkdir(parents=True, exist_ok=True)
            (self.reports_directory / f"{name.replace(' ', '-')}.json").write_text(text)
        print(f"finished: {name}", file=sys.stderr)
        return dict(json.loads(text))


def summarize_report(report: Json) -> Json:
    """Return the columns that every summary has. Latencies and failures are of the worst window."""
    windows = report["windows"]
    return {
        "search_p99_ms": max(window["search_p99_ms"] for window in windows),
        "write_p99_ms": max(window["write_p99_ms"] for window in windows),
        "failed_%": 100 * max(window["failure_fraction"] for window in windows),
        "violations": report["promise_violations"],
    }


def print_table(rows: Sequence[Json]) -> None:
    """Print dictionaries that have the same keys as aligned columns."""
    lines = [list(rows[0])]
    for row in rows:
        lines.append(
            [f"{cell:.2f}" if isinstance(cell, float) else str(cell) for cell in row.values()]
        )
    widths = [max(map(len, column)) for column in zip(*lines, strict=True)]
    for line in lines:
        print(
            " ".join(cell.ljust(width) for cell, width in zip(line, widths, strict=True)).rstrip()
        )
