"""The commands for volumes, snapshots, releases, nodes, gateways and access, against a running cluster."""

import errno
import json
import os
import pty
import random
import subprocess

import pytest

from harness import ROWAN_BINARY, CommandError, run_rowan, wait_until

pytestmark = pytest.mark.usefixtures("fuse")


def list_names(cluster, *arguments):
    return [entry["name"] for entry in cluster.run_json(*arguments)]


def run_on_terminal(cluster, arguments, answer):
    controller, terminal = pty.openpty()
    try:
        os.write(controller, answer)
        return subprocess.run([ROWAN_BINARY, "--config", cluster.config, *arguments], stdin=terminal,
                              capture_output=True, text=True, timeout=60)
    finally:
        os.close(controller)
        os.close(terminal)


def test_volume_life_cycle(cluster):
    cluster.run("volume", "create", "disk", "--block", "10g")
    cluster.run("volume", "resize", "disk", "12GiB")
    assert cluster.run_json("volume", "show", "disk")["size_bytes"] == 12 * 2**30
    cluster.run("volume", "create", "shots", "--quota", "1G")
    cluster.run("volume", "resize", "shots", "--quota", "2G")
    assert cluster.run_json("volume", "show", "shots")["quota_bytes"] == 2 * 2**30

    mount = cluster.mount("shots")
    assert mount.path.stat().st_uid == os.geteuid()
    (mount.path / "frame").write_text("pixels")
    with pytest.raises(CommandError, match="is mounted"):
        cluster.run("volume", "delete", "shots", "--yes")
    mount.stop()
    assert run_on_terminal(cluster, ["volume", "delete", "shots"], b"n\n").returncode == 1
    assert list_names(cluster, "volume", "list") == ["disk", "shots"]
    assert run_on_terminal(cluster, ["volume", "delete", "shots"], b"y\n").returncode == 0
    assert list_names(cluster, "volume", "list") == ["disk"]

    cluster.run("volume", "restore", "shots")
    mount.start()
    assert (mount.path / "frame").read_text() == "pixels"


def test_snapshots(cluster):
    cluster.run("volume", "create", "shots")
    frame = cluster.mount("shots").path / "frame"
    frame.write_text("old")
    cluster.run("snapshot", "create", "shots", "monday")
    frame.write_text("new")
    default_name = cluster.run_json("snapshot", "create", "shots")["name"]
    assert list_names(cluster, "snapshot", "list", "shots") == ["monday", default_name]
    assert (cluster.mount("shots@monday").path / "frame").read_text() == "old"
    cluster.run("snapshot", "delete", "shots@monday")
    assert list_names(cluster, "snapshot", "list", "shots") == [default_name]


def test_releases(cluster):
    cluster.run("volume", "create", "textures")
    texture = cluster.mount("textures").path / "wood"
    for number in (1, 2):
        texture.write_text(f"version {number}")
        assert cluster.run_json("release", "publish", "assets", "textures")["release"] == number
    mount_point = cluster.mount_release("assets").path
    released_texture = mount_point / "current/textures/wood"
    assert released_texture.read_text() == "version 2"
    result = cluster.run("release", "exec", mount_point, "--release", 1, "--", "cat", released_texture)
    assert result.stdout == "version 1"
    result = cluster.run("release", "exec", mount_point, "--", "sh", "-c", 'echo "$@"; exit 7', "sh", "[a,b]", "--json",
                         "", "--", check=False)
    assert (result.returncode, result.stdout) == (7, "[a,b] --json  --\n")

    cluster.run("release", "hold", "assets", 1, "trailer")
    assert cluster.run_json("release", "rollback", "assets")["release"] == 3
    assert released_texture.read_text() == "version 1"
    releases = cluster.run_json("release", "status", "assets")
    assert [(release["state"], release["holds"]) for release in releases] == [
        ("active", ["trailer"]), ("active", []), ("current", [])]
    assert list_names(cluster, "snapshot", "list", "textures") == []
    with pytest.raises(CommandError, match="release"):
        cluster.run("volume", "delete", "textures", "--force")


def test_default_state_directory_and_immediate_remount(cluster, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(cluster.root / "state"))
    cluster.run("volume", "create", "shots")
    mount = cluster.mount("shots")
    mount.stop()
    results = []
    for _ in range(2):
        results.append(cluster.run_json("mount", "shots", mount.path))
        assert mount.path.is_mount()
        subprocess.run(["fusermount3", "-u", mount.path], check=True)
    assert results[0]["state_directory"] == results[1]["state_directory"]
    assert results[0]["state_directory"].startswith(str(cluster.root / "state/rowan"))


