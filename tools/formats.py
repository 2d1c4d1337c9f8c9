#!/usr/bin/python3
"""Records and compares the types that Rowan encodes: wire messages, log entries and stored records.

    tools/formats.py record    rewrites specs/formats/N.json for the latest feature version N
    tools/formats.py check     fails if a log entry or stored record differs from that file, or if any type is not an
                               extension of what an earlier file records, or if a layout in a released_layout.h
                               differs from the file of its version

The compiler keeps the three kinds apart (src/base/formats.h). This tool sees what it cannot: the order of fields and
enumerators, and a change of a frozen value that was meant only for the wire.
"""

import argparse
import json
import re
import subprocess
import sys
from collections.abc import Iterator
from dataclasses import asdict, dataclass, field
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parent.parent
FORMAT_DIRECTORY = REPOSITORY / "specs/formats"
# Each type, and the header that lists its layouts in earlier releases (src/raft/released_layout.h).
LOG_ENTRY_TYPES = {"CatalogEntry": "src/catalog/state/released_layout.h",
                   "ShardCommand": "src/meta/shard/released_layout.h"}
# The feature versions that have a layout there.
LAYOUT_VERSIONS = (4, 5)
# Messages are read by DecodeMessage. Every other function of these names reads from a disk or from retained memory.
STORED_TYPE_PATTERN = re.compile(r"\b(?:Decode(?!Message|Response)\w*|Load\w*)<([\w:<>]+)>\(")
IDENTIFIER_PATTERN = re.compile(r"[\w:]+")
# Classes with a Codec of their own, and the encoding that it writes.
CUSTOM_ENCODINGS = {"Placement": "uint64_t", "BufferList": "std::string", "Buffer": "std::string"}
OPAQUE_TYPES = {"Status", "volume::Chunk", *CUSTOM_ENCODINGS}
# Each has replaced a list that was always empty, which has the encoding of the integer 0.
EMPTY_LIST_FIELDS = {"RecordedResult::leased_answer_count"}


@dataclass
class Definition:
    """A struct, an enum, an alias (with one member), or a method (with the members request and response)."""

    kind: str
    uses: list[str] = field(default_factory=list)
    # Maps a name to "TYPE" or "TYPE = DEFAULT", in declaration order. An enumerator has no type.
    members: dict[str, str] = field(default_factory=dict)
    base_field_count: int | None = None

    def get_base_field_count(self) -> int:
        return len(self.members) if self.base_field_count is None else self.base_field_count


Definitions = dict[str, Definition]


def get_type(member: str) -> str:
    return member.partition(" = ")[0]


def read_alias(path: Path, line_number: int) -> str:
    """ctags omits the type of an alias that is long."""
    declaration = "".join(line.partition("//")[0] for line in path.read_text().splitlines()[line_number - 1:])
    aliased_type = declaration.partition("=")[2].partition(";")[0].replace(" ", "")
    return "uint64_t" if aliased_type.startswith("Id<") else aliased_type


def parse_definitions(source_directory: Path) -> Definitions:
    output = subprocess.run(["ctags", "-R", "-o", "-", "--output-format=json", "--sort=no", "--languages=C++",
                             "--kinds-C++=segmt", "--fields-C++=+{properties}", "--pattern-length-limit=0",
                             "--fields=+n", source_directory], check=True, capture_output=True, text=True).stdout
    definitions: Definitions = {}
    paths: dict[str, str] = {}
    # Headers come last, so that their types replace file-local ones of the same name.
    for tag in sorted(map(json.loads, output.splitlines()), key=lambda tag: (tag["path"].endswith(".h"), tag["path"])):
        scope = re.sub(r"^rowan|::__anon\w+", "", tag.get("scope", "")).removeprefix("::")
        name = f"{scope}::{tag['name']}".removeprefix("::")
        member = tag.get("typeref", "").removeprefix("typename:")
        initializer = re.search(rf"\b{tag['name']}(?: = |{{)([^;,/]*[^;,/ }}])", tag["pattern"])
        if tag["kind"] in ("struct", "enum"):
            definitions[name] = Definition(tag["kind"])
            paths[name] = tag["path"]
        elif tag["kind"] == "typedef":
            definitions[name] = Definition("alias", members={"type": read_alias(Path(tag["path"]), tag["line"])})
        elif tag["name"] == "kMethod" and initializer:
            definitions[f"method {initializer[1]}"] = Definition(
                "method", members={"request": scope, "response": f"{scope}::Response"})
        elif tag["name"] == "kBaseFieldCount" and initializer:
            definitions[scope].base_field_count = int(initializer[1])
        elif paths.get(scope) == tag["path"] and "static" not in tag.get("properties", ""):
            definitions[scope].members[tag["name"]] = member + (f" = {initializer[1]}" if initializer else "")
    return {name: definition for name, definition in definitions.items() if name not in OPAQUE_TYPES}


