"""Starts one node from TIDEGATE_BIN and measures its recall, CPU, memory and disk."""

import atexit
import http.client
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time

os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
import numpy as np

BINARY = os.environ["TIDEGATE_BIN"]
signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))
try:
    import orjson

    def encode_json(value):
        return orjson.dumps(value, option=orjson.OPT_SERIALIZE_NUMPY)
except ImportError:

    def encode_json(value):
        return json.dumps(value, default=lambda array: array.tolist()).encode()


def find_free_port():
    for port in random.SystemRandom().sample(range(9000, 9500), 500):
        with socket.socket() as probe:
            try:
                probe.bind(("127.0.0.1", port))
                return port
            except OSError:
                pass
    raise RuntimeError("no free port in 9000-9499")


class Client:
    """One HTTP/1.1 connection. A transport error is returned as status 0."""

    def __init__(self, port):
        self.connection = http.client.HTTPConnection("127.0.0.1", port, timeout=120)

    def send_request(self, method, path, body=None):
        try:
            self.connection.request(
                method, path, body if body is None or isinstance(body, bytes) else encode_json(body)
            )
            response = self.connection.getresponse()
            content = response.read()
        except (OSError, http.client.HTTPException) as error:
            self.connection.close()
            return 0, repr(error)
        return response.status, json.loads(content) if content[:1] == b"{" else content.decode()

    def post_request(self, collection, operation, body):
        return self.send_request("POST", f"/v1/collections/{collection}/{operation}", body)

    def post_with_retry(self, collection, operation, body):
        for _ in range(600):
            status, response = self.post_request(collection, operation, body)
            if status not in (429, 503, 504):
                break
            time.sleep(0.05)
        assert status == 200, f"{operation} on {collection}: status {status}, {response}"
        return response

    def create_collection(self, collection, dimension, metric):
        status, response = self.send_request(
            "PUT", f"/v1/collections/{collection}", {"dimension": dimension, "metric": metric}
        )
        assert status == 200, f"create {collection}: status {status}, {response}"


class Node:
    """A `tidegate serve` child process with a temporary directory, removed at exit."""

    def __init__(self, arguments=(), data_directory=None, command_prefix=(), port=None, wait=True):
        self.directory = tempfile.mkdtemp(prefix="tidegate-stress-")
        self.data_directory = data_directory or f"{self.directory}/data"
        self.port = port or find_free_port()
        self.url = f"http://127.0.0.1:{self.port}"
        self.command = [
            *command_prefix,
            BINARY,
            "serve",
            "--data-dir",
            self.data_directory,
            "--listen",
            f"127.0.0.1:{self.port}",
            *arguments,
        ]
        atexit.register(self.remove_node)
        self.start_process()
        assert not wait or self.wait_until_ready(), self.read_log()

    def start_process(self):
        self.process = subprocess.Popen(
            self.command, stdout=subprocess.DEVNULL, stderr=open(f"{self.directory}/stderr", "a")
        )
        self.client = Client(self.port)

    def wait_until_ready(self, timeout=60):
        deadline = time.time() + timeout
        while time.time() < deadline and self.process.poll() is None:
            if self.client.send_request("GET", "/readyz")[0] == 200:
                return True
            time.sleep(0.05)
        return False

    def stop_process(self, signal_number=signal.SIGKILL):
        self.process.send_signal(signal_number)
        self.process.wait()

    def remove_node(self):
        self.stop_process()
        shutil.rmtree(self.directory, ignore_errors=True)

    def read_log(self):
        return open(f"{self.directory}/stderr").read()

    def get_memory_mib(self, field="RssAnon"):
        return next(
            (
                int(line.split()[1]) // 1024
                for line in open(f"/proc/{self.process.pid}/status")
                if line.startswith(field)
            ),
            0,
        )

    def import_vectors(self, collection, vectors, metric, make_attributes=None, timeout=200):
        """Imports `vectors` with their row indexes as ids, and waits until they are searchable."""
        path = f"{self.directory}/{collection}"
        np.save(f"{path}.npy", vectors)
        if make_attributes:
            with open(f"{path}.metadata.jsonl", "wb") as metadata:
                metadata.writelines(
                    encode_json({"id": str(index), "attributes": make_attributes(index)}) + b"\n"
                    for index in range(len(vectors))
                )
        subprocess.run(
            [
                BINARY,
                "import",
                f"{path}.npy",
                "--collection",
                collection,
                "--metric",
                metric,
                "--url",
                self.url,
            ],
            check=True,
            capture_output=True,
            timeout=timeout,
        )
        os.remove(f"{path}.npy")
        self.client = Client(self.port)
        self.client.post_with_retry(
            collection,
            "search",
            {"vector": vectors[0], "k": 1, "consistency": "strong", "timeout_ms": 60000},
        )
