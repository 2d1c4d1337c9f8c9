#!/usr/bin/python3
"""Times real programs on a mount of each system, on new local clusters, and prints a table of seconds per run.

A second mount checks each result, untimed. The systems take turns. The clusters are below $TMPDIR.
"""

import argparse
import os
import random
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

from benchmark import ROWAN, print_row, start_two_mounts
from harness.peers import PEERS

LOCAL = "local"
WRITE_BACK = "rowan-write-back"
FILES_PER_DIRECTORY = 20
DBENCH_LOAD_PATH = Path("/usr/share/dbench/client.txt")
ENVIRONMENT = {"PATH": os.environ["PATH"], "GIT_CONFIG_GLOBAL": "/dev/null"}
SQLITE_SCRIPT = """import sqlite3, sys
database = sqlite3.connect("database", isolation_level=None)
database.execute("CREATE TABLE frames (pixels BLOB)")
for _ in range(int(sys.argv[1])):
    database.execute("INSERT INTO frames VALUES (randomblob(1000))")"""


def run_command(*command: object, directory: Path) -> str:
    return subprocess.run([str(word) for word in command], cwd=directory, env=ENVIRONMENT, check=True, text=True,
                          stdout=subprocess.PIPE, timeout=3600).stdout


def check_equal(actual: object, expected: object) -> None:
    if actual != expected:
        raise ValueError(f"the second mount shows {actual!r} instead of {expected!r}")


