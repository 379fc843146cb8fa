"""Creates the `request_id` of a write."""

import time
import uuid


def create_request_id() -> str:
    """Returns a new UUIDv7."""
    random_bits = uuid.uuid4().int & (1 << 76) - 1
    return str(uuid.UUID(int=time.time_ns() // 10**6 << 80 | 7 << 76 | random_bits))
