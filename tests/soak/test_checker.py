"""Each check accepts a small correct history, and rejects that history after one change."""

import zlib

import pytest

from soak.checker import check_calls
from soak.content import INVALID_VALUE, decode_content, encode_content
from soak.history import ADMINISTRATOR, FINAL_MACHINE, FINAL_TIME, Call, Window
from soak.machine import NO_FAILOVER_MOUNT
from soak.workloads.buffers import APPENDED_VALUE


def create_call(action, start, value=None, arguments=None, *, client="mount-0", machine=0, end=None, **fields):
    return Call(machine, client, "ranges/small-0", action, start, end or start + 1, value, arguments, **fields)


def create_final_call(action, value, arguments=None):
    return create_call(action, FINAL_TIME, value, arguments, machine=FINAL_MACHINE)


def summarize(data):
    return [len(data), zlib.crc32(data)]


def create_histories():
    """Returns a correct history for each workload, with a name for each call."""
    first, second = encode_content(1, 100), encode_content(1, 100)[:50] + encode_content(2, 100)
    return {
        "registers": {
            "write 1": create_call("write", 0, 1),
            "failed write": create_call("write", 2, 9, client=NO_FAILOVER_MOUNT, error="EIO"),
            "write 2": create_call("write", 4, 2, client=NO_FAILOVER_MOUNT),
            "read 2": create_call("read", 6, 2),
            "write 3": create_call("write", 8, 3, end=20),
            "read 3": create_call("read", 10, 3),
            "read 3 again": create_call("read", 12, 3),
            "remote read": create_call("read", 100, 1, machine=1),
            "final": create_final_call("read", 3),
        },
        "ranges": {
            "write 1": create_call("write", 0, 1, ["data", 0, 100]),
            "read 1": create_call("read", 2, summarize(first), [0, 200]),
            "write 2": create_call("write", 4, 2, ["data", 50, 100], end=10),
            "read 2": create_call("read", 5, summarize(second), [0, 200]),
            "read 2 again": create_call("read", 7, summarize(second), [0, 200]),
            "stat": create_call("stat", 11, 150),
            "snapshot": create_call("read-snapshot", 12, summarize(first), [0, 200, 2, 3]),
            "write 3": create_call("write", 14, 3, ["zeros", 140, 50]),
            "write 4": create_call("write", 16, 4, ["truncate", 100, 60]),
            "final": create_final_call("read", summarize(second[:140] + bytes(20)), [0, 200]),
        },
        "counters": {
            "write 1": create_call("write", 0, 1),
            "read 1": create_call("read", 2, 1),
            "open file": create_call("read-open-file", 2, 1, 1, end=30),
            "write 2": create_call("write", 4, 2),
            "remote read": create_call("read", 0, 2, machine=1),
            "remote read again": create_call("read", 2, 2, machine=1),
            "final": create_final_call("read", 2),
        },
        "directories": {
            "write": create_call("write", 0, 1),
            "read": create_call("read", 2, 1),
            "final": create_final_call("read", 1),
        },
        "frames": {
            "write": create_call("write", 0, 1),
            "read": create_call("read", 2, 1),
            "final": create_final_call("read", 1),
        },
        "reverts": {
            "write 1": create_call("write", 0, 1, ["data", 0, 100, 1]),
            "write 2": create_call("write", 4, 2, ["data", 0, 100, 2]),
            "snapshot": create_call("read-snapshot", 6, summarize(first), [0, 100, 2, 3]),
            "revert": create_call("write", 8, 3, ["data", 0, 100, 1], client=ADMINISTRATOR),
            "final": create_final_call("read", summarize(first), [0, 100]),
        },
        "appends": {
            "write 1": create_call("write", 0, 1),
            "fenced write": create_call("write", 0, 9, client=NO_FAILOVER_MOUNT, error="EIO"),
            "abandoned write": create_call("write", 0, 8, client="short-timeout-2", error="EIO"),
            "write 2": create_call("write", 2, 2, client="short-timeout-2"),
            "read": create_call("read", 4, [1, 2], 0),
            "final": create_final_call("read-all", [1, 2]),
        },
        "buffers": {
            "fsync": create_call("write", 0, 1),
            "recalled write": create_call("buffer", 2, 2),
            "lost write": create_call("buffer", 4, 3),
            "read": create_call("read", 6, [1, 2], 6.5, client="mount-1"),
            "append": create_call("write", 8, APPENDED_VALUE, client="mount-1"),
            "close": create_call("close", 10, error="EIO", may_have_lost_lease=True),
            "final": create_final_call("read", [1, 2, APPENDED_VALUE]),
        },
        "locks": {
            "increment 1": create_call("write", 0, 1, [1, 2], end=5),
            "increment 2": create_call("write", 0, 2, [3, 4], end=5),
            "remote increment": create_call("write", 0, 3, [1, 4], machine=1),
            "final": create_final_call("read", 3),
        },
        "audits": {
            "chmod": create_call("write", 0, "chmod /a"),
            "rename": create_call("write", 2, "rename /a"),
            "failed remove": create_call("write", 4, "remove /b", client=NO_FAILOVER_MOUNT, error="EIO"),
            "final": create_final_call("list", ["chmod /a", "rename /a"]),
        },
        "names": {
            "winner": create_call("claim", 0, True, 1),
            "loser": create_call("claim", 0, False, 1),
            "lookup": create_call("lookup", 2, True, 1),
            "list": create_call("list", 2, [1, 1]),
            "find": create_call("find", 2, ["1.7"]),
            "final": create_final_call("list", [1, 1]),
        },
        "releases": {
            "write": create_call("write", 0, 8),
            "job": create_call("job", 0, 1, [4, 5, 6, 7, 1], end=50),
            "publish": create_call("publish", 2, 2, client=ADMINISTRATOR),
            "resolve": create_call("resolve", 4, 2),
            "read": create_call("read", 4, 2, [8, 5, 6, 7]),
            "remote read": create_call("read", 0, 2, [8, 5, 6, 7], machine=1),
            "remote resolve": create_call("resolve", 2, 2, machine=1),
            "rollback": create_call("publish", 6, 3, 1, client=ADMINISTRATOR),
            "final": create_final_call("read", 3, [4, 5, 6, 7]),
        },
        "takeovers": {
            "old write": create_call("write", 0, 1, client="exclusive-1"),
            "takeover": create_call("take-over", 2, None, "exclusive-1", client="exclusive-2"),
            "refused write": create_call("write", 4, 2, client="exclusive-1", error="EPERM"),
            "new write": create_call("write", 4, 3, client="exclusive-2"),
            "read": create_call("read", 6, 3, client="exclusive-2"),
            "final": create_final_call("read", 3),
        },
    }


