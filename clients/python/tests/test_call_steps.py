"""Drives one write with a given clock, over connections that have no threads."""

import time
from collections.abc import Callable, Iterator

import pytest
from mock_nodes import URLS

from tidegate import ErrorCode, TidegateError
from tidegate import _messages_pb2 as messages
from tidegate._call import Call
from tidegate._cluster import Cluster
from tidegate._connection import Connection
from tidegate._routing import Member
from tidegate._stream import Credentials
from tidegate._task import Context
from tidegate._token import TokenCell, _encode_token, _Token
from tidegate._types import WriteResult
from tidegate._writes import delete


@pytest.fixture
def context(monkeypatch: pytest.MonkeyPatch) -> Iterator[Context]:
    monkeypatch.setattr(Connection, "_start_stream", lambda _: None)
    cluster = Cluster(URLS[:3], Credentials(), None, is_discovering=False)
    yield Context(cluster, TokenCell(), lambda: None)
    cluster.close()


def create_call() -> Call[WriteResult]:
    return delete("notes", ["a"], timeout_ms=600_000)


def answer_writes(
    member: Member, leader_id: str, set_result: Callable[[messages.Response], object]
) -> list[messages.WriteRequest]:
    """Act as the node of `member`, and return the writes that it has received."""
    state = messages.NodeState(
        node_id=member.connection.url, leader_id=leader_id, is_ready=True, max_cluster_version=4
    )
    answer, writes = messages.ResponseFrame(state=state), []
    member.connection._dispatch_frame(answer)
    while (frame := member.connection._take_frame()) is not None:
        for request in messages.RequestFrame.FromString(frame).requests:
            if request.HasField("write"):
                writes.append(request.write)
                set_result(answer.responses.add(id=request.id))
    member.connection._dispatch_frame(answer)
    return writes


@pytest.mark.parametrize(("has_credit", "expected_count"), [(True, 3), (False, 1)])
def test_overload_is_retried_after_its_hint_and_within_the_budget_beside_a_pending_copy(
    context: Context, monkeypatch: pytest.MonkeyPatch, has_credit: bool, expected_count: int
) -> None:
    monkeypatch.setattr(Cluster, "withdraw_retry_credit", lambda _: has_credit)
    paused_leader, new_leader, _ = context.cluster.members
    refusal = messages.Error(code="OVERLOADED", retry_after_ms=1000)
    answer_writes(paused_leader, URLS[0], lambda _: None)
    call, start = create_call(), time.monotonic()
    call.advance(context, start)
    paused_leader.connection.state = None
    copy_count = 0
    for step in range(1, 50):
        call.advance(context, start + 0.06 * step)
        copy_count += len(answer_writes(new_leader, URLS[1], lambda r: r.error.CopyFrom(refusal)))
    assert copy_count == expected_count


def test_request_id_is_renewed_while_copies_wait_for_connections(
    context: Context, monkeypatch: pytest.MonkeyPatch
) -> None:
    call, start = create_call(), time.monotonic()
    call.advance(context, start)
    old_id = call._frame.requests[0].write.options.request_id
    later_ns = time.time_ns() + 130 * 10**9
    monkeypatch.setattr(time, "time_ns", lambda: later_ns)
    call.advance(context, start + 130)
    members = context.cluster.members
    [write] = [write for m in members for write in answer_writes(m, URLS[0], lambda _: None)]
    assert write.options.request_id != old_id


def test_committed_write_whose_token_cannot_be_merged_is_not_reported_as_refused(
    context: Context,
) -> None:
    leader = context.cluster.members[0]
    answer_writes(leader, URLS[0], lambda _: None)
    call, start = create_call(), time.monotonic()
    call.advance(context, start)
    context.token.merge_token(_encode_token(_Token(8, 0, 5, [])))
    result = messages.WriteResponse(commit_timestamp=9, token=_encode_token(_Token(7, 0, 9, [])))
    answer_writes(leader, URLS[0], lambda response: response.write.CopyFrom(result))
    with pytest.raises(TidegateError, match="the write applied") as caught:
        call.advance(context, start)
    assert caught.value.code == ErrorCode.OUTCOME_UNKNOWN
    assert caught.value.request_id
