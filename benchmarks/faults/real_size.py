"""Measures one large replica in phases, each of which prints one line of JSON.

A phase is `restart`, `purge`, or a workload as SEARCH_RATE,WRITE_RATE[,SECONDS[,OPTION...]].
The first workload loads the rows. Flags after `--` go to `tidegate bench`. The options are:

  periodic-purge   makes the periodic purges of the log and of the rows due during the workload
  requested-purge  runs `tidegate purge` during it
  skip-reads       omits the disk reads of generated records
"""

import argparse
import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections import Counter, defaultdict
from collections.abc import Sequence
from concurrent.futures import Future, ThreadPoolExecutor, wait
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
WORKLOAD_OPTIONS = {"periodic-purge", "requested-purge", "skip-reads"}
TEXT_WORKLOAD = "--data text-like --dimension 768 --vector-type float16 --text-bytes 1000"
DEFAULT_PHASES = ["12500,30000", "restart", "purge"]
GENERATED_PHASES = ["1000,30000,60", "18750,30000,600,skip-reads,periodic-purge"]
# With these pairs of a sample and a row, the check of ten minutes takes about 2 CPU hours.
RECALL_PAIRS_PER_WINDOW = 25_000_000_000
SCRATCH_BYTES = 4 << 30
PROGRESS_INTERVAL_SECONDS = 30
# The longest interval between periodic purges at the default retention.
PURGE_INTERVAL_SECONDS = 1140


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("--binary", default="target/release/tidegate", help="the tidegate binary")
    add("--rows", type=int, required=True, help="rows to load")
    add("--phases", nargs="+", help=f"default: {DEFAULT_PHASES}, or {GENERATED_PHASES}")
    add("--generated", action="store_true", help="run the text workload with generated records")
    add("--seed", type=int, default=1, help="seed of the rows")
    add("--save-indexes", action="store_true", help="save the indexes of generated records")
    add("--server-cores", type=int, nargs="+", default=[], help="numbers of the server's cores")
    add("--cgroup", type=Path, help="directory of a cgroup that limits the server's memory")
    add("--port", type=int, default=7600, help="port of the server")
    add("--directory", help="keeps the data, the server's log and the reports for a later run")
    add("bench_flags", nargs="*", help="such as --dimension 768")
    arguments = parser.parse_args()
    arguments.phases = arguments.phases or (
        GENERATED_PHASES if arguments.generated else DEFAULT_PHASES
    )
    for phase in arguments.phases:
        if not WORKLOAD_OPTIONS.issuperset(phase.split(",")[3:]):
            parser.error(f"phase {phase} has an option that is not in {sorted(WORKLOAD_OPTIONS)}")
    if arguments.generated:
        arguments.bench_flags += TEXT_WORKLOAD.split()
        if "--recall-samples" not in arguments.bench_flags:
            sample_count = min(1150, RECALL_PAIRS_PER_WINDOW // arguments.rows)
            arguments.bench_flags += ["--recall-samples", sample_count]
    return arguments


def read_process_field(pid: int | None, file_name: str, field: str) -> int:
    lines = Path(f"/proc/{pid}/{file_name}").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith(f"{field}:"))


def read_anonymous_bytes(node: Node) -> int:
    return read_process_field(node.pid, "status", "RssAnon") * 1024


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
        **{
            name: read_process_field(node.pid, "io", name) for name in ["read_bytes", "write_bytes"]
        },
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


