"""A command does what its words say, or refuses: it ignores no option, and acts on no other object."""

import os
import shutil
import subprocess

import pytest

from harness import ROWAN_BINARY, CommandError, run_rowan, wait_until
from mount_support import requires_root, run


def test_options_that_would_be_ignored_are_refused(create_cluster):
    cluster = create_cluster("--sites", 0, "--gateways", 1)
    serial = cluster.run_json("access", "issue", "render", cluster.root / "render")["serial"]
    topology = cluster.root / "topology.toml"
    topology.write_text("nodes = []")
    for arguments, expected_message in [
            (["access", "revoke", "--serial", serial, "--volume", "shots"], "for the whole cluster"),
            (["access", "grant", "render", "--channel", "assets", "--write"], "is read-only"),
            (["node", "add", "--topology", topology, "--failure-domain", "rack-9"], "do not apply to --topology"),
            (["node", "add", "store", "--cell", 1], "applies to a meta server"),
            (["node", "drain", "gateway-0"], "only running gateway"),
            (["release", "exec", cluster.root, "render", "--config", "scene.toml"], "put -- before COMMAND")]:
        with pytest.raises(CommandError, match=expected_message):
            cluster.run(*arguments)
    assert cluster.run_json("access", "list") == {"grants": [], "revoked_serials": []}
    assert "were not applied" in run_rowan("cluster", "up", cluster.directory, "--stores", 9).stdout


def test_access_commands_name_what_stays_valid_and_what_is_overridden(create_cluster):
    cluster = create_cluster("--sites", 0, "--gateways", 1)
    serial = cluster.run_json("access", "issue", "render", cluster.root / "render")["serial"]
    assert cluster.run_json("access", "issue", "render", cluster.root / "render")["previous_serial"] == serial
    cluster.run("access", "grant", "render", "--volume", "shots", "--write", "--root-squash")
    assert "shots (write, root squashed) still" in cluster.run("access", "grant", "render", "--volume", "*").stdout
    output = cluster.run("access", "grant", "render", "--volume", "shots", "--write").stdout
    assert "(write) overrides its grant on shots (write, root squashed)" in output


def test_commands_leave_the_directory_of_another_cluster_alone(create_cluster):
    first, second = (create_cluster("--sites", 0, "--gateways", 2, "--stores", 3) for _ in range(2))
    with pytest.raises(CommandError, match="belongs to another cluster"):
        first.run("access", "issue", "admin", second.directory, "--role", "admin")
    foreign_config = second.directory / "first.toml"
    foreign_config.write_text(first.config.read_text().replace("tls/", f"{first.directory}/tls/"))
    with pytest.raises(CommandError, match="directory of another cluster"):
        run_rowan("node", "remove", "gateway-0", config=foreign_config)
    assert second.find_pid("gateway-0")
    second.run("volume", "list")


def test_cluster_down_works_on_a_kernel_without_process_descriptors(create_cluster):
    cluster = create_cluster("--sites", 0, "--gateways", 1)
    # LeakSanitizer cannot run under ptrace.
    prefix = [shutil.which("strace"), "--env=ASAN_OPTIONS=detect_leaks=0", "--output=/dev/null",
              "--inject=pidfd_open:error=ENOSYS"]
    run_rowan("cluster", "down", cluster.directory, command_prefix=prefix)
    assert [name for name in cluster.list_nodes() if cluster.find_pid(name)] == []


def test_fence_covers_a_cell_that_is_added_later(create_cluster):
    cluster = create_cluster("--sites", 0, "--gateways", 2)
    cluster.run("gateway", "fence", "gateway-0")
    old_groups = [group["name"] for group in cluster.run_json("status")["groups"]]
    cluster.run("node", "add", "meta", "meta-3", "meta-4", "meta-5", "--cell", 1)
    new_group = next(group["name"] for group in cluster.run_json("status")["groups"] if group["name"] not in old_groups)
    cluster.run("volume", "create", "shots")
    wait_until(lambda: cluster.run("volume", "move", "shots", new_group, check=False).returncode == 0, "it has moved")
    arguments = ["import", cluster.config, "shots", "--gateway", "gateway-0"]
    cluster.kill_nodes("gateway-1")
    with pytest.raises(CommandError, match="fenced"):
        cluster.run(*arguments, "--io-timeout", 3)
    cluster.run("gateway", "unfence", "gateway-0")
    cluster.run(*arguments)