def list_violated_promises(workload, history, windows=()):
    return {violation.promise for violation in check_calls(workload, list(history.values()), list(windows))}


@pytest.mark.parametrize("workload", create_histories())
def test_correct_history_is_accepted(workload):
    assert list_violated_promises(workload, create_histories()[workload]) == set()


@pytest.mark.parametrize("workload, call_name, changes, expected_promise", [
    ("registers", "read 2", {"value": 1}, "freshness"),
    ("registers", "read 2", {"value": 0}, "freshness"),
    ("registers", "read 2", {"value": 9}, "exactly once"),
    ("registers", "read 2", {"value": 3}, "atomicity"),
    ("registers", "read 2", {"value": INVALID_VALUE}, "atomicity"),
    ("registers", "read 3 again", {"value": 2}, "monotonicity"),
    ("registers", "final", {"value": 2}, "durability"),
    ("registers", "read 2", {"error": "EIO"}, "availability"),
    ("registers", "failed write", {"error": "ENOSPC"}, "availability"),
    ("registers", "final", {"machine": 0}, "coverage"),
    ("ranges", "read 1", {"value": summarize(b"")}, "atomicity or freshness"),
    ("ranges", "read 2", {"value": summarize(encode_content(1, 100) + encode_content(2, 100)[50:])},
     "atomicity or freshness"),
    ("ranges", "read 2 again", {"value": summarize(encode_content(1, 100))}, "monotonicity"),
    ("ranges", "stat", {"value": 100}, "atomicity or freshness"),
    ("ranges", "snapshot", {"arguments": [0, 200, 11, 12]}, "atomicity or freshness"),
    ("ranges", "write 3", {"arguments": ["zeros", 139, 50]}, "atomicity or freshness"),
    ("counters", "read 1", {"value": 0}, "freshness"),
    ("counters", "read 1", {"value": INVALID_VALUE}, "atomicity"),
    ("counters", "read 1", {"error": "ENOENT"}, "availability"),
    ("counters", "open file", {"arguments": 2}, "open files"),
    ("counters", "remote read again", {"value": 1}, "monotonicity"),
    ("counters", "final", {"value": 1}, "durability"),
    ("directories", "read", {"value": 0}, "freshness"),
    ("directories", "read", {"value": 2}, "atomicity"),
    ("frames", "read", {"value": INVALID_VALUE}, "atomicity"),
    ("frames", "final", {"value": 0}, "durability"),
    ("reverts", "snapshot", {"value": summarize(encode_content(2, 100))}, "atomicity or freshness"),
    ("reverts", "final", {"value": summarize(encode_content(2, 100))}, "atomicity or freshness"),
    ("appends", "final", {"action": "read", "arguments": 0}, "coverage"),
    ("appends", "read", {"value": [1]}, "freshness"),
    ("appends", "read", {"value": [1, 8]}, "durability"),
    ("appends", "write 1", {"value": 7}, "durability"),
    ("appends", "write 1", {"start": 3.5, "end": 3.6}, "freshness"),
    ("appends", "final", {"value": [1, 2, 2]}, "exactly once"),
    ("appends", "final", {"value": [1, 2, 8]}, "exactly once"),
    ("appends", "final", {"value": [1, 2, 9]}, "fencing"),
    ("appends", "final", {"value": [1, 2, INVALID_VALUE]}, "atomicity"),
    ("audits", "final", {"value": ["chmod /a"]}, "exactly once"),
    ("audits", "final", {"value": ["chmod /a", "rename /a", "remove /b", "remove /b"]}, "exactly once"),
    ("audits", "final", {"value": ["chmod /a", "rename /a", "remove /c"]}, "exactly once"),
    ("audits", "final", {"value": ["rename /a", "chmod /a"]}, "freshness"),
    ("buffers", "read", {"value": []}, "durability"),
    ("buffers", "read", {"value": [1, 0, 3]}, "atomicity"),
    ("buffers", "close", {"error": ""}, "durability"),
    ("buffers", "close", {"may_have_lost_lease": False}, "availability"),
    ("buffers", "final", {"value": [1, 2, 3]}, "durability"),
    ("buffers", "final", {"value": [1, APPENDED_VALUE]}, "durability"),
    ("locks", "increment 2", {"arguments": [1.5, 4]}, "locks"),
    ("locks", "remote increment", {"value": 2}, "locks"),
    ("locks", "increment 1", {"value": 0}, "atomicity"),
    ("locks", "final", {"value": 2}, "durability"),
    ("names", "loser", {"value": True}, "exclusive names"),
    ("names", "winner", {"value": False}, "exactly once"),
    ("names", "lookup", {"value": False}, "monotonicity"),
    ("names", "list", {"value": [0, 0]}, "monotonicity"),
    ("names", "find", {"value": ["0"]}, "monotonicity"),
    ("names", "final", {"value": [0, 0]}, "durability"),
    ("releases", "resolve", {"value": 1}, "monotonicity"),
    ("releases", "remote resolve", {"value": 1}, "monotonicity"),
    ("releases", "rollback", {"value": 2}, "monotonicity"),
    ("releases", "read", {"arguments": [4, 9, 6, 7]}, "atomic releases"),
    ("releases", "read", {"arguments": [INVALID_VALUE, 5, 6, 7]}, "atomic releases"),
    ("releases", "read", {"arguments": [4, 5, 6, 7]}, "freshness"),
    ("releases", "remote read", {"arguments": [8, 9, 6, 7]}, "immutable releases"),
    ("releases", "final", {"arguments": [8, 5, 6, 7]}, "immutable releases"),
    ("releases", "job", {"arguments": [4, 5, 6, 7, 2]}, "pins"),
    ("takeovers", "refused write", {"error": ""}, "exclusive NBD"),
    ("takeovers", "read", {"value": 2}, "exclusive NBD"),
    ("takeovers", "final", {"value": INVALID_VALUE}, "atomicity"),
])
def test_changed_history_is_rejected(workload, call_name, changes, expected_promise):
    history = create_histories()[workload]
    for field, value in changes.items():
        setattr(history[call_name], field, value)
    assert expected_promise in list_violated_promises(workload, history)


