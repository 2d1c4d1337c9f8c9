#!/usr/bin/python3
"""Writes journal/README.md, which has one line with the title of each file of the journal."""

import argparse
import sys
from pathlib import Path

JOURNAL_DIRECTORY = Path(__file__).resolve().parents[1] / "journal"
INDEX_PATH = JOURNAL_DIRECTORY / "README.md"
INTRODUCTION = """# Journal

Why Rowan is as it is: each design decision with the options that lost, and each bug with its cause. An entry describes
the code at the time of its writing; [the docs](../docs/architecture.md) describe the present, and
[the known issues](../docs/known-issues.md) list the bugs that are open. `tools/index_journal.py` writes this page.
"""


def format_section(heading: str, directory: Path) -> str:
    lines = [f"\n## {heading}\n\n"]
    for path in sorted(set(directory.glob("*.md")) - {INDEX_PATH}, key=lambda path: path.name.lower()):
        title = path.read_text().partition("\n")[0].removeprefix("# ")
        lines.append(f"- [{path.stem}]({path.relative_to(JOURNAL_DIRECTORY)}): {title}\n")
    return "".join(lines)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--check", action="store_true", help="only fail if the index is outdated")
    is_check = parser.parse_args().check
    index = INTRODUCTION + format_section("Design decisions", JOURNAL_DIRECTORY)
    for directory in sorted((JOURNAL_DIRECTORY / "bugs").iterdir()):
        index += format_section(f"Bugs: {directory.name}", directory)
    if not is_check:
        INDEX_PATH.write_text(index)
    elif INDEX_PATH.read_text() != index:
        sys.exit("journal/README.md is outdated: run tools/index_journal.py")


if __name__ == "__main__":
    main()
