"""Assigns the roles to the machines whose hosts steal the least CPU time."""

import os
import random
import time
import zlib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from inventory import ROLES, Json, Machine, collect_values, publish_file
from monitor import read_cpu_seconds


def probe_machine(duration_seconds: float) -> Json:
    """Compress data on every core, and return the stolen cores and the speed of a core."""
    data = bytes(random.Random(0).choices(range(32), k=1_000_000))

    def count_compressions(deadline: float) -> int:
        count = 0
        while time.monotonic() < deadline:
            # zlib releases the interpreter lock.
            zlib.compress(data, 1)
            count += 1
        return count

    core_count = len(os.sched_getaffinity(0))
    stolen_seconds = read_cpu_seconds()["stolen"]
    with ThreadPoolExecutor(core_count) as pool:
        deadlines = [time.monotonic() + duration_seconds] * core_count
        megabytes = sum(pool.map(count_compressions, deadlines))
    return {
        "core_count": core_count,
        "stolen_cores": (read_cpu_seconds()["stolen"] - stolen_seconds) / duration_seconds,
        "mb_per_core_second": megabytes / core_count / duration_seconds,
    }


def assign_roles(machines: list[Machine], probes: list[Json]) -> list[str]:
    """Permute the roles among machines of equal core count, in the order of `ROLES` and of stolen
    time. Load machines come first, because clients can avoid a slow server but not themselves."""
    roles = [machine.role for machine in machines]
    for core_count in {probe["core_count"] for probe in probes}:
        lines = [line for line, probe in enumerate(probes) if probe["core_count"] == core_count]
        lines.sort(key=lambda line: probes[line]["stolen_cores"])
        group_roles = sorted((roles[line] for line in lines), key=ROLES.index)
        for line, role in zip(lines, group_roles, strict=True):
            roles[line] = role
    return roles


def select_machines(
    machines: list[Machine],
    own: Machine,
    public_directory: Path,
    reports_directory: Path,
    duration_seconds: float,
) -> str:
    """Probe this machine, and return the new inventory. The first machine reports all probes."""
    publish_file(public_directory / "probe", probe_machine(duration_seconds))
    if own == machines[0]:
        probes = collect_values(machines, "probe", 120)
        roles = assign_roles(machines, probes)
        lines = [f"{m.get_address()} {role}" for m, role in zip(machines, roles, strict=True)]
        publish_file(public_directory / "inventory", "\n".join(lines) + "\n")
        report = "machine role: stolen of all cores, zlib MB/s of a core\n" + "".join(
            f"{line}: {probe['stolen_cores']:.2f} of {probe['core_count']}, "
            f"{probe['mb_per_core_second']:.0f}\n"
            for line, probe in zip(lines, probes, strict=True)
        )
        (reports_directory / "selection.txt").write_text(report)
        print(report, end="")
    return str(machines[0].wait_for_value("inventory", interval_seconds=1))