@pytest.mark.parametrize("kind, start, end, expected_promises", [
    ("isolation", 3.5, 6, {"minority refusal"}),
    ("isolation", 1, 3.5, {"minority refusal"}),
    ("isolation", 1.9, 3.5, set()),
    ("fence", 3.5, 6, {"fencing"}),
    ("fence", 1, 3.5, set()),
    ("fence", 4.5, 6, set()),
])
def test_success_within_a_refusal_window_is_rejected(kind, start, end, expected_promises):
    windows = [Window(0, kind, ["mount-0"], start, end)]
    assert list_violated_promises("counters", create_histories()["counters"], windows) == expected_promises


@pytest.mark.parametrize("client, start, expected_promises", [
    ("mount-0", 2.5, set()), ("mount-1", 2.5, {"availability"}), ("mount-0", 3.5, {"availability"})])
def test_outage_excuses_only_the_errors_of_its_clients_and_period(client, start, expected_promises):
    history = create_histories()["counters"]
    history["read 1"].error = "ENOTCONN"
    windows = [Window(0, "outage", [client], start, start + 1)]
    assert list_violated_promises("counters", history, windows) == expected_promises


@pytest.mark.parametrize("error, expected_promises", [("EIO", set()), ("ENOTCONN", {"availability"})])
def test_crash_of_a_mount_server_excuses_only_eio(error, expected_promises):
    history = create_histories()["counters"]
    history["read 1"].error = error
    assert list_violated_promises("counters", history, [Window(0, "crash", ["mount-0"], 2, 3)]) == expected_promises