def test_full_stores_runbook_purges_only_deleted_volumes(create_cluster):
    cluster = create_cluster("--sites", 0, "--gateways", 1)
    for name in ("old", "reused", "reused"):
        cluster.run("volume", "create", name)
        cluster.run("volume", "delete", name)
    live_ids = [cluster.run_json("volume", "create", name)["id"] for name in ("reused", "shots")]
    names = [volume["name"] for volume in cluster.run_json("volume", "list", "--deleted")]
    assert names == ["old", "reused", "reused"]
    assert [cluster.run("volume", "purge", name, check=False).returncode for name in [*names, "shots"]] == [0, 0, 1, 1]
    assert cluster.run_json("volume", "list", "--deleted") == []
    assert [volume["id"] for volume in cluster.run_json("volume", "list")] == live_ids


def test_rollback_never_returns_to_replaced_content(create_cluster):
    cluster = create_cluster("--sites", 1, "--gateways", 1)
    cluster.run("volume", "create", "assets")

    def roll_back():
        cluster.run("release", "rollback", "assets")
        return cluster.run_json("release", "list", "assets")[-1]["rollback_of"]

    for _ in range(3):
        cluster.run("release", "publish", "assets")
    cluster.run("release", "hold", "assets", 3)
    assert [roll_back(), roll_back()] == [2, 1]
    with pytest.raises(CommandError, match="content of release 1, and no release before"):
        roll_back()
    cluster.run("release", "publish", "assets")
    assert roll_back() == 5

    # The rollbacks have been retired, and only the hold keeps the release that they replaced.
    cluster.run("release", "publish", "assets")
    cluster.run("release", "retain", "assets", 1)
    wait_until(lambda: [entry["release"] for entry in cluster.run_json("release", "list")] == [3, 8], "they retire")
    with pytest.raises(CommandError, match="to return to release 3, pass its number"):
        roll_back()


def test_publish_drops_a_volume_only_on_request(create_cluster):
    cluster = create_cluster("--sites", 1, "--gateways", 1)
    for name in ("props", "sets", "trees", "rocks"):
        cluster.run("volume", "create", name)
    cluster.run("release", "publish", "show", "props", "sets")
    for arguments, expected_message in [(["trees"], "would lack props, sets"), (["props"], "--drop sets"),
                                        (["--drop", "trees"], 'no volume "trees"'),
                                        (["--drop", "props", "--drop", "sets"], "would have no volume")]:
        with pytest.raises(CommandError, match=expected_message):
            cluster.run("release", "publish", "show", *arguments)
    assert cluster.run_json("release", "publish", "show", "--drop", "sets")["volumes"] == ["props"]
    publishers = [cluster.spawn("release", "publish", "show", "props", name) for name in ("trees", "rocks")]
    assert sorted(publisher.wait(timeout=120) for publisher in publishers) == [0, 1]


def test_mount_helper_mounts_no_volume_but_the_named_one(shots_cluster):
    cluster = shots_cluster
    cluster.run("volume", "create", "assets")
    for name in ("shots", "assets"):
        (cluster.root / "name").write_text(name)
        cluster.run("import", cluster.root / "name", name)
    helper, mount_point, directory = cluster.root / "mount.rowan", cluster.root / "mount", cluster.root / "work"
    helper.symlink_to(ROWAN_BINARY)
    for path in (mount_point, directory, cluster.root / "assets"):
        path.mkdir()

    def read_mounted_name(source):
        result = subprocess.run([helper, source, mount_point, "-o", f"config={cluster.config}"], cwd=directory,
                                env={**os.environ, "XDG_STATE_HOME": cluster.root})
        if result.returncode != 0:
            return None
        try:
            return (mount_point / "name").read_text()
        finally:
            subprocess.run(["fusermount3", "-u", mount_point], check=True)

    assert [read_mounted_name(source) for source in ("shots:/assets", "shots/assets", "/shots/assets")] == [None] * 3
    # This is the source that mount(8) passes for "shots" in that working directory.
    (directory / "shots").symlink_to(cluster.root / "assets")
    assert read_mounted_name(cluster.root / "assets") == "shots"


@requires_root
def test_selinux_context_reaches_the_kernel_only_if_it_has_selinux(shots_cluster):
    cluster, option = shots_cluster, 'context="system_u:object_r:nfs_t:s0:c1,c2"'
    (cluster.root / "mount.rowan").symlink_to(ROWAN_BINARY)
    (cluster.root / "mount").mkdir()
    # A kernel without SELinux refuses the second mount, so the test checks the arguments of the system call.
    script = """mount -t tmpfs none /sys/fs
        "$@"
        umount mount
        mkdir /sys/fs/selinux
        touch /sys/fs/selinux/enforce
        ! strace -f --trace=mount --inject=mount:error=EINVAL --string-limit=500 --output=trace "$@" """
    run("unshare", "--mount", "sh", "-ec", script, "sh", cluster.root / "mount.rowan", "shots", cluster.root / "mount",
        "-o", f"{option},config={cluster.config},state_directory={cluster.root}/state", cwd=cluster.root)
    assert option.replace('"', r'\"') in (cluster.root / "trace").read_text()
