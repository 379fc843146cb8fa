"""A help desk in which an agent saves, edits and deletes notes and searches for similar tickets.

Each sentence of a ticket is one row. A search ranks the rows by meaning and by words, so that it
finds an order number too, and returns the best row of each ticket. Each company that uses the
help desk is a tenant, with its own ticket numbers.

Each command is a new process, like a request to a new web server. The session token is kept in a
file, as a web application would keep it in its session store.
"""

import argparse
import fcntl
import json
import re
import sys
from pathlib import Path
from typing import Any

from embedding import DIMENSION, Embedder

import tidegate

COLLECTION = "helpdesk"
TICKETS_PATH = Path(__file__).with_name("tickets.jsonl")


def split_ticket(id: str, text: str, team: str) -> dict[str, dict[str, Any]]:
    """Return the attributes of a ticket's rows, by row id."""
    sentences = re.split(r"(?<=[.?!])\s+", text.strip())
    return {
        f"{id}#{index}": {"ticket": id, "team": team, "text": sentence}
        for index, sentence in enumerate(sentences)
    }


class HelpDesk:
    """The operations of one agent, who works for the company `tenant`."""

    def __init__(self, session: tidegate.Session, tenant: str) -> None:
        self._session = session
        self._tenant = tenant
        self._embedder = Embedder()

    def load_tickets(self) -> None:
        """Create the collection and add the sample tickets."""
        tickets = [json.loads(line) for line in TICKETS_PATH.read_text().splitlines()]
        rows = {id: row for ticket in tickets for id, row in split_ticket(**ticket).items()}
        vectors = self._embedder.embed_texts([row["text"] for row in rows.values()])
        self._session.create_collection(
            COLLECTION, DIMENSION, text_attributes=["text"], tenant_attribute="company"
        )
        self._session.bulk_load(
            COLLECTION, list(rows), vectors, list(rows.values()), tenant=self._tenant
        )
        print(f"loaded {len(tickets)} tickets")

    def save_note(self, id: str, text: str, team: str, node_id: str | None = None) -> None:
        """Save a new note or replace all rows of an existing one, atomically."""
        rows = split_ticket(id, text, team)
        options: tidegate.WriteOptions = {"node_id": node_id} if node_id else {}
        result = self._session.write(
            COLLECTION,
            tenant=self._tenant,
            delete_filter={"ticket": id},
            ids=list(rows),
            vectors=self._embedder.embed_texts([row["text"] for row in rows.values()]),
            attributes=list(rows.values()),
            **options,
        )
        print(f"saved {id} at {result.commit_timestamp}: {text}")

    def delete_note(self, id: str) -> None:
        """Delete a note."""
        result = self._session.delete(COLLECTION, filter={"ticket": id}, tenant=self._tenant)
        print(f"deleted {id} at {result.commit_timestamp}")

    def search_tickets(
        self,
        text: str,
        k: int,
        team: str | None = None,
        node_id: str | None = None,
        mode: str = "hybrid",
    ) -> list[str]:
        """Print the most similar tickets and return their ids."""
        options: tidegate.ReadOptions = {"node_id": node_id} if node_id else {}
        result = self._session.search(
            COLLECTION,
            None if mode == "text" else self._embedder.embed_texts([text])[0],
            k,
            tenant=self._tenant,
            text=None if mode == "vector" else text,
            filter={"team": team} if team else None,
            group_by="ticket",
            include_attributes=["ticket", "text"],
            **options,
        )
        print(f"{result.served_by} answered {text!r} at watermark {result.watermark}")
        for hit in result.hits:
            print(f"  {hit.score:.2f}  {hit.attributes['ticket']}  {hit.attributes['text']}")
        return [hit.attributes["ticket"] for hit in result.hits]


