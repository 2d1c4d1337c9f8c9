"""Callers that get no CPU time between a mount's reply and its effect in the kernel.

A real-time loop would starve other tests, so pytest runs this file only if it is named.
"""

import os
import subprocess
import time

from harness import wait_until
from lock_support import pause_mount
from mount_support import acquire_leases, requires_root, run, start_python

# Prints the mode of a directory as of the second of two calls.
STARVED_SCRIPT = """
import os, sys
os.sched_setaffinity(0, [int(sys.argv[2])])
descriptor = os.open(sys.argv[1], os.O_RDONLY)
print("ready", flush=True)
sys.stdin.readline()
print([os.fstat(descriptor).st_mode & 0o777 for _ in range(2)][1])
"""
# Prints whether a directory exists as of the second of two calls.
LOOKUP_SCRIPT = """
import os, sys
os.sched_setaffinity(0, [int(sys.argv[2])])
print([os.path.exists(sys.argv[1]) for _ in range(2)][1])
"""
# While DIRECTORY/armed exists, holds back the reply that gives a name a timeout. The process dies after sending it.
CRASH_SOURCE = r"""
#include <fcntl.h>
#include <linux/fuse.h>
#include <signal.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

ssize_t writev(int descriptor, const struct iovec* parts, int count) {
  const int crashes = count == 2 && parts[1].iov_len == sizeof(struct fuse_entry_out) &&
                      ((struct fuse_entry_out*)parts[1].iov_base)->entry_valid_nsec != 0 &&
                      access(DIRECTORY "/armed", F_OK) == 0;
  if (crashes) creat(DIRECTORY "/reached", 0600);
  while (crashes && access(DIRECTORY "/armed", F_OK) == 0) usleep(1000);
  const ssize_t size = syscall(SYS_writev, descriptor, parts, count);
  if (crashes) raise(SIGKILL);
  return size;
}
"""


def occupy_cpu(cpu, seconds):
    loop = subprocess.Popen(["timeout", str(seconds), "taskset", "--cpu-list", str(cpu), "chrt", "--fifo", "1", "sh",
                             "-c", "echo; while :; do :; done"], stdout=subprocess.PIPE)
    loop.stdout.readline()
    return loop


@requires_root
def test_starved_caller_of_a_paused_mount_sees_a_change_of_its_directory(shots_cluster):
    writer, reader = shots_cluster.mount("shots"), shots_cluster.mount("shots", "--kernel-cache")
    cpu = min(os.sched_getaffinity(0))
    (writer.path / "directory").mkdir(0o755)
    with start_python(STARVED_SCRIPT, reader.path / "directory", str(cpu)) as caller:
        caller.stdout.readline()
        acquire_leases((reader.path / "directory").stat)
        time.sleep(0.05)  # The kernel's timeouts expire.
        with pause_mount(reader):
            print(file=caller.stdin, flush=True)
            time.sleep(0.05)
            caller.stdin.close()
            loop = occupy_cpu(cpu, seconds=2)
        time.sleep(0.03)  # The mount answers the first call.
        with loop, pause_mount(reader):
            (writer.path / "directory").chmod(0o700)
            loop.terminate()
            time.sleep(0.2)
        assert int(caller.stdout.read()) == 0o700


@requires_root
def test_starved_caller_of_a_restarted_mount_sees_a_rename(shots_cluster, tmp_path, monkeypatch):
    run("gcc", "-shared", "-fPIC", f'-DDIRECTORY="{tmp_path}"', "-o", tmp_path / "crash.so", "-xc", "-",
        input=CRASH_SOURCE, text=True)
    writer = shots_cluster.mount("shots")
    with monkeypatch.context() as patch:
        patch.setenv("LD_PRELOAD", str(tmp_path / "crash.so"))
        reader = shots_cluster.mount("shots", "--kernel-cache")
    cpu = min(os.sched_getaffinity(0))
    (writer.path / "directory").mkdir()
    time.sleep(1)  # Only a quiet directory gets the longest timeout.
    acquire_leases((reader.path / "directory").stat)
    time.sleep(0.25)  # The kernel's timeout expires.
    (tmp_path / "armed").touch()
    with start_python(LOOKUP_SCRIPT, reader.path / "directory", str(cpu)) as caller:
        wait_until((tmp_path / "reached").exists)
        with occupy_cpu(cpu, seconds=3) as loop:
            (tmp_path / "armed").unlink()
            (writer.path / "directory").rename(writer.path / "renamed")
            loop.terminate()
        assert caller.stdout.read() == "False\n"
