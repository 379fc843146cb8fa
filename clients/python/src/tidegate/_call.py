"""Drives one request through retries, hedges and failover, like crates/client/src/call.rs.

All copies of a write that may apply carry one `request_id`, so at most one does. Once a copy may
have applied, no error that implies "not applied" is raised.
"""

import math
import random
from collections import deque
from collections.abc import Callable
from typing import Generic, TypeVar

from tidegate import _messages_pb2 as messages
from tidegate._connection import Connection, Outcome
from tidegate._encoding import has_generated_id_marker, is_request_id_old, renew_request_id
from tidegate._errors import (
    ACCESS_CODES,
    RETRYABLE_CODES,
    ErrorCode,
    TidegateError,
    convert_error,
    create_argument_error,
)
from tidegate._routing import Member, find_leader, is_write_overdue
from tidegate._task import Context, Done
from tidegate._token import get_token_timestamp
from tidegate._upload import MAX_REPORT_GAP_SECONDS

MAX_REQUEST_BYTES = 32 << 20
_RESPONSE_GRACE_SECONDS = 0.1
_FAILOVER_CHECK_INTERVAL_SECONDS = 0.05
_INITIAL_BACKOFF_SECONDS = 0.02
_MAX_BACKOFF_SECONDS = 0.32
_MAX_CONCURRENT_ATTEMPTS = 3
_MAX_TRANSFER_STALL_SECONDS = 1.0
_MIN_RATE_SAMPLE_SECONDS = 0.05
"""A younger download's rate may be that of an initial burst, so it is not compared."""
_NEWEST_TIMESTAMP = 2**64 - 1
_MAX_ID_GROWTH_BYTES = 9
"""A retry has another frame id, which takes 1 to 10 bytes."""
_NODE_LOCAL_CODES = RETRYABLE_CODES | {
    ErrorCode.INVALID_TOKEN,
    ErrorCode.PERMISSION_DENIED,
    ErrorCode.REQUEST_EXPIRED,
    ErrorCode.UNAUTHENTICATED,
}
"""Errors that say nothing about other copies of a write."""
_uncertain_request_ids: deque[str] = deque(maxlen=100_000)
"""The latest writes for which any client of this process raised `OUTCOME_UNKNOWN`."""

_TENANT_OPERATIONS = ("search", "batch_search", "get", "count", "scan", "write")

T = TypeVar("T")


def _has_text(request: messages.Request) -> bool:
    if request.HasField("batch_search"):
        return any(search.HasField("text") for search in request.batch_search.searches)
    return request.search.HasField("text")


def _is_vector_search(request: messages.Request) -> bool:
    """Return whether an index node answers `request` itself, without passing it to a log node."""
    return request.WhichOneof("body") in ("search", "batch_search") and not _has_text(request)


def _is_version_4_search(search: messages.SearchRequest | messages.Query) -> bool:
    return (
        search.HasField("text")
        or search.group_by != ""
        or search.HasField("group_size")
        or search.HasField("attribute_names")
    )


def _get_required_version(request: messages.Request) -> int:
    """Return the cluster version below which a node would ignore a field of `request`."""
    kind = request.WhichOneof("body")
    if kind in _TENANT_OPERATIONS and getattr(request, kind).tenant:
        return 5
    match kind:
        case "search":
            if request.search.HasField("min_vector_score"):
                return 5
            requires_version_4 = _is_version_4_search(request.search)
        case "batch_search":
            searches = request.batch_search.searches
            if any(search.HasField("min_vector_score") for search in searches):
                return 5
            requires_version_4 = any(map(_is_version_4_search, searches))
        case "get" | "scan":
            read = getattr(request, kind)
            requires_version_4 = any(map(read.HasField, ("include_attributes", "attribute_names")))
        case "create_key" if request.create_key.definition.HasField("limits"):
            return 5
        case "write":
            if request.write.HasField("max_deleted_count"):
                return 5
            requires_version_4 = any(condition.collection for condition in request.write.conditions)
        case _:
            if request.create_collection.tenant_attribute:
                return 5
            requires_version_4 = bool(
                kind in ("update_collection", "set_alias", "delete_alias")
                or kind in ("create_key", "delete_key", "list_keys")
                or request.create_collection.text_attributes
                or request.create_collection.vector_type not in ("", "float32")
            )
    return 4 if requires_version_4 else 3


