"""`rowan volume audit` on real mounts."""

import json
import os
import socket
from pathlib import Path

import pytest

from harness import Cluster
from monitoring_support import list_changes, list_records
from mount_support import requires_root, run_as_user


@requires_root
@pytest.mark.parametrize("options", [[], ["--write-back"]], ids=["default", "write-back"])
def test_changes_are_listed_with_their_client_host_and_user(shots_cluster: Cluster, options: list[str]) -> None:
    config = shots_cluster.run_json("access", "issue", "farm", shots_cluster.root / "farm")["config"]
    shots_cluster.run("access", "grant", "farm", "--volume", "shots", "--write")
    root = shots_cluster.mount("shots", "--allow-other", *options, config=Path(config)).path
    root.chmod(0o777)
    script = """set -e; umask 022; mkdir d; exec 3> d/a; echo 12345 >&3; chmod 600 d/a; chmod 640 d/a; exec 3>&-
                truncate -s 2 d/a; : > d/a; mv d/a d/b; touch d/c; mv d/c d/b; rm d/b; rmdir d"""
    assert run_as_user(script, root)

    first, *records = list_records(shots_cluster)
    assert (first["user"], first["action"], first["path"], first["new_value"]) == ("root", "chmod", "/", 0o777)
    assert [(record["action"], record["path"], record.get("target_path", record.get("new_value")))
            for record in records] == [
        ("chmod", "/d/a", 0o600), ("chmod", "/d/a", 0o640), ("truncate", "/d/a", 2), ("truncate", "/d/a", 0),
        ("rename", "/d/a", "/d/b"), ("replace", "/d/c", "/d/b"), ("remove", "/d/b", None), ("rmdir", "/d", None)]
    assert {(record["client"], record["host"], record["user_id"]) for record in records} == {
        ("farm", socket.gethostname(), 1000)}
    assert list_changes(shots_cluster, "--path", "./d//c/", "--since", "1h") == [("replace", "/d/c")]
    assert list_changes(shots_cluster, "--since", "1us") == []
    assert shots_cluster.run("--config", config, "volume", "audit", "shots", check=False).returncode != 0


def test_file_names_stay_text(shots_cluster: Cluster) -> None:
    name = b'a\n2027 root remove \x1b[2J"{}\xff.exr'
    path = shots_cluster.mount("shots").path / os.fsdecode(name)
    path.touch()
    path.unlink()
    _, row = shots_cluster.run("volume", "audit", "shots").stdout.splitlines()
    assert row.endswith(r'"/a\n2027 root remove \x1b[2J\"{}\xff.exr"')
    (record,) = list_records(shots_cluster, "--path", path.name)
    assert bytes.fromhex(record["path_hex"]) == b"/" + name


def test_trail_of_several_pages_survives_a_failover_and_a_revert(shots_cluster: Cluster) -> None:
    root = shots_cluster.mount("shots").path
    (root / "0").touch()
    shots_cluster.run("snapshot", "create", "shots", "before")
    rename_count = 2500
    for index in range(rename_count):
        if index == rename_count // 2:
            shots_cluster.kill_nodes(shots_cluster.get_leader("shots"))
        (root / str(index)).rename(root / str(index + 1))
    shots_cluster.run("volume", "revert", "shots", "before", "--yes")
    assert list_changes(shots_cluster) == [("rename", f"/{index}") for index in range(rename_count)]
    assert len(shots_cluster.run("volume", "audit", "shots").stdout.splitlines()) == 1 + rename_count


def test_bad_input_is_refused(shots_cluster: Cluster) -> None:
    shots_cluster.run("volume", "create", "disk", "--block", "1M")
    for arguments, expected_error in (
            (["missing"], "missing"), (["disk"], "block volume"), (["shots", "--since", "monday"], '"monday"'),
            (["shots", "--since", "0"], "longer than 0"), (["shots", "--path", "a/../b"], '"a/../b"'),
            (["shots", "--path", ""], "--path"), (["shots", "--path", "a" * 5000], "limit is 4096")):
        result = shots_cluster.run("volume", "audit", *arguments, check=False)
        assert result.returncode != 0 and expected_error in result.stderr and not result.stdout
    assert json.loads(shots_cluster.run("volume", "audit", "shots", "--json").stdout) == {
        "records": [], "dropped_until": None}


def test_administrative_lines_name_the_volume_and_the_result(shots_cluster: Cluster) -> None:
    shots_cluster.run("snapshot", "create", "shots", "monday")
    error = shots_cluster.run("snapshot", "create", "shots", "monday", check=False)
    assert error.returncode != 0
    shots_cluster.run("volume", "quota", "shots", "--user", 5001, "1M")
    lines = [line for lines in shots_cluster.read_logs().values() for line in lines if 'on volume "shots"' in line]
    results = [line.partition("; result: ")[2] for line in lines if "CreateSnapshot" in line]
    assert len(results) == 2 and results[0] == "ok" and "exists" in results[1]
    assert any("user 5001, quota 1048576 bytes; result: ok" in line for line in lines)
