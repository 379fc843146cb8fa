"""The machines of a run, and the files that they publish to each other over HTTP."""

import http.client
import json
import time
import urllib.request
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any, TypeVar

T = TypeVar("T")

Json = dict[str, Any]

ROLES = ("load", "log", "index", "spare")
ZONES = "abc"
MAX_CONCURRENT_REQUESTS = 100
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


@dataclass(frozen=True)
class Machine:
    """One line of the inventory. `rank` counts the earlier machines with the same role."""

    host: str
    port: int
    role: str
    rank: int
    replica: int

    def get_address(self) -> str:
        return f"{self.host}:{self.port}"

    def get_zone(self) -> str:
        return ZONES[self.replica % len(ZONES)]

    def fetch_file(self, name: str) -> bytes | None:
        """Return a file of the machine's public directory, or None if it is not available."""
        try:
            with OPENER.open(f"http://{self.host}:{self.port + 1}/{name}", timeout=5) as response:
                return bytes(response.read())
        except (OSError, http.client.HTTPException):
            return None

    def wait_for_value(
        self, name: str, timeout_seconds: float = 600, interval_seconds: float = 0.2
    ) -> Any:
        """Return the value that the machine passes to `publish_file`."""
        try:
            text = wait_until(lambda: self.fetch_file(name), timeout_seconds, interval_seconds)
        except TimeoutError as error:
            raise TimeoutError(f"{self.get_address()} did not publish {name}: {error}") from None
        return json.loads(text)


def collect_values(machines: list[Machine], name: str, timeout_seconds: float) -> list[Any]:
    """Return the value that each of `machines` publishes as `name`."""
    with ThreadPoolExecutor(MAX_CONCURRENT_REQUESTS) as pool:
        return list(pool.map(lambda peer: peer.wait_for_value(name, timeout_seconds), machines))


def publish_file(path: Path, value: Any) -> None:
    """Write `value` as JSON, so that no reader sees a part of it."""
    temporary_path = path.with_name(f"{path.name}.tmp")
    temporary_path.write_text(json.dumps(value))
    temporary_path.replace(path)


def read_inventory(path: Path) -> list[Machine]:
    """Parse lines of the form `HOST:PORT ROLE`, where ROLE is one of `ROLES`."""
    lines = [line.split() for line in path.read_text().splitlines()]
    roles = [role for _, role in lines]
    if not {"log", "load"} <= set(roles) <= set(ROLES):
        raise ValueError(f"{path} needs the roles log and load, and may have index and spare")
    replica_count = roles.count("log")
    machines: list[Machine] = []
    for address, role in lines:
        host, port = address.split(":")
        rank = len(select_role(machines, role))
        machines.append(Machine(host, int(port), role, rank, rank % replica_count))
    return machines


def select_role(machines: list[Machine], role: str) -> list[Machine]:
    return [machine for machine in machines if machine.role == role]


def wait_until(
    attempt: Callable[[], T | None], timeout_seconds: float, interval_seconds: float = 0.2
) -> T:
    """Return the first true result of `attempt`."""
    deadline = time.monotonic() + timeout_seconds
    while not (result := attempt()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"no result within {timeout_seconds} s")
        time.sleep(interval_seconds)
    return result
