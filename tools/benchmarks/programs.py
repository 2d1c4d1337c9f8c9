"""Times real programs on a mount of each system, on new local clusters, and prints a table of seconds per run.

A second mount checks each result, untimed. The systems take turns. The clusters are below $TMPDIR. Run it as root; the
programs run as an ordinary user. `maketx` and `exr` need the package openimageio-tools.
"""

import argparse
import os
import random
import re
import signal
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, nullcontext
from functools import partial
from pathlib import Path

from benchmarks.standard import ROWAN, print_row, start_two_mounts
from harness.peers import PEERS

LOCAL = "local"
MOUNT_OPTIONS = {"rowan-write-back": ["--write-back"], "rowan-kernel-cache": ["--kernel-cache"]}
FILES_PER_DIRECTORY = 20
USER_ID = 1000
MIB = 1 << 20
# Between writing an input and reading it, so that the second mount does not measure the first one's background work.
SETTLING_SECONDS = 1
FRAME_BYTES = 13_000_000
SEARCH_PATH_COUNT = 100
DBENCH_LOAD_PATH = Path("/usr/share/dbench/client.txt")
ENVIRONMENT = {"PATH": os.environ["PATH"], "GIT_CONFIG_GLOBAL": "/dev/null"}
SQLITE_SCRIPT = """import random, sqlite3, sys
database = sqlite3.connect("database", isolation_level=None)
database.execute("CREATE TABLE frames (pixels BLOB)")
for index in range(int(sys.argv[1])):
    database.execute("INSERT INTO frames VALUES (?)", [random.Random(index).randbytes(1000)])"""


def run_command(*command: object, directory: Path) -> str:
    # With a timeout, subprocess polls for the exit, which rounds the measured time up by as much as 50 ms.
    return subprocess.run([str(word) for word in command], cwd=directory, env=ENVIRONMENT, check=True, text=True,
                          stdout=subprocess.PIPE, user=USER_ID, group=USER_ID, extra_groups=[]).stdout


def create_user_directory(path: Path) -> None:
    path.mkdir()
    os.chown(path, USER_ID, USER_ID)


def share_tree(path: Path) -> None:
    """The tree is root's, and only its ACLs let the user change it."""
    subprocess.run(["setfacl", "-R", "-m", f"g:{USER_ID}:rwX", path], check=True)
    time.sleep(SETTLING_SECONDS)


def check_equal(actual: object, expected: object) -> None:
    if actual != expected:
        raise ValueError(f"the second mount shows {actual!r} instead of {expected!r}")