def qualify_names(definitions: Definitions, scope: str, member: str) -> str:
    def qualify_name(match: re.Match[str]) -> str:
        parts = scope.split("::")
        candidates = ("::".join([*parts[:length], match[0]]) for length in range(len(parts), 0, -1))
        return next((name for name in candidates if name in definitions), match[0])

    return IDENTIFIER_PATTERN.sub(qualify_name, member)


def read_encoded_types(source_directory: Path) -> Definitions:
    """Returns the definitions that a method, a log entry or a stored record refers to."""
    definitions = parse_definitions(source_directory)
    for name, definition in definitions.items():
        definition.members = {key: qualify_names(definitions, name, text) for key, text in definition.members.items()}

    def mark_use(name: str, use: str) -> None:
        if name in definitions and use not in definitions[name].uses:
            definitions[name].uses.append(use)
            for identifier in IDENTIFIER_PATTERN.findall(" ".join(map(get_type, definitions[name].members.values()))):
                mark_use(identifier, use)

    for name in definitions:
        if definitions[name].kind == "method":
            mark_use(name, "wire")
    for name in (*LOG_ENTRY_TYPES, "ErrorCode"):
        mark_use(name, "log")
    for path in (*source_directory.rglob("*.h"), *source_directory.rglob("*.cc")):
        class_name = path.stem.title().replace("_", "")
        for name in IDENTIFIER_PATTERN.findall(" ".join(STORED_TYPE_PATTERN.findall(path.read_text()))):
            if name not in LOG_ENTRY_TYPES:
                name = qualify_names(definitions, class_name, name)
                mark_use(qualify_names(definitions, path.relative_to(source_directory).parts[0], name), "stored")
    return {name: definition for name, definition in sorted(definitions.items()) if definition.uses}


def split_type(text: str) -> tuple[str, list[str]]:
    """Returns a template's name and arguments."""
    name, _, rest = text.partition("<")
    arguments = [""] if rest else []
    for character in rest[:-1]:
        if character == "," and arguments[-1].count("<") == arguments[-1].count(">"):
            arguments.append("")
        else:
            arguments[-1] += character
    return name, arguments


class CompatibilityCheck:
    """Compares by position, as the codec does, so renaming is allowed but reordering is not."""

    def __init__(self, old: Definitions, new: Definitions) -> None:
        self.old = old
        self.new = new
        self._compared: set[tuple[str, str]] = set()

    def find_errors(self) -> Iterator[str]:
        for name, definition in self.old.items():
            if name in self.new:
                yield from self._compare_types(name, name, name)
            elif definition.kind == "method":
                yield f"{name} is missing"

    @staticmethod
    def _resolve(definitions: Definitions, text: str) -> str:
        while text in definitions and definitions[text].kind == "alias":
            text = definitions[text].members["type"]
        return CUSTOM_ENCODINGS.get(text, text)

    @staticmethod
    def _compare_order(path: str, old_names: list[str], new_names: list[str]) -> Iterator[str]:
        for index, name in enumerate(old_names):
            if index >= len(new_names) or (name != new_names[index] and name in new_names):
                yield f"{path}: {name} is no longer at index {index}"

    def _compare_types(self, path: str, old_type: str, new_type: str) -> Iterator[str]:
        old_name, old_arguments = split_type(self._resolve(self.old, old_type))
        new_name, new_arguments = split_type(self._resolve(self.new, new_type))
        if old_name in self.old and new_name in self.new and self.old[old_name].kind == self.new[new_name].kind:
            yield from self._compare_definitions(old_name, new_name)
        elif old_name != new_name:
            yield f"{path}: the type {old_type} has become {new_type}"
        elif old_name == "std::variant":
            yield from self._compare_order(path, old_arguments, new_arguments)
        for old_argument, new_argument in zip(old_arguments, new_arguments):
            yield from self._compare_types(path, old_argument, new_argument)

    def _compare_definitions(self, old_name: str, name: str) -> Iterator[str]:
        if (old_name, name) in self._compared:
            return
        self._compared.add((old_name, name))
        old, new = self.old[old_name], self.new[name]
        if old.kind == "struct" and old.get_base_field_count() != new.get_base_field_count():
            yield f"{name}: kBaseFieldCount must be {old.get_base_field_count()}"
        yield from self._compare_order(name, list(old.members), list(new.members))
        for index, (old_member, (key, member)) in enumerate(zip(old.members.values(), new.members.items())):
            if f"{name}::{key}" not in EMPTY_LIST_FIELDS:
                yield from self._compare_types(f"{name}::{key}", get_type(old_member), get_type(member))
            has_encoded_default = old.kind == "enum" or index >= old.get_base_field_count()
            if has_encoded_default and old_member.partition(" = ")[2] != member.partition(" = ")[2]:
                yield f"{name}::{key}: its value has changed"


