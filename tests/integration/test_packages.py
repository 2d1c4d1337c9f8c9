"""The packages work outside the checkout and with another glibc, and so do the README's examples."""

import os
import re
import shutil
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


def build_package(package_format, directory):
    run_command(SOURCE_DIRECTORY / "tools/build_packages.sh", ROWAN_BINARY, directory / "output", package_format)
    (package,) = (directory / "output").iterdir()
    return package


def run_in_namespaces(script, directory, *arguments):
    """Runs a shell script with its own mounts, network and processes, all of which end with it."""
    return run_command("unshare", "--mount", "--net", "--pid", "--kill-child", "--mount-proc", "bash", "-exc",
                       f"ip link set lo up\n{script}", "bash", *arguments, cwd=directory)


def test_tarball_runs_the_demo(tmp_path, fuse):
    run_command("tar", "-C", tmp_path, "-xf", build_package("tarball", tmp_path))
    (prefix,) = tmp_path.glob("rowan-*")
    for path in ["sbin/mount.rowan", "lib/systemd/system/rowan@.service", "lib/sysctl.d/60-rowan.conf",
                 "lib/systemd/system/sysinit.target.wants/rowan-clock.service",
                 "share/doc/rowan/libraries/libc6.copyright", "share/rowan/smb-rowan.conf", "share/rowan/alerts.yml",
                 "share/rowan/ganesha-rowan.conf", "share/rowan/rowan-failover"]:
        assert (prefix / path).is_file()
    assert r"rowan release publish" in run_command("zcat", prefix / "share/man/man1/rowan.1.gz")
    completion = 'source "$0"; COMP_WORDS=(rowan --json volume create --b); COMP_CWORD=4; _rowan; echo $COMPREPLY'
    assert run_command("bash", "-c", completion, prefix / "share/bash-completion/completions/rowan") == "--block\n"
    output = run_command(sys.executable, SOURCE_DIRECTORY / "tools/demo.py",
                         env={**os.environ, "ROWAN_BINARY": prefix / "bin/rowan"})
    assert re.search(r"Wrong answers: +0\n +Errors: +0\n", output)


def install_glibc_2_28(root, directory):
    """Installs the glibc of RHEL 8, with a name service module that is linked to it, as that of SSSD would be."""
    if not shutil.which("micromamba"):
        pytest.skip("needs micromamba, to install glibc 2.28 from conda-forge")
    run_command("micromamba", "create", "--yes", "--prefix", directory, "-c", "conda-forge", "sysroot_linux-64=2.28")
    (sysroot,) = directory.glob("*/sysroot")
    shutil.copytree(sysroot / "lib64", root / "lib64", symlinks=True)
    source = """#include <pwd.h>
        int _nss_directory_getpwuid_r(uid_t user_id, struct passwd* user) {
          *user = (struct passwd){"artist", "x", user_id, user_id, "", "/home/artist", ""};
          return 1;
        }"""
    libraries = [root / "lib64" / name for name in ("libpthread.so.0", "libdl.so.2", "libc.so.6")]
    run_command("gcc", "-shared", "-fPIC", "-nostdlib", "-o", root / "lib64/libnss_directory.so.2",
                "-Wl,--no-as-needed", *libraries, "-xc", "-", input=source)
    (root / "etc/ld.so.conf").write_text("/lib64\n")
    run_command(sysroot / "sbin/ldconfig", "-r", root)
    (root / "etc/passwd").write_text("")


