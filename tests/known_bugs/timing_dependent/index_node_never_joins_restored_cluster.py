"""A restarted index node must join the cluster that was founded again at its seeds for a
restore.

Its seeds name the three log nodes and one URL at which nothing listens, such as that of a
removed or a future member. With --control they name only the three log nodes.
"""

import shutil
import sys
import traceback

from cluster_harness import Cluster, wait_until

IS_CONTROL = "--control" in sys.argv


def check_bug() -> bool:
    port = 11040 + 5 * IS_CONTROL
    cluster = Cluster(port, 3, 1)
    [index_node] = cluster.index_nodes
    if not IS_CONTROL:
        index_node.arguments[-1] += f",http://127.0.0.1:{port + 4}"
    with cluster:
        cluster.nodes[0].create_collection("notes", 2)
        assert cluster.set_shards({"shards": 1}), "the layout did not settle"
        for node in [index_node, *cluster.nodes]:
            node.stop()
        for node in cluster.nodes:
            shutil.rmtree(node.directory)
            node.start()
        body = {"urls": cluster.seeds.split(",")}
        assert wait_until(
            lambda: cluster.nodes[0].send_request("POST", "/v1/cluster/init", body)[0] == 200
        )
        assert wait_until(lambda: all(node.is_ready() for node in cluster.nodes)), (
            "the new cluster did not become ready"
        )
        index_node.start()
        assert wait_until(lambda: index_node.send_request("GET", "/healthz")[0] == 200)
        cluster_id = cluster.nodes[0].get_status()["cluster_id"]
        has_joined = wait_until(lambda: index_node.get_status()["cluster_id"] == cluster_id, 20)
        print(f"joined within 20 s: {has_joined}; log: {index_node.read_log_tail(2)}")
        return not has_joined


if __name__ == "__main__":
    try:
        has_bug = check_bug()
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    sys.exit(int(has_bug))
