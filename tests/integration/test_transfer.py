"""`rowan import` and `rowan export`."""

import itertools
import os
import re
import shutil
import stat
import subprocess
import time

import pytest

from harness import run_rowan, wait_until
from harness.processes import ROWAN_BINARY
from mount_support import requires_root
from transfer_support import MIB, create_files, create_many_files, create_varied_tree, describe_tree, list_files


@pytest.fixture
def cluster(create_cluster):
    cluster = create_cluster("--sites", 1)
    cluster.run("volume", "create", "assets")
    return cluster


@pytest.fixture
def source(cluster):
    path = cluster.root / "source"
    path.mkdir()
    return path


def start_rowan(cluster, *arguments):
    return subprocess.Popen([ROWAN_BINARY, "--config", cluster.config, *arguments], stdout=subprocess.DEVNULL)


def test_round_trip_preserves_content_and_metadata(cluster, source):
    create_varied_tree(source)
    cluster.run("import", source, "assets:/deep/path")
    destination = cluster.root / "new/destination"
    cluster.run("export", "assets:deep/path", destination)
    assert describe_tree(destination) == describe_tree(source)
    assert (destination / "sparse").stat().st_blocks * 512 < MIB
    assert cluster.run_json("import", source, "assets:deep/path/")["copied_file_count"] == 0
    assert cluster.run_json("export", "assets:deep/path", destination)["copied_file_count"] == 0
    assert describe_tree(destination) == describe_tree(source)


def test_mount_shows_imported_tree(cluster, source, fuse):
    create_varied_tree(source)
    cluster.run("import", source, "assets")
    assert describe_tree(cluster.mount("assets").path) == describe_tree(source)


def test_second_run_copies_only_changes(cluster, source):
    create_varied_tree(source)
    destination = cluster.root / "destination"
    cluster.run("import", source, "assets")
    cluster.run("export", "assets", destination)
    cluster.run("snapshot", "create", "assets", "before")
    original = describe_tree(source)
    cluster.run("import", source, "assets")
    assert cluster.run_json("snapshot", "diff", "assets", "before") == []

    (source / "a/b/texture").write_bytes(b"TEXTURE")
    (source / "size-0").chmod(0o400)
    (source / "fifo").unlink()
    (source / "fifo").mkdir()
    (source / "a/b/empty").rmdir()
    (source / "a/b/empty").write_bytes(b"a file")
    os.removexattr(source / "a", "user.empty")
    assert cluster.run_json("import", source, "assets")["copied_file_count"] == 5
    assert cluster.run_json("export", "assets", destination)["copied_file_count"] == 5
    assert describe_tree(destination) == describe_tree(source)
    cluster.run("export", "assets@before", cluster.root / "before")
    assert describe_tree(cluster.root / "before") == original


def create_directory_tree(path):
    (path / "nested").mkdir(parents=True)
    (path / "nested/file").write_bytes(b"nested")
    (path / "link").symlink_to("../kept")


@pytest.mark.parametrize("deletes", [False, True], ids=["plain", "delete"])
def test_second_run_follows_every_change_of_type(cluster, source, deletes):
    creators = {"tree": create_directory_tree, "empty": os.mkdir, "file": lambda path: path.write_bytes(b"file"),
                "symlink": lambda path: path.symlink_to("kept"), "fifo": os.mkfifo,
                "link": lambda path: os.link(source / "kept/file", path)}
    destination = cluster.root / "destination"
    for run_index in range(2):
        shutil.rmtree(source)
        (source / "kept").mkdir(parents=True)
        (source / "kept/file").write_bytes(b"kept")
        # An empty directory does not replace a tree: it is merged into it. Without --delete, nothing replaces one.
        for types in set(itertools.permutations(creators, 2)) - {("tree", "empty")}:
            if deletes or types[0] != "tree":
                creators[types[run_index]](source / "-".join(types))
        if run_index == 0 and deletes:
            for index in range(5000):  # Several pages of a listing.
                (source / "tree-symlink" / str(index)).touch()
        options = ["--delete"] if deletes else []
        results = [cluster.run_json("import", source, "assets", *options),
                   cluster.run_json("export", "assets", destination, *options)]
        assert describe_tree(destination) == describe_tree(source)
    assert [result["removed_entry_count"] for result in results] == [(5000 + 4 * 4 if deletes else 0) + 4] * 2


