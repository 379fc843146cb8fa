"""Samples a machine's CPU, memory and traffic, and serves the samples and records read-only.

Usage: monitor.py DIRECTORY PORT. It serves DIRECTORY/public. The server process is the one named
in DIRECTORY/server.pid.
"""

import collections
import contextlib
import functools
import http.server
import json
import os
import re
import sys
import threading
import time
from pathlib import Path

SAMPLES_FILE_NAME = "samples.jsonl"
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")

Sample = dict[str, float]
# A counter's name and cumulative value, by its kind and the id of its process or thread.
Counters = dict[tuple[str, str], tuple[str, float]]


def read_cpu_seconds() -> Sample:
    """Return the machine's cumulative CPU time in each state."""
    ticks = map(int, Path("/proc/stat").read_text().split()[1:9])
    user, nice, system, idle, iowait, irq, softirq, steal = (t / TICKS_PER_SECOND for t in ticks)
    busy = user + nice + system + irq + softirq
    return {"busy": busy, "stolen": steal, "iowait": iowait, "idle": idle}


def read_machine_counters() -> Counters:
    values = {"seconds": time.monotonic(), **read_cpu_seconds()}
    tcp = [line.split() for line in Path("/proc/net/snmp").read_text().splitlines()]
    names, counts = [fields for fields in tcp if fields[0] == "Tcp:"]
    values["sent_segments"] = int(counts[names.index("OutSegs")])
    interfaces = Path("/proc/net/dev").read_text().splitlines()[2:]
    # A tunnel's traffic also appears on the interface that carries it.
    values["sent_mb"] = max(int(line.split(":")[1].split()[8]) for line in interfaces) / 1e6
    paging = dict(map(str.split, Path("/proc/vmstat").read_text().splitlines()))
    values["disk_read_mb"] = int(paging["pgpgin"]) * 1024 / 1e6
    values["disk_written_mb"] = int(paging["pgpgout"]) * 1024 / 1e6
    return {(name, ""): (name, value) for name, value in values.items()}


def read_server(directory: Path) -> tuple[Counters, Sample]:
    """Return the server's CPU and run queue seconds, and its memory. Both are empty without one."""
    counters: Counters = {}
    memory: Sample = {}
    with contextlib.suppress(OSError, ValueError):
        process = Path("/proc", str(int((directory / "server.pid").read_text())))
        # These times include the threads that have exited.
        ticks = (process / "stat").read_text().rpartition(")")[2].split()[11:13]
        user, system = (int(count) / TICKS_PER_SECOND for count in ticks)
        counters["server", process.name] = ("server", user + system)
        counters["system", process.name] = ("server_system", system)
        for task in (process / "task").iterdir():
            with contextlib.suppress(OSError):
                name = re.sub(r"-?\d*\n", "", (task / "comm").read_text())
                running_ns, waiting_ns, _ = map(int, (task / "schedstat").read_text().split())
                counters["running", task.name] = (f"running {name}", running_ns / 1e9)
                counters["waiting", task.name] = (f"waiting {name}", waiting_ns / 1e9)
        sizes = re.findall(r"(RssAnon|RssFile):\s*(\d+)", (process / "status").read_text())
        memory = {f"{name}_mib": int(size) / 1024 for name, size in sizes}
    return counters, memory


def write_samples(directory: Path) -> None:
    """Append the increase of each counter, every second. So a thread that exits or a server that
    restarts keeps its share of the earlier samples."""
    previous: Counters = {}
    # Replacing a file would force a disk write, which can stall a small virtual machine.
    with (directory / "public" / SAMPLES_FILE_NAME).open("a") as file:
        while True:
            counters, memory = read_server(directory)
            counters |= read_machine_counters()
            sample = collections.defaultdict(float, memory, time=time.time())
            for key, (name, value) in counters.items():
                sample[name] += value - previous.get(key, (name, 0))[1]
            if previous:
                rounded = {name: round(value, 4) for name, value in sample.items() if value}
                print(json.dumps(rounded), file=file, flush=True)
            previous = counters
            time.sleep(1 - time.time() % 1)


def compute_use(samples: list[Sample], start: float, end: float) -> Sample:
    """Return the rate of each counter between two Unix times, and the memory at the second."""
    samples = [
        sample for sample in samples if start <= sample["time"] - sample["seconds"] / 2 < end
    ]
    names = {name for sample in samples for name in sample} - {"time", "seconds"}
    seconds = sum(sample["seconds"] for sample in samples)
    return {
        name: samples[-1].get(name, 0)
        if name.endswith("_mib")
        else sum(sample.get(name, 0) for sample in samples) / seconds
        for name in names
    }


def main() -> None:
    directory, port = Path(sys.argv[1]), int(sys.argv[2])
    public_directory = str(directory / "public")
    handler = functools.partial(http.server.SimpleHTTPRequestHandler, directory=public_directory)
    http.server.ThreadingHTTPServer.request_queue_size = 128
    server = http.server.ThreadingHTTPServer(("", port), handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    write_samples(directory)


if __name__ == "__main__":
    main()
