"""A command in a mount has only the authority that the kernel gives its caller by the path as typed."""

import concurrent.futures
import itertools
import os
import random
import signal
import subprocess
import tempfile
import threading
from dataclasses import dataclass
from pathlib import Path

import pytest

from harness import ROWAN_BINARY, run_rowan, wait_until
from mount_support import requires_root, skip_under_thread_sanitizer
from transaction_support import (begin_transaction, commit_transaction, create_asset, finish_script, list_transactions,
                                 read_tree, run_script, start_script)

USER_ID = 1234
CASE_COUNT = 24


def run_in_container(setup, script, user_id=0):
    """Runs `setup` as root in a new mount namespace, and then `script` as `user_id`, both with the command `rowan`."""
    with open(ROWAN_BINARY, "rb") as binary:
        prologue = f'rowan() {{ /proc/self/fd/{binary.fileno()} "$@"; }}\n'
        launch = f'set -e\n{setup}\necho ready\nexec setpriv --reuid {user_id} --regid {user_id} --clear-groups "$@"'
        result = subprocess.run(["unshare", "--mount", "bash", "-c", launch, "setup", "bash", "-ec", prologue + script],
                                pass_fds=[binary.fileno()], env={"PATH": os.environ["PATH"]}, cwd="/", text=True,
                                capture_output=True, timeout=120)
    assert result.stdout.startswith("ready\n"), result.stderr
    return result


@pytest.fixture
def mount_point():
    """Every user can reach it, unlike `tmp_path`."""
    with tempfile.TemporaryDirectory(dir="/tmp") as directory:
        yield directory


def list_directories(depth):
    return ["/".join(names) for count in range(1, depth + 1) for names in itertools.product("xy", repeat=count)]


@dataclass
class Case:
    """A container shows the volume's `x` as `first`, and `y` as `second`. Paths are relative to `first`."""

    user_id: int
    is_first_read_only: bool
    private_directory: str | None  # Only root may enter it.
    submount: str | None  # A read-only bind mount of itself.
    is_replaced: bool  # Another host exchanges `x/x` and `x/y` while the first is the working directory.
    path: str

    @staticmethod
    def generate(generator):
        def choose_rarely(values):
            return generator.choice(values) if generator.random() < 0.3 else None

        is_replaced = generator.random() < 0.3
        return Case(generator.choice([0, USER_ID]), generator.random() < 0.25, choose_rarely(list_directories(2)),
                    None if is_replaced else choose_rarely(["x", "x/x", "x/x/y", "x/y"]), is_replaced,
                    generator.choice(["x", "x/x"]))

    def create_tree(self, root):
        for name in ["x", "y", *(f"x/{path}" for path in list_directories(2)), "x/x/x/y", "hidden"]:
            (root / name).mkdir(parents=True)
            (root / name / "file").write_text(name)
            os.chown(root / name, USER_ID, USER_ID)
        if self.private_directory:
            os.chown(root / "x" / self.private_directory, 0, 0)
            (root / "x" / self.private_directory).chmod(0o700)

    def run(self, local, remote, mount_point, script):
        setup = f"""mount -t tmpfs none {mount_point}; cd {mount_point}; mkdir first second
            mount --bind -o {'ro' if self.is_first_read_only else 'rw'} {local}/x first; mount --bind {local}/y second
            {f'mount --bind -o ro first/{self.submount} first/{self.submount}' if self.submount else ''}
            cd first/x"""
        if self.is_replaced:
            setup += f"\nmv {remote}/x/x {remote}/x/old; mv {remote}/x/y {remote}/x/x; mv {remote}/x/old {remote}/x/y"
        relative_path = "../x" if self.path == "x" else "x"
        return run_in_container(setup, script.format(path=relative_path, volume_path=local.name), self.user_id)


