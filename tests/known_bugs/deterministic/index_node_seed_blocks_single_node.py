"""A single node whose seeds name a running index node does not restart.
--control leaves the index node out of the seeds.
"""

import signal
import sys
import traceback

from cluster_harness import wait_until
from membership_support import (
    IS_CONTROL,
    create_nodes,
    describe_node,
    found_cluster,
    get_status,
    set_seeds,
    wait_until_voting,
)


def has_bug() -> bool:
    with create_nodes(14000, 2) as nodes:
        log_node, index_node = nodes
        found_cluster([log_node])
        index_node.arguments = ["--index-node", "0", "--seeds", log_node.url]
        index_node.start()
        assert wait_until(lambda: get_status(index_node))
        log_node.stop(signal.SIGTERM)
        set_seeds(log_node, [log_node] if IS_CONTROL else nodes)
        log_node.start()
        assert wait_until(lambda: get_status(log_node))
        is_voting = wait_until_voting([log_node], 10)
        print(describe_node(log_node))
        return not is_voting


try:
    exit_code = int(has_bug())
except Exception:
    traceback.print_exc()
    exit_code = 2
sys.exit(exit_code)
