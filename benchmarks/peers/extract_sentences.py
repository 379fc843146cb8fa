#!/usr/bin/env python3
"""Print about 266,000 English sentences for embed_text.py, one a line.

They are the definitions and examples of two dictionaries, from the Debian packages wordnet-base
and dict-gcide.
"""

import gzip
import re
from collections.abc import Iterator
from pathlib import Path

WORDNET_DIRECTORY = Path("/usr/share/wordnet")
GCIDE_PATH = Path("/usr/share/dictd/gcide.dict.dz")


def read_wordnet() -> Iterator[str]:
    for path in WORDNET_DIRECTORY.glob("data.*"):
        for line in path.read_text(errors="replace").splitlines():
            phrases = (phrase.strip().strip('"') for phrase in line.partition("|")[2].split(";"))
            yield from (phrase for phrase in phrases if len(phrase.split()) >= 4)


def read_gcide() -> Iterator[str]:
    with gzip.open(GCIDE_PATH, "rt", errors="replace") as file:
        # Drop etymologies, pronunciations, attributions and markup.
        text = re.sub(r"\[[^\]]*\]|\\[^\\]*\\|--\S+|[{}]", "", file.read())
    for paragraph in re.split(r"\n\s*\n", text):
        for numbered in re.split(r"(?<=[a-z]\.)\s+(?=[A-Z])", " ".join(paragraph.split())):
            sentence = re.sub(r"^\d+\.\s*", "", numbered)
            letter_count = sum(character.isalpha() or character == " " for character in sentence)
            if 6 <= len(sentence.split()) <= 30 and letter_count > 0.92 * len(sentence):
                yield sentence


if __name__ == "__main__":
    print("\n".join(sorted({*read_wordnet(), *read_gcide()})))
