"""Reads whose process is in a long mmap, which holds its mmap_lock while it saves dirty pages."""

import concurrent.futures
import contextlib
import mmap
import os
import subprocess
import time
from pathlib import Path
from types import SimpleNamespace

import pytest

from harness import wait_until
from mount_support import requires_root, run
from page_cache_support import PAGE, map_new_file, pause_nodes, read_to_address

pytestmark = [requires_root, pytest.mark.usefixtures("deadlock_watchdog")]

DIRTY_PAGE_COUNT = 16
# Arguments: source, output, open flags, thread count, mode, AIO depth. The threads read the source until the first
# thread, at a line of input, has dirtied its mapping of the output and has mapped that again. It prints the number
# of failed synchronous reads.
JOB_SOURCE = r"""
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

enum { LENGTH = 512 };
static int source, depth;
static char private_buffer[LENGTH], *buffer = private_buffer;
static const char* mode;
static atomic_long is_done, error_count;

static void* repeat_reads(void* argument) {
  for (const struct iovec vector = {buffer, LENGTH}; !is_done; usleep(10000)) {
    const long count = strcmp(mode, "vector") ? pread(source, buffer, LENGTH, 0) : preadv(source, &vector, 1, 0);
    error_count += count != LENGTH;
  }
  return argument;
}

static void* repeat_submissions(void* argument) {
  aio_context_t context = 0;
  if (syscall(SYS_io_setup, depth, &context) != 0) abort();
  struct iocb request = {.aio_fildes = source, .aio_buf = (long)buffer, .aio_nbytes = LENGTH}, *pointer = &request;
  struct io_event event;
  for (int pending_count = 0; !is_done || pending_count > 0;) {
    if (!is_done && pending_count < depth) pending_count += syscall(SYS_io_submit, context, 1, &pointer) == 1;
    else pending_count -= syscall(SYS_io_getevents, context, 1, 1, &event, 0) == 1;
  }
  return argument;
}

int main(int argument_count, char** arguments) {
  source = open(arguments[1], atoi(arguments[3]));
  const int output = open(arguments[2], O_RDWR), thread_count = atoi(arguments[4]);
  const long size = lseek(output, 0, SEEK_END);
  mode = arguments[5];
  depth = atoi(arguments[6]);
  char* const mapping = memset(mmap(0, size, PROT_READ | PROT_WRITE, MAP_SHARED, output, 0), 1, size);
  void* const reserved = mmap(0, 1, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  const int is_mapped = strcmp(mode, "mapped") == 0;
  if (is_mapped) buffer = mapping;
  pthread_t threads[thread_count];
  for (int index = 0; index < thread_count; ++index) {
    pthread_create(threads + index, 0, depth > 0 ? repeat_submissions : repeat_reads, 0);
  }
  usleep(300000);
  puts("ready");
  fflush(stdout);
  getchar();
  memset(mapping, 2, size);
  // With MAP_FIXED, a read of /proc/PID/maps waits for the call on recent kernels too.
  mmap(is_mapped ? 0 : reserved, 1, PROT_READ, MAP_SHARED | (is_mapped ? 0 : MAP_FIXED), output, 0);
  is_done = 1;
  for (int index = 0; index < thread_count; ++index) pthread_join(threads[index], 0);
  printf("%ld\n", error_count);
}
"""


@pytest.fixture
def host(shots_cluster, tmp_path):
    run("gcc", "-pthread", "-o", tmp_path / "job", "-xc", "-", input=JOB_SOURCE, text=True)
    root = shots_cluster.mount("shots", "--gateway", "gateway-0").path
    output_root = shots_cluster.mount("shots", "--gateway", "gateway-1", "--no-failover").path
    (root / "source").write_bytes(bytes(PAGE))
    jobs = []

    def start_job(mode, thread_count=1, flags=0, depth=0, output_directory=output_root):
        output = output_directory / f"output-{len(jobs)}"
        output.write_bytes(bytes(DIRTY_PAGE_COUNT * PAGE))
        arguments = list(map(str, (tmp_path / "job", root / "source", output, flags, thread_count, mode, depth)))
        jobs.append(subprocess.Popen(arguments, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0))
        assert jobs[-1].stdout.readline() == b"ready\n"
        return jobs[-1]

    @contextlib.contextmanager
    def block_mmaps():
        with pause_nodes(shots_cluster, ["gateway-1"]):
            for job in jobs:
                job.stdin.write(b"\n")
            wait_until(lambda: all("mmap" in Path(f"/proc/{job.pid}/stack").read_text() for job in jobs),
                       "each job is in its mmap")
            yield

    yield SimpleNamespace(root=root, start_job=start_job, block_mmaps=block_mmaps)
    for job in jobs:
        with job:
            job.stdin.close()
            try:
                job.wait(30)
            except subprocess.TimeoutExpired:
                run("umount", "--no-canonicalize", "--force", "--lazy", root)
                raise


def test_asynchronous_reads_beside_an_mmap_leave_other_mappings_current(shots_cluster, host):
    remote_root = shots_cluster.mount("shots", "--gateway", "gateway-0").path
    (remote_root / "unrelated").write_bytes(bytes(PAGE))
    with open(host.root / "unrelated", "r+b") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as mapping, \
            open(remote_root / "unrelated", "r+b", 0) as remote_file:
        assert mapping[0] == 0
        host.start_job("private", depth=32)
        with host.block_mmaps():
            time.sleep(0.5)  # The searches begin to wait.
            os.pwrite(remote_file.fileno(), b"\1", 0)
            wait_until(lambda: mapping[0] == 1, "the unrelated mapping has the write", 20)


@pytest.mark.parametrize("flags", [0, os.O_DIRECT])
def test_mmap_ends_although_asynchronous_reads_fill_the_background_queue(host, flags):
    job = host.start_job("private", thread_count=8, flags=flags, depth=256, output_directory=host.root)
    job.stdin.write(b"\n")
    assert job.wait(40) == 0


@pytest.mark.parametrize("thread_count", [1, pytest.param(80, marks=pytest.mark.xfail(
    reason="client9-4: beyond 128 waiting threads, O_DIRECT gives EINTR", raises=AssertionError, strict=False))])
def test_synchronous_direct_reads_beside_an_mmap_give_no_eintr(host, thread_count):
    jobs = [host.start_job(mode, thread_count, flags=os.O_DIRECT) for mode in ("private", "vector")]
    with host.block_mmaps():
        time.sleep(6)  # Longer than the timeout of a search for an asynchronous read.
    assert [int(job.stdout.readline()) for job in jobs] == [0, 0]


@pytest.mark.parametrize("job_count", [1, pytest.param(2, marks=pytest.mark.xfail(
    reason="read10-4: two processes in an mmap take all store slots", raises=AssertionError, strict=False))])
def test_mmap_delays_no_other_process_read_into_a_mapping(host, job_count):
    for _ in range(job_count):
        host.start_job("mapped", thread_count=32)
    with open(host.root / "source", "rb", 0) as source, \
            map_new_file(host.root / "target", PAGE) as (_, mapping, address), \
            concurrent.futures.ThreadPoolExecutor(1) as executor:
        mapping[0] = 1
        with host.block_mmaps():
            time.sleep(0.5)  # The stores begin to wait.
            read = executor.submit(read_to_address, source.fileno(), address, PAGE, 0)
            assert concurrent.futures.wait([read], timeout=20 if job_count == 1 else 3).done
        assert read.result() == PAGE
