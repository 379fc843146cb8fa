"""Sessions: every request carries the token, and every returned token is merged into it."""

import functools
import inspect
from collections.abc import Callable, Coroutine, Iterable
from typing import Any, Concatenate, ParamSpec, TypeVar, get_args

from tidegate import _keys as keys
from tidegate import _reads as reads
from tidegate import _writes as writes
from tidegate._bulk_load import bulk_load
from tidegate._cluster import Cluster
from tidegate._task import Task, run_task, run_task_async
from tidegate._token import TokenCell, merge_tokens

P = ParamSpec("P")
T = TypeVar("T")

Tokens = str | Iterable[str | None] | None
"""One token, or those of overlapping requests. Empty strings and `None` are skipped."""


class _SessionState:
    def __init__(self, cluster: Cluster, token: TokenCell) -> None:
        self._cluster = cluster
        self._token = token

    def get_token(self) -> str:
        """Return the token, with which another process can continue. It is empty at first."""
        return self._token.token

    def merge_token(self, token: Tokens) -> None:
        """Make this session cover `token`, or a list of tokens, from other sessions or processes.

        After an error the session is unchanged.
        """
        if not (token is None or isinstance(token, str)):
            token = merge_tokens(*token)
        self._token.merge_token(token)


def _copy_documentation(operation: Callable[..., object], method: Callable[..., object]) -> None:
    """Make `help` show the name, docstring and parameters of `operation` for `method`."""
    functools.update_wrapper(method, operation)
    signature = inspect.signature(operation)
    receiver = inspect.Parameter("self", inspect.Parameter.POSITIONAL_ONLY)
    [result_type] = get_args(signature.return_annotation)
    method.__dict__["__signature__"] = signature.replace(
        parameters=[receiver, *signature.parameters.values()], return_annotation=result_type
    )


def _create_method(operation: Callable[P, Task[T]]) -> Callable[Concatenate[_SessionState, P], T]:
    def run_operation(self: _SessionState, /, *args: P.args, **kwargs: P.kwargs) -> T:
        return run_task(operation(*args, **kwargs), self._cluster, self._token)

    _copy_documentation(operation, run_operation)
    return run_operation


def _create_async_method(
    operation: Callable[P, Task[T]],
) -> Callable[Concatenate[_SessionState, P], Coroutine[Any, Any, T]]:
    async def run_operation(self: _SessionState, /, *args: P.args, **kwargs: P.kwargs) -> T:
        return await run_task_async(operation(*args, **kwargs), self._cluster, self._token)

    _copy_documentation(operation, run_operation)
    return run_operation


class Session(_SessionState):
    """A sequence of requests that reads its own writes and never observes an older state.

    Sessions are cheap; create one per user with `Client.create_session`. Threads may share one.
    Methods raise `TidegateError`.
    """

    create_collection = _create_method(writes.create_collection)
    update_collection = _create_method(writes.update_collection)
    delete_collection = _create_method(writes.delete_collection)
    set_alias = _create_method(writes.set_alias)
    delete_alias = _create_method(writes.delete_alias)
    rebuild_index = _create_method(writes.rebuild_index)
    write = _create_method(writes.write)
    upsert = _create_method(writes.upsert)
    update = _create_method(writes.update)
    delete = _create_method(writes.delete)
    bulk_load = _create_method(bulk_load)
    get_collection = _create_method(reads.get_collection)
    list_collections = _create_method(reads.list_collections)
    search = _create_method(reads.search)
    search_batch = _create_method(reads.search_batch)
    get = _create_method(reads.get)
    count = _create_method(reads.count)
    scan = _create_method(reads.scan)
    create_key = _create_method(keys.create_key)
    delete_key = _create_method(keys.delete_key)
    list_keys = _create_method(keys.list_keys)

    def to_async(self) -> "AsyncSession":
        """Return an asyncio session that shares this one's token."""
        return AsyncSession(self._cluster, self._token)


class AsyncSession(_SessionState):
    """A `Session` for asyncio. A cancelled write may still apply."""

    create_collection = _create_async_method(writes.create_collection)
    update_collection = _create_async_method(writes.update_collection)
    delete_collection = _create_async_method(writes.delete_collection)
    set_alias = _create_async_method(writes.set_alias)
    delete_alias = _create_async_method(writes.delete_alias)
    rebuild_index = _create_async_method(writes.rebuild_index)
    write = _create_async_method(writes.write)
    upsert = _create_async_method(writes.upsert)
    update = _create_async_method(writes.update)
    delete = _create_async_method(writes.delete)
    bulk_load = _create_async_method(bulk_load)
    get_collection = _create_async_method(reads.get_collection)
    list_collections = _create_async_method(reads.list_collections)
    search = _create_async_method(reads.search)
    search_batch = _create_async_method(reads.search_batch)
    get = _create_async_method(reads.get)
    count = _create_async_method(reads.count)
    scan = _create_async_method(reads.scan)
    create_key = _create_async_method(keys.create_key)
    delete_key = _create_async_method(keys.delete_key)
    list_keys = _create_async_method(keys.list_keys)
