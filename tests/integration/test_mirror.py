"""`rowan mirror`, `rowan volume promote`, and the runbook for a lost cluster."""

import contextlib
import os
import re
import shlex
import shutil
import signal

import pytest

from harness import wait_until
from mirror_support import SMALL_CLUSTER, export_file, get_error, import_file, list_snapshots, run_mirror
from monitoring_support import fetch_metrics
from transfer_support import MIB, create_varied_tree, describe_tree


@pytest.fixture
def source(create_cluster):
    cluster = create_cluster(*SMALL_CLUSTER)
    cluster.run("volume", "create", "assets")
    return cluster


@pytest.fixture
def target(create_cluster):
    return create_cluster(*SMALL_CLUSTER)


def start_slow_round(source, target, *options):
    """Mirrors the file "large" as b"old". Returns its new content, and a process that needs minutes to copy that."""
    import_file(source, "assets:large", b"old")
    run_mirror(source, target)
    content = os.urandom(8 * MIB)
    import_file(source, "assets:large", content)
    process = source.spawn("mirror", "assets", "--to", target.config, "--rate-limit", "32K", *options)
    wait_until(lambda: target.run_json("volume", "show", "assets")["mirror"]["next_source_version"], "the round begins")
    return content, process


def test_mirror_follows_files_and_snapshots(source, target, fuse):
    live = source.mount("assets").path
    create_varied_tree(live)
    monday = describe_tree(live)
    source.run("snapshot", "create", "assets", "monday")
    (live / "size-4096").unlink()
    source.run("snapshot", "create", "assets", "tuesday")
    (live / "new").write_bytes(b"new")
    assert run_mirror(source, target)["copied_bytes"] < 7 * MIB
    copy = target.mount("assets").path
    assert describe_tree(copy) == describe_tree(live)
    assert describe_tree(target.mount("assets@monday").path) == monday
    assert list_snapshots(target) == list_snapshots(source)
    with pytest.raises(OSError, match="Read-only"):
        (copy / "new").write_bytes(b"local")

    with (live / f"size-{5 * MIB + 3}").open("r+b") as file:
        os.pwrite(file.fileno(), b"x" * 100, 3 * MIB + 5)
    (live / f"size-{MIB}").rename(live / "renamed")
    os.truncate(live / "sparse", 20 * MIB + 2)
    os.removexattr(live / "size-1", "user.colour")
    shutil.rmtree(live / "a")
    source.run("snapshot", "delete", "assets", "monday", "--purge")
    source.run("volume", "resize", "assets", "--quota", "1G")
    assert run_mirror(source, target)["copied_bytes"] == 100
    assert describe_tree(copy) == describe_tree(live)
    assert list_snapshots(target) == list_snapshots(source)
    assert [name for name, _ in list_snapshots(target, "--deleted")] == ["monday"]
    assert target.run_json("volume", "show", "assets")["quota_bytes"] == 1 << 30
    result = run_mirror(source, target)
    assert (result["copied_bytes"], result["metadata_change_count"]) == (0, 0)
    assert source.run_json("volume", "show", "assets")["snapshot_count"] == 2  # "tuesday", and one that is hidden.


def test_mirror_follows_block_volume(source, target):
    source.run("volume", "create", "disk", "--block", "4M")
    for size in (4 * MIB, 6 * MIB):
        source.run("volume", "resize", "disk", size)
        import_file(source, "disk", os.urandom(size - MIB))
        run_mirror(source, target, "disk")
        assert export_file(target, "disk") == export_file(source, "disk")
    assert "read-only mirror" in get_error(target, "import", "--force", source.root / "upload", "disk")


def test_mirror_resumes_after_all_processes_are_killed(source, target):
    content, process = start_slow_round(source, target)
    process.kill()
    for cluster in (source, target):
        cluster.kill_nodes(*cluster.list_nodes())
        cluster.start()
    assert export_file(target, "assets:large") == b"old"
    run_mirror(source, target)
    assert export_file(target, "assets:large") == content
    target.run("fsck")


