"""A repeat in another process must not raise a "did not apply" code for a write that applied.

The node's API key is replaced before the repeat. With --control, the first process repeats the
write.
"""

import contextlib
import multiprocessing
import socket
import sys
import threading
import traceback
from concurrent.futures import ProcessPoolExecutor

import tidegate
from cluster_harness import Cluster, create_request_id, wait_until
from import_support import FIRST_PORT, IS_CONTROL

OLD_KEY, NEW_KEY = "old-key-0123456789", "new-key-0123456789"


def copy_bytes(
    source: socket.socket, destination: socket.socket, is_dropping: threading.Event
) -> None:
    with contextlib.suppress(OSError):
        while data := source.recv(65536):
            if not is_dropping.is_set():
                destination.sendall(data)


def run_proxy(listener: socket.socket, is_dropping_responses: threading.Event) -> None:
    with contextlib.suppress(OSError):
        while True:
            client, node = listener.accept()[0], socket.create_connection(("127.0.0.1", FIRST_PORT))
            for arguments in (
                (client, node, threading.Event()),
                (node, client, is_dropping_responses),
            ):
                threading.Thread(target=copy_bytes, args=arguments, daemon=True).start()


def restart_with_keys(cluster: Cluster, keys: str) -> None:
    node = cluster.nodes[0]
    node.stop()
    node.environment = {"TIDEGATE_ADMIN_KEY": keys}
    node.start()
    assert wait_until(node.is_ready), node.read_log_tail()


def repeat_write(url: str, request_id: str) -> str:
    """Returns the error code of the repeat, or "success"."""
    try:
        with tidegate.Client(url, api_key=OLD_KEY) as client:
            client.create_session().upsert("notes", ["a"], [[1, 0]], request_id=request_id)
    except tidegate.TidegateError as error:
        return str(error.code)
    return "success"


def find_violations(cluster: Cluster) -> list[str]:
    restart_with_keys(cluster, f"{OLD_KEY},{NEW_KEY}")
    is_dropping_responses = threading.Event()
    listener = socket.create_server(("127.0.0.1", FIRST_PORT + 1))
    threading.Thread(target=run_proxy, args=(listener, is_dropping_responses), daemon=True).start()
    request_id = None
    with tidegate.Client(f"http://127.0.0.1:{FIRST_PORT + 1}", api_key=OLD_KEY) as client:
        session = client.create_session()
        session.create_collection("notes", 2)
        is_dropping_responses.set()
        application_id = create_request_id()
        try:
            session.upsert("notes", ["a"], [[1, 0]], timeout_ms=1000, request_id=application_id)
        except tidegate.TidegateError as error:
            assert error.code == "OUTCOME_UNKNOWN", error
            request_id = error.request_id
    assert request_id, "the first call did not raise OUTCOME_UNKNOWN"
    restart_with_keys(cluster, NEW_KEY)
    if IS_CONTROL:
        code = repeat_write(cluster.seeds, request_id)
    else:
        with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as executor:
            code = executor.submit(repeat_write, cluster.seeds, request_id).result()
    with tidegate.Client(cluster.seeds, api_key=NEW_KEY) as client:
        rows = (
            client.create_session()
            .get("notes", ["a"], consistency="strong", timeout_ms=10_000)
            .rows
        )
    assert len(rows) == 1, "the first call did not apply"
    return (
        []
        if code in ("success", "OUTCOME_UNKNOWN")
        else [f"the repeat raised {code}, but the write applied"]
    )


def main() -> int:
    try:
        with Cluster(FIRST_PORT) as cluster:
            violations = find_violations(cluster)
    except Exception as error:
        traceback.print_exc()
        print(f"SETUP FAILED: {error!r}")
        return 2
    print("BUG: " + "; ".join(violations) if violations else "OK")
    return int(bool(violations))


if __name__ == "__main__":
    sys.exit(main())
