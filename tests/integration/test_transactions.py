"""Transactions through a mount: what their views show, how they end, and who may use them."""

import contextlib
import errno
import fcntl
import mmap
import os
import re
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest

from format_archives import start_archived_cluster
from harness import ROWAN_BINARY, run_rowan, wait_until
from mirror_support import SMALL_CLUSTER, run_mirror
from mount_support import (MIB, acquire_leases, expect_errno, requires_root, skip_under_thread_sanitizer,
                           wait_for_causes)
from permission_support import NOBODY_ID, issue_grant
from release_support import kill_supervisors
from transaction_support import (begin_transaction, commit_transaction, create_asset, finish_script, list_transactions,
                                 read_tree, run_script, start_script, wait_until_no_transactions)

OWNER_ID, OTHER_USER_ID = 1234, 1235
OLD_TREE = {"model": "old"}


def run_as(user_id, *command, **arguments):
    """The program "rowan" is started through a descriptor, because the user may be unable to reach its path."""
    with open(ROWAN_BINARY, "rb") as binary:
        words = [f"/proc/self/fd/{binary.fileno()}" if word == "rowan" else word for word in command]
        return subprocess.run(words, user=user_id, group=user_id, extra_groups=[], pass_fds=[binary.fileno()],
                              capture_output=True, text=True, timeout=120, **{"cwd": "/", **arguments})


def find_kept_path(error_text):
    return Path(re.search(r'kept in "([^"]+)"', error_text)[1])


@pytest.mark.parametrize("source, options, subdirectory", [
    ("shots", [], "show/asset"), ("shots", ["--write-back"], "show/asset"), ("shots", ["--kernel-cache"], "show/asset"),
    ("shots:/show", [], "asset"), ("shots:/show/asset", [], ""), ("--all", [], "shots/show/asset"),
], ids=["default", "write-back", "kernel-cache", "subdirectory", "mount-root", "all"])
def test_changes_appear_together_at_the_commit(shots_cluster, source, options, subdirectory):
    remote = shots_cluster.mount("shots").path / "show/asset"
    remote.parent.mkdir()
    create_asset(remote)
    for name in ("removed", "untouched"):
        (remote / name).write_text(name)
    old_tree, untouched_inode = read_tree(remote), (remote / "untouched").stat().st_ino
    local = shots_cluster.mount(source, *options).path / subdirectory
    script = "printf longer >model; chmod 600 model; rm removed; mkdir maps; printf tile >maps/1001"
    with open(local / "model") as model, start_script(local, script) as job:
        for _ in range(3):  # Both hosts acquire leases.
            assert read_tree(local) == read_tree(remote) == old_tree
        assert finish_script(job) == (0, "")
        assert os.fstat(model.fileno()).st_mode & 0o777 == 0o600
        assert model.read() == "longer"
    assert read_tree(local) == read_tree(remote) == {"model": "longer", "maps/1001": "tile", "untouched": "untouched"}
    assert (remote / "untouched").stat().st_ino == untouched_inode
    assert not list_transactions(shots_cluster)


@pytest.mark.parametrize("options", [[], ["--write-back"], ["--kernel-cache"]], ids=" ".join)
def test_committing_host_drops_what_it_has_cached(shots_cluster, options):
    local = create_asset(shots_cluster.mount("shots", *options).path / "asset")
    (local / "maps/diffuse").mkdir(parents=True)
    with open(local / "model") as model, mmap.mmap(model.fileno(), 0, mmap.MAP_PRIVATE, mmap.PROT_READ) as mapping:
        acquire_leases(lambda: (mapping[:], read_tree(local), (local / "moved").exists()))
        result = run_script(local, "printf new 1<>model; mv maps/diffuse moved; rmdir maps", cwd=local)
        assert result.returncode == 0, result.stderr
        assert mapping[:] == b"new"
    assert (local / "moved").is_dir() and not (local / "maps").exists()
    assert sorted(os.listdir(local)) == ["model", "moved"]


