"""HTTP refuses attributes whose first key is `$serde_json::private::RawValue`, which gRPC accepts.

--control uses another key that starts with `$`.
"""

import json

import numpy as np
from known_support import (
    IS_CONTROL,
    encode_upserts,
    get_first_port,
    open_channel,
    run_script,
    send_grpc_write,
    start_cluster,
)

KEY = "$serde_json::private::Other" if IS_CONTROL else "$serde_json::private::RawValue"
CASES = [{KEY: 1}, {KEY: '{"a":1}'}, {KEY: "text", "b": 2}, {"a": {KEY: "[1]"}}, {"b": 2, KEY: 1}]


def check_bug():
    with start_cluster(get_first_port(19100)) as cluster, open_channel(cluster.nodes[0]) as channel:
        node = cluster.nodes[0]
        node.create_collection("notes", 2)
        failure_count = 0
        for attributes in CASES:
            request = encode_upserts(
                "notes", ["grpc"], np.ones((1, 2), np.float32), json.dumps(attributes)
            )
            print(attributes, "gRPC:", send_grpc_write(channel, request))
            for part, fields in (("upserts", {"vector": [1, 0]}), ("updates", {})):
                node.write_rows("notes", {"upserts": [{"id": "http", "vector": [1, 0]}]})
                status, body = node.call(
                    "notes", "write", {part: [{"id": "http", "attributes": attributes, **fields}]}
                )
                stored = node.call("notes", "get", {"ids": ["http"], "consistency": "strong"})[1][
                    "rows"
                ][0]["attributes"]
                if status != 200 or stored != attributes:
                    print(f"  HTTP {part}: status {status}, {body.get('error')}, stored {stored}")
                    failure_count += 1
        return (
            failure_count,
            f"{failure_count} of {2 * len(CASES)} HTTP writes were refused or changed the attributes",
        )


run_script(check_bug)