class Programs:
    """Each `time_` method gets an empty directory, as both mounts show it, and returns the seconds of its program."""

    def __init__(self, directory: Path, file_count: int) -> None:
        self.file_count = file_count
        self.tree = directory / "tree"
        self.archive = directory / "tree.tar"
        generator = random.Random(file_count)
        self.modules = [f"package{index // FILES_PER_DIRECTORY}.module{index}" for index in range(file_count)]
        for index, module in enumerate(self.modules):
            path = self.tree / f"{module.replace('.', '/')}.py"
            path.parent.mkdir(parents=True, exist_ok=True)
            text = generator.randbytes(round(generator.lognormvariate(7.5, 1))).hex()
            path.write_text(f"INDEX = {index}\nTEXT = '{text}'\n")
        run_command("tar", "-cf", self.archive, "tree", directory=directory)
        self.repository = Path(shutil.copytree(self.tree, directory / "repository"))
        for arguments in (["init", "-q"], ["add", "."], ["commit", "-qm", "First"]):
            run_command("git", "-c", "user.name=Artist", "-c", "user.email=artist@example.com", *arguments,
                        directory=self.repository)

    @staticmethod
    def time_command(*command: object, directory: Path) -> float:
        start_time = time.monotonic()
        run_command(*command, directory=directory)
        return time.monotonic() - start_time

    def time_git_clone(self, local: Path, remote: Path) -> float:
        seconds = self.time_command("git", "clone", "-q", f"file://{self.repository}", ".", directory=local)
        run_command("diff", "-r", "--exclude=.git", self.tree, remote, directory=self.tree)
        return seconds

    def time_tar(self, local: Path, remote: Path) -> float:
        seconds = self.time_command("tar", "-xf", self.archive, directory=local)
        run_command("diff", "-r", self.tree, remote / "tree", directory=self.tree)
        return seconds

    def time_build(self, local: Path, remote: Path) -> float:
        source_count = self.file_count // 5
        (local / "common.h").write_text("#include <stdio.h>\n#include <stdlib.h>\n#define SCALE 2\n")
        for index in range(source_count):
            (local / f"part{index}.c").write_text(f'#include "common.h"\nint get{index}(void) {{ return SCALE; }}\n')
        (local / "Makefile").write_text("CPPFLAGS = -I. -MMD\nall.a: $(patsubst %.c,%.o,$(wildcard *.c))\n"
                                        "\tar rcs $@ $^\n")
        seconds = self.time_command("make", "-j8", directory=local)
        check_equal(len(run_command("ar", "t", "all.a", directory=remote).split()), source_count)
        return seconds

    def time_sqlite(self, local: Path, remote: Path) -> float:
        row_count = self.file_count // 5
        seconds = self.time_command(sys.executable, "-c", SQLITE_SCRIPT, row_count, directory=local)
        check_equal(int(run_command("sqlite3", "database", "SELECT count(*) FROM frames", directory=remote)), row_count)
        return seconds

    def time_imports(self, local: Path, remote: Path) -> float:
        """The other mount has written the modules and their bytecode, so this one starts with cold caches."""
        run_command("tar", "-xf", self.archive, "--strip-components=1", directory=remote)
        run_command(sys.executable, "-m", "compileall", "-q", "-j4", ".", directory=remote)
        script = ("import importlib, sys\n"
                  "assert all(importlib.import_module(name).INDEX == index for index, name in enumerate(sys.argv[1:]))")
        return self.time_command(sys.executable, "-c", script, *self.modules, directory=local)

    def time_dbench(self, local: Path, remote: Path) -> float:
        """Seconds per 1,000 operations of 4 clients."""
        duration = max(3, self.file_count // 200)
        output = run_command("dbench", "-c", DBENCH_LOAD_PATH, "-D", ".", "-t", duration, "--skip-cleanup", 4,
                             directory=local)
        counts = re.findall(r"^ \w+ +(\d+) +[\d.]+ +[\d.]+$", output, re.MULTILINE)
        return 1000 * duration / sum(map(int, counts))


WORKLOADS: dict[str, Callable[[Programs, Path, Path], float]] = {
    "git": Programs.time_git_clone, "tar": Programs.time_tar, "build": Programs.time_build,
    "sqlite": Programs.time_sqlite, "imports": Programs.time_imports, "dbench": Programs.time_dbench}


@contextmanager
def start_system(system: str) -> Iterator[list[Path]]:
    if system == LOCAL:
        with tempfile.TemporaryDirectory() as directory:
            yield [Path(directory)] * 2
        return
    options = argparse.Namespace(cluster_options=[], mount_options=["--write-back"] if system == WRITE_BACK else [])
    with start_two_mounts(ROWAN if system == WRITE_BACK else system, options) as mounts:
        yield mounts


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--systems", nargs="+", default=[ROWAN], choices=[ROWAN, WRITE_BACK, LOCAL, *PEERS])
    parser.add_argument("--only", nargs="+", default=list(WORKLOADS), choices=WORKLOADS)
    parser.add_argument("--files", nargs="+", type=int, default=[200, 2000], metavar="COUNT",
                        help="the tree sizes; a build has a fifth as many sources, and SQLite as many transactions")
    parser.add_argument("--runs", type=int, default=1)
    arguments = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    samples: dict[tuple[str, int, str], list[str]] = defaultdict(list)
    with tempfile.TemporaryDirectory() as directory:
        inputs = [Programs(Path(directory, str(count)), count) for count in arguments.files]
        for system in arguments.systems * arguments.runs:
            with start_system(system) as (local, remote):
                for programs, name in [(programs, name) for programs in inputs for name in arguments.only]:
                    directory_name = f"{name}-{programs.file_count}"
                    (local / directory_name).mkdir()
                    seconds = WORKLOADS[name](programs, local / directory_name, remote / directory_name)
                    print(f"{system} {directory_name}: {seconds:.3f} s", file=sys.stderr)
                    samples[name, programs.file_count, system].append(f"{seconds:.3g}")
    print_row(["Program", "Files", *arguments.systems])
    print("|---" * (2 + len(arguments.systems)) + "|")
    for name in arguments.only:
        for count in arguments.files:
            print_row([name, str(count), *(", ".join(samples[name, count, system]) for system in arguments.systems)])


if __name__ == "__main__":
    main()
