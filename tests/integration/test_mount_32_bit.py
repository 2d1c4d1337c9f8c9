"""A 32-bit program without large file support gets no EOVERFLOW from any kind of mount."""

import platform
import subprocess

import pytest

from mount_support import run

# Prints the size of the file system, and the inode numbers and name of each entry. Then it returns to the position
# after the 100th entry, and prints the entry that follows it.
LISTING_SOURCE = r"""
#include <dirent.h>
#include <err.h>
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <sys/stat.h>
#include <sys/statvfs.h>

int main(int argument_count, char** arguments) {
  _Static_assert(sizeof(ino_t) == 4 && sizeof(off_t) == 4, "");
  struct statvfs usage;
  if (statvfs(arguments[1], &usage) != 0) warn("statvfs");
  printf("%llu\n", (unsigned long long)usage.f_blocks * usage.f_frsize);
  DIR* directory = opendir(arguments[1]);
  long entry_count = 0, position = 0;
  for (struct dirent* entry; errno = 0, (entry = readdir(directory)) != NULL;) {
    struct stat status;
    if (fstatat(dirfd(directory), entry->d_name, &status, AT_SYMLINK_NOFOLLOW) != 0) err(1, "stat");
    printf("%lu %lu %s\n", entry->d_ino, status.st_ino, entry->d_name);
    if (++entry_count == 100) position = telldir(directory);
  }
  if (errno != 0) err(1, "readdir");
  seekdir(directory, position);
  puts(readdir(directory)->d_name);
}
"""


@pytest.mark.skipif(platform.machine() != "x86_64", reason="needs a machine that runs i386 programs")
def test_statvfs_stat_and_readdir(cluster, fuse, tmp_path):
    run("gcc", "-m32", "-idirafter", "/usr/include/x86_64-linux-gnu", "-o", tmp_path / "list", "-xc", "-",
        input=LISTING_SOURCE, text=True)
    names = [f"texture-{index}" for index in range(5000)]
    (tmp_path / "textures").mkdir()
    for name in names:
        (tmp_path / "textures" / name).touch()
    cluster.run("volume", "create", "assets", "--quota", "1G")
    cluster.run("import", tmp_path / "textures", "assets:textures")
    cluster.run("snapshot", "create", "assets", "monday")
    cluster.run("release", "publish", "assets")
    live_path, release_path = cluster.mount("assets").path, cluster.mount_release("assets").path
    for directory, expected_names in [(live_path / "textures", names),
                                      (cluster.mount("assets@monday").path / "textures", names),
                                      (release_path / "current/assets/textures", names),
                                      (release_path / "releases", ["1"]), (release_path / "current", ["assets"])]:
        result = subprocess.run([tmp_path / "list", directory], capture_output=True, text=True, timeout=120)
        assert (result.stderr, result.returncode) == ("", 0), directory
        size, *lines, resumed_name = result.stdout.splitlines()
        listed_inodes, inodes, listed_names = zip(*(line.split() for line in lines[2:]))
        assert sorted(listed_names) == sorted(expected_names)
        assert listed_inodes == inodes and len(set(inodes)) == len(expected_names)
        if expected_names is names:
            assert resumed_name == lines[100].split()[2]
        if directory.parent == live_path:
            assert int(size) == 1 << 30