def load_definitions(path: Path) -> Definitions:
    return {name: Definition(**fields) for name, fields in json.loads(path.read_text()).items()}


def save_definitions(path: Path, definitions: Definitions) -> None:
    lines = []
    for name, definition in definitions.items():
        fields = {key: value for key, value in asdict(definition).items() if value is not None}
        lines.append(f"{json.dumps(name)}: {json.dumps(fields)}")
    path.write_text("{\n" + ",\n".join(lines) + "\n}\n")


def find_unrecorded_changes(recorded: Definitions, current: Definitions) -> Iterator[str]:
    for name, definition in (recorded | current).items():
        disk_uses = [use for use in definition.uses if use != "wire"]
        if disk_uses and recorded.get(name) != current.get(name):
            yield (f"{name} ({', '.join(disk_uses)}) has changed; if it is meant to reach the disk, and only at the "
                   "latest feature version, run `tools/formats.py record`")


def compute_layout(definitions: Definitions, entry_type: str) -> dict[str, int]:
    """Returns the member count of each variant, enum and struct with added fields that `entry_type` contains."""
    layout = {}
    names = [entry_type]
    for name in names:
        definition = definitions[name]
        member_types = list(map(get_type, definition.members.values()))
        if definition.kind == "enum" or definition.get_base_field_count() < len(member_types):
            layout[name] = len(member_types)
        elif definition.kind == "alias" and member_types[0].startswith("std::variant<"):
            layout[name] = len(split_type(member_types[0])[1])
        for identifier in IDENTIFIER_PATTERN.findall(" ".join(member_types)):
            identifier = "ErrorCode" if identifier == "Status" else identifier
            if identifier in definitions and identifier not in names:
                names.append(identifier)
    return layout


def find_layout_errors(version: int, entry_type: str, header: str) -> Iterator[str]:
    released = load_definitions(FORMAT_DIRECTORY / f"{version}.json")
    layout = header.partition(f"Layout{version} =")[2].partition(";")[0]
    expected = {f"Released<{name}, {count}>" for name, count in compute_layout(released, entry_type).items()}
    actual = set(re.findall(r"Released<[\w:]+, \d+>", layout))
    for entry in sorted(expected ^ actual):
        yield f"{LOG_ENTRY_TYPES[entry_type]}: {'add' if entry in expected else 'remove'} {entry}"


def list_format_paths() -> list[Path]:
    """Returns the file of each feature version, in ascending order."""
    header = (REPOSITORY / "src/base/feature_version.h").read_text()
    return [FORMAT_DIRECTORY / f"{number}.json" for number in re.findall(r"kFeatureVersion(\d+){", header)]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("action", choices=("record", "check"))
    arguments = parser.parse_args()
    *released_paths, latest_path = list_format_paths()
    current = read_encoded_types(REPOSITORY / "src")
    errors = [error for path in released_paths
              for error in CompatibilityCheck(load_definitions(path), current).find_errors()]
    for entry_type, path in LOG_ENTRY_TYPES.items():
        for version in LAYOUT_VERSIONS:
            errors += find_layout_errors(version, entry_type, (REPOSITORY / path).read_text())
    if arguments.action == "check":
        errors += find_unrecorded_changes(load_definitions(latest_path), current)
    elif not errors:
        save_definitions(latest_path, current)
    sys.exit("\n".join(errors) or None)


if __name__ == "__main__":
    main()
