"""The cookie recipe of docs/reference/clients.md, and the lists of tokens that it uses."""

import http.cookies
import itertools
import re
from collections.abc import Iterator
from pathlib import Path
from urllib.request import Request, urlopen

import flask
import pytest
from conftest import DIMENSION, start_cluster
from werkzeug.test import TestResponse

import tidegate
from tidegate._token import get_token_timestamp

VECTOR = [1.0] * DIMENSION
TIMEOUT_MS = 60_000


def create_documented_app(client: tidegate.Client, collection: str) -> flask.Flask:
    """Return an application with the hooks of the manual, whose searches go to r2."""
    app = flask.Flask(__name__)
    manual = (Path(__file__).parents[3] / "docs/reference/clients.md").read_text()
    blocks = re.findall(r"```python\n(.*?)```", manual, re.DOTALL)
    [recipe] = [block for block in blocks if "set_cookie" in block]
    exec(recipe, {"app": app, "client": client, "tidegate": tidegate})

    @app.post("/save/<id>")
    def save_note(id: str) -> dict[str, object]:
        result = flask.g.session.upsert(collection, [id], [VECTOR], timeout_ms=TIMEOUT_MS)
        return {"timestamp": result.commit_timestamp}

    @app.post("/search")
    def search_notes() -> dict[str, object]:
        result = flask.g.session.search(
            collection, VECTOR, node_id="r2", timeout_ms=TIMEOUT_MS, max_staleness_ms=600_000
        )
        return {"timestamp": result.watermark, "ids": sorted(hit.id for hit in result.hits)}

    return app


class CookieClient:
    """An HTTP client whose caller chooses when each response arrives."""

    def __init__(self, app: flask.Flask) -> None:
        self.cookies: dict[str, str] = {}
        self._client = app.test_client(use_cookies=False)

    def send_request(self, path: str) -> TestResponse:
        header = "; ".join(f"{name}={value}" for name, value in self.cookies.items())
        return self._client.post(path, headers={"Cookie": header})

    def receive_response(self, response: TestResponse) -> None:
        for header in response.headers.getlist("Set-Cookie"):
            [cookie] = http.cookies.SimpleCookie(header).values()
            if cookie["max-age"] == "0":
                self.cookies.pop(cookie.key, None)
            else:
                self.cookies[cookie.key] = cookie.value


@pytest.fixture
def lagging_app(tmp_path: Path) -> Iterator[flask.Flask]:
    """The indexes of r2 stop after the creation of the collection."""
    with (
        start_cluster(tmp_path, "--enable-fault-injection") as cluster,
        tidegate.Client(cluster.get_urls()) as client,
    ):
        session = client.create_session()
        session.create_collection("notes", DIMENSION, timeout_ms=TIMEOUT_MS)
        session.search("notes", VECTOR, node_id="r2", on_lag="wait", timeout_ms=TIMEOUT_MS)
        url = f"{cluster.get_urls()[2]}/v1/faults"
        urlopen(Request(url, b'{"index_delay_ms": 600000}', method="PUT")).close()
        yield create_documented_app(client, "notes")


def test_slow_search_does_not_hide_a_save_from_a_lagging_replica(lagging_app: flask.Flask) -> None:
    browser = CookieClient(lagging_app)
    slow_search = browser.send_request("/search")
    browser.receive_response(browser.send_request("/save/note"))
    browser.receive_response(slow_search)
    assert browser.send_request("/search").get_json()["ids"] == ["note"]
    assert CookieClient(lagging_app).send_request("/search").get_json()["ids"] == []


def test_cookies_cover_all_responses_in_any_order(client: tidegate.Client, collection: str) -> None:
    browser = CookieClient(create_documented_app(client, collection))
    browser.receive_response(browser.send_request("/save/first"))
    paths = ["/search", "/save/a", "/save/b", "/search"]
    for order in itertools.permutations(range(len(paths))):
        responses = [browser.send_request(path) for path in paths]
        received_tokens = set(browser.cookies.values())
        for index in order:
            browser.receive_response(responses[index])
            received_tokens.update(browser.cookies.values())
            token = tidegate.merge_tokens(*browser.cookies.values())
            assert token == tidegate.merge_tokens(*received_tokens)
            assert get_token_timestamp(token) >= responses[index].get_json()["timestamp"]
        assert len(browser.cookies) <= len(paths)
    assert "Set-Cookie" not in browser.send_request("/absent").headers
    browser.receive_response(browser.send_request("/save/last"))
    assert len(browser.cookies) == 1


def test_session_merges_all_tokens_of_a_list_or_none(
    client: tidegate.Client, collection: str
) -> None:
    tokens = []
    for id in range(10):
        session = client.create_session()
        session.upsert(collection, [id], [VECTOR], timeout_ms=TIMEOUT_MS)
        tokens.append(session.get_token())
    expected = tidegate.merge_tokens(*tokens)
    assert client.create_session([None, "", *tokens]).get_token() == expected
    assert client.create_async_session(reversed(tokens)).get_token() == expected
    session = client.create_session([])
    with pytest.raises(tidegate.TidegateError, match="INVALID_TOKEN"):
        session.merge_token([tokens[0], "corrupt"])
    assert session.get_token() == ""
