"""No thread of the client runs between calls in the process from which uWSGI forks its workers."""

import asyncio
import multiprocessing
import sys
from concurrent.futures import ProcessPoolExecutor
from types import SimpleNamespace
from typing import Any

import pytest
from conftest import DIMENSION, RunningCluster
from mock_nodes import TIMEOUT_MS

from tidegate import Client, TidegateError


def count_threads_after_calls(url: str, collection: str, worker_id: int) -> list[int]:
    """Return the number of other threads after each of several calls, under a mock of uWSGI."""
    uwsgi: Any = SimpleNamespace(
        worker_id=lambda: worker_id, mule_id=lambda: 0, i_am_the_spooler=lambda: None
    )
    sys.modules["uwsgi"] = uwsgi
    session = Client(url).create_session()

    async def run_overlapping_calls() -> None:
        calls = [session.to_async().count(collection, timeout_ms=TIMEOUT_MS) for _ in range(4)]
        assert [result.count for result in await asyncio.gather(*calls)] == [1] * 4

    def run_failing_call() -> None:
        with pytest.raises(TidegateError, match="NOT_FOUND"):
            session.count(f"{collection}-absent", timeout_ms=TIMEOUT_MS)

    thread_counts = []
    for run_call in (
        lambda: session.bulk_load(collection, ["a"], [[1.0] * DIMENSION], progress=True),
        lambda: asyncio.run(run_overlapping_calls()),
        run_failing_call,
    ):
        run_call()
        thread_counts.append(len(sys._current_frames()) - 1)
    return thread_counts


@pytest.mark.parametrize("worker_id", [0, 1])
def test_only_a_worker_keeps_threads_between_calls(
    cluster: RunningCluster, collection: str, worker_id: int
) -> None:
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as executor:
        arguments = cluster.get_urls()[0], collection, worker_id
        thread_counts = executor.submit(count_threads_after_calls, *arguments).result()
    assert [count > 0 for count in thread_counts] == [worker_id > 0] * 3