def test_buffered_writes_precede_the_begin_and_the_commit(shots_cluster):
    local, remote = (shots_cluster.mount("shots", "--write-back").path for _ in range(2))
    with open(local / "own", "wb", buffering=0) as own, open(remote / "other", "wb", buffering=0) as other:
        for file in (own, other) * 3:
            file.write(b"+")
        view = begin_transaction(local)
    assert read_tree(view) == {"own": "+++", "other": "+++"}
    (remote / view.name / "added").write_text("added")
    (view / "own").write_text("new")
    os.utime(view / "own", (1, 1))
    commit_transaction(view)
    assert read_tree(remote) == {"own": "new", "other": "+++", "added": "added"}
    assert (remote / "own").stat().st_mtime == 1


def test_idle_volume_keeps_its_job_and_its_views(shots_cluster):
    root = shots_cluster.mount("--all", "--idle-timeout", "100ms").path / "shots"

    def wait_until_detached():
        wait_until(lambda: shots_cluster.run_json("volume", "show", "shots")["session_count"] == 0, "it is detached")

    with start_script(root, "printf job >first") as job:
        time.sleep(1)
        assert finish_script(job) == (0, "")
    view = os.open(path := begin_transaction(root), os.O_PATH)
    wait_until_detached()
    os.mkdir("second", dir_fd=view)
    os.close(view)
    wait_until_detached()
    commit_transaction(path)
    assert sorted(os.listdir(root)) == ["first", "second"]


def test_view_is_a_snapshot_with_its_own_changes(shots_cluster, asset_paths):
    local, remote = asset_paths
    (local.parent / "library").write_text("live")
    (local / "link").symlink_to("../library")
    shots_cluster.run("snapshot", "create", "shots", "monday")
    view = begin_transaction(local)
    (remote / "later").write_text("later")
    (view / "model").write_text("new")
    assert read_tree(view) == {"model": "new", "link": "live"}
    assert os.path.samefile(view / "..", local.parent)
    assert (view / ".snapshots/monday/model").read_text() == "old"
    assert sorted(os.listdir(local.parent)) == ["asset", "library"]
    assert (remote.parent / view.name / "model").read_text() == "new"
    entry, = list_transactions(shots_cluster)
    assert (entry["name"], entry["path"], entry["user_id"]) == (view.name, "/asset", os.geteuid())
    commit_transaction(remote.parent / view.name)
    assert read_tree(local) == {"model": "new", "link": "live", "later": "later"}
    assert not view.exists()


def test_links_and_renames_do_not_cross_the_boundary(asset_paths):
    local = asset_paths[0]
    view, other_view = begin_transaction(local), begin_transaction(local)
    for function in (os.link, os.rename):
        for source, target in ((view, local), (local, view), (view, other_view)):
            with pytest.raises(OSError) as error:
                function(source / "model", target / "copy")
            assert error.value.errno == errno.EXDEV
    for change in (view.rmdir, lambda: view.rename(local.parent / "moved")):
        with pytest.raises(OSError):
            change()
    assert read_tree(view) == read_tree(local) == OLD_TREE


def test_locks_are_private(asset_paths):
    view = begin_transaction(asset_paths[0])
    with open(asset_paths[1] / "model") as outside, open(view / "model") as inside, open(view / "model") as second:
        for file in (outside, inside):
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        with pytest.raises(BlockingIOError):
            fcntl.flock(second, fcntl.LOCK_EX | fcntl.LOCK_NB)


