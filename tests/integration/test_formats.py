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


def test_field_of_a_request_is_noticed_only_if_it_reaches_a_disk(tmp_path):
    current = formats.read_encoded_types(formats.REPOSITORY / "src")
    for name, expected_count in (("AttachRequest", 1), ("RenewRequest", 0)):
        edited = read_edited_types(tmp_path / name, "rpc/schema/shard.h", f"struct {name} {{",
                                   f"struct {name} {{ bool is_new;")
        assert len(list(formats.find_unrecorded_changes(current, edited))) == expected_count