# A command, its equivalent without Rowan, and whether it must succeed whenever that does in a tree without submounts.
COMMANDS = {
    "copy": ("rowan tree copy {path} ../../second/copy", "cp -a {path} ../../second/copy", True),
    "copy-by-volume": ("rowan tree copy shots:{volume_path}/hidden ../../second/copy", "false", True),
    "remove": ("rowan tree remove {path} --yes", "rm -rf {path}", True),
    "begin": ('view=$(rowan transaction begin {path}); rm -rf "$view"/*; rowan transaction commit "$view"',
              "rm -rf {path}/*; test ! -e {path}/file -a -x {path}", False),
    "begin-elsewhere": ("""view=$(rowan transaction begin {path}); view=../../second/${{view##*/}}
                           rm -rf $view/*; rowan transaction commit $view""", "rm -rf {path}/*", None),
    "run": ("rowan transaction run {path} -- sh -c 'rm -rf $PWD/{path}/*'", "rm -rf {path}/*", False),
}


@requires_root
@pytest.mark.parametrize("name", COMMANDS)
def test_command_does_what_the_equivalent_program_does_or_nothing(shots_cluster, mount_point, name):
    skip_under_thread_sanitizer("every process has a second thread, so it cannot create a user namespace")
    local, remote = (shots_cluster.mount("shots").path for _ in range(2))
    command, equivalent, works_after_replacement = COMMANDS[name]
    generator = random.Random(name)

    def check_case(index, case):
        results, trees = [], []
        for root, script in ((f"actual-{index}", command), (f"expected-{index}", equivalent)):
            case.create_tree(remote / root)
            results.append(case.run(local / root, remote / root, mount_point, script))
            trees.append(read_tree(remote / root))
        if results[0].returncode == 0:
            assert results[1].returncode == 0 and trees[0] == trees[1], (case, results)
            return
        assert sorted(trees[0].values()) == sorted(["x", "y", "x/x/x/y", "hidden"] +
                                                   [f"x/{path}" for path in list_directories(2)]), (case, results)
        is_refusal_allowed = (works_after_replacement is None or case.submount or
                              (case.is_replaced and not works_after_replacement))
        assert results[1].returncode != 0 or is_refusal_allowed, (case, results)

    with concurrent.futures.ThreadPoolExecutor(4) as pool:
        list(pool.map(check_case, range(CASE_COUNT), [Case.generate(generator) for _ in range(CASE_COUNT)]))


@requires_root
def test_commit_needs_a_writable_path_without_submounts(asset_paths):
    local, remote = asset_paths
    (local / "approved").mkdir()
    view = begin_transaction(local)
    (view / "model").write_text("new")
    for read_only, expected_text in ((local.parent, "Read-only"), (local, "is a mount point"),
                                     (local / "approved", "is a mount point")):
        result = run_in_container(f"mount --bind -o ro {read_only} {read_only}", f"rowan transaction commit {view}")
        assert expected_text in result.stderr
    assert read_tree(remote) == {"model": "old"}
    commit_transaction(view)


@requires_root
def test_writable_directory_in_a_read_only_parent_has_its_view_inside(asset_paths, mount_point):
    local, remote = asset_paths
    setup = f"mount --bind -o ro {local.parent} {mount_point}; mount --bind {local} {mount_point}/asset"
    script = f"""view=$(rowan transaction begin {mount_point}/asset); printf new >$view/model
                 rowan transaction commit $view"""
    assert run_in_container(setup, script).stderr == "" and read_tree(remote) == {"model": "new"}


@requires_root
def test_submount_is_found_after_a_chroot(asset_paths, mount_point):
    local = asset_paths[0]
    (local / "approved").mkdir()
    setup = f"mount --rbind / {mount_point}; mount --bind -o ro {local}/approved {mount_point}{local}/approved"
    result = run_in_container(setup, f"chroot {mount_point} {ROWAN_BINARY} transaction begin {local}")
    assert '"approved" is a mount point' in result.stderr


def test_copy_finds_a_source_that_the_destination_s_mount_shows(shots_cluster, asset_paths):
    local, remote = asset_paths
    run_rowan("tree", "copy", remote / "model", local / "from-mount")
    run_rowan("tree", "copy", "shots:asset/model", local / "from-volume")
    assert read_tree(remote) == {"model": "old", "from-mount": "old", "from-volume": "old"}


