"""The size and the `request_id` of a write's later copies."""

import itertools
import re
import time

import pytest
from mock_nodes import TIMEOUT_MS, URLS, Network, start_nodes

from tidegate import Client, TidegateError
from tidegate._call import MAX_REQUEST_BYTES
from tidegate._token import _encode_token, _Token


def test_retry_with_a_longer_frame_id_stays_within_the_limit(network: Network) -> None:
    [node] = start_nodes(network, 7, URLS[:1])
    node.failures = ["OUTCOME_UNKNOWN"]
    with Client(URLS[0]) as client:
        session = client.create_session()
        with pytest.raises(TidegateError, match="INVALID_ARGUMENT") as caught:
            session.delete("notes", ["x" * MAX_REQUEST_BYTES], timeout_ms=TIMEOUT_MS)
        overhead_bytes = int(re.findall(r"\d+", caught.value.message)[0]) - MAX_REQUEST_BYTES
        ids = (id + (len(node.writes) << 63) for id in itertools.count(100))
        client._cluster.request_ids = ids  # type: ignore[assignment]
        session.delete("notes", ["x" * (MAX_REQUEST_BYTES - overhead_bytes)], timeout_ms=TIMEOUT_MS)
    assert len(node.writes) == 2


@pytest.mark.parametrize(
    ("failure", "request_id", "expected_id_count"),
    [("UNAVAILABLE", "", 2), ("OUTCOME_UNKNOWN", "", 1), ("UNAVAILABLE", "given", 1)],
)
def test_old_request_id_is_renewed_only_if_no_copy_can_apply(
    network: Network,
    monkeypatch: pytest.MonkeyPatch,
    failure: str,
    request_id: str,
    expected_id_count: int,
) -> None:
    [node] = start_nodes(network, 7, URLS[:1])
    node.failures = [failure]
    start_ns = time.time_ns()
    monkeypatch.setattr(time, "time_ns", lambda: start_ns + len(node.writes) * 130 * 10**9)
    with Client(URLS[0]) as client:
        client.create_session().delete("notes", ["a"], request_id=request_id, timeout_ms=TIMEOUT_MS)
    assert len({write.options.request_id for write in node.writes}) == expected_id_count


def test_answer_before_the_token_is_refused(network: Network) -> None:
    [node] = start_nodes(network, 7, URLS[:1])
    with Client(URLS[0]) as client:
        session = client.create_session()
        session.merge_token(_encode_token(_Token(7, 0, 9, [])))
        with pytest.raises(TidegateError, match=r"UNAVAILABLE.*before the token"):
            session.count("notes", timeout_ms=TIMEOUT_MS)
        node.watermark = 9
        assert session.count("notes", timeout_ms=TIMEOUT_MS).watermark == 9
