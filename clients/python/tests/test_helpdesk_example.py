"""Runs examples/helpdesk as a user would. The first run downloads the embedding model."""

import subprocess
import sys
from pathlib import Path

from conftest import RunningCluster

SCRIPT_PATH = Path(__file__).parents[3] / "examples" / "helpdesk" / "helpdesk.py"


def test_note_is_saved_edited_and_deleted(cluster: RunningCluster, tmp_path: Path) -> None:
    def run_command(*arguments: str) -> str:
        command = [sys.executable, str(SCRIPT_PATH), f"--url={cluster.get_urls()[0]}", *arguments]
        return subprocess.run(
            command, cwd=tmp_path, check=True, stdout=subprocess.PIPE, text=True
        ).stdout

    assert "all checks passed" in run_command("tour")
    run_command("save", "T-900", "The parrot chewed through the router's power cable")
    assert "T-900" in run_command("search", "bird damaged a wire", "-k", "1")
    assert "T-025" in run_command("search", "70655", "--mode", "text")
    run_command("--tenant=globex", "save", "T-900", "The invoice has a wrong address")
    assert "parrot" not in run_command("--tenant=globex", "search", "bird damaged a wire")
    run_command("delete", "T-900")
    assert "T-900" in run_command("--tenant=globex", "search", "invoice")
    assert "T-900" not in run_command("search", "bird damaged a wire")
