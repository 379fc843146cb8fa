"""Samples a machine's CPU, memory and traffic, and serves the samples and records read-only.

Usage: monitor.py DIRECTORY PORT. The server process is the one named in DIRECTORY/server.pid.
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

SAMPLE_INTERVAL_SECONDS = 3
SAMPLES_FILE_NAME = "samples.jsonl"


def read_counters(directory: Path) -> dict[str, float]:
    """Return cumulative CPU seconds, packets and bytes, and the server's current memory."""
    ticks = [int(field) for field in Path("/proc/stat").read_text().split()[1:9]]
    counters: dict[str, float] = collections.defaultdict(float, time=time.time())
    counters["machine_cores"] = (sum(ticks) - ticks[3] - ticks[4]) / os.sysconf("SC_CLK_TCK")
    counters["stolen_cores"] = ticks[7] / os.sysconf("SC_CLK_TCK")
    tcp = [line.split() for line in Path("/proc/net/snmp").read_text().splitlines()]
    names, values = [fields for fields in tcp if fields[0] == "Tcp:"]
    counters["sent_segments"] = int(values[names.index("OutSegs")])
    interfaces = Path("/proc/net/dev").read_text().splitlines()[2:]
    # A tunnel's traffic also appears on the interface that carries it.
    counters["sent_mb"] = max(int(line.split(":")[1].split()[8]) for line in interfaces) / 1e6
    with contextlib.suppress(OSError, ValueError):
        process = Path("/proc", (directory / "server.pid").read_text())
        for task in (process / "task").iterdir():
            seconds = int((task / "schedstat").read_text().split()[0]) / 1e9
            counters["server_cores"] += seconds
            counters["thread " + re.sub(r"-?\d*\n", "", (task / "comm").read_text())] += seconds
        for name, size in re.findall(
            r"(RssAnon|RssFile):\s*(\d+)", (process / "status").read_text()
        ):
            counters[f"{name}_mib"] = int(size) / 1024
    return counters


def compute_use(samples: list[dict[str, float]], start: float, end: float) -> dict[str, float]:
    """Return the rate of each counter between two Unix times, and the memory at the second."""
    samples = [sample for sample in samples if start <= sample["time"] <= end]
    if len(samples) < 2:
        return {}
    first, last = samples[0], samples[-1]
    seconds = last["time"] - first["time"]
    return {
        name: value if name.endswith("_mib") else (value - first.get(name, 0)) / seconds
        for name, value in last.items()
        if name != "time"
    }


def main() -> None:
    directory, port = Path(sys.argv[1]), int(sys.argv[2])
    handler = functools.partial(http.server.SimpleHTTPRequestHandler, directory=str(directory))
    http.server.ThreadingHTTPServer.request_queue_size = 128
    server = http.server.ThreadingHTTPServer(("", port), handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    # Replacing a file would force a disk write, which can stall a small virtual machine.
    with (directory / SAMPLES_FILE_NAME).open("w") as file:
        while True:
            sample = {name: round(value, 3) for name, value in read_counters(directory).items()}
            print(json.dumps(sample), file=file, flush=True)
            time.sleep(SAMPLE_INTERVAL_SECONDS)


if __name__ == "__main__":
    main()
