"""The Debian package and the tarball work outside the checkout, and so do the README's examples."""

import os
import re
import subprocess
import sys
from pathlib import Path

import pytest

from harness import ROWAN_BINARY

SOURCE_DIRECTORY = Path(__file__).resolve().parents[2]


def run_command(*arguments, **options):
    result = subprocess.run(arguments, capture_output=True, text=True, **options)
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


def test_packages(tmp_path, fuse):
    run_command(SOURCE_DIRECTORY / "tools/build_packages.sh", ROWAN_BINARY, tmp_path)
    (package,), (tarball,) = tmp_path.glob("*.deb"), tmp_path.glob("*.tar.gz")

    assert "librocksdb" in run_command("dpkg-deb", "--field", package, "Depends")
    run_command("dpkg-deb", "--extract", package, tmp_path / "root")
    prefix = tmp_path / "root/usr"
    for path in ["sbin/mount.rowan", "lib/systemd/system/rowan@.service", "lib/sysctl.d/60-rowan.conf"]:
        assert (prefix / path).is_file()
    assert r"rowan release publish" in run_command("zcat", prefix / "share/man/man1/rowan.1.gz")
    completion = 'source "$0"; COMP_WORDS=(rowan --json volume create --b); COMP_CWORD=4; _rowan; echo $COMPREPLY'
    assert run_command("bash", "-c", completion, prefix / "share/bash-completion/completions/rowan") == "--block\n"

    run_command("tar", "-C", tmp_path, "-xf", tarball)
    (binary,) = tmp_path.glob("rowan-*/bin/rowan")
    assert re.search(rf"librocksdb\S+ => {re.escape(str(tmp_path))}", run_command("ldd", binary))
    output = run_command(sys.executable, SOURCE_DIRECTORY / "tools/demo.py", env={**os.environ, "ROWAN_BINARY": binary})
    assert re.search(r"Wrong answers: +0\n +Errors: +0\n", output)


@pytest.mark.usefixtures("fuse")
def test_readme_example(create_cluster):
    readme = (SOURCE_DIRECTORY / "README.md").read_text()
    script = re.search(r"```sh\n(rowan cluster up .*?)```", readme, re.DOTALL).group(1)
    cluster = create_cluster(is_started=False)
    environment = {**os.environ, "PATH": f"{ROWAN_BINARY.parent}:{os.environ['PATH']}", "XDG_STATE_HOME": cluster.root}
    output = run_command("bash", "-e", "-c", script, cwd=cluster.root, env=environment)
    expected_lines = re.findall(r"# prints: (.*)", script)
    assert expected_lines
    assert [line for line in output.splitlines() if line in expected_lines] == expected_lines
