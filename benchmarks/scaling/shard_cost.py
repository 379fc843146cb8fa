"""Compares the CPU time of a search on shards with that of an unsharded one, on one machine.

Two clusters of one replica hold the same rows, and are measured alternately. Every node that
searches has one thread and gets the same rate. The CPU time without searches is subtracted.
"""

import argparse
import contextlib
import json
import os
import re
import subprocess
import tempfile
from collections.abc import Iterable, Iterator
from pathlib import Path

from inventory import OPENER, wait_until


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--binary", default="tidegate")
    add("--base-port", type=int, default=7420)
    add("--shards", type=int, nargs="+", default=[2], help="shard counts, in ascending order")
    add("--search-rate", type=int, default=1500, help="searches per second of each node")
    add("--write-rate", type=int, default=0)
    add("--duration", type=int, default=15)
    add("--repeats", type=int, default=3)
    add("--bench-flags", default="", help="flags of `tidegate bench` that select the rows")
    return parser.parse_args()


class Cluster:
    """A log node at `port`, and index nodes at the following ports."""

    def __init__(self, arguments: argparse.Namespace, directory: Path, port: int) -> None:
        self.arguments, self.directory, self.port = arguments, directory, port
        self.url = f"http://127.0.0.1:{port}"
        self.processes: list[subprocess.Popen[bytes]] = []

    def start_node(self, *flags: str) -> None:
        port = self.port + len(self.processes)
        command = [self.arguments.binary, "serve", f"--data-dir={self.directory / str(port)}"]
        command += [f"--listen=127.0.0.1:{port}", f"--advertise-url=http://127.0.0.1:{port}"]
        command += ["--replica=0", "--zone=a", f"--seeds={self.url}", *flags]
        self.processes.append(subprocess.Popen(command, stderr=subprocess.DEVNULL))

    def run_command(self, *words: str) -> str:
        """Return the output of a `tidegate` command, or "" if it fails."""
        command = [self.arguments.binary, *words, f"--url={self.url}"]
        result = subprocess.run(command, check=False, capture_output=True, text=True)
        return result.stdout if result.returncode == 0 else ""

    def set_shards(self, shard_count: int) -> None:
        while len(self.processes) <= shard_count:
            self.start_node(f"--index-node={len(self.processes)}", "--threads=1")
        words = ("shards", "set", f"--shards={shard_count}", "--wait")
        wait_until(lambda: self.run_command(*words), 1200)

    def read_counters(self) -> tuple[float, float]:
        """Return the CPU seconds of all nodes, and their requests to further shards."""
        seconds = request_count = 0.0
        for index, process in enumerate(self.processes):
            fields = Path(f"/proc/{process.pid}/stat").read_text().split()
            seconds += (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")
            with OPENER.open(f"http://127.0.0.1:{self.port + index}/metrics") as response:
                pattern = rb'(?m)^tidegate_\w+\{[^}]*"shard_request"[^}]*\} (\S+)'
                request_count += sum(map(float, re.findall(pattern, response.read())))
        return seconds, request_count

    def run_bench(self, search_rate: int) -> tuple[float, float, float | None]:
        """Return the cores, the requests to further shards per second, and the recall."""
        arguments = self.arguments
        command = [arguments.binary, "bench", "--json", "--reuse", f"--url={self.url}"]
        command += [f"--search-rate={search_rate}", f"--write-rate={arguments.write_rate}"]
        command += [f"--duration={arguments.duration}", *arguments.bench_flags.split()]
        pipe = subprocess.PIPE
        with subprocess.Popen(command, stdout=pipe, stderr=pipe, text=True) as process:
            lines: Iterable[str] = process.stderr or []
            start, end = [self.read_counters() for line in lines if line.startswith("measurement")]
            report = json.loads(process.communicate()[0])
        cores, requests = ((b - a) / arguments.duration for a, b in zip(start, end, strict=True))
        return cores, requests, report["recall_at_10"]

    def print_search_cost(self) -> None:
        shard_count = len(self.processes) - 1
        rate = self.arguments.search_rate * max(1, shard_count)
        cores, request_rate, recall = self.run_bench(rate)
        base_cores = self.run_bench(0)[0]
        print(
            f"shards={shard_count} us_per_search={1e6 * (cores - base_cores) / rate:.0f} "
            f"further_shards={request_rate / rate:.2f} recall={recall or 0:.3f} "
            f"cores_without_searches={base_cores:.2f}",
            flush=True,
        )


@contextlib.contextmanager
def start_cluster(arguments: argparse.Namespace, port: int, *flags: str) -> Iterator[Cluster]:
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(arguments, Path(directory), port)
        try:
            cluster.start_node(*flags)
            wait_until(lambda: cluster.run_command("cluster", "init"), 60)
            if not cluster.run_command(
                "bench", "--load-only", "--json", *arguments.bench_flags.split()
            ):
                raise RuntimeError(f"cannot load the rows into {cluster.url}")
            yield cluster
        finally:
            for process in cluster.processes:
                process.kill()
                process.wait()


def main() -> None:
    arguments = parse_arguments()
    with (
        start_cluster(arguments, arguments.base_port, "--threads=1") as unsharded,
        start_cluster(arguments, arguments.base_port + 1) as sharded,
    ):
        for shard_count in arguments.shards:
            sharded.set_shards(shard_count)
            for _ in range(arguments.repeats):
                unsharded.print_search_cost()
                sharded.print_search_cost()


if __name__ == "__main__":
    main()
