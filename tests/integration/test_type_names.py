"""The linker silently merges the inline functions of two types with one name, which then use the wrong layout."""

import re
from collections import defaultdict
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
TYPE_PATTERN = re.compile(r"(?:struct|class|enum class|enum) (?:\[\[\w+\]\] )?(\w+)(?: final)?(?: :[^:].*)? \{")


def list_type_names(path):
    """Yields the qualified names of the types with external linkage that `path` defines at namespace scope."""
    namespaces = []
    for line in path.read_text().splitlines():
        if match := re.match(r"namespace ([\w:]*) ?\{", line):
            namespaces.append(match[1])
        elif line.startswith("}  // namespace"):
            namespaces.pop()
        elif (match := TYPE_PATTERN.match(line)) and all(namespaces):
            yield "::".join([*namespaces, match[1]])


def test_no_two_files_define_the_same_type():
    paths_by_name = defaultdict(set)
    for path in [*REPOSITORY.glob("src/**/*.h"), *REPOSITORY.glob("src/**/*.cc"), *REPOSITORY.glob("tests/**/*.h")]:
        for name in list_type_names(path):
            paths_by_name[name].add(path)
    assert "rowan::Status" in paths_by_name
    assert {name: paths for name, paths in paths_by_name.items() if len(paths) > 1} == {}
