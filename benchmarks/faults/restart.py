"""A replica is stopped under writes, by SIGKILL and by SIGTERM, and starts with cold files.

Target: `read` <= 500 + `log`. `read` is what the process has read from the disk until it is ready,
and `log`, `rows` and `indexes` are sizes of files, all in bytes a row. `rows` leaves out the record
files, which a start does not read.
"""

import os
import signal
import time
from pathlib import Path

from harness import Cluster, Json, create_parser, print_table, read_cpu_seconds


def evict_files(directory: Path) -> int:
    """Remove the files below `directory` from the cache, and return the size of all but records."""
    size_bytes = 0
    for path in filter(Path.is_file, directory.rglob("*")):
        with path.open("rb") as file:
            os.fsync(file)
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        size_bytes += 0 if path.suffix == ".records" else path.stat().st_size
    return size_bytes


def measure_restart(cluster: Cluster, stop_signal: signal.Signals) -> Json:
    node, arguments = cluster.nodes[-1], cluster.arguments
    bench = cluster.start_bench(cluster.nodes, "--warmup", 0, duration=10 * arguments.duration)
    bench.wait_for_measurement()
    time.sleep(arguments.duration)
    node.kill(stop_signal)
    bench.process.kill()
    node.wait_for_exit()
    sizes = {name: evict_files(node.data_directory / name) for name in ["log", "rows", "indexes"]}
    start_time = time.monotonic()
    node.restart()
    cluster.wait_until_healthy()
    ready_seconds, process = time.monotonic() - start_time, Path(f"/proc/{node.pid}")
    counters = dict(line.split(": ") for line in (process / "io").read_text().splitlines())
    sizes = {"read": int(counters["read_bytes"]), **sizes}
    return {
        "signal": stop_signal.name,
        **{name: round(size_bytes / arguments.rows) for name, size_bytes in sizes.items()},
        "ready_s": ready_seconds,
        "cpu_s": read_cpu_seconds(process),
        "indexed_rows": int(node.get_metric("tidegate_index_inserted_rows_total")),
    }


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--dimension", type=int, default=768, help="dimension of the vectors")
    parser.add_argument("--repeats", type=int, default=3, help="restarts after each signal")
    parser.set_defaults(replicas=1)
    arguments = parser.parse_args()
    with Cluster(arguments, bench_flags=["--dimension", arguments.dimension]) as cluster:
        signals = [signal.SIGKILL, signal.SIGTERM] * arguments.repeats
        print_table([measure_restart(cluster, stop_signal) for stop_signal in signals])


if __name__ == "__main__":
    main()