def test_fenced_gateway_fails_writes(cluster):
    cluster.run("volume", "create", "shots")
    pinned_path = cluster.mount("shots", "--gateway", "gateway-0", "--no-failover", "--io-timeout", 2).path
    other_path = cluster.mount("shots", "--gateway", "gateway-0").path
    with open(pinned_path / "frame", "wb", buffering=0) as file:
        file.write(b"saved")
        cluster.run("gateway", "fence", "gateway-0")
        with pytest.raises(OSError) as error:
            file.write(b"fenced")
        assert error.value.errno == errno.EIO
        assert (other_path / "frame").read_bytes() == b"saved"
        cluster.run("gateway", "unfence", "gateway-0")
        file.write(b" again")
    assert (other_path / "frame").read_bytes() == b"saved again"


@pytest.mark.parametrize("role, new_name", [("store", "store-7"), ("meta", "meta-3"), ("gateway", "gateway-3"),
                                            ("site", "site-3")])
def test_replace_node(cluster, role, new_name):
    cluster.run("volume", "create", "shots")
    content = random.Random(3).randbytes(8 << 20)
    mount = cluster.mount("shots")
    (mount.path / "frame").write_bytes(content)
    mount.stop()

    assert list_names(cluster, "node", "add", role) == [new_name]
    cluster.wait_until_healthy()
    cluster.run("node", "drain", f"{role}-0", timeout=600)
    cluster.run("node", "remove", f"{role}-0")
    cluster.stop()
    cluster.start()
    names = [node["name"] for node in cluster.run_json("status")["nodes"]]
    assert sorted(names) == cluster.list_nodes() and new_name in names and f"{role}-0" not in names
    cluster.kill_nodes(f"{role}-1")
    mount.start()
    assert (mount.path / "frame").read_bytes() == content


def test_access(cluster):
    cluster.run("volume", "create", "shots")
    (cluster.mount("shots").path / "frame").write_text("pixels")
    issued = cluster.run_json("access", "issue", "host-1", cluster.root / "host-1")
    with pytest.raises(CommandError, match="administrator"):
        run_rowan("volume", "list", config=issued["config"])
    with pytest.raises(CommandError, match="host-1"):
        cluster.mount("shots", "--read-only", config=issued["config"])
    with pytest.raises(CommandError, match="another directory"):
        cluster.run("access", "issue", "host-1", cluster.directory)

    cluster.run("access", "grant", "host-1", "--volume", "shots")
    with pytest.raises(CommandError, match="host-1"):
        cluster.mount("shots", config=issued["config"])
    frame = cluster.mount("shots", "--read-only", "--io-timeout", 1, config=issued["config"]).path / "frame"
    assert frame.read_text() == "pixels"

    cluster.run("access", "grant", "host-1", "--volume", "*")
    with pytest.raises(CommandError, match="would keep its access"):
        cluster.run("access", "revoke", "host-1", "--volume", "shots")
    with pytest.raises(CommandError, match="32 hexadecimal digits"):
        cluster.run("access", "revoke", "--serial", issued["serial"][1:])
    cluster.run("access", "revoke", "--serial", bytes.fromhex(issued["serial"]).hex(":"))
    wait_until(lambda: not os.access(frame, os.F_OK), "the mount has lost its access")
    cluster.run("access", "revoke", "host-1")
    assert json.loads(cluster.run("access", "list", "--json").stdout) == {
        "grants": [], "revoked_serials": [issued["serial"]]}


def test_administrative_actions_are_logged_with_their_caller(cluster):
    config = cluster.run_json("access", "issue", "ops", cluster.root / "ops", "--role=admin")["config"]
    for command in ("volume create shots", "snapshot create shots monday", "snapshot delete shots monday",
                    "access grant render --volume shots", "gateway fence gateway-0", "volume delete shots"):
        run_rowan(*command.split(), config=config)
    audit = "\n".join(line for lines in cluster.read_logs().values() for line in lines if 'audit: "ops"' in line)
    for text in ('create volume "shots"', '"monday", deleted true', '"render"', "fenced true", 'delete volume "shots"'):
        assert text in audit


def test_status_warns_of_an_expiring_certificate_until_it_is_renewed(cluster):
    for validity, is_expiring in (("10d", True), ("90d", False)):
        issued = cluster.run_json("access", "issue", "ops", cluster.root / "ops", "--role=admin",
                                  "--validity", validity)
        assert ("expires at" in run_rowan("status", config=issued["config"]).stderr) == is_expiring


def test_move_volume_under_a_mount_and_a_release(cluster, fuse):
    source = cluster.run_json("volume", "create", "assets")["shard"]
    target = "shard-3" if source == "shard-2" else "shard-2"
    mount = cluster.mount("assets").path
    (mount / "texture").write_text("wood")
    cluster.run("release", "publish", "assets")
    with (mount / "log").open("wb", buffering=0) as log:
        log.write(b"before ")
        assert cluster.run_json("volume", "move", "assets", target)["shard"] == target
        log.write(b"after")
    cluster.run("release", "publish", "assets")
    releases = cluster.mount_release("assets").path / "releases"
    assert (releases / "1/assets/texture").read_text() == "wood"
    assert (releases / "2/assets/log").read_text() == "before after"
    with pytest.raises(CommandError, match="shard-99"):
        cluster.run("volume", "move", "assets", "shard-99")
