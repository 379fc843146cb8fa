"""Measures one large replica in phases, each of which prints one line of JSON.

A phase is `restart`, `purge`, or a workload as SEARCH_RATE,WRITE_RATE[,SECONDS]. The first workload
loads the rows, and each later one reads them back. Flags after `--` go to `tidegate bench`.
"""

import argparse
import contextlib
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

from harness import (
    Bench,
    Json,
    Node,
    create_request_id,
    read_cpu_seconds,
    send_request,
    summarize_report,
    wait_until,
)

DISK_METRICS = ["tidegate_disk_reads_total", "tidegate_disk_own_row_reads_total"]
REPORT_FIELDS = ["passed", "searches_per_second", "writes_per_second", "recall_at_10"]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--binary", default="target/release/tidegate", help="the tidegate binary")
    add("--rows", type=int, required=True, help="rows to load")
    add("--phases", nargs="+", default=["12500,30000", "restart", "purge"])
    add("--cgroup", type=Path, help="directory of a cgroup that limits the server's memory")
    add("--port", type=int, default=7600, help="port of the server")
    add("--directory", help="keeps the data, the server's log and the reports for a later run")
    add("bench_flags", nargs="*", help="such as --dimension 768")
    return parser.parse_args()


def read_process_field(node: Node, file_name: str, field: str) -> int:
    lines = Path(f"/proc/{node.pid}/{file_name}").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith(f"{field}:"))


def read_anonymous_bytes(node: Node) -> int:
    return read_process_field(node, "status", "RssAnon") * 1024


def read_thread_seconds(node: Node) -> dict[str, float]:
    """Return the CPU time of the running threads, by their names without numbers."""
    seconds: dict[str, float] = defaultdict(float)
    for directory in Path(f"/proc/{node.pid}/task").iterdir():
        with contextlib.suppress(OSError):
            name = (directory / "comm").read_text().rstrip("-0123456789\n")
            seconds[f"thread {name}"] += read_cpu_seconds(directory)
    return seconds


def read_counters(node: Node) -> dict[str, float]:
    return {
        "seconds": time.monotonic(),
        "cpu_seconds": read_cpu_seconds(Path(f"/proc/{node.pid}")),
        **read_thread_seconds(node),
        **{name: read_process_field(node, "io", name) for name in ["read_bytes", "write_bytes"]},
        **{name: node.get_metric(name) for name in DISK_METRICS},
    }


def measure_since(node: Node, start: dict[str, float]) -> dict[str, float]:
    return {name: value - start.get(name, 0) for name, value in read_counters(node).items()}


def summarize_use(use: dict[str, float]) -> Json:
    seconds = use["seconds"]
    thread_cores = {
        name.removeprefix("thread "): round(value / seconds, 2)
        for name, value in sorted(use.items(), key=lambda item: -item[1])
        if name.startswith("thread ") and value > 0.03 * seconds
    }
    return {
        "seconds": seconds,
        "cores": use["cpu_seconds"] / seconds,
        "thread_cores": thread_cores,
        "read_mb_per_second": use["read_bytes"] / seconds / 1e6,
        "written_mb_per_second": use["write_bytes"] / seconds / 1e6,
    }


def list_files(node: Node) -> list[Path]:
    return [path for path in node.data_directory.rglob("*") if path.is_file()]