def test_each_end_is_final_and_can_be_repeated(asset_paths):
    committed, aborted = (begin_transaction(asset_paths[0]) for _ in range(2))
    (committed / "first").write_text("first")
    with open(aborted / "second", "wb", buffering=0) as file:
        for _ in range(2):
            run_rowan("transaction", "abort", aborted)
        with pytest.raises(OSError):
            file.write(b"second")
    for _ in range(2):
        commit_transaction(committed)
    assert "aborted" in commit_transaction(aborted, check=False).stderr
    assert "committed" in run_rowan("transaction", "abort", committed, check=False).stderr
    assert read_tree(asset_paths[1]) == {**OLD_TREE, "first": "first"}


def test_commit_is_refused_only_while_a_file_is_open_for_writing(asset_paths):
    view = begin_transaction(asset_paths[0])
    with open(view / "model", "r+") as file:
        assert re.search(r"open for writing.*/model", commit_transaction(view, check=False).stderr)
        file.write("new")
    with open(view / "model"):
        commit_transaction(view)
    for index in range(10):
        script = f"for name in $(seq 3 100); do eval \"exec $name>$name\"; echo {index} >&$name; done"
        assert run_script(asset_paths[0], script, cwd=asset_paths[0]).stderr == ""
        assert (asset_paths[1] / "100").read_text() == f"{index}\n"


@pytest.mark.parametrize("options", [[], ["--write-back"]], ids=["default", "write-back"])
def test_file_that_another_host_has_opened_for_writing_refuses_the_commit_but_is_no_change(shots_cluster, options):
    local, remote = (shots_cluster.mount("shots", *options).path / "asset" for _ in range(2))
    create_asset(local)
    wait_for_causes(shots_cluster, {}, "shots")
    cursor = shots_cluster.run("volume", "changes", "shots").stdout.split()[0]
    view = begin_transaction(local)
    (view / "added").write_text("added")
    with open(view / "model", "r+"):
        assert "open for writing" in commit_transaction(remote.parent / view.name, check=False).stderr
    (remote / "model").write_text("theirs")
    commit_transaction(view)
    assert read_tree(local) == {"model": "theirs", "added": "added"}
    wait_for_causes(shots_cluster, {}, "shots")
    assert shots_cluster.run("volume", "changes", "shots", "--since", cursor).stdout.count("/asset/model") == 1
    shots_cluster.run("release", "publish", "shots")


@pytest.mark.xfail(reason="check9-1: the mark of an open counts as a write", raises=AssertionError, strict=True)
def test_file_that_a_stopped_host_has_opened_but_not_written_can_be_changed_and_committed(shots_cluster):
    local = shots_cluster.mount("shots").path / "asset"
    create_asset(local)
    view = begin_transaction(local)
    host = shots_cluster.mount("shots")
    descriptor = os.open(host.path / view.name / "model", os.O_RDWR)
    host.stop()
    with contextlib.suppress(OSError):
        os.close(descriptor)
    (view / "model").chmod(0o600)
    assert commit_transaction(view, check=False).stderr.count("is unfinished") == 0


def test_process_that_is_killed_before_its_first_write_does_not_refuse_the_commit(asset_paths):
    local, remote = asset_paths
    view = begin_transaction(local)
    (view / "added").write_text("added")
    assert subprocess.run(["bash", "-c", "exec 3<>model; kill -9 $$"], cwd=view).returncode == -signal.SIGKILL
    with open(view / "model", "a") as file:
        file.write("!")
    commit_transaction(view)
    assert read_tree(remote) == {"model": OLD_TREE["model"] + "!", "added": "added"}


def test_file_of_a_killed_writer_is_not_committed(asset_paths):
    result = run_script(asset_paths[0], "bash -c 'exec >model; printf part; kill -9 $$' || true", cwd=asset_paths[0])
    assert result.returncode == 1 and "model" in result.stderr
    assert read_tree(asset_paths[1]) == OLD_TREE
    view = find_kept_path(result.stderr)
    (view / "model").write_text("whole")
    commit_transaction(view)
    assert read_tree(asset_paths[1]) == {"model": "whole"}


