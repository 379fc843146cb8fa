"""Runs the code of docs/guides/model-switch.md beside concurrent edits and deletes."""

import functools
import hashlib
import random
import re
import threading
import uuid
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np
import pytest

from tidegate import Client, TidegateError

GUIDE_PATH = Path(__file__).parents[3] / "docs/guides/model-switch.md"
NOTE_COUNT, EDITOR_COUNT, EDITS_PER_PHASE = 300, 3, 8
TIMEOUT_SECONDS = 120
Notes = dict[str, str | None]


class LongTimeoutSession:
    """A session whose requests outlast an overloaded machine."""

    def __init__(self, client: Client, token: str = "") -> None:
        self.session = client.create_session(token)

    def __getattr__(self, name: str) -> Callable[..., Any]:
        return functools.partial(getattr(self.session, name), timeout_ms=TIMEOUT_SECONDS * 1000)


def embed_texts(dimension: int, texts: list[str]) -> Any:
    digests = [hashlib.shake_128(text.encode()).digest(dimension) for text in texts]
    return np.array([np.frombuffer(digest, np.int8) for digest in digests], np.float32)


def edit_note(guide: dict[str, Any], session: Any, notes: Notes, id: str, text: str | None) -> None:
    """Save or delete a note, and check that the next search shows that."""
    query, notes[id] = text or notes[id] or id, text
    guide["save_note"](session, id, text and {"text": text})
    hits = guide["search_notes"](session, query, 5)
    assert [hit.attributes["text"] for hit in hits if hit.id == id] == ([text] if text else [])


def test_the_guide_loses_no_edit_and_revives_no_note(client: Client) -> None:
    session = LongTimeoutSession(client)
    notes: Notes = {str(id): f"note {id}" for id in range(NOTE_COUNT)}
    raced_ids: list[str] = []

    def embed_during_an_edit(texts: list[str]) -> Any:
        """Change a note of each large batch between the backfill's read and its write."""
        ids = [text.removeprefix("note ") for text in texts if text.startswith("note ")]
        ids = [id for id in ids if int(id) % (EDITOR_COUNT + 1) == EDITOR_COUNT]
        if len(texts) > 20 and ids:
            raced_ids.append(ids[0])
            text = f"raced edit {ids[0]}" if len(raced_ids) % 2 else None
            edit_note(guide, LongTimeoutSession(client), notes, ids[0], text)
        return embed_texts(24, texts)

    guide: dict[str, Any] = {
        "embed_v1": functools.partial(embed_texts, 16),
        "embed_v2": embed_during_an_edit,
    }
    exec("\n".join(re.findall(r"(?s)```python\n(.*?)```", GUIDE_PATH.read_text())), guide)
    texts = [text for text in notes.values() if text]
    session.create_collection(guide["OLD"], 16)
    session.upsert(guide["OLD"], list(notes), embed_texts(16, texts), [{"text": t} for t in texts])
    guide["prepare_switch"](session, 24)
    # A process fails between the two writes of a delete.
    guide["save_note"](session, "orphan", {"text": "orphan"})
    guide["write_note"](session, guide["OLD"], "orphan", None)

    def run_editor(index: int, phase: str, is_finished: threading.Event) -> None:
        editor = LongTimeoutSession(client, session.session.get_token())
        generator, edit_count = random.Random(f"{phase} {index}"), 0
        while edit_count < EDITS_PER_PHASE or not is_finished.is_set():
            id = str(generator.randrange(index, NOTE_COUNT, EDITOR_COUNT + 1))
            text = f"edit {edit_count} of {id} in {phase}" if generator.random() < 0.6 else None
            edit_note(guide, editor, notes, id, text)
            edit_count += 1

    for phase in ["backfill_notes", "switch_searches", "finish_switch"]:
        is_finished = threading.Event()
        with ThreadPoolExecutor(EDITOR_COUNT) as pool:
            editors = [pool.submit(run_editor, i, phase, is_finished) for i in range(EDITOR_COUNT)]
            try:
                guide[phase](session)
            finally:
                is_finished.set()
            for editor in editors:
                editor.result()
        rows = session.scan(guide["NEW"], limit=2 * NOTE_COUNT, consistency="strong").rows
        expected = {id: text for id, text in notes.items() if text}
        assert {row.id: row.attributes["text"] for row in rows} == expected, phase
        assert np.array_equal(
            [row.vector for row in rows], embed_texts(24, [expected[row.id] for row in rows])
        )
    assert len(raced_ids) >= 2
    assert session.get_collection(guide["ALIAS"]).aliases == (guide["ALIAS"],)
    session.delete_alias(guide["ALIAS"])
    assert session.get_collection(guide["NEW"]).aliases == ()


def test_a_save_that_spans_the_last_step_does_not_undo_a_later_delete(client: Client) -> None:
    session = LongTimeoutSession(client)

    def embed_during_the_last_step(texts: list[str]) -> Any:
        guide["embed_v2"] = guide["MODELS"][guide["NEW"]] = guide["embed_v1"]
        guide["save_note"](session, "a", None)
        guide["switch_searches"](session)
        guide["finish_switch"](session)
        return guide["embed_v1"](texts)

    guide: dict[str, Any] = {
        "embed_v1": functools.partial(embed_texts, 16),
        "embed_v2": embed_during_the_last_step,
    }
    code = "\n".join(re.findall(r"(?s)```python\n(.*?)```", GUIDE_PATH.read_text()))
    exec(code.replace('"notes', '"spanning-notes'), guide)
    session.create_collection(guide["OLD"], 16)
    guide["prepare_switch"](session, 16)
    with pytest.raises(TidegateError, match="FAILED_PRECONDITION"):
        guide["save_note"](session, "a", {"text": "first"})
    assert session.count(guide["NEW"]).count == 0


def test_a_save_does_not_commit_after_one_that_began_later(client: Client) -> None:
    session = LongTimeoutSession(client)

    def embed_during_a_later_save(texts: list[str]) -> Any:
        if texts == ["first"]:
            guide["save_note"](session, "a", {"text": "second"})
        return embed_texts(16, texts)

    guide: dict[str, Any] = dict.fromkeys(["embed_v1", "embed_v2"], embed_during_a_later_save)
    code = "\n".join(re.findall(r"(?s)```python\n(.*?)```", GUIDE_PATH.read_text()))
    exec(code.replace('"notes', '"ordered-notes'), guide)
    session.create_collection(guide["OLD"], 16)
    guide["prepare_switch"](session, 16)
    with pytest.raises(TidegateError, match="FAILED_PRECONDITION"):
        guide["save_note"](session, "a", {"text": "first"})
    assert session.get(guide["NEW"], ["a"]).rows[0].attributes["text"] == "second"


def test_saves_with_integer_and_uuid_ids_reach_the_new_collection(client: Client) -> None:
    session = LongTimeoutSession(client)
    embed = functools.partial(embed_texts, 16)
    guide: dict[str, Any] = dict.fromkeys(["embed_v1", "embed_v2"], embed)
    code = "\n".join(re.findall(r"(?s)```python\n(.*?)```", GUIDE_PATH.read_text()))
    exec(code.replace('"notes', '"typed-notes'), guide)
    session.create_collection(guide["OLD"], 16)
    guide["prepare_switch"](session, 16)
    for id in [7, uuid.UUID(int=7)]:
        for texts in [["first"], ["second"], []]:
            guide["save_note"](session, id, {"text": texts[0]} if texts else None)
            assert [row.attributes["text"] for row in session.get(guide["NEW"], [id]).rows] == texts
