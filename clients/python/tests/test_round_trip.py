"""Generated attributes pass unchanged between the Python client and HTTP."""

import json
import random
import urllib.request
from typing import Any

from conftest import DIMENSION, RunningCluster

import tidegate

SERDE_KEY = "$serde_json::private::RawValue"
STRINGS = ["", "id", "null", '"\\', "\0\n", "\u2028", "\U0001f600", "1" * 30, SERDE_KEY]
ROW_COUNT = 300


def generate_value(generator: random.Random, depth: int) -> object:
    match generator.randrange(6 if depth else 4):
        case 0:
            return generator.choice([None, True, False, -0.0, 1.0, 2**64, -(2**63) - 1])
        case 1:
            return generator.choice([1, -1]) * generator.getrandbits(generator.randrange(1, 130))
        case 2:
            return generator.random() * 10.0 ** generator.randrange(-320, 308)
        case 3:
            return generator.choice(STRINGS)
        case 4:
            return [generate_value(generator, depth - 1) for _ in range(generator.randrange(3))]
        case _:
            return generate_object(generator, depth - 1)


def generate_object(generator: random.Random, depth: int) -> dict[str, Any]:
    keys = generator.sample(STRINGS, generator.randrange(4))
    return {key: generate_value(generator, depth) for key in keys}


def post_json(url: str, body: dict[str, Any]) -> Any:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(url, json.dumps(body).encode()) as response:
        return json.load(response)


def test_attributes_pass_unchanged_between_python_and_http(
    cluster: RunningCluster, session: tidegate.Session, collection: str
) -> None:
    generator, vector = random.Random(12), [1.0] * DIMENSION
    expected = {str(index): generate_object(generator, 3) for index in range(ROW_COUNT)}
    session.upsert(collection, list(expected), [vector] * ROW_COUNT, list(expected.values()))
    # HTTP refuses SERDE_KEY at the start of an object.
    copies = {
        f"http-{row_id}": attributes
        for row_id, attributes in expected.items()
        if '{"' + SERDE_KEY not in json.dumps(attributes)
    }
    url = f"{cluster.get_urls()[0]}/v1/collections/{collection}"
    upserts = [{"id": row_id, "vector": vector, "attributes": copies[row_id]} for row_id in copies]
    post_json(f"{url}/write", {"upserts": upserts, "request_id": tidegate.create_request_id()})
    expected |= copies

    python_rows = session.get(collection, list(expected), consistency="strong").rows
    http_rows = post_json(f"{url}/get", {"ids": list(expected), "consistency": "strong"})["rows"]
    for actual in (
        {row.id: row.attributes for row in python_rows},
        {row["id"]: row["attributes"] for row in http_rows},
    ):
        # The text tells 1, 1.0 and True apart.
        assert json.dumps(actual, sort_keys=True) == json.dumps(expected, sort_keys=True)
