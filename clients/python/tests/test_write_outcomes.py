"""An error implies that a write did not apply only if no copy of it can have."""

import queue
from typing import Any

import numpy as np
import pytest
from mock_nodes import TIMEOUT_MS, URLS, Network, start_nodes

from tidegate import Client, ErrorCode, TidegateError
from tidegate import _messages_pb2 as messages
from tidegate._bulk_load import _MAX_BATCH_ROWS
from tidegate._call import _uncertain_request_ids
from tidegate._connection import Connection, Outcome
from tidegate._stream import Credentials, StreamError

ROW_COUNT = _MAX_BATCH_ROWS + 1


def load_two_batches(last_attributes: dict[str, Any] | None = None) -> TidegateError:
    attributes = [*[None] * _MAX_BATCH_ROWS, last_attributes]
    with Client(URLS[0]) as client, pytest.raises(TidegateError) as caught:
        client.create_session().bulk_load(
            "notes", range(ROW_COUNT), np.ones((ROW_COUNT, 1)), attributes
        )
    return caught.value


@pytest.mark.parametrize("last_attributes", [None, {"size": float("inf")}])
@pytest.mark.parametrize(
    ("first_batch_code", "expected_code", "saved_row_count"),
    [("", "INVALID_ARGUMENT", _MAX_BATCH_ROWS), ("UNAUTHENTICATED", "OUTCOME_UNKNOWN", 0)],
)
def test_failed_bulk_load_awaits_its_other_batches(
    network: Network,
    last_attributes: dict[str, Any] | None,
    first_batch_code: str,
    expected_code: str,
    saved_row_count: int,
) -> None:
    [node] = start_nodes(network, 7, URLS[:1])
    first_batch_codes = ["OUTCOME_UNKNOWN"] * 3 + [first_batch_code]

    def fail_batch(request: messages.Request, response: messages.Response) -> None:
        is_first = request.write.upserts[0].id == "0"
        if code := first_batch_codes.pop(0) if is_first else "INVALID_ARGUMENT":
            response.error.code = code

    node.on_request = fail_batch
    error = load_two_batches(last_attributes)
    assert first_batch_codes == []
    assert error.code == expected_code
    assert f"the first {saved_row_count} rows are saved" in error.message


@pytest.mark.parametrize(
    ("code", "expected_code"),
    [
        ("UNAVAILABLE", "OUTCOME_UNKNOWN"),
        ("OVERLOADED", "OUTCOME_UNKNOWN"),
        ("REQUEST_EXPIRED", "REQUEST_EXPIRED"),
        ("FAILED_PRECONDITION", "FAILED_PRECONDITION"),
    ],
)
def test_repeat_accounts_for_the_earlier_call(
    network: Network, code: str, expected_code: str
) -> None:
    [node] = start_nodes(network, 7, URLS[:1])
    refusal = messages.Error(code=code, retry_after_ms=2 * TIMEOUT_MS)
    node.on_request = lambda _, response: response.error.CopyFrom(refusal)
    with Client(URLS[0]) as client, pytest.raises(TidegateError) as caught:
        client.create_session().delete("notes", ["a"], request_id="given", timeout_ms=TIMEOUT_MS)
    assert (caught.value.code.value, caught.value.request_id) == (expected_code, "given")
    assert caught.value.retry_after_ms == refusal.retry_after_ms


@pytest.mark.parametrize("code", ["INVALID_TOKEN", "UNAUTHENTICATED", "PERMISSION_DENIED"])
def test_refused_key_or_token_is_reported_unless_the_outcome_was_unknown(
    network: Network, code: str
) -> None:
    [node] = start_nodes(network, 7, URLS[:1])

    def get_reported_code(node_code: str) -> str:
        refusal = messages.Error(code=node_code, retry_after_ms=2 * TIMEOUT_MS)
        node.on_request = lambda _, response: response.error.CopyFrom(refusal)
        with Client(URLS[0]) as client, pytest.raises(TidegateError) as caught:
            client.create_session().delete("notes", ["a"], request_id=code, timeout_ms=TIMEOUT_MS)
        return caught.value.code

    assert get_reported_code(code) == code
    assert get_reported_code("OUTCOME_UNKNOWN") == "OUTCOME_UNKNOWN"
    assert get_reported_code(code) == "OUTCOME_UNKNOWN"


