"""Real programs that write through one mount, and check their results through another."""

import os
import re
import shutil
import sys
from pathlib import Path

import pytest

from mount_support import acquire_leases, run, run_concurrently

SOURCE_DIRECTORY = Path(__file__).resolve().parents[2] / "src/base"
DBENCH_LOAD_PATH = "/usr/share/dbench/client.txt"
STRESSORS = ("access chdir chmod chown copy-file dentry dir dirdeep dirmany fallocate fcntl filename flock fpunch "
             "getdent hdd iomix link lockf lockofd mknod open rename seek symlink touch utime xattr").split()


def capture_output(*command, **options):
    return run(*command, capture_output=True, text=True, **options).stdout


def run_git(directory, *arguments):
    return capture_output("git", "-c", "user.name=Artist", "-c", "user.email=artist@example.com", *arguments,
                          cwd=directory, env={"PATH": os.environ["PATH"]})


@pytest.mark.parametrize("options", [[], ["--write-back"]], ids=["write_through", "write_back"])
def test_git_clones_commits_and_repacks(shots_cluster, tmp_path, options):
    first, second = (shots_cluster.mount("shots", "--gateway", f"gateway-{index}", *options).path for index in range(2))
    shutil.copytree(SOURCE_DIRECTORY, tmp_path / "base")
    for arguments in (["init"], ["add", "."], ["commit", "-m", "First"]):
        run_git(tmp_path, *arguments)
    run_git(first, "clone", f"file://{tmp_path}", "clone")
    assert run_git(second / "clone", "status", "--porcelain") == ""
    run_git(second / "clone", "mv", "base", "moved")
    run_git(second / "clone", "commit", "-m", "Second")
    run_git(first / "clone", "gc", "--aggressive", "--prune=now")
    run_git(second / "clone", "fsck", "--full", "--strict")
    run_git(second, "clone", "clone", "linked")
    run("diff", "-r", SOURCE_DIRECTORY, first / "linked/moved")


def test_tar_extracts_compares_and_archives(mounts, tmp_path):
    tree = shutil.copytree(SOURCE_DIRECTORY, tmp_path / "tree")
    with open(tree / "sparse", "wb") as file:
        os.pwrite(file.fileno(), b"data", 1 << 30)
    os.link(tree / "sparse", tree / "hard-link")
    (tree / "link").symlink_to("../absent")
    os.mkfifo(tree / "fifo")
    run("tar", "--format=posix", "--sparse", "-cf", mounts[0] / "first.tar", "-C", tmp_path, "tree")
    run("tar", "-xpf", "first.tar", cwd=mounts[1])
    run("tar", "--compare", "-f", "first.tar", "--exclude=sparse", "--exclude=hard-link", cwd=mounts[0])
    run("tar", "--format=posix", "--sparse", "-cf", tmp_path / "second.tar", "tree", cwd=mounts[0])
    run("tar", "--compare", "-f", "second.tar", cwd=tmp_path)
    assert (tmp_path / "second.tar").stat().st_size < 1 << 22


def test_parallel_build_is_incremental_across_mounts(mounts):
    first, second = mounts
    for index in range(12):
        (first / f"part{index}.c").write_text(f'#include "scale.h"\nint get{index}() {{ return {index} * SCALE; }}')
    (first / "main.c").write_text("".join(f"int get{index}(void);" for index in range(12)) + "int main(void) { return "
                                  + "+".join(f"get{index}()" for index in range(12)) + " != EXPECTED; }\n")
    (first / "Makefile").write_text("OBJECTS := $(patsubst %.c,%.o,$(wildcard part*.c))\n"
                                    "program: main.c libparts.a\n\tgcc -include scale.h -o $@ $^\n"
                                    "libparts.a: $(OBJECTS)\n\tar rcs $@ $^\n"
                                    "%.o: %.c scale.h\n\tgcc -c $<\n")
    environment = {"PATH": os.environ["PATH"]}
    for scale, (builder, checker) in enumerate([(first, second), (second, first)], start=1):
        (checker / "scale.h").write_text(f"#define SCALE {scale}\n#define EXPECTED {66 * scale}\n")
        assert "gcc -c part11.c" in capture_output("make", "-j6", cwd=builder, env=environment)
        acquire_leases(lambda: run("make", "--question", cwd=checker, env=environment))
        run(checker / "program")


def test_sqlite_transactions_from_two_hosts_are_serialized(mounts):
    script = """import sqlite3, sys
database = sqlite3.connect(sys.argv[1], timeout=300, isolation_level=None)
for _ in range(10):
    database.execute("BEGIN IMMEDIATE")
    [(count,)] = database.execute("SELECT count(*) FROM frames")
    database.execute("INSERT INTO frames VALUES (?, randomblob(3000))", (count,))
    database.execute("COMMIT")"""
    run("sqlite3", mounts[0] / "database", "CREATE TABLE frames (number INTEGER PRIMARY KEY, pixels BLOB)")
    acquire_leases(lambda: run("sqlite3", mounts[1] / "database", "SELECT * FROM frames"))
    run_concurrently(*[lambda path=mount / "database": run(sys.executable, "-c", script, path) for mount in mounts * 2])
    query = "VACUUM; PRAGMA integrity_check; SELECT count(*), max(number) FROM frames"
    assert capture_output("sqlite3", mounts[1] / "database", query).split() == ["ok", "40|39"]


def test_python_imports_modules_that_another_host_changes(mounts):
    first, second = mounts
    shutil.copytree(Path(os.__file__).parent / "json", first / "pipeline", ignore=shutil.ignore_patterns("__pycache__"))
    script = """import pipeline
try:
    import plugin
    print(pipeline.dumps(plugin.VALUE))
except ImportError:
    print("absent")"""

    def import_plugin():
        return capture_output(sys.executable, "-E", "-c", script, cwd=second).strip()

    acquire_leases(import_plugin)
    assert import_plugin() == "absent"
    for value in ("[1]", "[1, 2]"):
        (first / "plugin.py").write_text(f"VALUE = {value}\n")
        assert import_plugin() == value
    assert list((first / "__pycache__").iterdir())


@pytest.mark.parametrize("stressors", [STRESSORS[0::2], STRESSORS[1::2]], ids=["even", "odd"])
def test_stress_ng_verifies_its_file_system_stressors(mounts, stressors):
    arguments = [word for name in stressors for word in (f"--{name}", 1, f"--{name}-ops", 100)]
    limits = "--copy-file-bytes 128M --fallocate-bytes 2M --hdd-bytes 2M --iomix-bytes 2M --dentries 50 --dir-dirs 64"
    run("stress-ng", "--verify", "--timeout", 5, "--temp-path", mounts[0], *arguments, *limits.split(), cwd=mounts[0])
    assert os.listdir(mounts[1]) == []


def test_stress_ng_verifies_msync_of_a_mappable_file(shots_cluster):
    root = shots_cluster.mount("shots", "--mappable-files", "*").path
    run("stress-ng", "--verify", "--timeout", 5, "--temp-path", root, "--msync", 1, "--msync-ops", 100, cwd=root)
    assert os.listdir(shots_cluster.mount("shots").path) == []


def test_dbench_runs_without_errors(mounts):
    output = capture_output("dbench", "--directory", mounts[0], "--loadfile", DBENCH_LOAD_PATH, "--timelimit", 5, 3)
    # dbench mistakes the semaphore id 0 for a failure.
    errors = [line for line in output.splitlines() if re.search("ERROR|failed(?! to create barrier)", line)]
    assert "Throughput" in output and not errors
