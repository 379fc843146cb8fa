"""Runs the script of each open bug as an expected failure.

A script starts its own nodes. It exits with 1 if it sees its bug, with 0 if it does not, and with 2
if its setup fails. `--control` makes it leave the trigger out.
"""

import ast
import os
import subprocess
import sys
from pathlib import Path

import pytest

DIRECTORY = Path(__file__).parent
CORES_PER_SCRIPT = 4
TIMEOUT_SECONDS = 300
# Each script has its own network, processes and /dev/shm, which end with it.
NAMESPACE_COMMAND = [
    *["unshare", "--net", "--pid", "--fork", "--kill-child", "--mount-proc", "bash", "-c"],
    'ip link set lo up && mount -t tmpfs tmpfs /dev/shm || exit 2; "$@"; exit $?',
    "bash",
]


def list_cases(kind: str) -> list[object]:
    """Return the scripts in the directory `kind`. Only a deterministic one must show its bug."""
    cases: list[object] = []
    for script in sorted((DIRECTORY / kind).glob("*.py")):
        reason = str(ast.get_docstring(ast.parse(script.read_text()))).partition("\n")[0]
        if kind == "deterministic":
            mark = pytest.mark.xfail(reason=reason, raises=AssertionError, strict=True)
        else:
            mark = pytest.mark.xfail(reason=reason)
        cases.append(pytest.param(script, id=script.stem, marks=mark))
    return cases


def select_cores() -> str:
    """Return this pytest-xdist worker's cores, in the syntax of taskset."""
    cores = sorted(os.sched_getaffinity(0))
    worker_index = int(os.environ["PYTEST_XDIST_WORKER"].removeprefix("gw"))
    return ",".join(map(str, cores[worker_index * CORES_PER_SCRIPT :][:CORES_PER_SCRIPT]))


@pytest.mark.parametrize("script", list_cases("timing_dependent") + list_cases("deterministic"))
def test_bug_is_absent(script: Path, tmp_path: Path) -> None:
    result = subprocess.run(
        ["taskset", "-c", select_cores(), *NAMESPACE_COMMAND, sys.executable, "-B", str(script)],
        env={**os.environ, "PYTHONPATH": str(DIRECTORY / "support"), "TMPDIR": str(tmp_path)},
        stdin=subprocess.DEVNULL,
        timeout=TIMEOUT_SECONDS,
    )
    assert result.returncode != 1, "the script saw its bug"
    result.check_returncode()


@pytest.mark.parametrize("script", sorted(DIRECTORY.glob("*/*.py")), ids=lambda path: path.stem)
def test_script_imports_succeed(script: Path) -> None:
    """A failed import also exits with 1, so `test_bug_is_absent` would count it as the bug."""
    statements = ast.parse(script.read_text()).body
    imports = [ast.unparse(s) for s in statements if isinstance(s, ast.Import | ast.ImportFrom)]
    subprocess.run(
        [sys.executable, "-B", "-c", "\n".join(imports)],
        env={**os.environ, "PYTHONPATH": str(DIRECTORY / "support")},
        check=True,
    )
