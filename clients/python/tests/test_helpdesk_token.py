"""The token file of examples/helpdesk when commands overlap."""

import importlib
from pathlib import Path
from unittest.mock import MagicMock

import pytest
from mock_nodes import URLS

from tidegate import Client, Session
from tidegate._token import _encode_token, _Token, get_token_timestamp


@pytest.mark.parametrize(
    ("command", "other_cluster_id", "expected_timestamp"),
    [("search", 7, 20), ("load", 7, 20), ("load", 8, 10)],
)
def test_command_keeps_a_newer_token_of_its_cluster(
    monkeypatch: pytest.MonkeyPatch,
    tmp_path: Path,
    command: str,
    other_cluster_id: int,
    expected_timestamp: int,
) -> None:
    monkeypatch.syspath_prepend(Path(__file__).parents[3] / "examples" / "helpdesk")
    helpdesk = importlib.import_module("helpdesk")
    token_path = tmp_path / "token"

    def create_desk_during_another_command(session: Session, _tenant: str) -> MagicMock:
        session.merge_token(_encode_token(_Token(7, 0, 10, [])))
        token_path.write_text(_encode_token(_Token(other_cluster_id, 0, 20, [])))
        return MagicMock()

    monkeypatch.setattr(helpdesk, "HelpDesk", create_desk_during_another_command)
    with Client(URLS[0]) as client:
        helpdesk.run_command(MagicMock(command=command, token_file=token_path), client)
    assert get_token_timestamp(token_path.read_text()) == expected_timestamp


def test_new_session_replaces_a_token_of_an_earlier_epoch(
    monkeypatch: pytest.MonkeyPatch, tmp_path: Path
) -> None:
    monkeypatch.syspath_prepend(Path(__file__).parents[3] / "examples" / "helpdesk")
    helpdesk = importlib.import_module("helpdesk")
    token_path, expected = tmp_path / "token", _encode_token(_Token(7, 1, 30, []))
    token_path.write_text(_encode_token(_Token(7, 0, 20, [])))

    def create_desk(session: Session, _tenant: str) -> MagicMock:
        session.merge_token(expected)
        return MagicMock()

    monkeypatch.setattr(helpdesk, "HelpDesk", create_desk)
    with Client(URLS[0]) as client:
        helpdesk.run_command(MagicMock(command="load", token_file=token_path), client)
    assert token_path.read_text() == expected
