"""A batch of a killed import inserts a row that has been imported again and deleted since.

A proxy delays the batch, and the import gets SIGKILL. The same command is repeated, the row is
deleted, and then the delay ends. --control ends the delay before the repeat. A slow repeat hides
the bug, because the node then drops the delayed connection.
"""

import subprocess

from cluster_harness import Cluster, wait_until
from import_support import FIRST_PORT, IS_CONTROL
from killed_import_support import PROXY_URL, DelayingProxy, kill_import, read_revision
from limits_support import run_check


def find_bug() -> str | None:
    with Cluster(FIRST_PORT, arguments=["--advertise-url", PROXY_URL]) as cluster:
        proxy = DelayingProxy()
        command = kill_import(cluster, proxy)
        if IS_CONTROL:
            proxy.release.set()
            assert wait_until(lambda: read_revision(cluster) == 1)
        subprocess.run(command, check=True)
        assert read_revision(cluster) == 2
        cluster.nodes[0].write_rows("notes", {"deletes": ["a"], "timeout_ms": 50_000})
        assert read_revision(cluster) is None
        proxy.release.set()
        is_restored = wait_until(lambda: read_revision(cluster) == 1, 5)
        return "the deleted row has returned" if is_restored else None


run_check(find_bug)
