"""Two stray quotes give an id the vector of the next row if that has a word among integer ids.

The file is also valid CSV with a note of two lines. With --control, the two notes have no quotes.
"""

import subprocess
from pathlib import Path

from cluster_harness import BINARY, Cluster
from import_support import FIRST_PORT, IS_CONTROL, get_rows
from limits_support import run_check


def find_bug() -> str | None:
    quote = "" if IS_CONTROL else '"'
    text = 'id,note,vector\n1,"Hello\nthere",[1 1]\n'
    text += f"2,{quote}Save fails\nthanks,monitor 27{quote},[1 3]\n"
    with Cluster(FIRST_PORT) as cluster:
        path = Path(cluster.directory, "notes.csv")
        path.write_text(text)
        command = [BINARY, "import", str(path), "--collection", "notes", "--url", cluster.seeds]
        result = subprocess.run(command, capture_output=True, text=True, timeout=120)
        if result.returncode != 0:
            assert result.returncode == 1 and "notes.csv" in result.stderr, result
            return None
        rows = get_rows(cluster, "notes", ["2", "thanks"])
        return None if "thanks" in rows else f"an id is absent, and id 2 has {rows['2']['vector']}"


run_check(find_bug)