def test_conflict_names_the_path_and_keeps_the_data(shots_cluster, asset_paths):
    local, remote = asset_paths
    with start_script(local, "printf mine >model; printf mine >added") as job:
        (remote / "model").write_text("theirs")
        status, error_text = finish_script(job)
    assert status == 1 and "asset/model" in error_text and "added" not in error_text
    assert read_tree(local) == {"model": "theirs"}
    # The transaction no longer depends on its host.
    shots_cluster.clients[0].stop()
    view = remote.parent / find_kept_path(error_text).name
    assert read_tree(view) == {"model": "mine", "added": "mine"}
    run_rowan("transaction", "abort", view)
    assert not list_transactions(shots_cluster)


def test_job_never_reaches_a_directory_that_has_replaced_its_own(asset_paths):
    local, remote = asset_paths
    with start_script(local, "printf mine >added", f"printf mine >{local}/model || true") as job:
        remote.rename(remote.with_name("moved"))
        create_asset(remote)
        assert read_tree(local) == OLD_TREE  # This lookup makes the kernel remove the job's bind mount.
        status, error_text = finish_script(job)
    assert read_tree(remote) == read_tree(remote.with_name("moved")) == OLD_TREE
    assert status == 1 and read_tree(find_kept_path(error_text)) == {**OLD_TREE, "added": "mine"}


@pytest.mark.parametrize("is_remote", [False, True], ids=["local", "remote"])
def test_job_that_has_missed_its_view_does_not_commit(asset_paths, is_remote):
    local, renamed = asset_paths[0], asset_paths[is_remote]
    script = f"printf new >added.part; echo started; read line; test ! -e {local}/added.part"
    with start_script(local, script) as job:
        renamed.rename(renamed.with_name("moved"))
        assert not local.exists()
        if is_remote:  # The kernel has removed the job's bind mount. A local rename takes it along.
            renamed.with_name("moved").rename(renamed)
        print(file=job.stdin, flush=True)
        assert os.read(job.stdout.fileno(), 100) == b"started\n"
        if not is_remote:
            renamed.with_name("moved").rename(renamed)
        status, error_text = finish_script(job)
    assert status == 1 and "was moved" in error_text and read_tree(local) == OLD_TREE


def test_path_of_an_ended_transaction_cannot_be_created(asset_paths):
    view, model = begin_transaction(asset_paths[0]), asset_paths[0] / "model"
    commit_transaction(view)
    for create in (view.mkdir, view.touch, lambda: os.mkfifo(view), lambda: view.symlink_to(model),
                   lambda: view.hardlink_to(model), lambda: model.rename(view)):
        with pytest.raises(PermissionError):
            create()
    assert os.listdir(view.parent) == ["asset"]


def test_import_does_not_create_the_path_of_a_view(shots_cluster, asset_paths, tmp_path):
    view = begin_transaction(asset_paths[0])
    (tmp_path / "added").write_text("imported")
    shots_cluster.run("import", tmp_path, f"shots:/{view.name}", check=False)
    assert os.listdir(view.parent) == ["asset"]


def test_job_changes_other_directories_at_once(asset_paths):
    local, remote = asset_paths
    with start_script(local, "printf mine >model; printf line >../log"):
        assert read_tree(remote.parent) == {"log": "line", "asset/model": "old"}


@pytest.mark.parametrize("command, expected_status", [
    ("exit 7", 7), ("kill -9 $$", 137), ("sleep 1000 & exit 3", 3), ("exec /absent", 127)])
def test_failed_command_aborts(shots_cluster, asset_paths, command, expected_status):
    result = run_script(asset_paths[0], f"printf new >model; {command}", cwd=asset_paths[0])
    assert result.returncode == expected_status and "aborted" in result.stderr
    assert read_tree(asset_paths[0]) == OLD_TREE and not list_transactions(shots_cluster)


