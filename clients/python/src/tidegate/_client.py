"""The entry point of the package."""

import os
from collections.abc import Sequence
from pathlib import Path
from typing import Self

from tidegate._cluster import Cluster
from tidegate._errors import create_argument_error
from tidegate._fork import reset_if_forked
from tidegate._session import AsyncSession, Session, Tokens
from tidegate._stream import Credentials
from tidegate._token import TokenCell


def _parse_api_key(text: str) -> str:
    """Return the key without surrounding whitespace, such as the newline that ends a key file."""
    api_key = text.strip()
    for index, character in enumerate(api_key):
        if not (character.isascii() and character.isprintable()):
            raise create_argument_error(
                f"api_key must be printable ASCII, got {character!r} at index {index}"
            )
    return api_key


class Client:
    """A client of one cluster, for threads and asyncio alike. Create one per process.

    It connects on first use, discovers the other members, sends writes to the leader and routes
    reads around replicas that lag or do not answer. A forked child can go on using the client and
    its sessions; it opens connections of its own.

    Args:
        urls: One or more nodes. A string may list several, separated by commas.
        api_key: The default is the environment variable `TIDEGATE_API_KEY`.
        tls_ca: The PEM file of the certificate authority for https URLs. The default is the
            environment variable `TIDEGATE_TLS_CA`, and then the public authorities.
        zone: The client's zone. Reads stay in it until its nodes are busier than the others.
        discover_members: Whether to use every member of the cluster or only `urls`.
    """

    def __init__(
        self,
        urls: str | Sequence[str] = "http://127.0.0.1:7420",
        *,
        api_key: str | None = None,
        tls_ca: str | os.PathLike[str] | None = None,
        zone: str | None = None,
        discover_members: bool = True,
    ) -> None:
        tls_ca = tls_ca or os.environ.get("TIDEGATE_TLS_CA")
        credentials = Credentials(
            _parse_api_key(os.environ.get("TIDEGATE_API_KEY", "") if api_key is None else api_key),
            Path(tls_ca).read_bytes() if tls_ca else None,
        )
        url_list = [url.strip() for url in urls.split(",")] if isinstance(urls, str) else urls
        self._cluster = Cluster(url_list, credentials, zone, discover_members)

    def create_session(self, token: Tokens = None) -> Session:
        """Return a session that continues from a result of `Session.get_token`, or a list."""
        session = Session(self._cluster, TokenCell())
        session.merge_token(token)
        return session

    def create_async_session(self, token: Tokens = None) -> AsyncSession:
        """Return an asyncio session that continues from `token`."""
        return self.create_session(token).to_async()

    def list_node_ids(self) -> list[str]:
        """Return the ids of the members, which the first request discovers."""
        reset_if_forked()
        return self._cluster.list_node_ids()

    def close(self) -> None:
        """Close the connections and stop their threads. Pending requests fail."""
        self._cluster.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()
