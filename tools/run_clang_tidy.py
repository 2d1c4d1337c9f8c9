#!/usr/bin/python3
"""Runs clang-tidy on every C++ source file, except those whose inputs it has already accepted.

As with ccache, a file's inputs are the tool's version and configuration, the compiler options, and the content of all
that it includes. The record of accepted inputs is in the user's cache directory, and may be deleted.
"""

import argparse
import functools
import hashlib
import json
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[1]
CACHE_DIRECTORY = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache", "rowan-clang-tidy")
CLANG_TIDY = ["clang-tidy-19", "--quiet", "--extra-arg=-fno-caret-diagnostics"]


@functools.cache
def hash_file(path: str) -> str:
    return hashlib.sha256(Path(path).read_bytes()).hexdigest()


def compute_input_keys(build_directory: Path, job_count: int) -> dict[str, str]:
    """Returns a hash of the inputs of each source file. It does not depend on the path of the checkout."""
    database = build_directory / "compile_commands.json"
    commands = {entry["file"]: entry["command"] for entry in json.loads(database.read_text())}
    tool = [*CLANG_TIDY, subprocess.check_output([CLANG_TIDY[0], "--version"], text=True),
            hash_file(str(REPOSITORY / ".clang-tidy"))]
    scan = subprocess.check_output(["clang-scan-deps-19", f"-compilation-database={database}", "-j", str(job_count),
                                    "-format=experimental-full"])
    keys = {}
    for unit in json.loads(scan)["translation-units"]:
        source, paths = unit["commands"][0]["input-file"], sorted(set(unit["commands"][0]["file-deps"]))
        inputs = "\n".join([*tool, commands[source], *paths, *map(hash_file, paths)])
        keys[source] = hashlib.sha256(inputs.replace(str(REPOSITORY), "").encode()).hexdigest()
    return keys


def check_file(source: Path, build_directory: Path, key: str | None) -> bool:
    """A file without a `key`, which the build does not list, is always checked."""
    if key and (CACHE_DIRECTORY / key).exists():
        return True
    is_accepted = subprocess.run([*CLANG_TIDY, "-p", build_directory, source]).returncode == 0
    if key and is_accepted:
        (CACHE_DIRECTORY / key).touch()
    return is_accepted


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("build_directory", type=Path)
    parser.add_argument("job_count", type=int)
    arguments = parser.parse_args()
    CACHE_DIRECTORY.mkdir(parents=True, exist_ok=True)
    keys = compute_input_keys(arguments.build_directory, arguments.job_count)
    # Headers are checked through the files that include them. The tests take longest, so they start first.
    sources = [path for name in ("tests", "src") for path in sorted((REPOSITORY / name).rglob("*.cc"))]
    with ThreadPoolExecutor(arguments.job_count) as executor:
        results = list(executor.map(lambda path: check_file(path, arguments.build_directory, keys.get(str(path))),
                                    sources))
    sys.exit(0 if all(results) else 1)


if __name__ == "__main__":
    main()