class Replica:
    """One server, and the phases that run against it."""

    def __init__(self, arguments: argparse.Namespace, cleanup: contextlib.ExitStack) -> None:
        self.arguments, self.cleanup = arguments, cleanup
        parent = arguments.directory or cleanup.enter_context(tempfile.TemporaryDirectory())
        self.reports_directory = Path(parent, "reports")
        self.reports_directory.mkdir(parents=True, exist_ok=True)
        directory, address = f"{parent}/node", f"127.0.0.1:{arguments.port}"
        command = [arguments.binary, "serve", "--data-dir", directory, "--listen", address]
        if arguments.cgroup:
            script = 'echo $$ > "$0/cgroup.procs" && exec "$@"'
            command = ["sh", "-c", script, str(arguments.cgroup), *command]
        description = {"id": "r0", "zone": "a", "pid": None, "url": f"http://{address}"}
        self.node = Node({**description, "command": command, "data_dir": directory})
        cleanup.callback(self.stop)
        self.start()

    def start(self) -> None:
        self.node.restart()
        # Without saved indexes, a start can outlast any fixed timeout.
        while not self.node.get_status().get("is_ready"):
            if self.node.process is None or self.node.process.poll() is not None:
                raise RuntimeError("the server exited before it was ready")
            time.sleep(0.1)

    def stop(self) -> None:
        self.node.kill()
        self.node.wait_for_exit()

    def start_bench(self, *flags: object) -> Bench:
        arguments = self.arguments
        command = [arguments.binary, "bench", "--json", "--reuse", "--url", self.node.url]
        command += map(str, ["--rows", arguments.rows, *arguments.bench_flags, *flags])
        pipe = subprocess.PIPE
        process = subprocess.Popen(command, text=True, stdin=pipe, stdout=pipe, stderr=pipe)
        self.cleanup.callback(process.kill)
        return Bench(process, self.reports_directory)

    def print_phase(self, name: str, figures: Json) -> None:
        file_bytes = 0
        for path in list_files(self.node):
            with contextlib.suppress(FileNotFoundError):
                file_bytes += path.stat().st_blocks * 512
        figures["memory_bytes_per_row"] = read_anonymous_bytes(self.node) / self.arguments.rows
        figures["file_bytes_per_row"] = file_bytes / self.arguments.rows
        for key, value in figures.items():
            figures[key] = round(value, 3) if isinstance(value, float) else value
        print(json.dumps({"phase": name, **figures}), flush=True)

    def prepare_workload(self, name: str) -> Bench:
        """Start a bench that loads the rows or reads them back, and then waits for its start time."""
        search_rate, write_rate, seconds = [*name.split(","), "60"][:3]
        rates = ["--search-rate", search_rate, "--write-rate", write_rate]
        return self.start_bench(*rates, "--duration", seconds, "--start-from-stdin")

    def time_probe_write(self) -> float:
        """Return the seconds until another collection has taken one row, retries included."""
        url, started_at = f"{self.node.url}/v1/collections/probe/write", time.monotonic()
        body = {"upserts": [{"id": "probe", "vector": [1]}]}

        def send_write() -> bool:
            # The retries can outlast one id.
            return send_request(url, "POST", {**body, "request_id": create_request_id()})[0] == 200

        wait_until("a probe write", send_write)
        return time.monotonic() - started_at

    def load_rows(self, bench: Bench) -> Json:
        url = f"{self.node.url}/v1/collections/probe"
        body = {"dimension": 1, "metric": "l2"}
        wait_until("the probe collection", lambda: send_request(url, "PUT", body)[0] in (200, 201))
        start, peak_bytes, alarm, probe_seconds = read_counters(self.node), 0, None, 0.0
        with ThreadPoolExecutor() as executor:
            loading = executor.submit(bench.wait_for_line, "waiting for the start time")
            while not wait([loading], 0.25).done:
                peak_bytes = max(peak_bytes, read_anonymous_bytes(self.node))
                alarm = alarm or self.node.get_status().get("space_alarm")
                probe_seconds = max(probe_seconds, self.time_probe_write())
            loading.result()
        return {
            **summarize_use(measure_since(self.node, start)),
            "probe_write_max_ms": 1000 * probe_seconds,
            "peak_memory_bytes_per_row": peak_bytes / self.arguments.rows,
            "space_alarm": alarm,
        }

    def run_workload(self, name: str, bench: Bench) -> Json:
        print(time.time() + 1, file=bench.process.stdin, flush=True)
        bench.wait_for_measurement()
        start = read_counters(self.node)
        bench.wait_for_line("measurement finished")
        use, alarm = measure_since(self.node, start), self.node.get_status().get("space_alarm")
        report = bench.finish(name)
        search_count = max(report["searches_per_second"] * use["seconds"], 1)
        read_count, own_read_count = (use[name] for name in DISK_METRICS)
        return {
            **{name: report[name] for name in REPORT_FIELDS},
            "load_write_max_ms": report.get("load_write_max_ms"),
            **summarize_report(report),
            "causes": dict(Counter(report["causes"]).most_common(4)),
            **summarize_use(use),
            "disk_reads_per_search": (read_count - own_read_count) / search_count,
            "own_row_reads_per_search": own_read_count / search_count,
            "space_alarm": alarm,
        }

    def restart_with_cold_files(self) -> Json:
        self.stop()
        for path in list_files(self.node):
            with path.open("rb") as file:
                os.fsync(file)
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        started_at = time.monotonic()
        self.start()
        counters = read_counters(self.node)
        return {
            "ready_seconds": counters["seconds"] - started_at,
            "cpu_seconds": counters["cpu_seconds"],
            "read_bytes_per_row": counters["read_bytes"] / self.arguments.rows,
        }

    def purge_deleted_rows(self) -> Json:
        start = read_counters(self.node)
        command = [self.arguments.binary, "purge", "--url", self.node.url]
        result = subprocess.run(command, stdout=sys.stderr, check=False)
        return {"passed": result.returncode == 0, **summarize_use(measure_since(self.node, start))}

    def run_phase(self, name: str) -> None:
        if name == "restart":
            self.print_phase(name, self.restart_with_cold_files())
        elif name == "purge":
            self.print_phase(name, self.purge_deleted_rows())
        else:
            bench = self.prepare_workload(name)
            self.print_phase("load or read back", self.load_rows(bench))
            self.print_phase(name, self.run_workload(name, bench))


def main() -> None:
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
    with contextlib.ExitStack() as cleanup:
        replica = Replica(arguments, cleanup)
        for name in arguments.phases:
            replica.run_phase(name)


if __name__ == "__main__":
    main()