@requires_root
def test_copy_reads_nothing_that_a_mount_point_hides(asset_paths):
    local, remote = asset_paths
    create_asset(local / "contracts")
    for source in ("shots:asset", "shots:asset/contracts", "shots:asset/contracts/model", local, remote):
        result = run_in_container(f"mount -t tmpfs none {local}/contracts", f"rowan tree copy {source} {local}/../copy")
        assert result.returncode == 1 and os.listdir(remote.parent) == ["asset"], source


@requires_root
@pytest.mark.xfail(reason="check4-6: for a source in a second mount, every mount point counts", raises=AssertionError)
def test_copy_from_a_second_mount_ignores_an_unrelated_mount_point(asset_paths):
    local, remote = asset_paths
    scratch = local.with_name("scratch")
    scratch.mkdir()
    assert run_in_container(f"mount -t tmpfs none {scratch}", f"rowan tree copy {remote} {local}.copy").stderr == ""


def test_volume_path_does_not_leave_its_snapshot(shots_cluster, asset_paths):
    local, remote = asset_paths
    local.with_name("latest").symlink_to(local)
    shots_cluster.run("snapshot", "create", "shots", "monday")
    for source in ("shots@monday:latest/model", "shots@monday:../../asset", "shots:.snapshots/monday/asset"):
        assert run_rowan("tree", "copy", source, local / "copy", check=False).returncode == 1, source
    run_rowan("tree", "copy", "shots@monday:latest", local / "copy")
    assert os.readlink(remote / "copy") == str(local)


@requires_root
def test_copy_by_volume_path_needs_no_listing_of_the_root(shots_cluster, asset_paths):
    local, remote = asset_paths
    shots_cluster.run("snapshot", "create", "shots", "monday")
    home = create_asset(local.with_name("home"))
    os.chown(home, USER_ID, USER_ID)
    local.parent.chmod(0o711)
    assert run_in_container("", f"rowan tree copy shots:asset {home}/live", USER_ID).stderr == ""
    run_rowan("tree", "copy", "shots@monday:/asset", home / "monday")
    assert read_tree(remote.with_name("home")) == {"model": "old", "live/model": "old", "monday/model": "old"}


@requires_root
def test_view_does_not_outlast_a_lockout(shots_cluster, asset_paths):
    local, remote = asset_paths
    shot = create_asset(local / "shot")
    (shot / "renders").mkdir()
    os.chown(shot, USER_ID, USER_ID)
    shots_cluster.run("snapshot", "create", "shots", "before")
    name = Path(run_in_container("", f"rowan transaction begin {shot}", USER_ID).stdout.split()[1]).name
    shot.chmod(0o000)
    (shot / "renders/frame").write_text("secret")
    shots_cluster.run("snapshot", "create", "shots", "after")
    result = run_in_container("", f"cd {remote}/{name}/renders/.snapshots; ls; cat after/frame", USER_ID)
    assert result.stdout == "ready\nbefore\n" and "No such file" in result.stderr
    local.chmod(0o700)
    for directory in (remote, remote.parent):
        assert run_in_container("", f"cat {directory}/{name}/model", USER_ID).stdout == "ready\n"
    result = run_in_container("", f"rowan transaction abort {remote.parent / name}", USER_ID)
    assert "not in this directory" in result.stderr
    local.chmod(0o755)
    assert run_in_container("", f"cat {remote.parent}/{name}/model", USER_ID).stdout == "ready\nold"
    local.chmod(0o700)
    assert run_in_container("", f"cat {remote.parent}/{name}/model", USER_ID).stdout == "ready\n"


