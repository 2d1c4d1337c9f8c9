"""The Debian package and the tarball work outside the checkout, and so do the README's examples."""

import os
import re
import subprocess
import sys
from pathlib import Path

import pytest

from harness import ROWAN_BINARY
from mount_support import requires_root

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


@requires_root
def test_installed_package_serves_a_mount_from_fstab(tmp_path, cluster, fuse):
    run_command(SOURCE_DIRECTORY / "tools/build_packages.sh", ROWAN_BINARY, tmp_path)
    # The overlays and the empty /run keep the installation, and systemd, away from this machine.
    script = """mount -t tmpfs none /run
        for name in etc usr var; do
          mkdir /run/$name-upper /run/$name-work
          mount -t overlay none /$name -o lowerdir=/$name,upperdir=/run/$name-upper,workdir=/run/$name-work
        done
        dpkg --install rowan_*.deb >&2
        stat --format %U:%a /var/lib/rowan/nodes
        /usr/bin/rowan volume create shots >&2
        mkdir shots
        echo "shots $PWD/shots rowan config=$ROWAN_CONFIG,_netdev 0 0" >> /etc/fstab
        mount "$PWD/shots" >&2
        echo pixels > shots/frame
        umount shots
        /usr/bin/rowan export shots:frame frame >&2
        cat frame
        dpkg --remove rowan >&2
        test ! -e /usr/bin/rowan"""
    output = run_command("unshare", "--mount", "sh", "-ec", script, cwd=tmp_path,
                         env={**os.environ, "ROWAN_CONFIG": cluster.config})
    assert output.split() == ["rowan:700", "pixels"]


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