def test_promoted_volume_is_not_overwritten(source, target):
    import_file(source, "assets:scene", b"first")
    process = source.spawn("mirror", "assets", "--to", target.config, "--every", "200ms")
    wait_until(lambda: target.try_json("volume", "show", "assets").get("used_bytes"), "the mirror has the file")
    target.run("volume", "promote", "assets")
    import_file(target, "assets:scene", b"promoted")
    import_file(source, "assets:scene", b"second")
    assert b"has been promoted" in process.communicate(timeout=120)[1] and process.returncode == 1
    assert "has been promoted" in get_error(source, "mirror", "assets", "--to", target.config)
    assert export_file(target, "assets:scene") == b"promoted"
    source.run("mirror", "assets", "--detach")
    assert source.run_json("volume", "show", "assets")["snapshot_count"] == 0


def test_bad_input_changes_nothing(source, target):
    target.run("volume", "create", "assets")
    source.run("volume", "create", "shots")
    target.run("access", "issue", "render", target.root / "render")
    for arguments, message in [(["assets"], "pass --to"),
                               (["assets", "--to", source.config], "same cluster"),
                               (["assets", "--to", source.root / "absent.toml"], "absent.toml"),
                               (["assets", "--to", target.root / "render/client.toml"], "grant"),
                               (["assets", "--to", target.config, "--every", "0"], "must not be 0"),
                               (["shots", "absent", "--to", target.config], '"absent" does not exist'),
                               (["assets", "--to", target.config], "not a mirror of this one")]:
        assert message in get_error(source, "mirror", *arguments)
    assert [volume["name"] for volume in target.run_json("volume", "list")] == ["assets"]
    assert source.run_json("volume", "show", "assets")["snapshot_count"] == 0
    assert "not a mirror" in get_error(target, "volume", "promote", "assets")

    run_mirror(source, target, "shots")
    target.run("snapshot", "create", "shots", "own")
    assert "read-only mirror" in get_error(target, "volume", "revert", "shots", "own")
    source.run("snapshot", "create", "shots", "own")
    assert run_mirror(source, target, "shots")["skipped_snapshots"] == ["own"]
    source.run("mirror", "shots", "--to", target.config, "--detach")
    assert "detached" in get_error(source, "mirror", "shots", "--to", target.config)
    source.run("volume", "delete", "shots")
    source.run("volume", "create", "shots")
    assert "not a mirror of this one" in get_error(source, "mirror", "shots", "--to", target.config)


def test_restarted_mirror_skips_a_deleted_volume_until_it_is_restored(source, target):
    source.run("volume", "create", "finished")
    run_mirror(source, target, "assets", "finished")
    for volume in ("assets", "finished"):
        import_file(source, f"{volume}:frame", b"pixels")
    source.run("volume", "delete", "finished", "--force")
    source.spawn("mirror", "assets", "finished", "--to", target.config, "--every", "200ms")
    wait_until(lambda: target.run_json("volume", "show", "assets")["used_bytes"], "the other volume is mirrored")
    source.run("volume", "restore", "finished")
    wait_until(lambda: target.run_json("volume", "show", "finished")["used_bytes"], "the restored volume is mirrored")


def test_every_recovery_command_runs(source, target, fuse):
    """One channel has an unfinished file, and a user's snapshot with its name. The other has an unmirrored volume."""
    source.run("volume", "create", "scratch")
    source.run("release", "publish", "mixed", "assets", "scratch")
    with (source.mount("assets").path / "render.log").open("wb", buffering=0) as file:
        file.write(b"released")
        version = source.run_json("snapshot", "create", "assets", "open")["version"]
        file.write(b" and more")
    source.run("release", "publish", "nightly", "assets@open", "--allow-unfinished")
    source.run("snapshot", "create", "assets", f"release-nightly-v{version}")
    run_mirror(source, target)
    commands = target.run_json("volume", "promote", "assets")["recovery_commands"]
    assert commands[0].startswith("# This cluster lacks scratch@")
    for words in filter(None, (shlex.split(command, comments=True) for command in commands)):
        target.run(*words[1:])
    assert (target.mount_release("nightly").path / "current/assets/render.log").read_bytes() == b"released"


def test_snapshot_with_the_name_of_a_release_is_mirrored_too(source, target):
    import_file(source, "assets:/texture", b"released")
    name = f"release-nightly-v{source.run_json('snapshot', 'create', 'assets', 'approved')['version']}"
    source.run("release", "publish", "nightly", "assets@approved")
    import_file(source, "assets:/texture", b"user")
    version = source.run_json("snapshot", "create", "assets", name)["version"]
    run_mirror(source, target)
    assert f"{name}-user-v{version}" in dict(list_snapshots(target))
    assert export_file(target, f"assets@{name}-user-v{version}:/texture") == b"user"
    assert export_file(target, f"assets@{name}:/texture") == b"released"


