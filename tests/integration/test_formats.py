"""No message, log entry or stored record may change in a way that a released version could not read."""

import shutil
import subprocess

import pytest

import formats


def test_source_matches_the_recorded_formats():
    result = subprocess.run([formats.REPOSITORY / "tools/formats.py", "check"], capture_output=True, text=True)
    assert result.returncode == 0, result.stderr


def read_edited_types(directory, file_name, old_text, new_text):
    shutil.copytree(formats.REPOSITORY / "src", directory / "src")
    path = directory / "src" / file_name
    assert old_text in path.read_text()
    path.write_text(path.read_text().replace(old_text, new_text, 1))
    return formats.read_encoded_types(directory / "src")


@pytest.mark.parametrize("file_name, old_text, new_text, expected_error", [
    ("rpc/schema/object.h", "ObjectRange source;", "ObjectRange source; bool is_new;",
     "Extent: kBaseFieldCount must be 2"),
    ("rpc/schema/object.h", "uint64_t file_offset", "int64_t file_offset",
     "Extent::file_offset: the type uint64_t has become int64_t"),
    ("rpc/schema/raft.h", "VoteRequest, VoteResponse,", "VoteResponse, VoteRequest,",
     "RaftMessage::body: VoteRequest is no longer at index 0"),
    ("base/status.h", "  kCorrupt,", "  kNew, kCorrupt,", "ErrorCode: kCorrupt is no longer at index 9"),
    ("rpc/schema/raft.h", "kMethod{101", "kMethod{199", "method 101 is missing"),
])
def test_incompatible_change_is_found(tmp_path, file_name, old_text, new_text, expected_error):
    released = formats.load_definitions(formats.list_format_paths()[0])
    edited = read_edited_types(tmp_path, file_name, old_text, new_text)
    assert expected_error in formats.CompatibilityCheck(released, edited).find_errors()


@pytest.mark.parametrize("file_name, name, expected_count", [
    ("rpc/schema/shard.h", "AttachRequest", 0),
    ("rpc/schema/shard.h", "Relocation", 1),
    ("volume/shard/shard_commands.h", "AttachCommand", 1),
])
def test_new_field_is_noticed_only_if_it_reaches_a_disk(tmp_path, file_name, name, expected_count):
    current = formats.read_encoded_types(formats.REPOSITORY / "src")
    edited = read_edited_types(tmp_path, file_name, f"struct {name} {{", f"struct {name} {{ bool is_new;")
    assert len(list(formats.find_unrecorded_changes(current, edited))) == expected_count


@pytest.mark.parametrize("call, refused_type", [
    ("Decode<Container<StoredRecordFormat, Extent>>", None),
    ("DecodeLogEntry<Container<LogEntryFormat, Extent>>", None),
    ("Decode<Container<StoredRecordFormat, Message>>", "Message"),
    ("DecodeLogEntry<Container<LogEntryFormat, Message>>", "Message"),
    ("DecodeLogEntry<Container<FrozenValueFormat, Message>>", "Message"),
    ("Decode<Container<LogEntryFormat, Extent>>", "Container"),
])
def test_type_of_another_format_does_not_compile(call, refused_type):
    source = f"""
        #include "raft/entry_encoding.h"
        #include "rpc/schema/object.h"
        using namespace rowan;
        struct Message {{ int value; }};
        template <typename Kind, typename Part>
        struct Container {{ using Format = Kind; std::map<int, std::variant<int, std::optional<Part>>> parts; }};
        auto decoded = {call}(Buffer());
    """
    result = subprocess.run(["clang++-19", "-std=c++20", "-fsyntax-only", "-I", formats.REPOSITORY / "src", "-xc++",
                             "-"], input=source, capture_output=True, text=True)
    if refused_type is None:
        assert result.returncode == 0, result.stderr
    else:
        assert "may not be part of" in result.stderr and f"Format, {refused_type}" in result.stderr


@pytest.mark.parametrize("version", formats.LAYOUT_VERSIONS)
def test_released_layout_cannot_include_a_new_field(version):
    path = formats.LOG_ENTRY_TYPES["ShardCommand"]
    header = (formats.REPOSITORY / path).read_text().replace("<ShardCommand, 4>", "<ShardCommand, 5>")
    assert list(formats.find_layout_errors(version, "ShardCommand", header)) == [
        f"{path}: add Released<ShardCommand, 4>", f"{path}: remove Released<ShardCommand, 5>"]