def test_commit_waits_for_background_processes(asset_paths):
    script = "(while kill -0 $$; do sleep 0.1; done; sleep 0.5; printf new >model) 2>&- &"
    assert run_script(asset_paths[0], script, cwd=asset_paths[0]).returncode == 0
    assert read_tree(asset_paths[1]) == {"model": "new"}


def test_signals_are_passed_on(asset_paths):
    script = "trap 'printf new >model; exit 0' USR1; echo started; while true; do sleep 0.1; done"
    for number, expected_status, expected_text in ((signal.SIGTERM, 143, "old"), (signal.SIGUSR1, 0, "new")):
        with start_script(asset_paths[0], f"printf part >model; {script}") as job:
            job.send_signal(number)
            assert finish_script(job)[0] == expected_status
        assert read_tree(asset_paths[1]) == {"model": expected_text}


@pytest.mark.parametrize("killed_count", [1, 2])
def test_killed_run_aborts(shots_cluster, asset_paths, killed_count):
    with start_script(asset_paths[0], "printf new >model") as job:
        kill_supervisors(job, killed_count)
        wait_until_no_transactions(shots_cluster)
    assert read_tree(asset_paths[0]) == OLD_TREE


def test_full_quota_fails_the_write_and_frees_its_space(shots_cluster, asset_paths):
    shots_cluster.run("volume", "resize", "shots", "--quota", "8M")
    result = run_script(asset_paths[0], f"head -c {16 * MIB} /dev/urandom >cache", cwd=asset_paths[0])
    assert result.returncode == 1 and os.strerror(errno.EDQUOT) in result.stderr
    assert read_tree(asset_paths[1]) == OLD_TREE
    script = f"head -c {6 * MIB} /dev/urandom >cache"
    wait_until(lambda: run_script(asset_paths[0], script, cwd=asset_paths[0]).returncode == 0, "the space is free")


@requires_root
def test_unprivileged_user_works_at_the_directory_s_own_path(asset_paths):
    skip_under_thread_sanitizer("every process has a second thread, so it cannot create a user namespace")
    local, remote = asset_paths
    (local / "maps").mkdir()
    for path in (local, local / "maps", local / "model"):
        os.chown(path, OWNER_ID, OWNER_ID)
    script = f"id -u; printf new >../model; printf tile >{local}/maps/1001; cat {remote}/model 1001"
    result = run_as(OWNER_ID, "rowan", "transaction", "run", local, "--", "sh", "-ec", script, cwd=local / "maps")
    assert (result.returncode, result.stdout, result.stderr) == (0, f"{OWNER_ID}\noldtile", "")
    assert read_tree(remote) == {"model": "new", "maps/1001": "tile"}
    assert (remote / "maps/1001").stat().st_uid == OWNER_ID


@requires_root
def test_only_the_owner_and_root_use_a_transaction(shots_cluster, asset_paths):
    local, remote = asset_paths
    os.chown(local, OWNER_ID, OWNER_ID)
    assert "Permission denied" in run_as(OTHER_USER_ID, "rowan", "transaction", "begin", local).stderr
    local.chmod(0o777)
    view = Path(run_as(OWNER_ID, "rowan", "transaction", "begin", local).stdout.strip())
    with subprocess.Popen(["sh", "-c", "read line; /bin/pwd"], cwd=view, text=True, stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE) as shell:
        for path in (view, remote.parent / view.name):
            for command in (["ls", path], ["cat", path / "model"], ["touch", path / "added"], ["chmod", "700", path],
                            ["rowan", "transaction", "commit", path], ["rowan", "transaction", "abort", path]):
                result = run_as(OTHER_USER_ID, *command)
                assert result.returncode != 0 and re.search("Permission denied|belongs to user", result.stderr), command
        assert shell.communicate()[0] == f"{view}\n"
    assert run_as(OWNER_ID, "touch", view / "added").returncode == 0
    assert "Permission denied" in run_as(OWNER_ID, "truncate", "-s0", view / "model").stderr
    run_rowan("transaction", "abort", view)
    assert not list_transactions(shots_cluster)


