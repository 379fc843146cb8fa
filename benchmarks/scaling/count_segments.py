"""Counts the TCP segments that each role of a sharded cluster on this machine sends to each other.

It starts the cluster, loads it with `tidegate bench`, and reads the sockets' counters with `ss`.
"""

import argparse
import json
import re
import subprocess
import tempfile
import time
from collections import Counter, defaultdict
from pathlib import Path

from inventory import wait_until

COUNTER_NAMES = ("segs_out", "data_segs_out", "bytes_sent")
BENCH_FIELDS = ("searches_per_second", "search_p50_ms", "search_p99_ms", "write_p99_ms")
MEASUREMENT_SECONDS = 8

Sockets = dict[tuple[str, str], tuple[int, Counter[str]]]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--binary", default="tidegate")
    add("--base-port", type=int, default=7420)
    add("--shards", type=int, default=8)
    add("--copies", type=int, default=10)
    add("--rows", type=int, default=200_000)
    add("--search-rate", type=int, default=12_500)
    add("--write-rate", type=int, default=10_000)
    return parser.parse_args()


def read_sockets() -> Sockets:
    """Return the process id and the counters of each socket, by its local and remote address."""
    output = subprocess.check_output(["ss", "-tinpOH", "state", "established"], text=True)
    sockets: Sockets = {}
    for line in output.splitlines():
        values = dict(re.findall(r"(\w+)[:=](\d+)", line))
        counters = Counter({name: int(values.get(name, 0)) for name in COUNTER_NAMES})
        _, _, local, remote, *_ = line.split()
        sockets[local, remote] = (int(values.get("pid", 0)), counters)
    return sockets


def read_cpu_seconds(pid: int) -> float:
    tasks = Path(f"/proc/{pid}/task").glob("*/schedstat")
    return sum(int(path.read_text().split()[0]) for path in tasks) / 1e9


def print_rates(roles: dict[int, str]) -> None:
    """Print what a node of each role sends and computes per second. `roles` is by process id."""
    started_at, first = time.monotonic(), read_sockets()
    cpu_seconds = {pid: read_cpu_seconds(pid) for pid in roles}
    time.sleep(MEASUREMENT_SECONDS)
    seconds, last = time.monotonic() - started_at, read_sockets()
    totals: defaultdict[tuple[str, str], Counter[str]] = defaultdict(Counter)
    for (local, remote), (pid, counters) in last.items():
        if pid in roles and (remote, local) in last:
            receiver = roles.get(last[remote, local][0], "client")
            _, first_counters = first.get((local, remote), (pid, Counter()))
            totals[roles[pid], receiver] += counters - first_counters
    for role, node_count in Counter(roles.values()).items():
        divisor = seconds * node_count
        pids = [pid for pid in roles if roles[pid] == role]
        cores = sum(read_cpu_seconds(pid) - cpu_seconds[pid] for pid in pids) / divisor
        print(f"{role} node: {cores:.3f} cores")
        for receiver in ("log", "index", "client"):
            segments, data, size = (
                totals[role, receiver][name] / divisor for name in COUNTER_NAMES
            )
            print(
                f"  to {receiver}: {segments:.0f} segments, {data:.0f} with data, {size:.0f} bytes"
            )


def measure_cluster(arguments: argparse.Namespace, cluster_file: Path) -> None:
    wait_until(cluster_file.exists, 120)
    nodes = json.loads(cluster_file.read_text())["nodes"]
    url = f"--url={nodes[0]['url']}"
    bench = [arguments.binary, "bench", url, f"--rows={arguments.rows}"]
    subprocess.run([*bench, "--load-only"], check=True, capture_output=True)
    settings = [arguments.binary, "shards", "set", url, "--placement=neighborhood", "--wait"]
    subprocess.run(settings, check=True, capture_output=True)
    bench += [f"--search-rate={arguments.search_rate}", f"--write-rate={arguments.write_rate}"]
    bench += [f"--sessions={arguments.search_rate // 4}", "--threads=8", "--reuse", "--json"]
    bench += ["--warmup=5", f"--duration={MEASUREMENT_SECONDS + 2}"]
    with subprocess.Popen(
        bench, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
    ) as run:
        assert run.stdout
        next(line for line in run.stdout if "measurement started" in line)
        print_rates({node["pid"]: "log" if node["id"] == "r0" else "index" for node in nodes})
        report = json.loads([line for line in run.stdout if line.startswith("{")][-1])
    print({name: report[name] for name in (*BENCH_FIELDS, "failed_requests", "promise_violations")})


def main() -> None:
    arguments = parse_arguments()
    with tempfile.TemporaryDirectory() as directory:
        command = [
            *(arguments.binary, "cluster", "up", "--replicas=1", f"--data-dir={directory}"),
            *(f"--shards={arguments.shards}", f"--copies={arguments.copies}", "--threads=2"),
            f"--base-port={arguments.base_port}",
        ]
        with subprocess.Popen(
            command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
        ) as cluster:
            try:
                measure_cluster(arguments, Path(directory, "cluster.json"))
            finally:
                cluster.terminate()


if __name__ == "__main__":
    main()
