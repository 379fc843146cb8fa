"""Name lookups that succeed after 5 s keep a restarted replica from connecting to its peers.

Three replicas advertise host names. A preloaded library then delays each lookup by 5 s, as glibc
does while the first name server is silent, and a follower restarts. --control delays it by 1 s.
"""

import signal
import time
from pathlib import Path

from cluster_harness import Cluster
from fault_support import compile_shim
from limits_support import IS_CONTROL, get_port, run_check
from membership_support import describe_node, wait_for_leader, wait_until_voting

LOOKUP_DELAY_MS = 1000 if IS_CONTROL else 5000
RECOVERY_TIMEOUT_SECONDS = 25


def find_bug() -> str | None:
    cluster = Cluster(get_port(25060), 3)
    trigger_path = Path(cluster.directory, "trigger")
    environment = {
        "LD_PRELOAD": compile_shim("slow_dns_shim", cluster.nodes[0]),
        "DNS_TRIGGER_PATH": str(trigger_path),
        "DNS_DELAY_MS": str(LOOKUP_DELAY_MS),
    }
    urls = [f"http://localhost:{node.port}" for node in cluster.nodes]
    cluster.seeds = ",".join(urls)
    for node, url in zip(cluster.nodes, urls):
        node.arguments[2:] = ["--seeds", cluster.seeds, "--advertise-url", url, "--threads", "2"]
        node.environment = environment
    with cluster:
        cluster.nodes[0].create_collection("notes", 2)
        assert wait_until_voting(cluster.nodes, 60)
        leader = wait_for_leader(cluster.nodes)
        follower = next(node for node in cluster.nodes if node is not leader)
        follower.stop(signal.SIGTERM)
        trigger_path.touch()
        follower.start()
        start_time = time.monotonic()
        if wait_until_voting([follower], RECOVERY_TIMEOUT_SECONDS):
            print(f"the follower rejoined after {time.monotonic() - start_time:.1f} s")
            return None
        assert follower.is_running(), follower.read_log_tail()
        return f"no rejoin within {RECOVERY_TIMEOUT_SECONDS} s: {describe_node(follower)}"


run_check(find_bug)