@requires_root
@pytest.mark.parametrize("revocation", ["chmod", "move"])
def test_commit_does_not_change_a_directory_that_has_become_inaccessible(asset_paths, revocation):
    local = asset_paths[0]
    final = create_asset(local / "final")
    (local / "private").mkdir(0o700)
    for directory in (local, final):
        directory.chmod(0o777)
    view = Path(run_as(OWNER_ID, "rowan", "transaction", "begin", local, check=True).stdout.strip())
    run_as(OWNER_ID, "rm", "-f", view / "final/model", check=True)
    if revocation == "move":
        final = final.rename(local / "private/final")
    else:
        final.chmod(0o700)
    assert "was not committed" in run_as(OWNER_ID, "rowan", "transaction", "commit", view).stderr
    assert read_tree(final) == OLD_TREE


@requires_root
def test_squashed_root_has_the_transactions_of_nobody(shots_cluster, asset_paths):
    config = issue_grant(shots_cluster, "--root-squash")
    local = shots_cluster.mount("shots", config=config).path / "asset"
    assert "Permission denied" in run_rowan("transaction", "begin", local, check=False).stderr
    local_of_root = asset_paths[0]
    local_of_root.chmod(0o777)
    view_of_root = local.parent / begin_transaction(local_of_root).name
    assert "belongs to user 0" in commit_transaction(view_of_root, check=False).stderr
    assert run_script(local, "printf new >added", cwd=local).returncode == 0
    assert (local / "added").stat().st_uid == NOBODY_ID
    assert view_of_root.name in run_rowan("transaction", "list", "shots", config=config).stdout


@requires_root
def test_run_refuses_to_start_without_a_namespace(shots_cluster, asset_paths):
    script = f"""echo 0 >/proc/sys/user/max_user_namespaces
        setpriv --bounding-set -sys_admin {ROWAN_BINARY} transaction run . -- touch added"""
    result = subprocess.run(["unshare", "--map-root-user", "sh", "-ec", script], cwd=asset_paths[0], text=True,
                            capture_output=True)
    assert result.returncode == 1 and "cannot create a user namespace" in result.stderr
    assert read_tree(asset_paths[0]) == OLD_TREE and not list_transactions(shots_cluster)


def test_subdirectory_mount_reaches_only_its_own_transactions(shots_cluster, asset_paths):
    inner, outer = begin_transaction(asset_paths[0]), begin_transaction(asset_paths[0].parent)
    root = shots_cluster.mount("shots:/asset").path
    assert read_tree(root / inner.name) == OLD_TREE and not (root / outer.name).exists()
    assert commit_transaction(root / outer.name, check=False).returncode == 1


def test_bad_input_names_its_cause(shots_cluster, asset_paths, tmp_path):
    local = asset_paths[0]
    view = begin_transaction(local)
    read_only = shots_cluster.mount("shots", "--read-only").path
    for arguments, expected_text in (
            (["begin", tmp_path], "not in a live mount"), (["begin", local / "model"], "Not a directory"),
            (["begin", local / "absent"], "No such file"), (["begin", view], "already in a transaction"),
            (["begin", read_only], "ead-only"), (["begin", local / ".snapshots"], "ead-only"),
            (["commit", local], "not a path that"), (["abort", view / "model"], "not a path that"),
            (["commit", local / ".transaction-255"], "does not exist"),
            (["run", local, "--", "/absent"], 'cannot run "/absent"')):
        result = run_rowan("transaction", *arguments, check=False)
        assert result.returncode == 1 and expected_text in result.stderr, arguments
    assert len(list_transactions(shots_cluster)) == 1


