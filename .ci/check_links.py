"""Checks the relative links of Markdown files, and the journal paths that any source file cites."""

import re
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
CODE_BLOCK = re.compile(r"^ *```.*?^ *```", re.MULTILINE | re.DOTALL)
CODE_SPAN = re.compile(r"`[^`\n]*`")
RELATIVE_LINK = re.compile(r"\]\((?![a-z]+:)([^)#\s]*)(?:#([^)\s]+))?\)")


def run_git(*arguments: str) -> list[str]:
    return subprocess.check_output(["git", *arguments], cwd=ROOT, text=True).splitlines()


def read_prose(path: Path) -> str:
    return CODE_BLOCK.sub("", path.read_text(encoding="utf-8"))


def list_anchors(path: Path) -> set[str]:
    headings = re.findall(r"^#+ (.*)", read_prose(path), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def find_broken_links() -> Iterator[str]:
    for name in run_git("ls-files", "*.md"):
        path = ROOT / name
        for target_name, anchor in RELATIVE_LINK.findall(CODE_SPAN.sub("", read_prose(path))):
            target = path.parent / target_name if target_name else path
            if not target.exists():
                yield f"{name}: {target_name} does not exist"
            elif anchor and target.suffix == ".md" and anchor not in list_anchors(target):
                yield f"{name}: {target.name} has no heading #{anchor}"
    for line in run_git("grep", "-IoE", r"journal/[a-z0-9_./-]+\.md"):
        name, _, target_name = line.partition(":")
        if not (ROOT / target_name).exists():
            yield f"{name}: {target_name} does not exist"


if __name__ == "__main__":
    sys.exit("\n".join(find_broken_links()) or None)