def run_tour(desk: HelpDesk, client: tidegate.Client) -> None:
    """Save, edit and delete a note through one replica, and search on another after each step."""
    desk.load_tickets()
    node_ids = client.list_node_ids()
    writer, reader = (node_ids[0], node_ids[-1]) if node_ids else (None, None)
    billing_query, printer_query = "billed two times for the yearly plan", "printer output is empty"

    def check_search(query: str, *, is_note_expected: bool) -> None:
        tickets = desk.search_tickets(query, 3, node_id=reader)
        if tickets.count("T-100") != is_note_expected:
            sys.exit(f"unexpected hits for {query!r}: is_note_expected is {is_note_expected}")
        print()

    note = "Customer was charged twice for the annual plan. The second charge is for ORD-88213."
    desk.save_note("T-100", note, "billing", writer)
    check_search(billing_query, is_note_expected=True)
    check_search("any news on 88213?", is_note_expected=True)
    desk.save_note("T-100", "Office printer only produces blank pages", "devices", writer)
    check_search(billing_query, is_note_expected=False)
    check_search(printer_query, is_note_expected=True)
    desk.delete_note("T-100")
    check_search(printer_query, is_note_expected=False)
    print("all checks passed")


def parse_arguments() -> argparse.Namespace:
    """Return the command and its arguments."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--url", default="http://127.0.0.1:7420", help="any node of the cluster")
    parser.add_argument("--token-file", type=Path, default=Path(".helpdesk-token"))
    parser.add_argument("--tenant", default="acme", help="the company that owns the tickets")
    commands = parser.add_subparsers(dest="command", required=True)
    commands.add_parser("tour", help="load the sample tickets, then save, edit and delete a note")
    commands.add_parser("load", help="load the sample tickets")
    save = commands.add_parser("save", help="save or edit a note")
    save.add_argument("id")
    save.add_argument("text")
    save.add_argument("--team", default="general")
    commands.add_parser("delete", help="delete a note").add_argument("id")
    search = commands.add_parser("search", help="list similar tickets")
    search.add_argument("text")
    search.add_argument("-k", type=int, default=5, help="number of tickets")
    search.add_argument("--mode", choices=["hybrid", "vector", "text"], default="hybrid")
    search.add_argument("--team", help="only tickets of this team")
    search.add_argument("--node", help="id of the replica to ask, such as r2")
    return parser.parse_args()


def read_token(token_path: Path) -> str:
    """Return the saved token, which is empty before the first command."""
    return token_path.read_text() if token_path.exists() else ""


def save_token(token_path: Path, token: str, previous_token: str, *, is_continued: bool) -> None:
    """Replace `previous_token` by `token`, but keep what an overlapping command has saved."""
    with Path(f"{token_path}.lock").open("w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        try:
            if (saved_token := read_token(token_path)) != previous_token:
                token = tidegate.merge_tokens(saved_token, token)
        except tidegate.TidegateError:
            # Only a new session replaces the token of another cluster.
            if is_continued:
                return
        temporary_path = Path(f"{token_path}.tmp")
        temporary_path.write_text(token)
        temporary_path.replace(token_path)


def run_command(arguments: argparse.Namespace, client: tidegate.Client) -> None:
    """Restore the session, run one command and save the session."""
    token_path: Path = arguments.token_file
    previous_token = read_token(token_path)
    is_continued = bool(previous_token) and arguments.command not in ("tour", "load")
    session = client.create_session(previous_token if is_continued else None)
    desk = HelpDesk(session, arguments.tenant)
    match arguments.command:
        case "tour":
            run_tour(desk, client)
        case "load":
            desk.load_tickets()
        case "save":
            desk.save_note(arguments.id, arguments.text, arguments.team)
        case "delete":
            desk.delete_note(arguments.id)
        case "search":
            desk.search_tickets(
                arguments.text, arguments.k, arguments.team, arguments.node, arguments.mode
            )
    save_token(token_path, session.get_token(), previous_token, is_continued=is_continued)


def main() -> None:
    """Run the command line."""
    arguments = parse_arguments()
    try:
        with tidegate.Client(arguments.url) as client:
            run_command(arguments, client)
    except tidegate.TidegateError as error:
        sys.exit(str(error))


if __name__ == "__main__":
    main()