class Call(Generic[T]):
    """The task of one request.

    Args:
        frame: Holds the request.
        options: The options within the request, with `timeout_ms` set.
        node_id: If given, the only node to which the request is sent.
        parse_response: Returns the result and the token of a successful response.
        is_id_generated: Whether the client chose the `request_id`, and so may replace it.
            Otherwise an earlier call may have sent a copy of the write.
    """

    def __init__(
        self,
        frame: messages.RequestFrame,
        options: messages.ReadOptions | messages.WriteOptions,
        node_id: str | None,
        parse_response: Callable[[messages.Response], tuple[T, str]],
        is_id_generated: bool = False,
    ) -> None:
        self._frame = frame
        self._options = options
        self._node_id = node_id
        self._parse_response = parse_response
        self._is_id_generated = is_id_generated
        self._is_size_checked = False
        self._timeout_ms = options.timeout_ms
        self._is_read = isinstance(options, messages.ReadOptions)
        self._prefers_index_node = node_id is None and _is_vector_search(frame.requests[0])
        self._shard: int | None = None
        self._minimum: int | None = None
        self._started_at: float | None = None
        self._deadline = 0.0
        self._next_attempt_time = 0.0
        self._backoff = _INITIAL_BACKOFF_SECONDS
        self._attempts: dict[int, Member] = {}
        self._connections: dict[int, Connection] = {}
        """The connection of each attempt."""
        self._tried_members: list[Member] = []
        self._repeat_time = math.inf
        """From when a hedge may go to a member that has refused this read."""
        self._overload_end_time: float | None = None
        """From when a write that got `OVERLOADED` may send a copy beside its pending ones."""
        self._outcomes: deque[tuple[int, Outcome]] = deque()
        self._last_error: TidegateError | None = None
        self._has_uncertain_attempt = False

    def encode_frame(self) -> bytes:
        """Return the request as an encoded `RequestFrame`."""
        return self._frame.SerializeToString()

    def close(self) -> None:
        """Release the pending attempts."""
        for id in self._attempts:
            self._connections[id].cancel_request(id)

    def advance(self, context: Context, now: float) -> Done[T] | float:
        """Handle the responses that have arrived, and send the next attempt if it is due."""
        is_first = self._started_at is None
        if self._started_at is None:
            self._started_at = now
            self._prepare_request(context, now)
        while self._outcomes:
            id, outcome = self._outcomes.popleft()
            if (member := self._attempts.pop(id, None)) is None:
                continue
            if isinstance(outcome, TidegateError):
                outcome = self._convert_connect_error(context, member, outcome)
                if outcome.code not in RETRYABLE_CODES:
                    raise self._convert_final_error(outcome, is_node_local=True)
                self._handle_failure(context, member, outcome, now)
            elif outcome.HasField("error"):
                context.token.merge_token(outcome.error.token, covered_token=self._options.token)
                self._handle_failure(context, member, convert_error(outcome.error), now)
            else:
                if self._is_read:
                    context.cluster.record_read_latency(now - self._started_at)
                result, token = self._parse_response(outcome)
                self._merge_result_token(context, token)
                return Done(result)

        final_time = self._deadline + _RESPONSE_GRACE_SECONDS
        if now >= final_time:
            raise self._convert_final_error(self._create_timeout_error())
        if is_first or self._next_attempt_time <= now < self._deadline:
            self._send_attempt(context, now)
        return (
            self._next_attempt_time
            if now < self._next_attempt_time < self._deadline
            else final_time
        )

    def _prepare_request(self, context: Context, now: float) -> None:
        context.cluster.record_request()
        self._deadline = now + self._timeout_ms / 1000
        self._options.token = context.token.token
        if self._prefers_index_node and self._frame.requests[0].HasField("search"):
            search = self._frame.requests[0].search
            self._shard = context.cluster.find_shard(search.collection, search.vector, now)
        if isinstance(self._options, messages.ReadOptions):
            is_strong = self._options.consistency == messages.CONSISTENCY_STRONG
            self._minimum = (
                _NEWEST_TIMESTAMP if is_strong else get_token_timestamp(self._options.token)
            )

    def _merge_result_token(self, context: Context, token: str) -> None:
        try:
            context.token.merge_token(token, covered_token=self._options.token)
        except TidegateError as error:
            if self._is_read:
                raise
            message = f"the write applied, but the session cannot merge its token: {error.message}"
            unknown_outcome = TidegateError(ErrorCode.OUTCOME_UNKNOWN, message)
            raise self._convert_final_error(unknown_outcome) from None

    def _convert_connect_error(
        self, context: Context, member: Member, error: TidegateError
    ) -> TidegateError:
        """Treat a refused key as a failed connection while another node may accept it."""
        is_refusal = error.code in ACCESS_CODES
        if is_refusal and self._node_id is None and not context.cluster.is_key_refused():
            message = f"cannot connect to {member.connection.url}: {error}"
            return TidegateError(ErrorCode.UNAVAILABLE, message)
        return error

    def _get_stall_limit(self) -> float:
        """If a node pauses during a transfer, the next attempt still has most of the timeout."""
        return min(self._timeout_ms / 1000 / 4, _MAX_TRANSFER_STALL_SECONDS)

    def _has_timely_upload(self, now: float) -> bool:
        """Return whether a slow upload leaves a tenth of the timeout for the commit."""
        available_seconds = self._deadline - now - self._timeout_ms / 1000 / 10
        return any(
            self._connections[id].upload.has_report_within(self._get_stall_limit(), now)
            and self._connections[id].estimate_upload_seconds(id) < available_seconds
            for id in self._attempts
        )

    def _is_bulk_link_blocked(self, now: float) -> bool:
        """Return whether all attempts are on silent bulk connections, whose nodes may answer pings.

        A node is silent too while it delays reading a stream, but then it reports no progress.
        """

        def is_blocked(connection: Connection, member: Member) -> bool:
            is_arriving = connection.upload.has_report_within(self._get_stall_limit(), now)
            return (
                connection is not member.connection
                and is_write_overdue(connection, now)
                and (is_arriving or not connection.is_at_stream_limit())
            )

        return all(is_blocked(self._connections[id], m) for id, m in self._attempts.items())

    def _is_equally_congested(self, member: Member, now: float) -> bool:
        """Return whether `member` is as busy with a slow upload as a pending attempt's node is."""

        def is_uploading(member: Member) -> bool:
            return any(
                connection and connection.upload.has_report_within(MAX_REPORT_GAP_SECONDS, now)
                for connection in (member.connection, member.connection.bulk_connection)
            )

        return is_uploading(member) and any(map(is_uploading, self._attempts.values()))

    def _keep_fastest_download(self, now: float) -> bool:
        """Cancel duplicate downloads. Return whether one will end before the deadline."""
        stall_limit = self._get_stall_limit()
        downloads = [
            download
            for id, member in self._attempts.items()
            if (download := member.connection.download)
            and download.id == id
            and now - download.received_at < stall_limit
        ]
        downloads.sort(key=lambda download: download.estimate_remaining_seconds(now))
        measured = [d for d in downloads if now - d.started_at >= _MIN_RATE_SAMPLE_SECONDS]
        for download in measured[1:]:
            self._attempts.pop(download.id).connection.cancel_request(download.id)
            # If they shared a link, the remaining download needs this time to show its full rate.
            self._repeat_time = now + stall_limit
        return any(now + d.estimate_remaining_seconds(now) < self._deadline for d in downloads)

    def _select_member(self, context: Context, now: float) -> Member | None:
        """Return the member for a first attempt, a retry, a hedge or a failover copy, if any."""
        if self._is_read and self._attempts and self._keep_fastest_download(now):
            return None
        cluster, pending = context.cluster, list(self._attempts.values())
        if not self._is_read:
            self._tried_members = pending
            if pending and not (
                cluster.should_fail_over(pending, now) or self._is_bulk_link_blocked(now)
            ):
                return None
            if self._has_timely_upload(now) or (pending and now < (self._overload_end_time or 0)):
                return None
        tried = self._tried_members
        member = None
        if self._prefers_index_node:
            member = cluster.select_index_node(self._shard, tried, now)
        member = member or cluster.select_member(self._minimum, self._node_id, tried, now)
        if member is not None and not self._can_add_attempt(context, member, now):
            member = None
        if member is None and not pending:
            self._tried_members = []
            return cluster.select_member(self._minimum, self._node_id, (), now)
        if member is None and now >= self._repeat_time:
            # The pending attempts may be on paused nodes.
            self._tried_members, self._repeat_time = pending, math.inf
            self._backoff = min(2 * self._backoff, _MAX_BACKOFF_SECONDS)
        adds_load = bool(pending) and (self._is_read or self._overload_end_time is not None)
        if member is None or (adds_load and not cluster.withdraw_retry_credit()):
            return None
        self._overload_end_time = None
        return member

    def _can_add_attempt(self, context: Context, member: Member, now: float) -> bool:
        """Apply `_MAX_CONCURRENT_ATTEMPTS`, unless that leaves the request on paused nodes."""
        pending = self._attempts.values()
        if not self._is_read and self._is_equally_congested(member, now):
            return False
        if len(pending) < _MAX_CONCURRENT_ATTEMPTS:
            return True
        if not self._is_read and member is find_leader(context.cluster.members, now):
            return True
        # Large responses on a slow link look like silence too, so further attempts wait longer.
        is_at_limit = self._is_read and len(pending) == _MAX_CONCURRENT_ATTEMPTS
        may_answer = Member.is_responsive if is_at_limit else Member.is_reachable
        return member.is_responsive(now) and not any(may_answer(other, now) for other in pending)

    def _get_check_delay(self, context: Context) -> float:
        if not self._attempts:
            return _INITIAL_BACKOFF_SECONDS
        if self._is_read:
            return context.cluster.get_hedge_delay() * len(self._attempts)
        return _FAILOVER_CHECK_INTERVAL_SECONDS

    def _send_attempt(self, context: Context, now: float) -> None:
        try:
            member = self._select_member(context, now)
        except TidegateError as error:
            # The client was closed or the pinned node has left, perhaps after the write was sent.
            raise self._convert_final_error(error, is_node_local=True) from None
        if member is not None:
            id = self._frame.requests[0].id = next(context.cluster.request_ids)
            self._options.timeout_ms = max(round((self._deadline - now) * 1000), 1)
            if self._is_id_generated and isinstance(self._options, messages.WriteOptions):
                self._renew_old_request_id(self._options)
            frame = self.encode_frame()
            byte_count = len(frame) + _MAX_ID_GROWTH_BYTES
            if byte_count > MAX_REQUEST_BYTES and not self._is_size_checked:
                raise create_argument_error(
                    f"request has {byte_count} bytes, the limit is {MAX_REQUEST_BYTES}"
                )
            self._is_size_checked = True

            def receive_outcome(outcome: Outcome) -> None:
                self._outcomes.append((id, outcome))
                context.wake()

            connection = member.connection
            if not self._is_read:
                connection = context.cluster.select_write_connection(member, len(frame))
            node_id = self._node_id
            if connection is not member.connection and (state := member.connection.state):
                # A balancer can lead the second connection to another node.
                node_id = node_id or state.node_id
            self._connections[id] = connection
            self._attempts[id] = member
            self._tried_members.append(member)
            connection.send_request(
                id,
                frame,
                receive_outcome,
                is_write=not self._is_read,
                required_version=_get_required_version(self._frame.requests[0]),
                required_node_id=node_id,
            )
        self._next_attempt_time = now + self._get_check_delay(context)

    def _renew_old_request_id(self, options: messages.WriteOptions) -> None:
        """Replace an old `request_id` unless a copy was sent. Queued copies are withdrawn."""
        if self._has_uncertain_attempt or not is_request_id_old(options.request_id):
            return
        self._attempts = {
            id: member
            for id, member in self._attempts.items()
            if not self._connections[id].cancel_unsent_request(id)
        }
        if not self._attempts:
            renew_request_id(options)

    def _handle_failure(
        self, context: Context, member: Member, error: TidegateError, now: float
    ) -> None:
        """Schedule the next attempt, or raise the call's error."""
        if error.code not in RETRYABLE_CODES:
            raise self._convert_final_error(error)
        is_disconnected = member.connection.state is None
        is_overloaded = error.code == ErrorCode.OVERLOADED
        self._has_uncertain_attempt |= error.code == ErrorCode.OUTCOME_UNKNOWN
        # A node's answer explains more than a later connection failure.
        if not is_disconnected or self._last_error is None:
            self._last_error = error
        hint_seconds = (error.retry_after_ms or 0) / 1000
        delay = max(hint_seconds, self._backoff * random.uniform(0.5, 1))
        if self._is_read and not is_disconnected:
            self._repeat_time = now + delay
        if self._attempts:
            if is_overloaded and not self._is_read:
                self._overload_end_time = now + delay
                self._backoff = min(2 * self._backoff, _MAX_BACKOFF_SECONDS)
            return

        can_switch_node = self._node_id is None and (self._is_read or is_disconnected)
        can_switch_node &= not is_overloaded or len(context.cluster.members) > 1
        if self._backoff == _INITIAL_BACKOFF_SECONDS and can_switch_node:
            delay = 0.0
        self._backoff = min(2 * self._backoff, _MAX_BACKOFF_SECONDS)
        self._next_attempt_time = now + delay
        # A write without a leader and a request to a dead node put no load on the cluster.
        is_free = is_disconnected or not (self._is_read or is_overloaded)
        if self._next_attempt_time >= self._deadline or not (
            is_free or context.cluster.withdraw_retry_credit()
        ):
            raise self._convert_final_error(self._last_error)

    def _may_have_applied(self) -> bool:
        return self._has_uncertain_attempt or bool(self._attempts)

    def _create_timeout_error(self) -> TidegateError:
        last_error = self._last_error
        if last_error and (not self._attempts or last_error.code == ErrorCode.NOT_READY):
            return last_error
        if not self._attempts:
            return TidegateError(ErrorCode.UNAVAILABLE, f"no member has node_id {self._node_id!r}")
        urls = ", ".join(member.connection.url for member in self._attempts.values())
        message = f"no response from {urls} within timeout_ms {self._timeout_ms}"
        if last_error:
            message += f"; an earlier attempt got {last_error}"
        return TidegateError(ErrorCode.OUTCOME_UNKNOWN, message)

    def _convert_final_error(
        self, error: TidegateError, *, is_node_local: bool = False
    ) -> TidegateError:
        is_unknown = error.code == ErrorCode.OUTCOME_UNKNOWN
        if isinstance(self._options, messages.ReadOptions):
            return TidegateError(ErrorCode.UNAVAILABLE, error.message) if is_unknown else error
        # A refusal by the key's scope has a watermark, because the log decided it for all copies.
        is_logged = error.code == ErrorCode.PERMISSION_DENIED and error.watermark is not None
        is_node_local |= error.code in _NODE_LOCAL_CODES and not is_logged
        request_id = self._options.request_id
        if (
            is_node_local
            and not is_unknown
            and (self._may_have_applied() or self._may_be_repeat(request_id, error.code))
        ):
            message = f"an earlier copy of the write may have applied; the last copy got {error}"
            retry_after_ms = error.retry_after_ms
            error = TidegateError(ErrorCode.OUTCOME_UNKNOWN, message)
            error.retry_after_ms = retry_after_ms
        if error.code == ErrorCode.OUTCOME_UNKNOWN:
            _uncertain_request_ids.append(request_id)
        error.request_id = request_id
        return error

    def _may_be_repeat(self, request_id: str, code: ErrorCode) -> bool:
        # `REQUEST_EXPIRED` already leaves an earlier call open, and ends the caller's repeats.
        if self._is_id_generated or code == ErrorCode.REQUEST_EXPIRED:
            return False
        # The caller can have such an id only from the error of an earlier call.
        if has_generated_id_marker(request_id):
            return True
        # A first call must report a permanent error, or its caller would repeat it forever.
        return code in RETRYABLE_CODES or request_id in _uncertain_request_ids.copy()
