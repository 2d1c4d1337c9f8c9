"""The committed tree builds, packages and runs from a clone of its git URL. It takes a whole build."""

import os
import re
import subprocess
import sys
from pathlib import Path

import pytest

SOURCE_DIRECTORY = Path(__file__).resolve().parents[2]


@pytest.mark.timeout(3600)
def test_tarball_built_from_a_clone_runs_the_demo(tmp_path, fuse):
    clone = tmp_path / "clone"
    subprocess.run(["git", "clone", SOURCE_DIRECTORY.as_uri(), clone], check=True)
    subprocess.run(["make", "package"], cwd=clone, check=True)
    subprocess.run(["tar", "-xf", *clone.glob("build/packages/*.tar.gz")], cwd=tmp_path, check=True)
    subprocess.run(["make", "clean"], cwd=clone, check=True)
    (binary,) = tmp_path.glob("rowan-*/bin/rowan")
    output = subprocess.check_output([sys.executable, clone / "tools/demo.py"], cwd=tmp_path, text=True,
                                     env={**os.environ, "ROWAN_BINARY": binary})
    assert re.search(r"Wrong answers: +0\n +Errors: +0\n", output)
