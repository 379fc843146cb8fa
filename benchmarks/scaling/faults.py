"""Faults that each server machine applies to its own server during a measurement."""

import json
import signal
import time
from dataclasses import dataclass

from cluster import Cluster
from inventory import ZONES, Json, publish_file, select_role, wait_until
from processes import start_server, stop_process

KINDS = ("lag", "kill-leader", "kill-zone", "rolling-restart")
INDEX_DELAY_MS = 2000
READY_TIMEOUT_SECONDS = 600
# Every machine must learn the leader before any machine kills it.
LEADER_QUERY_LEAD_SECONDS = 2


@dataclass(frozen=True)
class Fault:
    kind: str
    start_seconds: float
    duration_seconds: float


def parse_fault(text: str) -> Fault:
    kind, start, duration = text.split(",")
    if kind not in KINDS or min(float(start), float(duration)) < 0:
        raise ValueError(f"expected KIND,START,SECONDS with a KIND of {KINDS}, got {text!r}")
    return Fault(kind, float(start), float(duration))


def sleep_until(unix_time: float) -> None:
    time.sleep(max(0, unix_time - time.time()))


def select_replicas(kind: str, replica_count: int, leader: int) -> list[int]:
    """Return the replicas whose servers get a fault of `kind`."""
    followers = [replica for replica in range(replica_count) if replica != leader]
    if kind == "lag":
        return followers[: max(1, replica_count // 4)]
    if kind == "kill-zone":
        return [replica for replica in followers if (replica - leader) % len(ZONES) == 1]
    return [leader]


class FaultInjector:
    """Applies the faults of the measurement `name`, whose timed part begins at `start_time`."""

    def __init__(self, cluster: Cluster, name: str, start_time: float) -> None:
        self.cluster, self.name, self.start_time = cluster, name, start_time
        self.log_machines = select_role(cluster.machines, "log")
        self.events: list[tuple[float, str]] = []

    def run(self, faults: list[Fault]) -> None:
        """Apply `faults` in the order of their start, and publish what happened when."""
        try:
            for fault in sorted(faults, key=lambda fault: fault.start_seconds):
                if fault.kind == "rolling-restart":
                    self.restart_in_turn(fault)
                else:
                    self.apply_fault(fault)
        except Exception as error:
            self.record_event(f"FAULT INJECTION FAILED: {error}")
            raise
        finally:
            publish_file(self.cluster.get_public_path(f"{self.name}.events"), self.events)

    def record_event(self, description: str) -> None:
        own = self.cluster.own
        node_id = f"{'r' if own.role == 'log' else 'i'}{own.rank}"
        self.events.append((time.time() - self.start_time, f"{node_id} {description}"))

    def fetch_leader(self) -> str | None:
        status: Json = json.loads(self.cluster.run_command("status", "--json") or "{}")
        return status.get("leader_id")

    def apply_fault(self, fault: Fault) -> None:
        own, fault_time = self.cluster.own, self.start_time + fault.start_seconds
        if fault.kind == "kill-leader" and own.role != "log":
            return
        sleep_until(fault_time - LEADER_QUERY_LEAD_SECONDS)
        leader = int(wait_until(self.fetch_leader, 10).removeprefix("r"))
        if own.replica not in select_replicas(fault.kind, len(self.log_machines), leader):
            return
        sleep_until(fault_time)
        if fault.kind == "lag":
            self.cluster.send_request("PUT", "/v1/faults", {"index_delay_ms": INDEX_DELAY_MS})
            self.record_event("lags")
            time.sleep(fault.duration_seconds)
            self.cluster.send_request("PUT", "/v1/faults", {})
            self.record_event("stops lagging")
        else:
            self.restart_server(signal.SIGKILL, fault.duration_seconds)

    def restart_in_turn(self, fault: Fault) -> None:
        own, file_name = self.cluster.own, f"{self.name}.restarted-{fault.start_seconds}"
        if own.role != "log":
            return
        sleep_until(self.start_time + fault.start_seconds)
        if own.rank > 0:
            self.log_machines[own.rank - 1].wait_for_value(file_name, READY_TIMEOUT_SECONDS)
            time.sleep(fault.duration_seconds)
        self.restart_server(signal.SIGTERM, 0)
        publish_file(self.cluster.get_public_path(file_name), True)

    def restart_server(self, stop_signal: signal.Signals, downtime_seconds: float) -> None:
        self.record_event(stop_signal.name)
        stop_process(self.cluster.directory, "server", stop_signal)
        time.sleep(downtime_seconds)
        start_server(self.cluster)
        self.record_event("starts")
        wait_until(self.cluster.is_server_ready, READY_TIMEOUT_SECONDS)
        self.record_event("ready")
