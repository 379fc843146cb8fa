"""Writes journal/README.md from the title and the status of each entry.

It fails if a known issue links to a bug entry that is not open.
"""

import argparse
import re
import sys
from pathlib import Path

JOURNAL = Path(__file__).resolve().parent.parent / "journal"
KNOWN_ISSUES = JOURNAL.parent / "docs" / "known-issues.md"
INTRODUCTION = """# Journal

`decisions/` has one entry for each design decision: the problem, the options with their numbers,
and what failed. An entry that was replaced, even in part, starts with `Status: superseded`.
`bugs/` has one entry for each bug, which starts with `Status: open` until the bug is fixed.
Current figures are in [docs/benchmarks.md](../docs/benchmarks.md).

`python3 .ci/index_journal.py` writes this page.
"""


def read_status(path: Path) -> str:
    match = re.search(r"^Status: (\w+)", path.read_text(encoding="utf-8"), re.MULTILINE)
    return match[1] if match else ""


def check_known_issues() -> None:
    links = re.findall(r"\]\(\.\./journal/(bugs/[^)#]+)", KNOWN_ISSUES.read_text(encoding="utf-8"))
    if closed_links := [link for link in links if read_status(JOURNAL / link) != "open"]:
        sys.exit(f"{KNOWN_ISSUES} links to entries without 'Status: open': {closed_links}")


def format_section(heading: str, paths: list[Path]) -> str:
    section = f"\n## {heading}\n\n"
    for path in sorted(paths):
        title = path.read_text(encoding="utf-8").partition("\n")[0]
        title = re.sub(r"^# (Bug:? )?", "", title)
        note = " (superseded)" if read_status(path) == "superseded" else ""
        section += f"- [{title[0].upper()}{title[1:]}]({path.relative_to(JOURNAL)}){note}\n"
    return section


def format_index() -> str:
    index = INTRODUCTION
    for area in sorted((JOURNAL / "decisions").iterdir()):
        index += format_section(area.name.capitalize(), list(area.glob("*.md")))
    bugs: dict[str, list[Path]] = {"open": [], "fixed": []}
    for path in (JOURNAL / "bugs").glob("*.md"):
        status = read_status(path) or "fixed"
        if status not in bugs:
            sys.exit(f"{path} has the status {status!r}; expected 'open' or 'fixed'")
        bugs[status].append(path)
    for status, paths in bugs.items():
        index += format_section(f"{status.capitalize()} bugs", paths)
    return index


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--check", action="store_true", help="fail if the page is outdated")
    arguments = parser.parse_args()
    check_known_issues()
    path = JOURNAL / "README.md"
    if not arguments.check:
        path.write_text(format_index(), encoding="utf-8")
    elif path.read_text(encoding="utf-8") != format_index():
        sys.exit(f"{path} is outdated; run python3 .ci/index_journal.py")


if __name__ == "__main__":
    main()
