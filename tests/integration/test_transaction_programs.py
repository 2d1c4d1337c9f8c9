"""Unmodified programs in transactions, and releases that are published beside them."""

import contextlib
import os
import signal
import sqlite3
import subprocess

from harness import run_rowan
from harness.samba import share_directory
from harness.texture_set import TileUpdate, read_live_version, read_released_version
from mount_support import requires_root
from release_support import SmallChannel, repeat_in_threads
from transaction_support import begin_transaction, commit_transaction, read_tree, run_script


def test_rsync_replaces_a_tree(asset_paths, tmp_path):
    local, remote = asset_paths
    (local / "obsolete/maps").mkdir(parents=True)
    (local / "obsolete/maps/1001").write_text("old")
    (tmp_path / "maps").mkdir()
    for index in range(20):
        (tmp_path / f"maps/{index}").write_text(str(index))
    (tmp_path / "model").write_text("longer")
    (tmp_path / "alias").hardlink_to(tmp_path / "model")
    (tmp_path / "latest").symlink_to("maps/19")
    command = ["rsync", "--archive", "--hard-links", "--delete", "--itemize-changes", f"{tmp_path}/"]
    run_rowan("transaction", "run", local, "--", *command, local)
    assert read_tree(remote) == read_tree(tmp_path)
    assert subprocess.check_output([*command, "--dry-run", "--omit-dir-times", remote]) == b""


def test_git_changes_its_repository_and_work_tree(asset_paths):
    local, remote = asset_paths
    git = "git -c user.name=Artist -c user.email=artist@example.com"
    for script in (f"git init -q; git add .; {git} commit -qm first",
                   f"git mv model renamed; printf new >renamed; {git} commit -qam second; git gc -q"):
        result = run_script(local, script, cwd=local)
        assert result.returncode == 0, result.stderr
    assert run_script(local, "git reset -q --hard HEAD^; false", cwd=local).returncode == 1
    script = "git fsck --strict; git status --short; git log --format=%s; cat renamed"
    assert subprocess.check_output(["sh", "-ec", script], cwd=remote, text=True) == "second\nfirst\nnew"


def test_sqlite_maps_the_index_of_its_log(asset_paths):
    local, remote = asset_paths
    with contextlib.closing(sqlite3.connect(remote / "assets.db", isolation_level=None)) as database:
        database.executescript("pragma journal_mode = wal; create table assets (name)")
    run_rowan("transaction", "run", local, "--", "sqlite3", local / "assets.db", "insert into assets values ('wood')")
    with contextlib.closing(sqlite3.connect(remote / "assets.db")) as database:
        assert database.execute("select * from assets").fetchall() == [("wood",)]


@requires_root
def test_smb_client_works_in_a_view(shots_cluster, asset_paths):
    local, remote = asset_paths
    view = begin_transaction(local)
    with share_directory(shots_cluster, local.parent) as client:
        assert client.read_file(f"{view.name}/model") == b"old"
        client.run(f"cd {view.name}; mkdir maps; rename model previous")
        client.write_file(f"{view.name}/maps/1001", b"tile")
        assert "previous" in client.run(f"cd {view.name}; ls") and "previous" not in client.run("cd asset; ls")
        commit_transaction(view)
        assert client.read_file("asset/maps/1001") == b"tile"
    assert read_tree(remote) == {"previous": "old", "maps/1001": "tile"}


def test_no_release_mixes_the_tiles_of_a_texture(create_cluster, fuse):
    channel = SmallChannel(create_cluster)
    TileUpdate(channel.source, 0).finish()
    channel.cluster.run("release", "publish", "assets")
    released = channel.cluster.mount_release("assets").path / "current/assets"
    live = channel.cluster.mount("assets").path
    seen_versions = set()

    def publish_and_read():
        channel.cluster.run("release", "publish", "assets")
        seen_versions.add(read_released_version(released))

    with repeat_in_threads(publish_and_read, lambda: seen_versions.add(read_live_version(live))):
        for version in range(1, 6):
            TileUpdate(channel.source, version).finish()
            update = TileUpdate(channel.source, 99)
            os.kill(update.tool_pid, signal.SIGKILL)
            update.finish(128 + signal.SIGKILL)
    assert max(seen_versions) == read_released_version(released) == 5
