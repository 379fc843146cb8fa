"""Runs the script of each open bug as an expected failure, and those in `fixed/` as plain tests.

A script starts its own nodes. It exits with 1 if it sees its bug, with 0 if it does not, and with 2
if its setup fails or a node panics. `--control` makes it leave the trigger out. A script in
`deterministic/` must show its bug, and one in `timing_dependent/` may. With `pytest --control`,
each must pass.
"""

import ast
import os
import subprocess
import sys
from pathlib import Path

import pytest

DIRECTORY = Path(__file__).parent
KINDS = ["timing_dependent", "deterministic", "fixed"]
CORES_PER_SCRIPT = 4
TIMEOUT_SECONDS = 300
ISOLATE_COMMAND = str(DIRECTORY.parent.parent / ".ci/isolate")
# taskset and unshare exit with 1 when they fail, so the script's own 1 is replaced.
BUG_EXIT_CODE = 100
REPORT_BUG_COMMAND = f'"$@"; exit $(($? == 1 ? {BUG_EXIT_CODE} : $?))'


def list_cases(kind: str) -> list[object]:
    """Return the scripts in the directory `kind`. A setup error or a timeout fails any of them."""
    cases: list[object] = []
    for script in sorted((DIRECTORY / kind).glob("*.py")):
        reason = str(ast.get_docstring(ast.parse(script.read_text()))).partition("\n")[0]
        is_strict = kind == "deterministic"
        mark = pytest.mark.xfail(reason=reason, raises=AssertionError, strict=is_strict)
        cases.append(pytest.param(script, id=script.stem, marks=[] if kind == "fixed" else [mark]))
    return cases


def select_cores() -> str:
    """Return this pytest-xdist worker's cores, in the syntax of taskset."""
    cores = sorted(os.sched_getaffinity(0))
    worker_index = int(os.environ["PYTEST_XDIST_WORKER"].removeprefix("gw"))
    return ",".join(map(str, cores[worker_index * CORES_PER_SCRIPT :][:CORES_PER_SCRIPT]))


@pytest.mark.parametrize("script", [case for kind in KINDS for case in list_cases(kind)])
def test_bug_is_absent(script: Path, tmp_path: Path, pytestconfig: pytest.Config) -> None:
    arguments = [str(script), "--control"] if pytestconfig.option.control else [str(script)]
    command = ["bash", "-c", REPORT_BUG_COMMAND, "bash", sys.executable, "-B", *arguments]
    result = subprocess.run(
        ["taskset", "-c", select_cores(), ISOLATE_COMMAND, *command],
        env={**os.environ, "PYTHONPATH": str(DIRECTORY / "support"), "TMPDIR": str(tmp_path)},
        stdin=subprocess.DEVNULL,
        timeout=TIMEOUT_SECONDS,
    )
    assert result.returncode != BUG_EXIT_CODE, "the script saw its bug"
    result.check_returncode()
