"""One machine's view of the cluster, and its requests to the servers."""

import contextlib
import http.client
import json
import os
import ssl
import subprocess
import urllib.request
from dataclasses import dataclass
from pathlib import Path

from inventory import Json, Machine, select_role

SETTINGS_FILE_NAME = "settings.json"
TRUSTED_CERTIFICATES_FILE_NAME = "trusted.pem"


@dataclass(frozen=True)
class Settings:
    """The flags of `setup`, which it saves for the later steps."""

    binary: str
    data_flags: list[str]
    serve_flags: list[str]
    tls: bool
    listen_host: str
    nice: int


@dataclass(frozen=True)
class Cluster:
    machines: list[Machine]
    own: Machine
    directory: Path
    reports_directory: Path
    settings: Settings

    def get_public_path(self, name: str) -> Path:
        return self.directory / "public" / name

    def get_coordinator(self) -> Machine:
        """Return the machine that founds the cluster, sets start times and writes the reports."""
        return select_role(self.machines, "load")[0]

    def get_url(self, machine: Machine) -> str:
        return f"{'https' if self.settings.tls else 'http'}://{machine.get_address()}"

    def join_log_urls(self) -> str:
        return ",".join(map(self.get_url, select_role(self.machines, "log")))

    def export_environment(self) -> None:
        """Set the variables with which servers and commands connect."""
        os.environ["TIDEGATE_API_KEY"] = os.environ["TIDEGATE_ADMIN_KEY"]
        os.environ["TIDEGATE_URL"] = self.join_log_urls()
        if self.settings.tls:
            os.environ["TIDEGATE_TLS_CA"] = str(self.directory / TRUSTED_CERTIFICATES_FILE_NAME)
        else:
            os.environ["TIDEGATE_ALLOW_PLAINTEXT"] = "true"

    def create_bench_command(self, *flags: str) -> list[str]:
        return [self.settings.binary, "bench", "--json", *self.settings.data_flags, *flags]

    def run_command(self, *words: str) -> str:
        """Return the output of a `tidegate` command on the log nodes, or "" if it fails."""
        command = [self.settings.binary, *words, f"--url={self.join_log_urls()}"]
        with contextlib.suppress(subprocess.SubprocessError):
            return subprocess.check_output(command, stderr=subprocess.PIPE, text=True, timeout=30)
        return ""

    def fetch_shards_status(self) -> Json:
        status: Json = json.loads(self.run_command("shards", "status", "--json") or "{}")
        status["ready_count"] = sum(node["is_ready"] for node in status.pop("nodes", []))
        return status

    def send_request(self, method: str, path: str, body: Json | None = None) -> None:
        """Send a request to this machine's server. Raises `OSError` if it fails."""
        trusted_path = self.directory / TRUSTED_CERTIFICATES_FILE_NAME
        context = ssl.create_default_context(cafile=trusted_path) if self.settings.tls else None
        opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
        )
        headers = {
            "Authorization": f"Bearer {os.environ['TIDEGATE_ADMIN_KEY']}",
            "Content-Type": "application/json",
        }
        data = None if body is None else json.dumps(body).encode()
        request = urllib.request.Request(
            self.get_url(self.own) + path, data, headers, method=method
        )
        opener.open(request, timeout=5).close()

    def is_server_ready(self) -> bool:
        try:
            self.send_request("GET", "/readyz")
        except (OSError, http.client.HTTPException):
            return False
        return True