def test_only_delete_replaces_a_directory_that_has_entries(cluster, source):
    destination = cluster.root / "destination"
    create_files(destination, "cache/fluid.vdb")
    (destination / "empty").mkdir()
    for name in ("cache", "empty"):
        (source / name).symlink_to("/scratch")
    cluster.run("volume", "create", "links")
    cluster.run("import", source, "links")
    cluster.run("import", destination, "assets")
    for arguments in (("import", source, "assets"), ("export", "links", destination)):
        for options in (["--dry-run"], ["--keep-going"]):
            result = cluster.run(*arguments, *options, check=False)
            assert result.returncode == 1 and "--delete removes them" in result.stderr
    cluster.run("export", "assets", cluster.root / "exported")
    for root in (destination, cluster.root / "exported"):
        assert (root / "cache/fluid.vdb").is_file() and (root / "empty").is_symlink()


def test_single_file_does_not_replace_a_directory_tree(cluster, source):
    create_directory_tree(source / "name")
    cluster.run("import", source, "assets")
    (cluster.root / "name").write_bytes(b"file")
    cluster.run("import", cluster.root / "name", "assets:files/")
    for arguments in [("import", cluster.root / "name", "assets"), ("export", "assets:files/name", source)]:
        assert 'directory named "name"' in cluster.run(*arguments, check=False).stderr
    cluster.run("export", "assets:name/nested/file", f"{cluster.root}/new/")
    assert (cluster.root / "new/file").read_bytes() == (source / "name/nested/file").read_bytes()


def test_ignore_times_copies_file_with_equal_size_and_time(cluster, source):
    for content, options in ((b"old", []), (b"new", ["--ignore-times"])):
        (source / "file").write_bytes(content)
        os.utime(source / "file", (0, 0))
        cluster.run("import", *options, source / "file", "assets")
        cluster.run("export", *options, "assets:file", cluster.root)
        assert (cluster.root / "file").read_bytes() == content


def test_delete_makes_the_target_equal_and_dry_run_predicts_it(cluster, source):
    destination = cluster.root / "new/destination"
    commands = [("import", source, "assets:show/shot"), ("export", "assets:show/shot", destination)]

    def copy_with_dry_runs():
        for command in commands:
            old_tree = destination.parent.exists() and describe_tree(destination)
            expected = cluster.run_json(*command, "--delete", "--dry-run")
            assert old_tree == (destination.parent.exists() and describe_tree(destination))
            result = cluster.run_json(*command, "--delete")
            assert all(result[key] == expected[key] for key in result if key.endswith("_count"))
        assert describe_tree(destination) == describe_tree(source)
        return sorted((change["action"], change["path"]) for change in expected["changes"])

    create_varied_tree(source)
    create_files(source, "old/deep/file")
    copy_with_dry_runs()
    shutil.rmtree(source / "old")
    (source / "directory-symlink").unlink()
    (source / "size-0").write_text("changed")
    assert copy_with_dry_runs() == [("copy", "size-0"), ("delete", "directory-symlink"), ("delete", "old"),
                                    ("delete", "old/deep"), ("delete", "old/deep/file")]


def test_excluded_entries_are_neither_copied_nor_deleted(cluster, source):
    destination = cluster.root / "destination"
    options = ["--delete", "--exclude", "*.log", "--exclude", "/cache", "--exclude", "tmp/", "--exclude", "a/*.bak"]
    create_files(source, "x.log", "a/y.log", "cache/f", "a/cache/f", "a/tmp/f", "tmp", "a/1.bak", "a/b/2.bak")
    cluster.run("import", source, "assets", *options)
    cluster.run("export", "assets", destination)
    expected_paths = ["a/b/2.bak", "a/cache/f", "tmp"]
    assert list_files(destination) == expected_paths
    create_files(destination, "extra/deep/z.log", "extra/deep/f", "extra/other/f")
    cluster.run("export", "assets", destination, *options)
    assert list_files(destination) == sorted([*expected_paths, "extra/deep/z.log"])


