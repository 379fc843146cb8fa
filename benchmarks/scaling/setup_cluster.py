"""Starts the servers, loads the rows, and waits for the first layout of any shards."""

import subprocess
import time

from certificates import exchange_certificates
from cluster import Cluster
from inventory import publish_file, select_role, wait_until
from processes import start_server
from summary import collect_use, format_table, list_use_rows

LOADED_FILE_NAME = "loaded"
LOAD_TIMEOUT_SECONDS = 3600
LAYOUT_TIMEOUT_SECONDS = 400


def set_up_machine(cluster: Cluster, shards: str) -> None:
    """Start a log node at once, and an index node once the coordinator has loaded the rows."""
    own, coordinator = cluster.own, cluster.get_coordinator()
    if cluster.settings.tls:
        exchange_certificates(cluster)
    if own.role == "index":
        coordinator.wait_for_value(LOADED_FILE_NAME, LOAD_TIMEOUT_SECONDS, interval_seconds=2)
    if own.role != "load":
        start_server(cluster)
    elif own == coordinator:
        found_cluster(cluster, shards)


def found_cluster(cluster: Cluster, shards: str) -> None:
    index_node_count = len(select_role(cluster.machines, "index"))
    wait_until(lambda: cluster.run_command("cluster", "init"), 300, 2)
    if index_node_count:
        wait_until(lambda: cluster.run_command("shards", "set", f"--shards={shards}"), 60, 1)
    load_rows(cluster)
    publish_file(cluster.get_public_path(LOADED_FILE_NAME), True)
    loaded_at = time.monotonic()

    def is_ready() -> bool:
        status = cluster.fetch_shards_status()
        is_complete = status["ready_count"] == index_node_count
        return bool(is_complete and status.get("active") and status["is_settled"])

    if index_node_count:
        wait_until(is_ready, LAYOUT_TIMEOUT_SECONDS, 1)
        print(f"the index nodes were ready after {time.monotonic() - loaded_at:.0f} s")


def load_rows(cluster: Cluster) -> None:
    start_time = time.time()
    figures = subprocess.check_output(cluster.create_bench_command("--load-only"), text=True)
    use = collect_use(cluster.machines, start_time, time.time())
    report = f"{figures}\n{format_table({'load': list_use_rows(use)})}\n"
    (cluster.reports_directory / "load.txt").write_text(report)
    print(report, end="")
