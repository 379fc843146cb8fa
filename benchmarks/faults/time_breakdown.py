"""Measures where the replicas' time goes during a bulk load and under the main workload.

It needs `perf`, and permission to sample kernel stacks.
"""

import collections
import contextlib
import math
import re
import signal
import subprocess
import tempfile
import time
from collections.abc import Iterator, Sequence
from pathlib import Path

from harness import BENCH_COLLECTION, Cluster, Json, Node, create_parser, get_rates, print_table

SAMPLES_PER_SECOND = 49
POLL_INTERVAL_SECONDS = 0.25
NETWORK_FRAME = re.compile(r" (tcp_|sock_|inet_|net_rx)")
DISK_FRAME = re.compile(r" (ext4_|xfs_|btrfs_|blk_|filemap_|vfs_fsync)")


def read_cpu_samples(path: Path) -> Iterator[tuple[int, str]]:
    """Yield the process id and the category of each sample in the `perf` record at `path`."""
    command = ["perf", "script", "-i", str(path), "-F", "pid,ip,sym"]
    output = subprocess.run(command, check=True, capture_output=True, text=True).stdout
    for sample in filter(str.strip, output.split("\n\n")):
        is_network, is_disk = NETWORK_FRAME.search(sample), DISK_FRAME.search(sample)
        yield int(sample.split()[0]), "network" if is_network else "disk" if is_disk else "compute"


def read_machine_ticks() -> dict[str, int]:
    """Return the machine's cumulative CPU time in each state of /proc/stat."""
    states = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]
    return dict(zip(states, map(int, Path("/proc/stat").read_text().split()[1:9]), strict=True))


class Profile:
    """The CPU samples and thread states of all nodes, from its creation until `stop`."""

    def __init__(self, nodes: Sequence[Node], path: Path) -> None:
        self.nodes, self.path = nodes, path
        self.state_counts: collections.Counter[tuple[int | None, str]] = collections.Counter()
        self.poll_count = 0
        self.seconds = 0.0
        command = ["perf", "record", "-q", "-g", "--kernel-callchains", "-e", "cpu-clock"]
        command += ["-F", str(SAMPLES_PER_SECOND), "-o", str(path)]
        self.process = subprocess.Popen([*command, "-p", ",".join(str(n.pid) for n in nodes)])
        self.start_time, self.start_ticks = time.monotonic(), read_machine_ticks()

    def poll_thread_states(self) -> float:
        """Count the threads in each scheduler state, and return the elapsed seconds."""
        if not self.seconds:
            self.poll_count += 1
            for node in self.nodes:
                for task in Path(f"/proc/{node.pid}/task").iterdir():
                    with contextlib.suppress(OSError):  # The thread has ended.
                        state = (task / "stat").read_text().rpartition(")")[2].split()[0]
                        self.state_counts[node.pid, state] += 1
        return time.monotonic() - self.start_time

    def stop(self) -> None:
        if not self.seconds:
            self.seconds = time.monotonic() - self.start_time
            ticks = {key: end - self.start_ticks[key] for key, end in read_machine_ticks().items()}
            print_table([{f"{key}_%": 100 * ticks[key] / sum(ticks.values()) for key in ticks}])
            self.process.send_signal(signal.SIGINT)
            self.process.wait()

    def summarize_nodes(self) -> list[Json]:
        """Return each node's mean number of running, runnable and disk-blocked threads."""
        sample_counts = collections.Counter(read_cpu_samples(self.path))
        rows = []
        for node in self.nodes:
            cores = {
                category: sample_counts[node.pid or 0, category] / SAMPLES_PER_SECOND / self.seconds
                for category in ("compute", "network", "disk")
            }
            runnable_count = self.state_counts[node.pid, "R"] / self.poll_count
            waits = {
                "waits_for_core": max(runnable_count - sum(cores.values()), 0.0),
                "waits_for_disk": self.state_counts[node.pid, "D"] / self.poll_count,
            }
            rows.append({"node": node.id} | cores | waits)
        return rows


def measure_bulk_load(cluster: Cluster, path: Path) -> None:
    """Load the rows, and print when each replica had applied and indexed all of them."""
    applied_seconds: dict[str, float] = {}
    indexed_seconds: dict[str, float] = {}
    profile = Profile(cluster.nodes, path)
    bench = cluster.start_bench(cluster.nodes, "--load-only")
    while len(indexed_seconds) < len(cluster.nodes):
        if bench.process.poll():
            raise RuntimeError(f"the load of {BENCH_COLLECTION} failed: {bench.finish('load')}")
        seconds = profile.poll_thread_states()
        for node in cluster.nodes:
            if node.get_metric("tidegate_collection_rows") == cluster.arguments.rows:
                applied_seconds.setdefault(node.id, seconds)
                if not node.get_metric("tidegate_index_backlog_rows"):
                    indexed_seconds.setdefault(node.id, seconds)
        if len(indexed_seconds) >= math.ceil(0.9 * len(cluster.nodes)):
            profile.stop()
        time.sleep(POLL_INTERVAL_SECONDS)
    print(f"bulk load: {bench.finish('load')}; the leader is {cluster.find_leader().id}")
    print_table(
        [
            row | {"applied_s": applied_seconds[node.id], "indexed_s": indexed_seconds[node.id]}
            for node, row in zip(cluster.nodes, profile.summarize_nodes(), strict=True)
        ]
    )


def measure_workload(cluster: Cluster, rates: tuple[float, float], path: Path) -> None:
    """Run the main workload at `rates`, and print its report and each replica's profile."""
    bench = cluster.start_bench(cluster.nodes, "--warmup", 5, rates=rates)
    bench.wait_for_measurement()
    profile = Profile(cluster.nodes, path)
    bench.sample_until_finished(profile.poll_thread_states)
    profile.stop()
    report = bench.finish(f"{rates[0]:.0f} searches")
    print({key: value for key, value in report.items() if not isinstance(value, list)})
    print(f"the leader is {cluster.find_leader().id}")
    print_table(profile.summarize_nodes())


class EmptyCluster(Cluster):
    """A cluster whose rows the caller loads."""

    def load_rows(self) -> None:
        pass


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--threads", type=int, default=4, help="threads of each replica")
    parser.add_argument(
        "--search-factors", type=float, nargs="+", default=[1], help="multiples of --search-rate"
    )
    arguments = parser.parse_args()
    search_rate, write_rate = get_rates(arguments)
    with (
        tempfile.TemporaryDirectory(dir=arguments.directory) as directory,
        EmptyCluster(arguments, ["--threads", arguments.threads]) as cluster,
    ):
        measure_bulk_load(cluster, Path(directory, "load.perf"))
        for factor in arguments.search_factors:
            path = Path(directory, f"{factor}.perf")
            measure_workload(cluster, (factor * search_rate, write_rate), path)


if __name__ == "__main__":
    main()
