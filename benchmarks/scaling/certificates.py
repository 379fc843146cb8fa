"""TLS without a shared private key: every machine trusts each server's self-signed certificate."""

import ipaddress
import subprocess

from cluster import TRUSTED_CERTIFICATES_FILE_NAME, Cluster
from inventory import collect_values, publish_file

CERTIFICATE_FILE_NAME = "certificate.pem"
KEY_FILE_NAME = "key.pem"


def format_alternative_name(host: str) -> str:
    try:
        return f"IP:{ipaddress.ip_address(host)}"
    except ValueError:
        return f"DNS:{host}"


def exchange_certificates(cluster: Cluster) -> None:
    """Create this server's key and certificate, and save the certificates of all servers."""
    own, coordinator = cluster.own, cluster.get_coordinator()
    if own.role != "load":
        path = cluster.directory / CERTIFICATE_FILE_NAME
        command = [
            *("openssl", "req", "-x509", "-nodes", "-days", "7"),
            *("-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256"),
            *("-subj", f"/CN={own.role}-{own.rank}", "-addext", "basicConstraints=CA:FALSE"),
            *("-addext", f"subjectAltName={format_alternative_name(own.host)}"),
            *("-keyout", str(cluster.directory / KEY_FILE_NAME), "-out", str(path)),
        ]
        subprocess.run(command, check=True, capture_output=True)
        publish_file(cluster.get_public_path("certificate"), path.read_text())
    elif own == coordinator:
        servers = [machine for machine in cluster.machines if machine.role in ("log", "index")]
        certificates = collect_values(servers, "certificate", 120)
        publish_file(cluster.get_public_path("certificates"), "".join(certificates))
    trusted = coordinator.wait_for_value("certificates", interval_seconds=1)
    (cluster.directory / TRUSTED_CERTIFICATES_FILE_NAME).write_text(trusted)
