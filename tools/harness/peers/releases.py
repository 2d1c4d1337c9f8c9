"""Releases on a peer: directories that share unchanged files by hard links, and the symlink `current`."""

import os
import shutil
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path


def create_release_directory(root: Path, version: int) -> Path:
    """Returns the directory of `version`, which starts as a copy of the version before."""
    directory = root / f"release-{version}"
    if version > 1:
        with ThreadPoolExecutor(16) as executor:
            links = []
            shutil.copytree(root / f"release-{version - 1}", directory,
                            copy_function=lambda source, target: links.append(executor.submit(os.link, source, target)))
        for link in links:
            link.result()
    return directory


def publish_release(root: Path, version: int) -> None:
    (root / "next").symlink_to(f"release-{version}")
    (root / "next").rename(root / "current")
