"""The search for a read's buffer fails no plain read, and stalls no other process."""

import collections
import contextlib
import ctypes
import fcntl
import mmap
import os
import platform
import re
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import wait_until
from mount_support import requires_root, run
from test_mount_kernel_state import pause_nodes
from test_mount_mixed_access import submit_waiting_call
from test_mount_page_cache import PAGE
from test_mount_reads_into_mappings import map_new_file, read_to_address

pytestmark = [requires_root, pytest.mark.usefixtures("deadlock_watchdog")]

CONTENT = bytes(range(1, 256)) * 256
# 20 threads read the file argv[1] into a private buffer. At a line of input, the first thread maps argv[2] again, which
# saves its dirty page. It then prints how many reads have failed, and how many have ended 2 to 4 s into the mmap.
READER_SOURCE = r"""
#include <fcntl.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

enum { THREAD_COUNT = 20 };
static int source;
static char buffer[4096];
static atomic_long start_time, is_done, error_count, late_read_count;

static void* repeat_reads(void* argument) {
  for (; !is_done; usleep(100000)) {
    error_count += pread(source, buffer, sizeof(buffer), 0) != sizeof(buffer);
    late_read_count += start_time != 0 && time(0) - start_time >= 2 && time(0) - start_time <= 4;
  }
  return argument;
}

int main(int argument_count, char** arguments) {
  source = open(arguments[1], O_RDONLY);
  const int output = open(arguments[2], O_RDWR);
  volatile char* const page = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, output, 0);
  *page = 1;
  pthread_t threads[THREAD_COUNT];
  for (int index = 0; index < THREAD_COUNT; ++index) pthread_create(threads + index, 0, repeat_reads, 0);
  puts("ready");
  fflush(stdout);
  getchar();
  *page = 2;
  start_time = time(0);
  mmap(0, 4096, PROT_READ, MAP_SHARED, output, 0);
  is_done = 1;
  for (int index = 0; index < THREAD_COUNT; ++index) pthread_join(threads[index], 0);
  printf("%ld %ld\n", error_count, late_read_count);
}
"""
# A preloaded mock of a kernel without PROCMAP_QUERY.
NO_QUERY_SOURCE = r"""
#include <errno.h>
#include <sys/syscall.h>
#include <unistd.h>
int ioctl(int descriptor, unsigned long command, void* argument) {
  if ((command & 0xffff) != ('f' << 8 | 17)) return syscall(SYS_ioctl, descriptor, command, argument);
  errno = ENOTTY;
  return -1;
}
"""


@contextlib.contextmanager
def open_through_overlay(cluster, root, xino):
    """Yields the descriptor of a file with CONTENT whose layer is below `root`."""
    (root / "image").mkdir()
    (root / "image/file").write_bytes(CONTENT)
    empty, merged = cluster.root / "empty", cluster.root / "merged"
    empty.mkdir()
    merged.mkdir()
    run("mount", "-t", "overlay", "-o", f"lowerdir={empty}:{root}/image,xino={xino}", "overlay", merged)
    try:
        with open(merged / "file", "rb", 0) as file:
            yield file.fileno()
    finally:
        run("umount", "--lazy", merged)


@pytest.mark.parametrize("xino", ["off", "on"])
def test_read_through_an_overlay_into_a_private_buffer_gives_no_eintr(shots_cluster, xino):
    root = shots_cluster.mount("shots").path
    buffer = ctypes.create_string_buffer(PAGE)
    results = collections.Counter()
    with open_through_overlay(shots_cluster, root, xino) as source, \
            map_new_file(root / "shared", 16 * PAGE) as (file, mapping, _):
        for _ in range(20):
            assert mapping[0] == 0
            # Another process's write drops the page between this thread's reads.
            run("dd", "if=/dev/zero", f"of={file.name}", "bs=1", "count=1", "conv=notrunc", "status=none")
            results[read_to_address(source, ctypes.addressof(buffer), PAGE, 0)] += 1
    assert set(results) == {PAGE}, results


def test_read_through_an_overlay_into_a_mapping_of_another_mount_is_saved(shots_cluster, mounts):
    length = 4 * PAGE
    source_mount = shots_cluster.mount("shots")
    with open_through_overlay(shots_cluster, source_mount.path, "off") as source, \
            map_new_file(mounts[0] / "target", length) as (target, mapping, address), ThreadPoolExecutor(1) as executor:
        mapping[:] = bytes(length)
        os.kill(source_mount.get_pid(), signal.SIGSTOP)
        try:
            read = submit_waiting_call(executor, read_to_address, source, address, length, 7)
            fcntl.flock(target, fcntl.LOCK_SH)
        finally:
            os.kill(source_mount.get_pid(), signal.SIGCONT)
        assert read.result() == length
        mapping.flush()
    assert (mounts[1] / "target").read_bytes() == CONTENT[7:7 + length]


@pytest.mark.parametrize("has_query", [True, False], ids=["query", "no-query"])
def test_long_mmap_fails_no_read_of_its_process_and_stalls_no_other(shots_cluster, tmp_path, monkeypatch, has_query):
    run("gcc", "-pthread", "-o", tmp_path / "reader", "-xc", "-", input=READER_SOURCE, text=True)
    run("gcc", "-shared", "-fPIC", "-o", tmp_path / "kernel.so", "-xc", "-", input=NO_QUERY_SOURCE, text=True)
    with monkeypatch.context() as patch:
        if not has_query:
            patch.setenv("LD_PRELOAD", str(tmp_path / "kernel.so"))
        root = shots_cluster.mount("shots", "--gateway", "gateway-0").path
    remote_root = shots_cluster.mount("shots", "--gateway", "gateway-0").path
    output_root = shots_cluster.mount("shots", "--gateway", "gateway-1", "--no-failover").path
    output_names = [f"output-{index}" for index in range(5)]
    for name in ("source", "unrelated", *output_names):
        (remote_root / name).write_bytes(bytes(PAGE))
    with contextlib.ExitStack() as stack:
        readers = [stack.enter_context(subprocess.Popen([tmp_path / "reader", root / "source", output_root / name],
                                                        stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0))
                   for name in output_names]
        stack.callback(lambda: [reader.stdin.close() for reader in readers])
        file = stack.enter_context(open(root / "unrelated", "rb"))
        mapping = stack.enter_context(mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ))
        remote_file = stack.enter_context(open(remote_root / "unrelated", "r+b", 0))
        for reader in readers:
            reader.stdout.readline()
        assert mapping[0] == 0
        with pause_nodes(shots_cluster, ["gateway-1"]):
            for reader in readers:
                reader.stdin.write(b"\n")
            time.sleep(7)  # Longer than the timeouts of a search with O_DIRECT, and of the one that follows it.
            remote_file.write(b"\1")
            wait_until(lambda: mapping[0] == 1, "the unrelated mapping has the write", 20)
        error_counts, late_read_counts = zip(*(map(int, reader.stdout.readline().split()) for reader in readers))
    assert not any(error_counts)
    if has_query and tuple(map(int, re.findall(r"\d+", platform.release())[:2])) >= (7, 3):
        assert any(late_read_counts)