@requires_root
def test_ancestor_shows_a_view_only_without_a_mount_point_between(asset_paths):
    local, remote = asset_paths
    view = local.parent / begin_transaction(create_asset(local / "shot")).name
    for script in (f"printf new >{view}/model", f"rowan transaction commit {view}"):
        assert run_in_container(f"mount --bind -o ro {local} {local}", script).returncode == 1
    (view / "added").write_text("added")
    commit_transaction(view)
    assert read_tree(remote / "shot") == {"model": "old", "added": "added"}


@requires_root
@pytest.mark.xfail(reason="spec-1: a lookup of a view in its directory's parent checks no mount points",
                   raises=AssertionError)
def test_container_cannot_write_to_the_view_of_its_read_only_directory(asset_paths):
    local, remote = asset_paths
    view = local.parent / begin_transaction(local).name
    run_in_container(f"mount --bind -o ro {local} {local}", f"printf container >{view}/model")
    commit_transaction(view)
    assert read_tree(remote) == {"model": "old"}


@requires_root
def test_commit_does_not_follow_its_directory_into_a_read_only_mount(asset_paths):
    local, remote = asset_paths
    view = begin_transaction(create_asset(local / "shot"))
    (view / "model").write_text("new")
    library = create_asset(remote.with_name("library"))
    (remote / "shot").rename(library / "shot")
    assert "was moved" in commit_transaction(view, check=False).stderr
    assert read_tree(library / "shot") == {"model": "old"}
    commit_transaction(library / view.name)
    assert read_tree(library / "shot") == {"model": "new"}


@pytest.mark.parametrize("change", ["move", "remove", "remove-parent"])
def test_view_stays_reachable_after_a_change_of_its_directory(shots_cluster, asset_paths, change):
    local, remote = asset_paths
    name = begin_transaction(create_asset(local / "shot")).name
    if change == "move":
        (local / "shot").rename(local.parent / "moved")
    else:
        subprocess.run(["rm", "-r", local / "shot" if change == "remove" else local], check=True)
    view = (remote.parent if change == "remove-parent" else remote) / name
    assert read_tree(view) == {"model": "old"}
    run_rowan("transaction", "abort", view)
    assert not list_transactions(shots_cluster)


def test_view_works_in_both_of_its_places_beside_renames(asset_paths):
    local = asset_paths[0]
    name = begin_transaction(local).name
    paths = [create_asset(local.with_name(directory)) / "model" for directory in ("left", "right")]
    is_finished = threading.Event()

    def rename_frames():
        while not is_finished.wait(0.005):
            paths[0].rename(paths[1])
            paths.reverse()

    with concurrent.futures.ThreadPoolExecutor(1) as pool:
        renames = pool.submit(rename_frames)
        try:
            for directory in [local, local.parent] * 500:
                assert (directory / name / "model").read_text() == "old"
        finally:
            is_finished.set()
        renames.result()


@pytest.mark.parametrize("is_in_volume", [True, False], ids=["volume", "local"])
def test_job_does_not_commit_after_its_symlink_is_retargeted(asset_paths, tmp_path, is_in_volume):
    local, remote = asset_paths
    create_asset(local.with_name("next"))
    link, remote_link = (path.with_name("link") if is_in_volume else tmp_path / "link" for path in asset_paths)
    link.symlink_to(local)
    link.with_name("latest").symlink_to("link")
    script = f"printf new >{link.with_name('latest')}/model || true" if is_in_volume else ""
    with start_script(link.with_name("latest"), "printf mine >added", script) as job:
        remote_link.unlink()
        remote_link.symlink_to(local.with_name("next"))
        status, error_text = finish_script(job)
    assert status == 1 and "symlink" in error_text
    assert read_tree(remote) == read_tree(remote.with_name("next")) == {"model": "old"}


@pytest.mark.xfail(reason="retargeted-symlink: the mount sees no lookup of a symlink on another file system",
                   raises=AssertionError)
def test_job_changes_no_live_file_through_a_retargeted_local_symlink(asset_paths, tmp_path):
    local, remote = asset_paths
    link = tmp_path / "latest"
    link.symlink_to(local)
    successor = create_asset(local.with_name("next"))
    with start_script(link, "true", f"printf new >{link}/model") as job:
        link.unlink()
        link.symlink_to(successor)
        finish_script(job)
    assert read_tree(remote.with_name("next")) == {"model": "old"}