def test_recovery_commands_do_not_publish_a_snapshot_that_was_taken_of_the_mirror(source, target):
    import_file(source, "assets:/texture", b"old")
    run_mirror(source, target)
    import_file(source, "assets:/texture", b"released")
    name = f"release-nightly-v{source.run_json('snapshot', 'create', 'assets', 'approved')['version']}"
    source.run("release", "publish", "nightly", "assets@approved")
    target.run("snapshot", "create", "assets", name)
    assert run_mirror(source, target)["skipped_snapshots"] == [name]
    commands = target.run_json("volume", "promote", "assets")["recovery_commands"]
    assert commands[0].startswith(f"# This cluster lacks assets@{name}")


def test_recovered_pattern_gives_no_more_rights_than_at_the_source(source, target):
    grants = ["render --volume 'secret' --root-squash", "render --volume '*' --write"]
    for grant in reversed(grants):
        source.run("access", "grant", *shlex.split(grant))
    run_mirror(source, target)
    commands = target.run_json("volume", "promote", "assets")["recovery_commands"]
    assert commands == [f"rowan access grant {grant}" for grant in grants]


def test_recovery_commands_restore_user_quotas(source, target):
    import_file(source, "assets:scene", b"first")
    source.run("volume", "quota", "assets", "--default-user", "1M")
    source.run("volume", "quota", "assets", "--user", 5001, 0)
    run_mirror(source, target)
    for command in target.run_json("volume", "promote", "assets")["recovery_commands"]:
        target.run(*shlex.split(command)[1:])
    assert target.run_json("volume", "quota", "assets") == source.run_json("volume", "quota", "assets")


def test_runbook_for_a_lost_cluster(source, target, fuse):
    """The steps of "A whole cluster is lost" in docs/backup.md."""
    source.run("volume", "create", "shots")
    import_file(source, "assets:wood.tx", b"released")
    import_file(source, "shots:frame-1", b"frame")
    source.run("release", "publish", "nightly", "assets")
    import_file(source, "assets:wood.tx", b"work in progress")
    source.run("access", "grant", "render", "--channel", "*")
    source.run("access", "grant", "render", "--volume", "shots", "--write")
    source.run("access", "grant", "review", "--volume", "assets", "--root-squash")
    expected_grants = source.run_json("access", "list")["grants"]
    source.run("access", "issue", "render", source.root / "render")
    hosts = [source.mount("shots", config=source.root / "render/client.toml"),
             source.mount_release("nightly", config=source.root / "render/client.toml")]
    assert (hosts[1].path / "current/assets/wood.tx").read_bytes() == b"released"
    run_mirror(source, target, "shots")
    _, process = start_slow_round(source, target, "--every", "1m")

    dashboard = target.spawn("dashboard", "--listen", "127.0.0.1:0")
    url = re.search(r"http://\S+/", dashboard.stdout.readline().decode())[0]

    def get_lag():
        return fetch_metrics(url).get('rowan_mirror_lag_seconds{volume="assets"}', 0)

    process.kill()
    source.kill_nodes(*source.list_nodes())
    shutil.rmtree(source.directory)
    first_lag = wait_until(get_lag, "the lag is a metric")
    wait_until(lambda: get_lag() > first_lag, "the lag grows")

    commands = [line for volume in ("assets", "shots")
                for line in target.run("volume", "promote", volume).stdout.splitlines() if line.startswith("rowan ")]
    for command in commands:
        target.run(*shlex.split(command)[1:])
    target.run("access", "issue", "render", target.root / "render")
    with contextlib.ExitStack() as cleanup:
        for host in hosts:
            host.stop(signal.SIGKILL)
            host.config = target.root / "render/client.toml"
            host.start()
            cleanup.callback(host.stop)
        assert (hosts[1].path / "current/assets/wood.tx").read_bytes() == b"released"
        assert (hosts[0].path / "frame-1").read_bytes() == b"frame"
        (hosts[0].path / "frame-2").write_bytes(b"next frame")
    assert sorted(map(str, target.run_json("access", "list")["grants"])) == sorted(map(str, expected_grants))
    assert export_file(target, "assets:wood.tx") == b"work in progress"
    assert export_file(target, "assets:large") == b"old"
    wait_until(lambda: not get_lag(), "a promoted volume has no lag")
    target.run("fsck")
