"""A standby behind a slow link follows the load, serves, and replaces a voter that is killed.

Targets: no failed request, a lag near the round trip, and a write that commits only with the
standby's vote. The standby runs in a network namespace, and this script delays its IP packets.
Run it as root, in a network namespace of its own, such as under `.ci/isolate`.
"""

import contextlib
import fcntl
import json
import os
import queue
import statistics
import struct
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import (
    Cluster,
    Json,
    Node,
    create_parser,
    create_request_id,
    print_table,
    send_request,
    summarize_report,
    wait_until,
)

TUNSETIFF, TUN_WITHOUT_HEADER = 0x400454CA, 0x1001
MTU_BYTES = 60_000
STANDBY_ADDRESS = "127.1.0.2"
MEMBER_TIMEOUT_SECONDS = 5
PROBE_PATH = "/v1/collections/probe"
COUNTER_BITS = 20


def open_tunnel(name: str) -> int:
    descriptor = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH", name.encode(), TUN_WITHOUT_HEADER))
    return descriptor


def start_forwarding(source: int, destination: int, delay_seconds: float) -> None:
    packets: queue.SimpleQueue[tuple[float, bytes]] = queue.SimpleQueue()

    def receive_packets() -> None:
        # The device ends with its namespace.
        with contextlib.suppress(OSError):
            while packet := os.read(source, MTU_BYTES):
                packets.put((time.monotonic() + delay_seconds, packet))

    def send_packets() -> None:
        while True:
            due_time, packet = packets.get()
            if (remaining_seconds := due_time - time.monotonic()) > 0:
                time.sleep(remaining_seconds)
            with contextlib.suppress(OSError):
                os.write(destination, packet)

    for target in (receive_packets, send_packets):
        threading.Thread(target=target, daemon=True).start()


def create_remote_namespace(cluster: Cluster, round_trip_seconds: float) -> list[str]:
    """Return the prefix of commands that run behind the slow link, at `STANDBY_ADDRESS`."""
    holder = subprocess.Popen(["unshare", "--net", "sleep", "infinity"])
    cluster.cleanup.callback(holder.kill)
    own_namespace, path = Path("/proc/self/ns/net").readlink(), Path(f"/proc/{holder.pid}/ns/net")
    wait_until("the namespace", lambda: path.readlink() != own_namespace)
    prefix = ["nsenter", f"--net={path}"]
    near, far = open_tunnel("near"), open_tunnel("far")
    configure = (
        "sysctl -qw net.ipv4.conf.$1.route_localnet=1;"
        f"ip link set $1 up mtu {MTU_BYTES} txqueuelen 10000;"
    )
    near_script = f"""{configure} ip link set far netns {holder.pid}
        ip route add {STANDBY_ADDRESS} dev near src 127.0.0.1 table local"""
    far_script = f"""{configure} ip link set lo up; ip address del 127.0.0.1/8 dev lo
        ip address add {STANDBY_ADDRESS} peer 127.0.0.1 dev far"""
    subprocess.run(["sh", "-ec", near_script, "sh", "near"], check=True)
    subprocess.run([*prefix, "sh", "-ec", far_script, "sh", "far"], check=True)
    start_forwarding(near, far, round_trip_seconds / 2)
    start_forwarding(far, near, round_trip_seconds / 2)
    return prefix


def start_standby(cluster: Cluster, zone: str, prefix: list[str]) -> Node:
    replica, address = len(cluster.nodes), f"{STANDBY_ADDRESS}:{cluster.arguments.base_port}"
    directory = cluster.nodes[0].data_directory.with_name(f"r{replica}")
    command = [*prefix, cluster.arguments.binary, "serve", "--standby", f"--zone={zone}"]
    command += [f"--replica={replica}", f"--listen={address}", f"--data-dir={directory}"]
    command += ["--threads=4", f"--seeds={','.join(node.url for node in cluster.nodes)}"]
    description = {"id": f"r{replica}", "url": f"http://{address}", "zone": zone, "pid": None}
    standby = Node({**description, "command": command, "data_dir": directory})
    standby.restart()
    cluster.cleanup.callback(cluster.kill_nodes, [standby])
    wait_until("the standby", lambda: standby.get_status().get("is_ready"))
    return standby


def write_probe_row(node: Node, row_id: str) -> str:
    """Return the token of the write."""
    body = {"upserts": [{"id": row_id, "vector": [1]}], "request_id": create_request_id()}
    status, text = send_request(f"{node.url}{PROBE_PATH}/write", "POST", body, 15)
    if status != 200:
        raise RuntimeError(f"the write to {node.id} got {status} {text}")
    return str(json.loads(text)["token"])


def probe_standby(voter: Node, standby: Node, duration_seconds: float) -> Json:
    """Read each of a series of writes on `standby`, by turns with its token and as a strong read."""
    lags_ms, read_count, failure_count = [], 0, 0
    end_time = time.monotonic() + duration_seconds
    while time.monotonic() < end_time:
        read_count += 1
        token = write_probe_row(voter, str(read_count))
        options = {"token": token} if read_count % 2 else {"consistency": "strong"}
        body = {"ids": [str(read_count)], "on_lag": "wait", **options}
        status, text = send_request(f"{standby.url}{PROBE_PATH}/get", "POST", body)
        response = json.loads(text) if status == 200 else {}
        failure_count += not (response.get("rows") and response["served_by"] == standby.id)
        # The report in the voter's status is as old as the delay of the link, plus its age.
        status_body = voter.get_status()
        member = next(m for m in status_body["members"] if m["node_id"] == standby.id)
        lag_ms = (int(status_body["applied_timestamp"]) - int(member["watermark"])) >> COUNTER_BITS
        lags_ms.append(lag_ms - member["report_age_ms"])
    return {
        "lag_median_ms": statistics.median(lags_ms),
        "lag_max_ms": max(lags_ms),
        "standby_reads": read_count,
        "failed_standby_reads": failure_count,
    }


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--round-trip-ms", type=float, default=80, help="to the standby")
    parser.add_argument("--kill-leader", action="store_true", help="instead of a follower")
    arguments = parser.parse_args()
    with Cluster(arguments, [f"--member-timeout-s={MEMBER_TIMEOUT_SECONDS}"]) as cluster:
        victim = cluster.find_leader() if arguments.kill_leader else cluster.list_followers()[0]
        survivors = [node for node in cluster.nodes if node is not victim]
        prefix = create_remote_namespace(cluster, arguments.round_trip_ms / 1000)
        standby = start_standby(cluster, victim.zone, prefix)
        send_request(survivors[0].url + PROBE_PATH, "PUT", {"dimension": 1, "metric": "l2"})
        bench = cluster.start_bench(cluster.nodes)
        bench.wait_for_measurement()
        with ThreadPoolExecutor(1) as pool:
            probe = pool.submit(probe_standby, survivors[0], standby, arguments.duration - 1)
            time.sleep(arguments.duration / 2)
            cluster.kill_nodes([victim])
            killed_at = time.monotonic()
            wait_until("the promotion", lambda: standby.get_status().get("is_voter"))
            replacement_seconds = time.monotonic() - killed_at
        report = bench.finish("standby")
        # The remaining voters are no quorum without the standby.
        cluster.kill_nodes(survivors[len(cluster.nodes) // 2 :])
        write_probe_row(standby, "last")
        row = {**summarize_report(report), **probe.result(), "replaced_s": replacement_seconds}
    print_table([row])


if __name__ == "__main__":
    main()