def test_nested_jobs_may_have_the_same_transaction_number(shots_cluster):
    roots = []
    for volume in ("props", "sets"):
        shots_cluster.run("volume", "create", volume)
        roots.append(create_asset(shots_cluster.mount(volume).path / "asset"))
    script = f"{ROWAN_BINARY} transaction run {roots[1]} -- touch {roots[0]}/added {roots[1]}/added"
    assert run_script(roots[0], script).stderr == ""
    assert [read_tree(root) for root in roots] == [{"model": "old", "added": ""}] * 2


@requires_root
def test_root_without_the_right_to_mount_keeps_its_permissions(asset_paths):
    skip_under_thread_sanitizer("every process has a second thread, so it cannot create a user namespace")
    local, remote = asset_paths
    os.chown(local / "model", USER_ID, USER_ID)
    subprocess.run(["setpriv", "--bounding-set", "-sys_admin", ROWAN_BINARY, "transaction", "run", local, "--", "sh",
                    "-c", f"printf new >{local}/model"], check=True, timeout=120)
    assert read_tree(remote) == {"model": "new"}


@requires_root
def test_capability_that_concerns_no_file_does_not_refuse_a_job(asset_paths):
    skip_under_thread_sanitizer("every process has a second thread, so it cannot create a user namespace")
    subprocess.run(["setpriv", "--bounding-set", "-all,+sys_nice,+setfcap", ROWAN_BINARY, "transaction", "run", ".",
                    "--", "touch", "added"], cwd=asset_paths[0], check=True, timeout=120)
    assert (asset_paths[1] / "added").exists()


def test_ignored_hangup_does_not_abort_a_job(asset_paths):
    script = "exec 3<&0; (while kill -0 $$; do sleep 0.1; done; echo started; read line <&3; printf new >model) 2>&- &"
    with subprocess.Popen(["nohup", ROWAN_BINARY, "transaction", "run", ".", "--", "bash", "-c", script], text=True,
                          cwd=asset_paths[0], stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                          stderr=subprocess.PIPE) as job:
        assert os.read(job.stdout.fileno(), 100) == b"started\n"
        job.send_signal(signal.SIGHUP)
        with pytest.raises(subprocess.TimeoutExpired):
            job.wait(1)
        assert finish_script(job) == (0, "")
    assert read_tree(asset_paths[1]) == {"model": "new"}


def test_view_returns_with_its_deleted_volume(shots_cluster, asset_paths):
    view = begin_transaction(asset_paths[0])
    shots_cluster.run("volume", "delete", "shots", "--yes", "--force")
    assert commit_transaction(view, check=False).returncode == 1
    shots_cluster.run("volume", "restore", "shots")
    wait_until(lambda: os.access(view / "model", os.R_OK), "the view is back")


@pytest.mark.parametrize("command", ["import", "export"])
def test_transfer_uses_a_relative_path_from_its_working_directory(shots_cluster, asset_paths, command):
    local, remote = asset_paths
    shots_cluster.run("volume", "create", "other")
    other = shots_cluster.mount("other").path
    (other / "exported").write_text("exported")
    create_asset(local / "tiles")
    arguments = ["tiles", "other"] if command == "import" else ["other", "tiles"]
    script = f"""mv {remote} {remote}.old; mkdir -p {remote}/tiles; printf approved >{remote}/tiles/model; exec "$@" """
    subprocess.run(["sh", "-ec", script, "sh", ROWAN_BINARY, "--config", shots_cluster.config, command, *arguments,
                    "--delete"], cwd=local, check=True, timeout=120)
    assert read_tree(remote) == {"tiles/model": "approved"}
    expected_tree = {"model": "old"} if command == "import" else {"exported": "exported"}
    assert read_tree(remote.with_name("asset.old") / "tiles") == read_tree(other) == expected_tree
