"""Runs non-blocking tasks from synchronous or asyncio code.

All request logic is written once, as a `Task`. Only the way of waiting differs.
"""

import asyncio
import contextlib
import queue
import time
from collections.abc import Callable
from dataclasses import dataclass
from typing import Generic, Protocol, TypeVar

from tidegate._cluster import Cluster
from tidegate._fork import reset_if_forked
from tidegate._token import TokenCell
from tidegate._uwsgi import stop_threads_in_uwsgi_master

T_co = TypeVar("T_co", covariant=True)
T = TypeVar("T")


@dataclass(slots=True)
class Done(Generic[T_co]):
    """The result of a finished task."""

    value: T_co


@dataclass(slots=True)
class Context:
    """What a task needs. Any thread may call `wake` to have the task advanced."""

    cluster: Cluster
    token: TokenCell
    wake: Callable[[], None]


class Task(Protocol[T_co]):
    """A state machine that never blocks."""

    def advance(self, context: Context, now: float) -> Done[T_co] | float:
        """Make progress. Return the result, or the time by which to advance again."""

    def close(self) -> None:
        """Release the pending requests."""


def run_task(task: Task[T], cluster: Cluster, token: TokenCell) -> T:
    """Block until `task` has finished."""
    reset_if_forked()
    wakeups: queue.SimpleQueue[None] = queue.SimpleQueue()
    context = Context(cluster, token, lambda: wakeups.put(None))
    with stop_threads_in_uwsgi_master(cluster), contextlib.closing(task):
        while not isinstance(step := task.advance(context, time.monotonic()), Done):
            with contextlib.suppress(queue.Empty):
                wakeups.get(timeout=max(step - time.monotonic(), 0))
        return step.value


async def run_task_async(task: Task[T], cluster: Cluster, token: TokenCell) -> T:
    """Suspend until `task` has finished."""
    reset_if_forked()
    loop, event = asyncio.get_running_loop(), asyncio.Event()

    def wake_task() -> None:
        # A response can arrive after the loop has closed.
        with contextlib.suppress(RuntimeError):
            loop.call_soon_threadsafe(event.set)

    context = Context(cluster, token, wake_task)
    with stop_threads_in_uwsgi_master(cluster), contextlib.closing(task):
        while not isinstance(step := task.advance(context, time.monotonic()), Done):
            timer = loop.call_later(step - time.monotonic(), event.set)
            try:
                await event.wait()
            finally:
                timer.cancel()
            event.clear()
        return step.value