def test_required_volume_changes_only_by_transactions(shots_cluster, asset_paths, tmp_path):
    local, remote = asset_paths
    shots_cluster.run("volume", "set", "shots", "--transactions", "required")
    assert shots_cluster.run_json("volume", "show", "shots")["transactions"] == "required"
    with pytest.raises(OSError) as error:
        (local / "model").write_text("direct")
    assert error.value.errno == errno.EROFS
    assert run_script(local, f"{sys.executable} -c 'open(\"model\", \"w\").write(\"new\")'", cwd=local).returncode == 0
    (tmp_path / "added").write_text("imported")
    shots_cluster.run("import", tmp_path, "shots:/asset/new/maps")
    expected_tree = {"model": "new", "new/maps/added": "imported"}
    assert read_tree(remote) == expected_tree
    shots_cluster.run("volume", "resize", "shots", "--quota", "4M")
    (tmp_path / "large").write_bytes(os.urandom(16 * MIB))
    assert "nothing was imported" in shots_cluster.run("import", tmp_path, "shots:/asset", check=False).stderr
    assert read_tree(remote) == expected_tree and not list_transactions(shots_cluster)
    shots_cluster.run("volume", "set", "shots", "--transactions", "optional")
    (local / "model").write_text("direct")


def test_mirror_has_only_committed_changes(create_cluster, fuse):
    primary, standby = (create_cluster(*SMALL_CLUSTER) for _ in range(2))
    primary.run("volume", "create", "shots")
    asset = create_asset(primary.mount("shots").path / "asset")
    primary.run("volume", "set", "shots", "--transactions", "required")
    view = begin_transaction(asset)
    new_tree = {"model": "new" * MIB, "added": "added"}
    for name, text in new_tree.items():
        (view / name).write_text(text)
    run_mirror(primary, standby, "shots")
    mirrored_asset = standby.mount("shots").path / "asset"
    assert read_tree(mirrored_asset) == OLD_TREE and not list_transactions(standby)
    assert "mirror" in run_rowan("transaction", "begin", mirrored_asset, check=False).stderr
    commit_transaction(view)
    run_mirror(primary, standby, "shots")
    assert read_tree(mirrored_asset) == new_tree
    standby.run("volume", "promote", "shots")
    assert standby.run_json("volume", "show", "shots")["transactions"] == "optional"
    assert run_script(mirrored_asset, "rm model", cwd=mirrored_asset).returncode == 0
    assert read_tree(mirrored_asset) == {"added": "added"}


def test_demotion_refuses_the_commit_and_keeps_the_data(shots_cluster, asset_paths):
    local, remote = asset_paths
    view = begin_transaction(local)
    (view / "model").write_text("new")
    shots_cluster.run("volume", "demote", "shots")
    with expect_errno(errno.EROFS):
        (view / "added").write_text("refused")
    for result in (commit_transaction(view, check=False), run_rowan("transaction", "begin", local, check=False)):
        assert result.returncode == 1 and "demoted" in result.stderr
    assert read_tree(remote) == OLD_TREE
    shots_cluster.run("volume", "promote", "shots")
    assert "demoted since" in commit_transaction(view, check=False).stderr
    next_view = begin_transaction(local)
    (next_view / "model").write_text((view / "model").read_text())
    commit_transaction(next_view)
    shots_cluster.run("volume", "demote", "shots")
    assert read_tree(remote) == {"model": "new"}


@requires_root
def test_begin_is_refused_until_the_cluster_upgrade(create_cluster, fuse):
    with start_archived_cluster(create_cluster, "format-4") as cluster:
        cluster.run("volume", "create", "files")
        asset = create_asset(cluster.mount("files").path / "asset")
        result = run_script(asset, "printf new >model", cwd=asset)
        assert result.returncode == 1 and "rowan cluster upgrade" in result.stderr
        assert read_tree(asset) == OLD_TREE
        cluster.run("cluster", "upgrade")
        wait_until(lambda: run_script(asset, "printf new >model", cwd=asset).returncode == 0, "the mount can commit")
        assert read_tree(asset) == {"model": "new"}
