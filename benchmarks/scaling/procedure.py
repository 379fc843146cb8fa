"""What the first load machine does: found the cluster, find the passing rates, run the fault case."""

import argparse
import contextlib
import itertools
import json
import math
import subprocess
import threading
import time
from dataclasses import dataclass

from inventory import Machine, join_urls, publish_file, select_role, wait_until
from measure import WARMUP_SECONDS, Measurement, create_bench_command, run_measurement, run_parts
from summary import Json, format_report

# It holds the Unix time of the first fault, and appears once the rows are loaded.
TIMETABLE_FILE_NAME = "timetable"
STEP_SECONDS = 10
# The factor between the rates of a ladder shrinks whenever the direction changes.
FIRST_RATE_FACTOR = 1.5
MIN_RATE_FACTOR = 1.1
LONG_RUN_LOAD_FRACTION = 0.9
FAULT_LOAD_FRACTION = 0.6
HEALTHY_SECONDS = 10
ZONE_FAULT_DELAY_SECONDS = 20
ZONE_FAULT_SECONDS = 30
FAULT_PREPARATION_SECONDS = 12
MIN_READY_FRACTION = 0.98
# A load machine that loses more cores to its hypervisor adds its own delays to the latencies.
MAX_STOLEN_CORES = 1.8
MIN_LOAD_MACHINE_FRACTION = 0.7


@dataclass(frozen=True)
class Ladder:
    """A search for the highest passing rate. `write_rate` is `None` for a fifth of the searches."""

    shards: str
    write_rate: int | None
    first_search_rate: int
    seconds: int

    @staticmethod
    def parse(text: str) -> "Ladder":
        shards, write_rate, first_search_rate, seconds = text.split(",")
        rate = None if write_rate == "fifth" else int(write_rate)
        return Ladder(shards, rate, int(first_search_rate), int(seconds))