def write_scratch_file(path: Path) -> None:
    """Fill the file, because the read of a hole does not reach the disk."""
    block = os.urandom(1 << 20)
    with path.open("wb", buffering=0) as file:
        for _ in range(SCRATCH_BYTES // len(block)):
            file.write(block)
            os.fdatasync(file)
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def is_on_time(window: Json) -> bool:
    """Return whether `window` meets every target but that of recall, which needs 1,000 samples."""
    latency_ms = max(window["search_p99_ms"], window["write_p99_ms"])
    return bool(latency_ms <= 50 and window["failure_fraction"] <= 0.001)


def finish_bench(bench: Bench, name: str) -> tuple[Json, Json]:
    """Return the report, and what the bench has needed for it."""
    started_at, peak_bytes = time.monotonic(), 0
    with ThreadPoolExecutor() as executor:
        report = executor.submit(bench.finish, name)
        while not wait([report], 0.1).done:
            with contextlib.suppress(OSError, StopIteration):
                peak_bytes = read_process_field(bench.process.pid, "status", "VmHWM") * 1024
    seconds = time.monotonic() - started_at
    return report.result(), {"bench_check_seconds": seconds, "bench_peak_mb": peak_bytes / 1e6}


class Replica:
    """One server, and the phases that run against it."""

    def __init__(self, arguments: argparse.Namespace, cleanup: contextlib.ExitStack) -> None:
        self.arguments, self.cleanup = arguments, cleanup
        parent = arguments.directory or cleanup.enter_context(tempfile.TemporaryDirectory())
        self.reports_directory = Path(parent, "reports")
        self.reports_directory.mkdir(parents=True, exist_ok=True)
        self.directory, self.state_path = Path(parent), Path(parent, "bench-state")
        if arguments.generated:
            os.environ["TIDEGATE_GENERATED_RECORDS"] = str(parent)
            os.environ["TIDEGATE_GENERATED_SEED"] = str(arguments.seed)
            if not (self.directory / "scratch").exists():
                write_scratch_file(self.directory / "scratch")
        directory, address = f"{parent}/node", f"127.0.0.1:{arguments.port}"
        command = [arguments.binary, "serve", "--data-dir", directory, "--listen", address]
        if arguments.cgroup:
            script = 'echo $$ > "$0/cgroup.procs" && exec "$@"'
            command = ["sh", "-c", script, str(arguments.cgroup), *command]
        description = {"id": "r0", "zone": "a", "pid": None, "url": f"http://{address}"}
        self.node = Node({**description, "command": command, "data_dir": directory})
        cleanup.callback(self.stop)
        self.start()
        if (
            arguments.generated
            and "records are generated" not in Path(parent, "node.log").read_text()
        ):
            raise RuntimeError(f"{arguments.binary} lacks `--features generated-records`")

    def set_switches(self, names: Sequence[str]) -> None:
        """Set what a server with generated records omits."""
        is_set = {name: name in names for name in ["skip-reads", "skip-writes"]}
        is_set["skip-index-saves"] = not self.arguments.save_indexes
        for name, value in is_set.items():
            if value and self.arguments.generated:
                (self.directory / name).touch()
            else:
                (self.directory / name).unlink(missing_ok=True)

    def start(self) -> None:
        self.set_switches(["skip-reads"])
        self.node.restart(self.arguments.server_cores)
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
        command += map(str, ["--seed", arguments.seed, "--state", self.state_path])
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

    def print_progress(self, use: dict[str, float]) -> None:
        row_count = self.node.get_metric("tidegate_collection_rows")
        print(
            f"{use['seconds']:.0f} s: {row_count:.0f} rows, {use['cpu_seconds']:.0f} CPU s, "
            f"{read_anonymous_bytes(self.node) / 1e9:.2f} GB of memory, "
            f"{shutil.disk_usage(self.directory).free / 1e9:.1f} GB of free disk",
            file=sys.stderr,
        )

    def run_periodic_purges(self, bench: Bench) -> list[float]:
        """Return the durations of the next two, of which one includes the rows."""
        marker, durations = self.node.data_directory / "last-purge", list[float]()
        while len(durations) < 2 and bench.process.poll() is None:
            old_time = int(time.time()) - PURGE_INTERVAL_SECONDS
            os.utime(marker, (old_time, old_time))
            while marker.stat().st_mtime == old_time and bench.process.poll() is None:
                time.sleep(0.1)
            # A finished purge sets the time to that of its start.
            time.sleep(0.1)
            if (started_at := marker.stat().st_mtime) > old_time:
                durations.append(round(time.time() - started_at, 1))
        return durations

    def load_rows(self, bench: Bench) -> Json:
        url = f"{self.node.url}/v1/collections/probe"
        body = {"dimension": 1, "metric": "l2"}
        wait_until("the probe collection", lambda: send_request(url, "PUT", body)[0] in (200, 201))
        start, peak_bytes, alarm, probe_seconds = read_counters(self.node), 0, None, 0.0
        progress_time = start["seconds"]
        with ThreadPoolExecutor() as executor:
            loading = executor.submit(bench.wait_for_line, "waiting for the start time")
            while not wait([loading], 0.25).done:
                peak_bytes = max(peak_bytes, read_anonymous_bytes(self.node))
                alarm = alarm or self.node.get_status().get("space_alarm")
                probe_seconds = max(probe_seconds, self.time_probe_write())
                if time.monotonic() > progress_time + PROGRESS_INTERVAL_SECONDS:
                    progress_time = time.monotonic()
                    self.print_progress(measure_since(self.node, start))
            loading.result()
        use, bench_seconds = (
            measure_since(self.node, start),
            read_cpu_seconds(Path(f"/proc/{bench.process.pid}")),
        )
        return {
            **summarize_use(use),
            "cpu_us_per_row": use["cpu_seconds"] * 1e6 / self.arguments.rows,
            "bench_cpu_us_per_row": bench_seconds * 1e6 / self.arguments.rows,
            "probe_write_max_ms": 1000 * probe_seconds,
            "peak_memory_bytes_per_row": peak_bytes / self.arguments.rows,
            "space_alarm": alarm,
        }

    def run_workload(self, name: str, bench: Bench) -> Json:
        options = name.split(",")[3:]
        self.set_switches(options)
        print(time.time() + 1, file=bench.process.stdin, flush=True)
        bench.wait_for_measurement()
        start = read_counters(self.node)
        with ThreadPoolExecutor() as executor:
            purge: Future[object] | None = None
            if "periodic-purge" in options:
                purge = executor.submit(self.run_periodic_purges, bench)
            elif "requested-purge" in options:
                purge = executor.submit(self.purge_deleted_rows)
            bench.wait_for_line("measurement finished")
            use, alarm = measure_since(self.node, start), self.node.get_status().get("space_alarm")
            self.set_switches(["skip-reads"])
            report, bench_use = finish_bench(bench, name)
        search_count = max(report["searches_per_second"] * use["seconds"], 1)
        read_count, own_read_count = (use[name] for name in DISK_METRICS)
        return {
            **{name: report[name] for name in REPORT_FIELDS},
            "passed_windows": sum(window["passed"] for window in report["windows"]),
            "on_time_windows": sum(map(is_on_time, report["windows"])),
            "lowest_recall": min(window["recall_at_10"] or 0 for window in report["windows"]),
            "load_rows_per_second": report.get("load_rows_per_second"),
            "load_write_max_ms": report.get("load_write_max_ms"),
            **summarize_report(report),
            "causes": dict(Counter(report["causes"]).most_common(4)),
            **summarize_use(use),
            "disk_reads_per_search": (read_count - own_read_count) / search_count,
            "own_row_reads_per_search": own_read_count / search_count,
            "space_alarm": alarm,
            "purge": purge and purge.result(),
            "bench_cores": report["load_generator_cores"],
            **bench_use,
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
        self.set_switches([])
        if name == "restart":
            self.print_phase(name, self.restart_with_cold_files())
        elif name == "purge":
            self.print_phase(name, self.purge_deleted_rows())
        else:
            self.set_switches(["skip-reads", "skip-writes"])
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