@requires_root
@pytest.mark.parametrize("glibc_version", ["none", "2.28"])
def test_tarball_runs_a_cluster_in_a_root_with_another_glibc(tmp_path, fuse, glibc_version):
    root = tmp_path / "root"
    for name in ("etc", "proc", "dev", "opt/rowan", "home/artist", "shots"):
        (root / name).mkdir(parents=True)
    for name, text in {"nsswitch.conf": "passwd: absent directory files\nhosts: files dns myhostname",
                       "passwd": "artist:x:1234:1234::/home/artist:", "hosts": "127.0.0.1 listed.test",
                       "resolv.conf": "nameserver 127.0.0.1"}.items():
        (root / "etc" / name).write_text(text + "\n")
    if glibc_version == "2.28":
        install_glibc_2_28(root, tmp_path / "sysroot")
    run_command("tar", "-C", root / "opt/rowan", "--strip-components=1", "-xf", build_package("tarball", tmp_path))
    script = """mount -t proc none root/proc
        for name in null fuse urandom; do touch root/dev/$name; mount --bind /dev/$name root/dev/$name; done
        "$@" >&2
        rowan() { chroot root /opt/rowan/bin/rowan "$@" >&2; }
        rowan cluster up /cluster --set cache_size=128M
        cat /proc/$(cat root/cluster/nodes/meta-0/pid)/comm
        for name in listed unlisted; do
          sed s/127.0.0.1/$name.test/ root/cluster/admin.toml >root/cluster/$name.toml
        done
        rowan --config /cluster/listed.toml volume create shots
        export ROWAN_CONFIG=/cluster/unlisted.toml
        chroot root /opt/rowan/sbin/mount.rowan shots /shots >&2
        echo pixels >root/shots/frame
        umount root/shots
        rowan release publish shots
        rowan release mount shots /shots
        cat root/shots/current/shots/frame

        rowan volume create disk --block 1M
        rowan access issue artist /home/artist
        rowan access grant artist --volume disk --write
        chown -R 1234:1234 root/home/artist
        env -u HOME -u XDG_STATE_HOME chroot --userspec=+1234:+1234 --groups= root /opt/rowan/bin/rowan \\
          --config /home/artist/client.toml nbd disk --socket /home/artist/socket >&2
        ls root/home/artist/.local/state
        rowan cluster down /cluster"""
    output = run_in_namespaces(script, tmp_path, sys.executable, Path(__file__).with_name("mock_dns_server.py"))
    assert output.split() == ["rowan", "pixels", "rowan"]


@requires_root
@pytest.mark.parametrize("package_format, install_command, removal_command", [
    ("deb", "dpkg --install", "dpkg --remove"),
    ("rpm", "rpm --dbpath /var/lib/rpm --nodeps --upgrade --replacepkgs", "rpm --dbpath /var/lib/rpm --erase")])
def test_package_serves_a_mount_from_fstab_and_stops_nodes_at_removal(tmp_path, fuse, package_format, install_command,
                                                                      removal_command):
    # The overlays, the empty /run and the mocks keep the installation away from this machine and its systemd.
    script = """mount -t tmpfs none /run
        for name in etc usr var; do
          mkdir /run/$name-upper /run/$name-work
          mount -t overlay none /$name -o lowerdir=/$name,upperdir=/run/$name-upper,workdir=/run/$name-work
        done
        mkdir -p /run/systemd/system /lib/systemd
        for path in /usr/bin/systemctl /lib/systemd/systemd-sysctl; do
          rm -f $path
          printf '#!/bin/sh\\necho "${0##*/} $*" >>/run/calls' >$path
          chmod +x $path
        done
        PATH=/usr/sbin:/usr/bin
        $1 output/* >&2
        ls /usr/share/rowan/{smb-rowan.conf,alerts.yml} >&2
        stat --format %U:%a /var/lib/rowan/nodes
        rowan cluster up cluster --sites 0 --set cache_size=128M >&2
        export ROWAN_CONFIG=$PWD/cluster/admin.toml
        rowan volume create shots >&2
        mkdir shots
        echo "shots $PWD/shots rowan config=$ROWAN_CONFIG,_netdev 0 0" >>/etc/fstab
        mount "$PWD/shots" >&2
        grep -o '/[^ ]*[.]so[^ ]*$' /proc/$(cat cluster/nodes/meta-0/pid)/maps | xargs dirname | sort -u

        $1 output/* >&2
        echo pixels >shots/frame
        umount shots
        rowan export shots:frame frame >&2
        cat frame
        $2 rowan >&2
        test ! -e /usr/bin/rowan -a ! -e /usr/lib/rowan
        find cluster -name pid
        LC_ALL=C sort -u /run/calls"""
    build_package(package_format, tmp_path)
    assert run_in_namespaces(script, tmp_path, install_command, removal_command).splitlines() == [
        "rowan:700", "/usr/lib/rowan", "pixels", "systemctl --no-reload disable rowan@.service",
        "systemctl daemon-reload", "systemctl start rowan-clock.service", "systemctl stop rowan@*.service",
        "systemd-sysctl --prefix=fs.fuse.max_pages_limit"]


@pytest.mark.old_kernel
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
