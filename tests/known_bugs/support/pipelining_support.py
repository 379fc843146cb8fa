"""Shared helpers of the scripts that pipeline HTTP/1.1 requests."""

import json


def encode_upsert(row_id: str, padding_size: int = 0) -> bytes:
    """Return an HTTP/1.1 request without a request_id that upserts row_id into `notes`."""
    body = json.dumps({"upserts": [{"id": row_id, "vector": [1, 0]}]}).encode()
    body += b" " * padding_size
    head = b"POST /v1/collections/notes/write HTTP/1.1\r\nHost: 127.0.0.1\r\n"
    return head + b"Content-Length: %d\r\n\r\n" % len(body) + body
