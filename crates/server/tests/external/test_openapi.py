"""Checks a node against its own OpenAPI document with schemathesis."""

import os
import subprocess
import sys
from pathlib import Path

import requests

API_KEY = "admin-key-for-the-tests"


def test_schemathesis_finds_no_failure(start_cluster, tmp_path):
    secrets = {"TIDEGATE_ADMIN_KEY": API_KEY, "TIDEGATE_CLUSTER_SECRET": "secret-for-the-tests"}
    url = start_cluster(1, **secrets)[0]["url"]
    headers = {"Authorization": f"Bearer {API_KEY}"}
    settings = {"dimension": 3, "metric": "l2"}
    requests.put(f"{url}/v1/collections/notes", json=settings, headers=headers).raise_for_status()

    command = [Path(sys.executable).with_name("schemathesis"), "run", f"{url}/openapi.json"]
    command += ["--seed=1", "--max-examples=50", f"--header=Authorization: Bearer {API_KEY}"]
    # The administrative endpoints would connect to the generated URLs.
    command += ["--exclude-path-regex=^/v1/cluster/"]
    command += ["--exclude-checks=positive_data_acceptance,not_a_server_error"]
    hooks = {"SCHEMATHESIS_HOOKS": str(Path(__file__).with_name("schemathesis_checks.py"))}
    hooks["PYTHONPATH"] = str(Path(__file__).parent)
    subprocess.run(command, cwd=tmp_path, env=os.environ | hooks, check=True)