def test_excluded_directory_is_not_replaced_by_a_symlink(cluster, source):
    destination = cluster.root / "destination"
    create_files(destination, "cache/fluid.vdb")
    (source / "cache").symlink_to("/scratch/cache")
    cluster.run("volume", "create", "links")
    cluster.run("import", source, "links")
    cluster.run("import", destination, "assets")
    for arguments in (("import", source, "assets"), ("export", "links", destination)):
        result = cluster.run(*arguments, "--exclude", "cache/", check=False)
        assert result.returncode == 1 and '"cache": the target is an excluded directory' in result.stderr
    cluster.run("export", "assets", cluster.root / "exported")
    assert list_files(destination) == list_files(cluster.root / "exported") == ["cache/fluid.vdb"]


def test_export_names_the_unfinished_files_that_it_copies(cluster, source, fuse):
    mount = cluster.mount("assets").path
    create_files(mount, "a/frame", "ab/frame")
    with (mount / "ab/frame").open("ab", buffering=0) as file:
        file.write(b"half")
        [description] = cluster.run_json("export", "assets", cluster.root / "all")["unfinished_files"]
        assert '"/ab/frame"' in description
        assert cluster.run_json("export", "assets:a", cluster.root / "part")["unfinished_files"] == []


@pytest.mark.parametrize("options", [(), ("--keep-going",)])
def test_import_copies_all_but_a_growing_file(cluster, source, options):
    create_files(source, "a/frame", "a/render.log", "b/frame")
    # Appends to the log whenever the import opens it.
    (cluster.root / "append.c").write_text("""
        #include <string.h>
        #include <sys/syscall.h>
        #include <unistd.h>
        int openat(int directory, const char* name, int flags, int mode) {
          if (!strcmp(name, "render.log")) write(syscall(SYS_openat, directory, name, APPEND_FLAGS), "line", 4);
          return syscall(SYS_openat, directory, name, flags, mode);
        }""")
    subprocess.run(["gcc", "-shared", "-fPIC", f"-DAPPEND_FLAGS={os.O_WRONLY | os.O_APPEND}", "-o", "append.so",
                    "append.c"], cwd=cluster.root, check=True)
    result = run_rowan("import", source, "assets", *options, config=cluster.config, check=False,
                       command_prefix=["env", f"LD_PRELOAD={cluster.root}/append.so"])
    assert result.returncode == 1 and '"a/render.log": the file changed' in result.stderr
    assert "1 of the entries failed" in result.stderr
    cluster.run("export", "assets", cluster.root / "destination")
    assert list_files(cluster.root / "destination") == ["a/frame", "b/frame"]
    assert [entry["kind"] for entry in cluster.run_json("volume", "unfinished", "assets")] == ["import"]
    cluster.run("import", source, "assets", "--exclude", "*.log")
    assert cluster.run_json("volume", "unfinished", "assets") == []


def test_killed_import_blocks_releases_and_resumes(cluster, source):
    create_many_files(source, 20_000)
    process = start_rowan(cluster, "import", source, "assets")
    wait_until(lambda: cluster.run_json("volume", "show", "assets")["used_bytes"] > MIB, "the import has written")
    process.kill()
    assert process.wait() != 0
    refusal = cluster.run("release", "publish", "nightly", "assets", "--file-timeout", 0.5, check=False)
    assert refusal.returncode == 1 and "importing" in refusal.stderr
    result = cluster.run_json("import", source, "assets")
    assert result["copied_file_count"] > 0
    assert result["copied_file_count"] + result["unchanged_file_count"] == 20_000
    cluster.run("release", "publish", "nightly", "assets")
    cluster.run("export", "assets", cluster.root / "destination")
    assert describe_tree(cluster.root / "destination") == describe_tree(source)


