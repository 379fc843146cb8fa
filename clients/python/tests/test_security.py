"""The client against a cluster with TLS and API keys."""

import secrets
import subprocess
from pathlib import Path

import pytest
from conftest import start_cluster
from test_fork import check_forked_children

from tidegate import Client, KeyDefinition, KeyLimits, Session, TidegateError

TIMEOUT_MS = 60_000


def create_certificates(directory: Path) -> None:
    """Write ca.pem, and node.pem with node-key.pem for 127.0.0.1."""
    common = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 1"
    authority = "-subj /CN=ca -addext keyUsage=critical,keyCertSign -keyout ca-key.pem -out ca.pem"
    node = (
        "-subj /CN=node -CA ca.pem -CAkey ca-key.pem -addext basicConstraints=CA:FALSE "
        "-addext subjectAltName=IP:127.0.0.1 -keyout node-key.pem -out node.pem"
    )
    for arguments in (authority, node):
        subprocess.run(f"{common} {arguments}".split(), cwd=directory, check=True)


def check_scoped_key(admin: Session, urls: list[str], ca_path: Path) -> None:
    """`admin` has written the row "0" without a tenant."""
    scope = {"tenant": "a"}
    key = admin.create_key("a", "write", collections=["notes"], scope=scope, timeout_ms=TIMEOUT_MS)
    assert admin.list_keys(timeout_ms=TIMEOUT_MS) == [
        KeyDefinition("a", "write", ("notes",), scope)
    ]
    with pytest.raises(TidegateError, match="number of collections"):
        admin.create_key("b", "read", collections=[], timeout_ms=TIMEOUT_MS)
    with Client(urls, api_key=key, tls_ca=ca_path) as client:
        session = client.create_session()
        session.upsert("notes", ["own"], [[1, 1]], [scope], timeout_ms=TIMEOUT_MS)
        hits = session.search("notes", [1, 1], k=5, timeout_ms=TIMEOUT_MS).hits
        assert [hit.id for hit in hits] == ["own"]
        with pytest.raises(TidegateError, match="scope"):
            session.delete("notes", ["0"], timeout_ms=TIMEOUT_MS)
    limits: KeyLimits = {"writes_per_second": 1}
    with pytest.raises(TidegateError, match="concurrent_reads=0"):
        admin.create_key("a", "write", limits={"concurrent_reads": 0})
    admin.create_key("a", "write", limits=limits, timeout_ms=TIMEOUT_MS)
    assert admin.list_keys(timeout_ms=TIMEOUT_MS)[0].limits == limits
    admin.delete_key("a", timeout_ms=TIMEOUT_MS)
    assert admin.list_keys(timeout_ms=TIMEOUT_MS) == []


def test_tls_and_api_keys(tmp_path: Path) -> None:
    create_certificates(tmp_path)
    ca_path, config_path = tmp_path / "ca.pem", tmp_path / "tidegate.toml"
    settings = {name: secrets.token_hex() for name in ("read_key", "admin_key", "cluster_secret")}
    settings |= {"tls_cert": "node.pem", "tls_key": "node-key.pem", "tls_ca": "ca.pem"}
    config_path.write_text("".join(f'{name} = "{value}"\n' for name, value in settings.items()))

    with start_cluster(tmp_path / "cluster", f"--config={config_path}") as cluster:

        def create_collection(api_key: str | None, tls_ca: Path | None, timeout_ms: int) -> None:
            with Client(cluster.get_urls(), api_key=api_key, tls_ca=tls_ca) as client:
                client.create_session().create_collection("notes", 2, timeout_ms=timeout_ms)

        create_collection(settings["admin_key"] + "\r\n", ca_path, TIMEOUT_MS)
        with Client(cluster.get_urls(), api_key=settings["admin_key"], tls_ca=ca_path) as client:
            session = client.create_session()
            session.list_collections(consistency="strong", timeout_ms=TIMEOUT_MS)
            check_forked_children(session, "notes", 2)
            # The request and the response exceed the flow-control windows.
            ids, attributes = range(400), [{"text": "x" * 60_000}] * 400
            session.upsert("notes", ids, [[1, 1]] * 400, attributes, timeout_ms=TIMEOUT_MS)
            rows = session.get("notes", ids, timeout_ms=TIMEOUT_MS).rows
            assert [row.attributes for row in rows] == attributes
            check_scoped_key(session, cluster.get_urls(), ca_path)
        wrong_host_url = cluster.get_urls()[0].replace("127.0.0.1", "localhost")
        with (
            Client(wrong_host_url, tls_ca=ca_path) as client,
            pytest.raises(TidegateError, match="Hostname mismatch"),
        ):
            client.create_session().list_collections(timeout_ms=2000)
        with pytest.raises(TidegateError, match=r"api_key .* at index 1"):
            create_collection("a\nb", ca_path, TIMEOUT_MS)
        with pytest.raises(TidegateError, match="PERMISSION_DENIED"):
            create_collection(settings["read_key"], ca_path, TIMEOUT_MS)
        for api_key in (None, "wrong"):
            with pytest.raises(TidegateError, match="UNAUTHENTICATED"):
                create_collection(api_key, ca_path, TIMEOUT_MS)
        with pytest.raises(TidegateError, match=r"UNAVAILABLE.*(?i:certificate|handshake)"):
            create_collection(settings["admin_key"], None, 2000)