@pytest.mark.parametrize("save_time, expected_promises", [(5.5, {"minority refusal"}), (6.5, set())])
def test_isolated_mount_may_buffer_a_write_but_not_save_it(save_time, expected_promises):
    history = create_histories()["counters"]
    history["write 2"].save_time = save_time
    windows = [Window(0, "isolation", ["mount-0"], 3.5, 6)]
    assert list_violated_promises("counters", history, windows) == expected_promises


def test_buffered_write_must_be_visible_during_its_lease():
    history = create_histories()["buffers"]
    history["close"].error = ""
    history["final"].value = [1, 2, 3, APPENDED_VALUE]
    assert list_violated_promises("buffers", history) == set()
    history["read"].arguments = 7.5
    assert list_violated_promises("buffers", history) == {"freshness"}


def test_holder_may_read_a_record_whose_loss_its_close_reports():
    history = create_histories()["buffers"]
    history["read"].value = [1, 2, 3]
    assert list_violated_promises("buffers", history) == {"durability"}
    history["read"].client = history["close"].client
    assert list_violated_promises("buffers", history) == set()


def test_torn_or_short_content_is_invalid():
    old, new = encode_content(1, 8192), encode_content(2, 8192)
    assert decode_content(new, 8192) == 2
    for data in (new[:4096] + old[4096:], old[:4096] + new[4096:], bytes(4096) + new[4096:], new[:4096], b""):
        assert decode_content(data, 8192) == INVALID_VALUE