def test_export_flushes_each_file_before_it_sets_its_time(cluster, source):
    for index in range(20):
        (source / str(index)).write_bytes(b"x" * 10_000 * (index + 1))
    cluster.run("import", source, "assets")
    trace_path = cluster.root / "trace"
    # LeakSanitizer cannot run under ptrace.
    cluster.command_prefix = ["strace", "-fy", "-o", trace_path, "-e", "trace=pwrite64,syncfs,utimensat",
                              "-E", "LSAN_OPTIONS=detect_leaks=0"]
    cluster.run("export", "assets", cluster.root / "copy")
    unflushed_names, finished_names = set(), set()
    for line in trace_path.read_text().splitlines():
        if match := re.search(r"pwrite64\(.*/copy/(\d+)>", line):
            unflushed_names.add(match[1])
        elif "syncfs(" in line:
            unflushed_names.clear()
        elif match := re.search(r'utimensat\(.*/copy>, "(\d+)"', line):
            assert match[1] not in unflushed_names
            finished_names.add(match[1])
    assert len(finished_names) == 20


def test_killed_export_resumes(cluster, source):
    create_many_files(source, 10_000)
    cluster.run("import", source, "assets")
    destination = cluster.root / "destination"
    process = start_rowan(cluster, "export", "assets", destination)
    wait_until(lambda: any(destination.glob("*/*")), "the export has created a file")
    process.kill()
    process.wait()
    cluster.run("export", "assets", destination)
    assert describe_tree(destination) == describe_tree(source)


def test_import_continues_after_loss_of_gateway_and_leader(cluster, source):
    create_many_files(source, 10_000)
    leader = cluster.get_leader("assets")
    process = start_rowan(cluster, "import", "--gateway", "gateway-0", source, "assets")
    wait_until(lambda: cluster.run_json("volume", "show", "assets")["used_bytes"] > 0, "the import has written")
    cluster.kill_nodes("gateway-0", leader)
    assert process.wait(timeout=120) == 0
    cluster.run("export", "assets", cluster.root / "destination")
    assert describe_tree(cluster.root / "destination") == describe_tree(source)


def test_export_changes_nothing_outside_destination(cluster, source):
    (source / "directory").mkdir()
    for name in ("directory/file", "symlinked", "hard-linked"):
        (source / name).write_bytes(b"new")
    cluster.run("import", source, "assets")
    outside, destination = cluster.root / "outside", cluster.root / "destination"
    outside.mkdir()
    destination.mkdir()
    (outside / "file").write_bytes(b"old")
    (destination / "directory").symlink_to(outside)
    (destination / "symlinked").symlink_to(outside / "file")
    os.link(outside / "file", destination / "hard-linked")
    expected = describe_tree(outside)
    cluster.run("export", "assets", destination)
    assert describe_tree(outside) == expected
    assert describe_tree(destination) == describe_tree(source)


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root to change user")
def test_unprivileged_export_drops_setuid_and_updates_read_only_directory(cluster, source):
    (source / "directory").mkdir(mode=0o555)
    home = cluster.root / "home"
    shutil.copytree(cluster.directory, home, ignore=shutil.ignore_patterns("nodes"))
    shutil.copy(ROWAN_BINARY, home / "rowan")
    subprocess.run(["chown", "-R", "1234:1234", home], check=True)
    for content in (b"first", b"second"):
        (source / "directory/tool").write_bytes(content)
        (source / "directory/tool").chmod(0o6555)
        cluster.run("import", source, "assets")
        subprocess.run([home / "rowan", "--config", home / "admin.toml", "export", "assets", home / "output"],
                       user=1234, group=1234, extra_groups=[], check=True, timeout=120)
        assert (home / "output/directory/tool").read_bytes() == content
        assert (home / "output/directory/tool").stat().st_mode == stat.S_IFREG | 0o555
        assert (home / "output/directory").stat().st_mode == stat.S_IFDIR | 0o555


