"""A sole voter whose seeds name a running index node stays down after a restart.

--control leaves the index node out of the seeds.
"""

import signal

from cluster_harness import Cluster, wait_until
from limits_support import IS_CONTROL, get_port, run_check
from membership_support import describe_node, get_status, set_seeds, wait_until_voting


def find_bug() -> str | None:
    with Cluster(get_port(18400), 1, 1, ["--enable-fault-injection"]) as cluster:
        voter, index_node = cluster.nodes[0], cluster.index_nodes[0]
        voter.create_collection("notes", 2)
        assert wait_until(lambda: get_status(index_node))
        voter.stop(signal.SIGTERM)
        set_seeds(voter, [voter] if IS_CONTROL else [voter, index_node])
        voter.start()
        assert wait_until(lambda: get_status(voter))
        return None if wait_until_voting([voter], 30) else describe_node(voter)


run_check(find_bug)