class Programs:
    """Each `time_` method gets an empty directory, as both mounts show it, and returns the seconds of its program."""

    def __init__(self, directory: Path, file_count: int) -> None:
        self.file_count = file_count
        create_user_directory(directory)
        self.tree = directory / "tree"
        self.stream = directory / "stream"
        self.image = directory / "image.exr"
        self.archive = directory / "tree.tar"
        generator = random.Random(file_count)
        self.modules = [f"package{index // FILES_PER_DIRECTORY}.module{index}" for index in range(file_count)]
        for index, module in enumerate(self.modules):
            path = self.tree / f"{module.replace('.', '/')}.py"
            path.parent.mkdir(parents=True, exist_ok=True)
            text = generator.randbytes(round(generator.lognormvariate(7.5, 1))).hex()
            path.write_text(f"INDEX = {index}\nTEXT = '{text}'\n")
        run_command("tar", "-cf", self.archive, "tree", directory=directory)
        # No two blocks are equal, so that a misplaced one fails the comparison.
        with open(self.stream, "wb") as stream:
            stream.writelines(generator.randbytes(MIB) for _ in range(file_count // 4))
        self.repository = directory / "repository"
        run_command("cp", "-r", self.tree, self.repository, directory=directory)
        for arguments in (["init", "-q"], ["add", "."], ["commit", "-qm", "First"]):
            run_command("git", "-c", "user.name=Artist", "-c", "user.email=artist@example.com", *arguments,
                        directory=self.repository)

    @staticmethod
    def time_command(*command: object, directory: Path) -> float:
        start_time = time.monotonic()
        run_command(*command, directory=directory)
        return time.monotonic() - start_time

    def copy_tree(self, target: Path) -> None:
        """It is not timed, so it copies the directories in parallel."""
        with ThreadPoolExecutor(16) as executor:
            list(executor.map(lambda path: run_command("cp", "-r", path, ".", directory=target), self.tree.iterdir()))

    def time_git_clone(self, local: Path, remote: Path) -> float:
        seconds = self.time_command("git", "clone", "-q", f"file://{self.repository}", ".", directory=local)
        run_command("diff", "-r", "--exclude=.git", self.tree, remote, directory=self.tree)
        return seconds

    def time_tar(self, local: Path, remote: Path) -> float:
        seconds = self.time_command("tar", "-xf", self.archive, directory=local)
        run_command("diff", "-r", self.tree, remote / "tree", directory=self.tree)
        return seconds

    def time_rsync(self, local: Path, remote: Path) -> float:
        seconds = self.time_command("rsync", "-a", self.tree, ".", directory=local)
        run_command("diff", "-r", self.tree, remote / "tree", directory=self.tree)
        return seconds

    def time_write_stream(self, local: Path, remote: Path, call_size: str) -> float:
        seconds = self.time_command("dd", f"if={self.stream}", "of=stream", f"bs={call_size}", "conv=fsync",
                                    "status=none", directory=local)
        run_command("cmp", self.stream, "stream", directory=remote)
        (local / "stream").unlink()
        return seconds

    def time_read_stream(self, local: Path, remote: Path, is_fragmented: bool) -> float:
        """In a fragmented file, one block of 4 KiB in eight has been overwritten, in random order."""
        run_command("dd", f"if={self.stream}", "of=stream", "bs=1M", "conv=fsync", "status=none", directory=remote)
        if is_fragmented:
            block_count = self.stream.stat().st_size // 4096
            offsets = [4096 * index for index in random.Random(0).sample(range(block_count), block_count // 8)]
            with open(self.stream, "rb") as source, open(remote / "stream", "r+b") as target:
                def copy_block(offset: int) -> int:
                    return os.pwrite(target.fileno(), os.pread(source.fileno(), 4096, offset), offset)

                with ThreadPoolExecutor(32) as executor:
                    list(executor.map(copy_block, offsets))
        time.sleep(SETTLING_SECONDS)
        seconds = self.time_command("dd", "if=stream", "of=/dev/null", "bs=1M", "status=none", directory=local)
        run_command("cmp", self.stream, "stream", directory=local)
        (local / "stream").unlink()
        return seconds

    def time_image_output(self, local: Path, remote: Path, program: str, name: str) -> float:
        if not self.image.exists():
            width = round(2048 * (self.file_count / 200) ** 0.5)
            # maketx clamps alpha, so an input value outside [0, 1] would fail the comparison.
            run_command("oiiotool", "--pattern", "noise:type=gaussian:mean=0.5", f"{width}x{width // 2}", 4,
                        "--clamp:min=0:max=1", "-d", "half", "-o", self.image, directory=self.tree)
        seconds = self.time_command(program, self.image, "-o", name, directory=local)
        run_command("idiff", "-fail", "0.001", "-warn", "0.001", self.image, name, directory=remote)
        return seconds

    def time_on_cold_tree(self, local: Path, remote: Path, command: list[str]) -> float:
        """The other mount has written the tree."""
        create_user_directory(remote / "tree")
        self.copy_tree(remote / "tree")
        time.sleep(SETTLING_SECONDS)
        return self.time_command(*command, "tree", directory=local)

    def time_removal(self, local: Path, remote: Path) -> float:
        seconds = self.time_on_cold_tree(local, remote, ["rm", "-r"])
        check_equal(os.listdir(remote), [])
        return seconds

    def time_on_frames(self, local: Path, remote: Path, command: list[str]) -> float:
        """The other mount has created one directory of empty frames, which inherit an ACL."""
        (remote / "frames").mkdir()
        subprocess.run(["setfacl", "-m", f"g:{USER_ID}:rwX,d:g:{USER_ID}:rwX", remote / "frames"], check=True)
        for index in range(self.file_count):
            os.mknod(remote / f"frames/beauty.{index:04}.exr", 0o664)
        time.sleep(SETTLING_SECONDS)
        return self.time_command(*command, "frames", directory=local)

    def time_playback(self, local: Path, remote: Path) -> float:
        names = [f"beauty.{1001 + index}.exr" for index in range(max(2, self.file_count // 20))]
        for name in names:
            (remote / name).write_bytes(os.urandom(FRAME_BYTES))
        share_tree(remote)
        script = ("import sys\nframe = bytearray(int(sys.argv[1]))\n"
                  "assert all(open(name, 'rb', 0).readinto(frame) == len(frame) for name in sys.argv[2:])")
        seconds = self.time_command(sys.executable, "-c", script, FRAME_BYTES, *names, directory=local)
        for name in names:
            run_command("cmp", name, remote / name, directory=local)
            (remote / name).unlink()
        return seconds

    def time_search_paths(self, local: Path, remote: Path) -> float:
        """The second start of Python, with a directory of each package in PYTHONPATH and in LD_LIBRARY_PATH."""
        packages = [f"packages/package{index}/1.0.0/platform-linux/arch-x86_64" for index in range(SEARCH_PATH_COUNT)]
        for index, package in enumerate(packages):
            for name in ("python", "lib"):
                (remote / package / name).mkdir(parents=True)
            (remote / package / f"python/module{index}.py").touch()
        share_tree(remote)
        variables = [f"{variable}={':'.join(str(local / package / name) for package in packages)}"
                     for variable, name in (("PYTHONPATH", "python"), ("LD_LIBRARY_PATH", "lib"))]
        script = f"import asyncio, sqlite3, ssl, {', '.join(f'module{index}' for index in range(len(packages)))}"
        command = ["env", *variables, sys.executable, "-B", "-c", script]
        run_command(*command, directory=self.tree)
        return self.time_command(*command, directory=self.tree)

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
        rows = run_command("sqlite3", "database", "SELECT hex(pixels) FROM frames", directory=remote).split()
        check_equal(len(rows), row_count)
        for index, row in enumerate(rows):
            check_equal(bytes.fromhex(row), random.Random(index).randbytes(1000))
        return seconds

    def time_imports(self, local: Path, remote: Path) -> float:
        """The other mount has written the modules and their bytecode, so this one starts with cold caches."""
        self.copy_tree(remote)
        run_command(sys.executable, "-m", "compileall", "-q", "-j16", ".", directory=remote)
        time.sleep(SETTLING_SECONDS)
        script = ("import importlib, sys\n"
                  "assert all(importlib.import_module(name).INDEX == index for index, name in enumerate(sys.argv[1:]))")
        return self.time_command(sys.executable, "-c", script, *self.modules, directory=local)

    def time_shared_directory(self, local: Path, remote: Path, renames: bool) -> float:
        """Renames a file, or else sets its times, which is a bare commit. The other mount adds a name before each."""
        call_count = self.file_count // 5
        seconds = 0.0
        os.mknod(local / "frame-0")
        time.sleep(SETTLING_SECONDS)
        with open(local / "frame-0") as file:
            for index in range(call_count):
                os.mknod(remote / f"other-{index}")
                start_time = time.monotonic()
                if renames:
                    os.rename(local / f"frame-{index}", local / f"frame-{index + 1}")
                else:
                    os.utime(file.fileno())
                seconds += time.monotonic() - start_time
        check_equal([path.name for path in remote.glob("frame-*")], [f"frame-{call_count if renames else 0}"])
        return seconds

    def time_dbench(self, local: Path, remote: Path) -> float:
        """Seconds per 1,000 operations of 4 clients."""
        duration = max(3, self.file_count // 200)
        output = run_command("dbench", "-c", DBENCH_LOAD_PATH, "-D", ".", "-t", duration, "--skip-cleanup", 4,
                             directory=local)
        counts = re.findall(r"^ \w+ +(\d+) +[\d.]+ +[\d.]+$", output, re.MULTILINE)
        return 1000 * duration / sum(map(int, counts))


WORKLOADS: dict[str, Callable[[Programs, Path, Path], float]] = {
    "git": Programs.time_git_clone, "tar": Programs.time_tar, "build": Programs.time_build,
    "sqlite": Programs.time_sqlite, "imports": Programs.time_imports, "dbench": Programs.time_dbench,
    "rsync": Programs.time_rsync, "rm": Programs.time_removal,
    "ls": partial(Programs.time_on_cold_tree, command=["ls", "-lR"]),
    "du": partial(Programs.time_on_cold_tree, command=["du", "-s"]),
    "ls-frames": partial(Programs.time_on_frames, command=["ls", "-l"]),
    "du-frames": partial(Programs.time_on_frames, command=["du", "-s"]),
    "rm-frames": partial(Programs.time_on_frames, command=["rm", "-r"]),
    "playback": Programs.time_playback, "search-paths": Programs.time_search_paths,
    "shared-rename": partial(Programs.time_shared_directory, renames=True),
    "commit": partial(Programs.time_shared_directory, renames=False),
    "write-8k": partial(Programs.time_write_stream, call_size="8K"),
    "write-1m": partial(Programs.time_write_stream, call_size="1M"),
    "read": partial(Programs.time_read_stream, is_fragmented=False),
    "read-fragmented": partial(Programs.time_read_stream, is_fragmented=True),
    "maketx": partial(Programs.time_image_output, program="maketx", name="texture.tx"),
    "exr": partial(Programs.time_image_output, program="oiiotool", name="frame.exr")}


@contextmanager
def start_system(system: str) -> Iterator[list[Path]]:
    if system == LOCAL:
        with tempfile.TemporaryDirectory() as directory:
            os.chmod(directory, 0o755)
            yield [Path(directory)] * 2
        return
    options = argparse.Namespace(cluster_options=[], mount_options=MOUNT_OPTIONS.get(system, []))
    with start_two_mounts(ROWAN if system in MOUNT_OPTIONS else system, options) as mounts:
        mounts[0].parent.chmod(0o755)
        yield mounts


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--systems", nargs="+", default=[ROWAN], choices=[ROWAN, *MOUNT_OPTIONS, LOCAL, *PEERS])
    parser.add_argument("--only", nargs="+", default=list(WORKLOADS), choices=WORKLOADS)
    parser.add_argument("--files", nargs="+", type=int, default=[200, 2000], metavar="COUNT",
                        help="the tree sizes; a build has a fifth as many sources, and SQLite as many transactions; "
                             "a stream has a quarter as many MiB; a playback has a twentieth as many frames of 13 MB; "
                             "an image has 2048 x 1024 pixels per 200")
    parser.add_argument("--runs", type=int, default=1)
    parser.add_argument("--mounts", nargs=2, type=Path, metavar="DIRECTORY",
                        help="instead of --systems: one directory, as two existing mounts show it; the files stay")
    arguments = parser.parse_args()
    if arguments.mounts:
        arguments.mounts = [path.resolve() for path in arguments.mounts]
        arguments.systems = [str(arguments.mounts[0])]
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    samples: dict[tuple[str, int, str], list[str]] = defaultdict(list)
    with tempfile.TemporaryDirectory() as directory:
        os.chmod(directory, 0o755)
        inputs = [Programs(Path(directory, str(count)), count) for count in arguments.files]
        for system in arguments.systems * arguments.runs:
            with nullcontext(arguments.mounts) if arguments.mounts else start_system(system) as (local, remote):
                for programs, name in [(programs, name) for programs in inputs for name in arguments.only]:
                    directory_name = f"{name}-{programs.file_count}-{time.time_ns()}"
                    create_user_directory(local / directory_name)
                    seconds = WORKLOADS[name](programs, local / directory_name, remote / directory_name)
                    print(f"{system} {name} {programs.file_count}: {seconds:.3f} s", file=sys.stderr)
                    samples[name, programs.file_count, system].append(f"{seconds:.3g}")
    print_row(["Program", "Files", *arguments.systems])
    print("|---" * (2 + len(arguments.systems)) + "|")
    for name in arguments.only:
        for count in arguments.files:
            print_row([name, str(count), *(", ".join(samples[name, count, system]) for system in arguments.systems)])
