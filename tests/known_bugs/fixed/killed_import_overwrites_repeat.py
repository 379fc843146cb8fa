"""A batch of a killed import commits after the repeated import, so an earlier row of an id wins.

The file has two revisions of one row, in two batches. A proxy delays the first batch, and the
import gets SIGKILL. The same command is repeated, and then the delay ends. --control ends the delay
before the repeat. A slow repeat hides the bug, because the node then drops the delayed connection.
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
        proxy.release.set()
        is_stale = wait_until(lambda: read_revision(cluster) == 1, 5)
        return "the row returned to revision 1 after the repeated import" if is_stale else None


run_check(find_bug)
