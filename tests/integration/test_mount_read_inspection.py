"""The search for a read's buffer fails no plain read, and stalls no other process."""

import collections
import contextlib
import ctypes
import fcntl
import mmap
import os
import platform
import re
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness import wait_until
from lock_support import pause_mount
from mount_support import requires_root, run, start_python
from page_cache_support import PAGE, map_new_file, pause_nodes, read_to_address, submit_waiting_call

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
# At the first line of input, a thread reads argv[1] into a dirty mapping of argv[2]. At the second, the first thread
# maps that file again. It prints the read's result.
MAPPING_READER_SCRIPT = """import concurrent.futures, ctypes, mmap, os, sys
library = ctypes.CDLL(None, use_errno=True)
source, target = os.open(sys.argv[1], int(sys.argv[3])), os.open(sys.argv[2], os.O_RDWR)
mapping = mmap.mmap(target, 0); mapping[0] = 9; buffer = ctypes.byref(ctypes.c_char.from_buffer(mapping))
def read_page():
    count = library.pread(source, buffer, ctypes.c_size_t(len(mapping)), ctypes.c_long(0))
    return count if count >= 0 else -ctypes.get_errno()
print(flush=True); input()
read = concurrent.futures.ThreadPoolExecutor().submit(read_page); input()
library.mmap(None, ctypes.c_size_t(1), mmap.PROT_READ, mmap.MAP_SHARED, target, ctypes.c_long(0))
read.result(); mapping.flush(); print(read.result())"""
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
        with pause_mount(source_mount):
            read = submit_waiting_call(executor, read_to_address, source, address, length, 7)
            fcntl.flock(target, fcntl.LOCK_SH)
        assert read.result() == length
        mapping.flush()
    assert (mounts[1] / "target").read_bytes() == CONTENT[7:7 + length]


def mount_without_query(cluster, *options):
    library = cluster.root / "kernel.so"
    run("gcc", "-shared", "-fPIC", "-o", library, "-xc", "-", input=NO_QUERY_SOURCE, text=True)
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("LD_PRELOAD", str(library))
        return cluster.mount("shots", *options)


@pytest.mark.parametrize("flags", [0, os.O_DIRECT])
def test_read_into_a_mapping_is_saved_beside_a_long_mmap(shots_cluster, flags):
    source_mount = mount_without_query(shots_cluster)
    target_mount = shots_cluster.mount("shots")
    target_path = target_mount.path / "target"
    (source_mount.path / "source").write_bytes(CONTENT)
    target_path.write_bytes(bytes(PAGE))
    with start_python(MAPPING_READER_SCRIPT, source_mount.path / "source", target_path, str(flags)) as reader:
        def wait_for_thread(function_name):
            wait_until(lambda: any(function_name in path.read_text()
                                   for path in Path(f"/proc/{reader.pid}/task").glob("*/stack")),
                       f"a thread is in {function_name}")

        reader.stdout.readline()
        with contextlib.ExitStack() as stack:
            with pause_mount(source_mount), pause_nodes(shots_cluster, shots_cluster.list_nodes("gateway")):
                reader.stdin.write("\n")
                wait_for_thread("request_wait_answer")
                reader.stdin.write("\n")
                wait_for_thread("mmap")
                time.sleep(0.3)  # The target's mount copies the page.
                stack.enter_context(pause_mount(target_mount))
            time.sleep(6)
        result = int(reader.stdout.readline())
    assert result == PAGE
    assert (source_mount.path / "target").read_bytes() == CONTENT[:PAGE]


@pytest.mark.parametrize("has_query", [True, False], ids=["query", "no-query"])
def test_long_mmap_fails_no_read_of_its_process_and_stalls_no_other(shots_cluster, tmp_path, has_query):
    run("gcc", "-pthread", "-o", tmp_path / "reader", "-xc", "-", input=READER_SOURCE, text=True)
    options = ("--gateway", "gateway-0")
    root = (shots_cluster.mount("shots", *options) if has_query else mount_without_query(shots_cluster, *options)).path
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
