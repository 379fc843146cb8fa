"""A scoped key writes a row into another tenant's scope, if tenant ids are integers beyond 64 bits.

The key gives the row the nearest float of its id. With --control, the ids fit 64 bits.
"""

import tempfile
import time

from cluster_harness import Node, wait_until
from limits_support import IS_CONTROL, run_check

PORT, ADMIN_KEY = 12000, "a" * 32
FIRST_TENANT_ID = 8_900_000_000_000_000_001 if IS_CONTROL else 89_000_000_000_000_000_001


def find_bug() -> str | None:
    with tempfile.TemporaryDirectory() as directory:
        node = Node(f"{directory}/r0", PORT, environment={"TIDEGATE_ADMIN_KEY": ADMIN_KEY})

        def send_request(key: str, method: str, path: str, body: dict) -> tuple[int, dict]:
            headers = {"Authorization": f"Bearer {key}"}
            for _ in range(100):
                status, response = node.send_request(method, f"/v1/{path}", body, headers=headers)
                if status not in (429, 503):
                    break
                time.sleep(0.1)
            return status, response

        node.start()
        try:
            assert wait_until(node.is_ready)
            settings = {"dimension": 1, "metric": "l2"}
            assert send_request(ADMIN_KEY, "PUT", "collections/notes", settings)[0] == 200
            first_key, second_key = (
                send_request(
                    ADMIN_KEY,
                    "PUT",
                    f"keys/tenant{index}",
                    {"role": "write", "scope": {"tenant": FIRST_TENANT_ID + index}},
                )[1]["key"]
                for index in range(2)
            )
            row = {"id": "note", "vector": [1], "attributes": {"tenant": float(FIRST_TENANT_ID)}}
            status, _ = send_request(
                first_key, "POST", "collections/notes/write", {"upserts": [row]}
            )
            options = {"consistency": "strong"}
            rows = send_request(second_key, "POST", "collections/notes/scan", options)[1]["rows"]
            body = {"deletes": ["note"]}
            _, deletion = send_request(second_key, "POST", "collections/notes/write", body)
        finally:
            node.stop()
    print(
        f"upsert status {status}; the other tenant's delete: {deletion.get('deleted_count')} rows"
    )
    return f"the other tenant reads {rows}" if rows else None


run_check(find_bug)
