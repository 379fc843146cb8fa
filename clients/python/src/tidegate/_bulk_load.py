"""Loads many rows as concurrent batches."""

import threading
from collections import Counter
from collections.abc import Iterable, Iterator, Sequence

from numpy.typing import ArrayLike
from tqdm.auto import tqdm
from tqdm.std import TqdmDefaultWriteLock  # type: ignore[attr-defined]

from tidegate import _encoding as encoding
from tidegate._call import Call
from tidegate._errors import ErrorCode, TidegateError, create_argument_error
from tidegate._fork import register_child_handler
from tidegate._json import encode_attribute_rows
from tidegate._task import Context, Done, Task
from tidegate._types import Attributes, RowId, Tenant, WriteResult
from tidegate._writes import create_write_call

BATCH_BYTES = 1 << 20
_MAX_BATCH_ROWS = 4096
_CONCURRENT_BATCHES = 4


class _ProgressBar(tqdm):  # type: ignore[type-arg]
    """Avoids tqdm's lock, which forked processes share and a killed one never releases."""

    monitor_interval = 0


def _replace_progress_lock() -> None:
    _ProgressBar.set_lock(threading.RLock())


_ProgressBar.set_lock(TqdmDefaultWriteLock.th_lock)
register_child_handler(_replace_progress_lock)


class PartialLoadError(TidegateError):
    """The error of one batch, after another batch has committed."""


def _is_outcome_unknown(error: Exception) -> bool:
    return isinstance(error, TidegateError) and error.code == ErrorCode.OUTCOME_UNKNOWN


class BulkLoad:
    """The task that keeps a few batches in flight. It fails only once all of them have ended."""

    def __init__(
        self,
        batches: Iterator[tuple[range, Call[WriteResult]]],
        row_count: int,
        progress: bool | None,
    ) -> None:
        self._batches = batches
        self._pending: dict[range, Call[WriteResult]] = {}
        self._commit_timestamp = 0
        self._started_row_count = 0
        self._errors: dict[int, Exception] = {}
        """The error of each failed batch, by its first row."""
        is_disabled = None if progress is None else not progress
        self._progress = _ProgressBar(
            total=row_count, unit=" rows", unit_scale=True, disable=is_disabled
        )

    def close(self) -> None:
        """Release the pending batches."""
        self._progress.close()
        for call in self._pending.values():
            call.close()

    def advance(self, context: Context, now: float) -> Done[WriteResult] | float:
        """Start at most one batch, so that an event loop is never blocked for long."""
        has_started_batch = self._start_batch()
        if not self._pending:
            if self._errors:
                raise self._select_error()
            return Done(WriteResult(self._commit_timestamp))
        next_time = min(self._advance_batch(rows, context, now) for rows in list(self._pending))
        return now if has_started_batch else next_time

    def _start_batch(self) -> bool:
        if self._errors or len(self._pending) >= _CONCURRENT_BATCHES:
            return False
        try:
            rows, call = next(self._batches)
        except StopIteration:
            return False
        except Exception as error:
            self._errors[self._started_row_count] = error
            return False
        self._pending[rows], self._started_row_count = call, rows.stop
        return True

    def _select_error(self) -> Exception:
        """Return the error of a batch that may still commit, or else that of the first batch."""
        errors = [self._errors[row] for row in sorted(self._errors)]
        error = next(filter(_is_outcome_unknown, errors), errors[0])
        if not isinstance(error, TidegateError):
            return error
        error.message += f"; the first {min(self._errors)} rows are saved, and later ones may be"
        if not self._commit_timestamp:
            return error
        partial_error = PartialLoadError(error.code, error.message)
        vars(partial_error).update(vars(error))
        return partial_error

    def _advance_batch(self, rows: range, context: Context, now: float) -> float:
        try:
            step = self._pending[rows].advance(context, now)
        except TidegateError as error:
            error.message += f" (in the batch of rows {rows.start} to {rows.stop - 1})"
            self._errors[rows.start] = error
            self._pending.pop(rows).close()
            return now
        if not isinstance(step, Done):
            return step
        self._pending.pop(rows).close()
        self._commit_timestamp = max(self._commit_timestamp, step.value.commit_timestamp)
        self._progress.update(len(rows))
        return now


def bulk_load(
    collection: str,
    ids: Iterable[RowId],
    vectors: ArrayLike,
    attributes: Sequence[Attributes | None] | None = None,
    *,
    tenant: Tenant = ...,
    progress: bool | None = None,
    batch_timeout_ms: int = 60_000,
) -> Task[WriteResult]:
    """Upsert any number of rows. Each batch is atomic, but the whole load is not.

    A failed load can be repeated. Only after `OUTCOME_UNKNOWN` may a batch still commit.
    `vectors` may be a memory-mapped array.

    Args:
        collection: The name of an existing collection.
        ids: Distinct ids.
        vectors: One row for each id.
        attributes: One JSON object or `None` for each id.
        tenant: The tenant of all rows. Without it, each row has the `tenant_attribute`, if any.
        progress: Whether to show a progress bar. By default it is shown on a terminal.
        batch_timeout_ms: How long a batch is retried, for example while the indexes catch up.
    """
    id_list, matrix, attribute_list = encoding.convert_rows(ids, vectors, attributes)
    # Batches commit in any order, so a repeated id would end with an arbitrary version.
    if len(set(id_list)) < len(id_list):
        raise create_argument_error(f"ids repeats {Counter(id_list).most_common(1)[0][0]!r}")
    vector_bytes = 4 * matrix.shape[1]

    def generate_batches() -> Iterator[tuple[range, Call[WriteResult]]]:
        start = 0
        while start < len(id_list):
            texts: list[bytes] = []
            byte_count = 0
            for text in encode_attribute_rows(attribute_list[start : start + _MAX_BATCH_ROWS]):
                texts.append(text)
                byte_count += vector_bytes + len(text)
                if byte_count >= BATCH_BYTES:
                    break
            end = start + len(texts)
            upserts = zip(
                id_list[start:end], encoding.encode_vectors(matrix[start:end]), texts, strict=True
            )
            _, call = create_write_call(
                collection, tenant, upserts, {"timeout_ms": batch_timeout_ms}
            )
            yield range(start, end), call
            start = end

    return BulkLoad(generate_batches(), len(id_list), progress)