@requires_root
def test_unprivileged_export_links_into_directories_that_their_owner_cannot_search(cluster, source):
    create_files(source, "0/inner/file")
    directories = [f"{index}/inner" for index in range(200)]
    for name in directories[1:]:
        (source / name).mkdir(parents=True)
        os.link(source / "0/inner/file", source / name / "file")
    for name in directories:
        (source / name).chmod(0o444)
        (source / name).parent.chmod(0o400)
    cluster.run("import", source, "assets")
    home = cluster.root / "home"
    shutil.copytree(cluster.directory, home, ignore=shutil.ignore_patterns("nodes"))
    shutil.copy(ROWAN_BINARY, home / "rowan")
    subprocess.run(["chown", "-R", "1234:1234", home, source], check=True)
    subprocess.run([home / "rowan", "--config", home / "admin.toml", "export", "assets", home / "output"],
                   user=1234, group=1234, extra_groups=[], check=True, timeout=120)
    assert describe_tree(home / "output") == describe_tree(source)


def test_block_volume_round_trip(cluster):
    cluster.run("volume", "create", "disk", "--block", "32M")
    image, output = cluster.root / "image", cluster.root / "output"
    image.write_bytes(b"\1" * 32 * MIB)
    cluster.run("import", image, "disk")
    with image.open("wb") as file:
        file.seek(9 * MIB)
        file.write(os.urandom(3 * MIB + 5))
        file.truncate(32 * MIB)
    cluster.run("import", image, "disk")
    cluster.run("export", "disk", output)
    assert output.read_bytes() == image.read_bytes()
    assert output.stat().st_blocks * 512 < 4 * MIB
    os.truncate(image, 33 * MIB)
    assert "rowan volume resize" in cluster.run("import", image, "disk", check=False).stderr


def test_export_that_starts_without_a_quorum_waits_for_its_io_timeout(create_cluster):
    cluster = create_cluster("--sites", 0)
    cluster.run("volume", "create", "assets")
    for name in cluster.list_nodes("meta"):
        cluster.pause_node(name)
    export = cluster.spawn("export", "assets", cluster.root / "output")
    result = cluster.run("export", "assets", cluster.root / "output", "--io-timeout", 1, check=False)
    assert result.returncode == 1 and "cannot open volume" in result.stderr
    time.sleep(11)  # Longer than one attempt of a request.
    for name in cluster.list_nodes("meta"):
        cluster.resume_node(name)
    assert export.communicate(timeout=120)[1] == b"" and export.returncode == 0


def test_errors_name_their_cause(cluster, source):
    (source / "large").write_bytes(os.urandom(3 * MIB))
    cluster.run("import", source, "assets")
    cluster.run("volume", "create", "small", "--quota", "1M")
    os.mkfifo(cluster.root / "fifo")
    (cluster.root / "empty").mkdir()
    for arguments, expected in [
        (("import", cluster.root / "absent", "assets"), "absent"),
        (("import", source, "assets@snapshot"), "read-only"),
        (("import", source, "assets:../x"), '".."'),
        (("import", source, "assets:large"), "is not"),
        (("import", source, "small"), "quota"),
        (("import", source, "small", "--keep-going"), "quota"),
        (("import", cluster.root / "empty", "assets", "--delete"), "the source is empty"),
        (("import", source, "assets:", "--delete"), 'the PATH of "assets:" is empty'),
        (("import", source / "large", "assets", "--delete"), "need a directory"),
        (("export", "assets:absent", cluster.root / "output"), "/absent"),
        (("export", "assets@absent", cluster.root / "output"), "no snapshot"),
        (("export", "assets", source / "large"), "is not"),
        (("export", "assets:large", cluster.root / "fifo"), "not a regular file"),
    ]:
        result = cluster.run(*arguments, check=False)
        assert result.returncode == 1 and expected in result.stderr and result.stderr.count("\n") == 1, arguments
    assert not (cluster.root / "output").exists()
    cluster.run("release", "publish", "nightly", "assets")


@pytest.mark.xfail(reason="admin-14: the summary of --keep-going ignores the aborted transaction",
                   raises=AssertionError)
def test_aborted_import_does_not_report_that_other_entries_were_copied(cluster, source):
    cluster.run("volume", "set", "assets", "--transactions", "required")
    (source / "texture").write_text("texture")
    (source / ".transaction-5").touch()  # The name is reserved.
    message = cluster.run("import", source, "assets", "--keep-going", check=False).stderr
    cluster.run("export", "assets", cluster.root / "copy")
    assert (cluster.root / "copy/texture").exists() or "the others were copied" not in message
