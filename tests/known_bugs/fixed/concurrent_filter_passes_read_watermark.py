"""An upsert with read_watermark commits after a concurrent delete by filter has removed its row.

The filter matches only the stored version. With --control the upsert waits for the delete's response.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from cluster_harness import Cluster, create_request_id
from limits_support import IS_CONTROL, call_unary, get_port, open_channel, run_check
from tidegate._messages_pb2 import WriteRequest, WriteResponse

DURATION_SECONDS = 5
DELAY_STEP_SECONDS, DELAY_COUNT = 0.0002, 20


def create_upsert(row_id: str, attributes: bytes) -> WriteRequest:
    row = {"id": row_id, "vector": bytes(8), "attributes": attributes}
    return WriteRequest(collection="notes", upserts=[row])


def find_restored_row() -> str | None:
    with Cluster(get_port(12000), 3) as cluster, ThreadPoolExecutor() as executor:
        node = cluster.nodes[0]
        settings = {"dimension": 2, "metric": "l2"}
        node.retry_request("PUT", "/v1/collections/notes", settings, (429, 503, 504))
        channel = open_channel(node)

        def send_write(request: WriteRequest) -> WriteResponse | None:
            request.options.request_id = create_request_id()
            status, response = call_unary(channel, "Write", request.SerializeToString())
            return WriteResponse.FromString(response) if status == "OK" else None

        delete_request = WriteRequest(collection="notes", delete_filter=b'{"version":1}')
        deadline, round_count = time.monotonic() + DURATION_SECONDS, 0
        while time.monotonic() < deadline or not round_count:
            row_id = str(round_count)
            if not (first := send_write(create_upsert(row_id, b'{"version":1}'))):
                assert time.monotonic() < deadline + 30, "no upsert commits"
                continue
            round_count += 1
            upsert_request = create_upsert(row_id, b'{"version":2}')
            upsert_request.read_watermark = first.commit_timestamp
            pending_delete = executor.submit(send_write, delete_request)
            if IS_CONTROL:
                pending_delete.result()
            time.sleep(round_count % DELAY_COUNT * DELAY_STEP_SECONDS)
            upsert, delete = send_write(upsert_request), pending_delete.result()
            if upsert and delete and delete.commit_timestamp < upsert.commit_timestamp:
                assert delete.deleted_count
                return f"in round {round_count}, the upsert committed after the delete"
        print(f"{round_count} rounds")
        return None


run_check(find_restored_row)