class Procedure:
    def __init__(self, arguments: argparse.Namespace, machines: list[Machine]) -> None:
        self.arguments, self.machines = arguments, machines
        self.load_ranks = [machine.rank for machine in select_role(machines, "load")]
        self.numbers = itertools.count()
        self.started_at = time.time()
        # What the last measurement took besides its duration.
        self.overhead_seconds = 15.0

    def print_line(self, text: str) -> None:
        print(f"[{time.time() - self.started_at:.0f} s] {text}", flush=True)

    def run_command(self, *words: str, machines: list[Machine]) -> str:
        """Return the output of a `tidegate` command, or an empty string if it fails."""
        command = [self.arguments.binary, *words, f"--url={join_urls(machines)}"]
        with contextlib.suppress(subprocess.TimeoutExpired):
            result = subprocess.run(command, check=False, capture_output=True, timeout=30)
            if result.returncode == 0:
                return result.stdout.decode()
            self.print_line(f"{' '.join(words)}: {result.stderr.decode().strip()[-200:]}")
        return ""

    def call_log_node(self, *words: str) -> str:
        """Run a command on a log node that the fault case spares."""
        return self.run_command(*words, machines=select_role(self.machines, "log")[2:3])

    def fetch_shards_status(self) -> Json:
        status: Json = json.loads(self.call_log_node("shards", "status", "--json") or "{}")
        status["ready_count"] = sum(node["is_ready"] for node in status.pop("nodes", []))
        return status

    def run(self) -> None:
        arguments, machines = self.arguments, self.machines
        own = select_role(machines, "load")[0]
        threading.Thread(target=run_parts, args=(arguments, machines, own), daemon=True).start()
        log_machines = select_role(machines, "log")
        wait_until(lambda: self.run_command("cluster", "init", machines=log_machines), 300, 2)
        self.set_shards(arguments.ladders[0].shards)
        subprocess.run([*create_bench_command(arguments, machines), "--load-only"], check=True)

        deadline = time.time() + arguments.setup_seconds
        fault_time = deadline + sum(ladder.seconds for ladder in arguments.ladders)
        fault_time += FAULT_PREPARATION_SECONDS + WARMUP_SECONDS + HEALTHY_SECONDS
        publish_file(arguments.public_directory / TIMETABLE_FILE_NAME, fault_time)
        self.print_line("the rows are loaded")
        shards = None
        for ladder in arguments.ladders:
            if ladder.shards != shards:
                shards = ladder.shards
                self.prepare_layout(ladder)
            deadline += ladder.seconds
            search_rate = self.climb_ladder(ladder, deadline)
        if arguments.faults:
            seconds = HEALTHY_SECONDS + ZONE_FAULT_DELAY_SECONDS + ZONE_FAULT_SECONDS
            start_time = fault_time - HEALTHY_SECONDS
            self.print_line(f"the first fault is at {fault_time:.1f}")
            self.measure("faults", ladder, FAULT_LOAD_FRACTION * search_rate, seconds, start_time)
        publish_file(arguments.public_directory / f"{next(self.numbers)}.rates", None)
        self.print_line("finished")

    def set_shards(self, shards: str) -> None:
        wait_until(lambda: self.call_log_node("shards", "set", f"--shards={shards}"), 60, 1)

    def prepare_layout(self, ladder: Ladder) -> None:
        """Wait for the layout of `ladder`, and give its new copies searches to calibrate on."""
        self.set_shards(ladder.shards)
        min_ready_count = MIN_READY_FRACTION * len(select_role(self.machines, "index"))

        def is_ready() -> bool:
            status = self.fetch_shards_status()
            is_settled = status.get("active") and status["is_settled"]
            return bool(is_settled and status["ready_count"] >= min_ready_count)

        with contextlib.suppress(TimeoutError):
            wait_until(is_ready, self.arguments.setup_seconds, 1)
        self.print_line(f"the layout of {ladder.shards} shards is ready: {is_ready()}")
        self.measure("warmup", ladder, ladder.first_search_rate / FIRST_RATE_FACTOR, STEP_SECONDS)

    def climb_ladder(self, ladder: Ladder, deadline: float) -> float:
        """Raise the rate after a pass and lower it after a failure, until `deadline`. Return the
        highest rate that passed, or else the next one that would have been tried."""
        long_seconds = self.arguments.long_seconds
        rate, factor = float(ladder.first_search_rate), FIRST_RATE_FACTOR
        passing_rates: list[float] = []
        has_passed = None
        while True:
            reserved_seconds = long_seconds + self.overhead_seconds if long_seconds else 0
            reserved_seconds *= bool(passing_rates)
            if time.time() + STEP_SECONDS + self.overhead_seconds + reserved_seconds > deadline:
                break
            report = self.measure("step", ladder, rate, STEP_SECONDS)
            if report is None:
                continue
            if has_passed not in (None, report["passed"]):
                factor = max(MIN_RATE_FACTOR, math.sqrt(factor))
            has_passed = report["passed"]
            passing_rates += [rate] if has_passed else []
            rate = rate * factor if has_passed else rate / factor
        rate = max(passing_rates, default=rate)
        has_time = time.time() + long_seconds + self.overhead_seconds < deadline + STEP_SECONDS
        if passing_rates and long_seconds and has_time:
            self.measure("long", ladder, LONG_RUN_LOAD_FRACTION * rate, long_seconds)
        return rate

    def measure(
        self, kind: str, ladder: Ladder, rate: float, seconds: int, earliest_time: float = 0
    ) -> Json | None:
        """Save and print the report of one measurement. Return `None` if there is none."""
        search_rate = int(float(f"{rate:.3g}"))
        write_rate = search_rate // 5 if ladder.write_rate is None else ladder.write_rate
        number, called_at = next(self.numbers), time.time()
        name = f"{number:02}-{kind}-{ladder.shards}-{search_rate}-{write_rate}"
        measurement = Measurement(number, search_rate, write_rate, seconds, list(self.load_ranks))
        try:
            report = run_measurement(self.arguments, self.machines, measurement, earliest_time)
        except (TimeoutError, RuntimeError) as error:
            self.print_line(f"{name}: {error}")
            return None
        report["shards"] = self.fetch_shards_status()
        publish_file(self.arguments.reports / f"{name}.json", report)
        self.print_line(format_report(name, report))
        self.overhead_seconds = time.time() - called_at - seconds
        self.drop_slow_load_machines(report["use"]["load"])
        return report

    def drop_slow_load_machines(self, uses: list[Json]) -> None:
        min_count = MIN_LOAD_MACHINE_FRACTION * len(select_role(self.machines, "load"))
        for use in sorted(uses, key=lambda use: -use["stolen_cores"]):
            is_slow = use["stolen_cores"] > MAX_STOLEN_CORES and use["rank"] in self.load_ranks
            if is_slow and len(self.load_ranks) - 1 >= min_count:
                self.load_ranks.remove(use["rank"])
                self.print_line(f"continuing without load machine {use['rank']}")