def test_status_of_an_established_stream_is_not_given_to_unsent_requests(network: Network) -> None:
    [node] = start_nodes(network, 7, URLS[:1])
    connection = Connection(URLS[0], Credentials())
    outcomes: queue.SimpleQueue[Outcome] = queue.SimpleQueue()

    def send_write(id: int) -> None:
        frame = messages.RequestFrame(requests=[{"id": id, "write": {}}])
        connection.send_request(id, frame.SerializeToString(), outcomes.put)

    def end_stream(*_: object) -> None:
        send_write(2)
        raise StreamError("timeout", messages.Error(code="INVALID_ARGUMENT").SerializeToString())

    node.on_request = end_stream
    send_write(1)
    for expected_code in (ErrorCode.OUTCOME_UNKNOWN, ErrorCode.UNAVAILABLE):
        outcome = outcomes.get(timeout=TIMEOUT_MS / 1000)
        assert isinstance(outcome, TidegateError)
        assert outcome.code == expected_code


@pytest.mark.parametrize("code", ["INVALID_TOKEN", "UNAUTHENTICATED", "PERMISSION_DENIED"])
def test_repeat_of_a_generated_id_is_recognized_without_process_state(
    network: Network, code: str
) -> None:
    [node] = start_nodes(network, 7, URLS[:1])
    refusal = messages.Error(retry_after_ms=2 * TIMEOUT_MS)
    node.on_request = lambda _, response: response.error.CopyFrom(refusal)
    options: dict[str, Any] = {"timeout_ms": TIMEOUT_MS}
    for node_code in ("OUTCOME_UNKNOWN", code):
        refusal.code = node_code
        with Client(URLS[0]) as client, pytest.raises(TidegateError) as caught:
            client.create_session().delete("notes", ["a"], **options)
        assert caught.value.code == ErrorCode.OUTCOME_UNKNOWN
        options["request_id"] = caught.value.request_id
        _uncertain_request_ids.clear()


def test_expired_retry_of_an_uncertain_write_has_an_unknown_outcome(network: Network) -> None:
    [node] = start_nodes(network, 7, URLS[:1])
    codes = iter(["OUTCOME_UNKNOWN"])

    def refuse_write(_: messages.Request, response: messages.Response) -> None:
        response.error.code = next(codes, "REQUEST_EXPIRED")

    node.on_request = refuse_write
    with Client(URLS[0]) as client, pytest.raises(TidegateError) as caught:
        client.create_session().delete("notes", ["a"], timeout_ms=TIMEOUT_MS)
    assert caught.value.code == ErrorCode.OUTCOME_UNKNOWN
    assert "REQUEST_EXPIRED" in caught.value.message


@pytest.mark.parametrize(
    ("watermark", "expected_code"), [(7, "PERMISSION_DENIED"), (None, "OUTCOME_UNKNOWN")]
)
def test_denial_by_the_log_holds_for_an_uncertain_copy(
    network: Network, watermark: int | None, expected_code: str
) -> None:
    [node] = start_nodes(network, 7, URLS[:1])
    errors = iter([messages.Error(code="OUTCOME_UNKNOWN")])
    denial = messages.Error(code="PERMISSION_DENIED", watermark=watermark)
    node.on_request = lambda _, response: response.error.CopyFrom(next(errors, denial))
    with Client(URLS[0]) as client, pytest.raises(TidegateError) as caught:
        client.create_session().delete("notes", ["a"], timeout_ms=TIMEOUT_MS)
    assert (caught.value.code, len(node.writes)) == (expected_code, 2)


def test_timeout_quotes_the_earlier_refusal(network: Network) -> None:
    [node] = start_nodes(network, 7, URLS[:1])

    def refuse_then_pause(_request: messages.Request, response: messages.Response) -> None:
        response.error.CopyFrom(messages.Error(code="OVERLOADED", message="send 2 MiB at most"))
        node.is_paused = len(node.writes) > 1

    node.on_request = refuse_then_pause
    with Client(URLS[0]) as client, pytest.raises(TidegateError) as caught:
        client.create_session().delete("notes", ["a"], timeout_ms=2000)
    assert caught.value.code == ErrorCode.OUTCOME_UNKNOWN
    assert "send 2 MiB at most" in caught.value.message
