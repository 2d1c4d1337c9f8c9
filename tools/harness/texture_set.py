"""The tiles of one texture, a tool that replaces them in a transaction, and readers that check for a mix."""

import subprocess
import sys
from pathlib import Path

from harness.processes import ROWAN_BINARY

TILE_NAMES = [f"diffuse.{1001 + index}.tx" for index in range(50)]
# Replaces the tiles argv[3:] of the directory argv[1] with the text argv[2]. Halfway it waits for the end of its input.
TOOL_SCRIPT = """
import os, sys
directory, text, *names = sys.argv[1:]
for index, name in enumerate(names):
    if index == len(names) // 2:
        print(os.getpid(), flush=True)
        sys.stdin.read()
    path = f"{directory}/{name}"
    with open(path + ".tmp", "w") as file:
        file.write(text)
    os.rename(path + ".tmp", path)
"""


class TileUpdate:
    """A `rowan transaction run` that has replaced half of the tiles with `version`, and waits."""

    def __init__(self, directory: Path, version: int) -> None:
        tool: list[str | Path] = [sys.executable, "-c", TOOL_SCRIPT, directory, str(version), *TILE_NAMES]
        self.process = subprocess.Popen([ROWAN_BINARY, "transaction", "run", directory, "--", *tool], text=True,
                                        stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE,
                                        start_new_session=True)
        assert self.process.stdout is not None
        if not (line := self.process.stdout.readline()):
            raise OSError(f"the texture tool did not start: {self.process.communicate()[1]}")
        self.tool_pid = int(line)

    def finish(self, expected_status: int = 0) -> None:
        _, error_text = self.process.communicate(timeout=120)
        if self.process.returncode != expected_status:
            raise OSError(f"`rowan transaction run` exited with {self.process.returncode}: {error_text}")


def read_tile_versions(directory: Path) -> list[int]:
    """Reads the tiles in the order in which the tool writes them."""
    return [int((directory / name).read_text()) for name in TILE_NAMES]


def read_released_version(directory: Path) -> int:
    """`directory` may lead through `current`, which is resolved once."""
    versions = read_tile_versions(directory.resolve())
    if len(set(versions)) != 1:
        raise OSError(f"a release mixes the versions of the tiles: {versions}")
    return versions[0]


def read_live_version(directory: Path) -> int:
    """A commit may fall between two reads, but no old tile may follow a new one."""
    versions = read_tile_versions(directory)
    if versions != sorted(versions):
        raise OSError(f"the live volume shows a part of an update: {versions}")
    return versions[-1]
