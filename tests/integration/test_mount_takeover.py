"""A mount outlives its serving process, whether that is replaced, is killed or crashes."""

import contextlib
import errno
import fcntl
import itertools
import json
import mmap
import os
import random
import select
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness import ROWAN_BINARY, Client, stop_process, wait_until
from mount_support import MIB, expect_errno, start_python
from page_cache_support import pause_nodes
from takeover_support import CHANGING_SCRIPT, RESTARTS, check_unlock_of_inherited_lost_ranges, is_locked

SMALL_ASSETS = ["--small-files", "50", "--textures", "2", "--geometry-caches", "1"]


def wait_until_blocked(process):
    """Returns once `process`, which has announced its next call, waits in that call."""
    assert process.stdout.readline() == "calling\n"
    wait_until(lambda: open(f"/proc/{process.pid}/stat").read().split()[2] != "R", "the process waits")
    time.sleep(0.3)


@pytest.mark.old_kernel
@RESTARTS
def test_open_files_and_locks_stay(shots_cluster, restart):
    client, other = (shots_cluster.mount("shots") for _ in range(2))
    old_pids = [client.get_pid(), client.find_supervisor_pid()]
    with open(client.path / "frame", "w+b", buffering=0) as file, open(client.path / "gone", "w+b", 0) as unlinked:
        file.write(b"before ")
        unlinked.write(b"unlinked")
        os.unlink(unlinked.name)
        fcntl.flock(file, fcntl.LOCK_EX)
        fcntl.lockf(file, fcntl.LOCK_EX)
        restart(client)
        assert client.get_pid() != old_pids[0]
        assert (client.find_supervisor_pid() == old_pids[1]) == (restart is Client.kill_server)
        file.write(b"after")
        assert os.pread(unlinked.fileno(), 100, 0) == b"unlinked"
        assert is_locked(other.path / "frame") == [True, True]
    wait_until(lambda: is_locked(other.path / "frame") == [False, False], "closing has ended the locks")
    assert (other.path / "frame").read_bytes() == b"before after"
    wait_until(lambda: shots_cluster.try_json("volume", "unfinished", "shots") == [], "closing has finished the file")


def test_unlock_of_the_last_lost_range_ends_errors_after_a_takeover(create_cluster, fuse):
    cluster = create_cluster("--sites", 0, "--stores", 3, "--gateways", 2, "--set", "meta.session_timeout=10s")
    cluster.run("volume", "create", "shots")
    check_unlock_of_inherited_lost_ranges(cluster.mount("shots"), cluster.mount("shots"), Client.start)


# An old kernel splits the largest appends.
@pytest.mark.parametrize("restart_count, repeat_counts", [(40, [1, 1, 1, 1000, 600_000]),
                                                          pytest.param(4, [1, 600_000], marks=pytest.mark.old_kernel)])
def test_changes_apply_once_across_restarts(create_cluster, fuse, restart_count, repeat_counts):
    cluster = create_cluster("--stores", 3, "--gateways", 1, "--sites", 0)
    cluster.run("volume", "create", "shots")
    client = cluster.mount("shots")
    processes = [start_python(CHANGING_SCRIPT, client.path / str(index), count)
                 for index, count in enumerate(repeat_counts)]
    assert all(process.stdout.readline() == "started\n" for process in processes)
    for index in range(restart_count):
        time.sleep(random.uniform(0, 0.1) if index % 4 else 1)
        client.start() if index % 8 == 0 else client.kill_server()
    for index, (process, repeat_count) in enumerate(zip(processes, repeat_counts)):
        output = process.communicate("\n", 120)[0]
        assert process.returncode == 0 and int(output) > 1
        expected = b"".join(b"%d\n" % number * repeat_count for number in range(int(output)))
        assert (client.path / str(index) / "log").read_bytes() == expected
    wait_until(lambda: cluster.try_json("volume", "unfinished", "shots") == [], "all files are finished")


@RESTARTS
def test_buffered_append_that_commits_before_its_reply_applies_once(shots_cluster, restart):
    # A page fault waits for the stores, the open for that page, and the append's reply for the open.
    script = """
import mmap, os, sys, threading, time
def wait_in_kernel(thread_id, *function_names):
    while not any(name in open(f"/proc/{thread_id}/wchan").read() for name in function_names):
        time.sleep(0.01)
    time.sleep(0.3)
log = os.open(sys.argv[1], os.O_RDWR | os.O_APPEND)
mapping = mmap.mmap(log, 0, mmap.MAP_PRIVATE)
for _ in range(2):
    os.write(log, b"x")
os.fsync(log)
print("mapped", flush=True)
input()
os.write(log, b"x")
def start_page_fault(offset):
    if (child_id := os.fork()) == 0:
        os._exit(mapping[offset])
    wait_in_kernel(child_id, "folio", "page", "request")
if os.fork() == 0:
    input()
    start_page_fault(-1 << 20)
    print("faulting", flush=True)
    os._exit(os.wait()[1])
start_page_fault(len(mapping) // 2)
opener = threading.Thread(target=os.open, args=(sys.argv[1], os.O_RDONLY))
opener.start()
wait_in_kernel(opener.native_id, "request")
print("calling", flush=True)
os.write(log, b"once")
print("appended", flush=True)
for _ in range(2):
    os.wait()
"""
    other_root, size = shots_cluster.mount("shots", "--gateway", "gateway-1").path, 8 * MIB + 1000
    # A gateway gives up a write after 2 s without stores, and a stopped mount cannot repeat it. So a busy machine can
    # miss the time in which the append commits. Only this set-up is repeated then.
    for name in (f"log-{index}" for index in range(6)):
        client = shots_cluster.mount("shots", "--write-back", "--gateway", "gateway-0")
        other_path = other_root / name
        other_path.write_bytes(bytes(size))
        appender = start_python(script, client.path / name)
        assert appender.stdout.readline() == "mapped\n"
        with ThreadPoolExecutor(1) as executor, pause_nodes(shots_cluster, shots_cluster.list_nodes("store")):
            print(file=appender.stdin, flush=True)
            wait_until_blocked(appender)
            executor.submit(other_path.stat)
            time.sleep(0.5)  # That recalls the write lease, so the mount sends the append.
            os.kill(client.get_pid(), signal.SIGSTOP)
        with contextlib.suppress(TimeoutError):
            wait_until(lambda: other_path.read_bytes()[size:] == b"xxxonce", "the append has committed", 20)
            break
        assert other_path.read_bytes()[size:] in (b"xx", b"xxx")
        appender.kill()
        appender.stdin.close()
        client.stop(signal.SIGKILL)
    else:
        pytest.fail("the append has not committed before the mount stopped, in any attempt")
    with pause_nodes(shots_cluster, shots_cluster.list_nodes("store")):
        # A takeover needs a running server. A second page fault keeps the open waiting once the first has ended.
        print(file=appender.stdin, flush=True)
        assert appender.stdout.readline() == "faulting\n"
        if restart is Client.start:
            os.kill(client.get_pid(), signal.SIGCONT)
        assert not select.select([appender.stdout], [], [], 1)[0], "the append has returned before the restart"
        restart(client)
    assert appender.wait(60) == 0
    assert other_path.read_bytes()[size:] == b"xxxonce"


def test_kill_during_the_copy_of_a_large_write_does_not_fail_it(shots_cluster):
    client = shots_cluster.mount("shots")
    content = random.Random(1).randbytes(4 * MIB)
    with open(client.path / "frame", "wb", buffering=0) as file:
        for _ in range(80):
            killer = threading.Timer(random.uniform(0, 0.003), client.kill_server)
            killer.start()
            assert os.pwrite(file.fileno(), content, 0) == len(content)
            killer.join()
            assert os.fstat(file.fileno()).st_size == len(content)
    assert (client.path / "frame").read_bytes() == content


@RESTARTS
def test_lock_waiter_continues(shots_cluster, restart):
    client, other = (shots_cluster.mount("shots") for _ in range(2))
    script = "import fcntl, sys; f = open(sys.argv[1]); print('calling', flush=True); fcntl.flock(f, fcntl.LOCK_EX)"
    with open(other.path / "lock", "w") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        waiter = start_python(script, client.path / "lock")
        wait_until_blocked(waiter)
        restart(client)
        os.listdir(client.path)
        assert waiter.poll() is None
    assert waiter.wait(60) == 0


def test_kill_while_the_mount_calls_stat_on_its_own_inode(shots_cluster):
    """It does so after each chmod by another host. That thread stays in the kernel until the successor replies."""
    def stop_during_probe():
        process_id = client.get_pid()
        os.kill(process_id, signal.SIGSTOP)
        time.sleep(0.01)
        for path in Path(f"/proc/{process_id}/task").glob("*/wchan"):
            with contextlib.suppress(OSError):
                if path.read_text() == "request_wait_answer":
                    return True
        os.kill(process_id, signal.SIGCONT)
        return False

    def change_and_check_modes():
        for mode in itertools.takewhile(lambda _: not is_finished, itertools.cycle([0o600, 0o644])):
            (other.path / "file").chmod(mode)
            assert os.fstat(file.fileno()).st_mode & 0o777 == mode

    client, other = shots_cluster.mount("shots"), shots_cluster.mount("shots")
    is_finished = False
    with open(client.path / "file", "w") as file, ThreadPoolExecutor() as executor:
        checks = executor.submit(change_and_check_modes)
        try:
            for _ in range(3):
                wait_until(stop_during_probe, "the mount is stopped during a probe")
                client.kill_server()
        finally:
            is_finished = True
        checks.result()


def test_successor_serves_during_an_outage(shots_cluster):
    client = shots_cluster.mount("shots", "--io-timeout", 0)
    script = "import os, sys; f = os.open(sys.argv[1], os.O_CREAT | os.O_WRONLY | os.O_APPEND); print(flush=True); " \
             "input(); print('calling', flush=True); os.write(f, b'once')"
    writer, victim = (start_python(script, client.path / name) for name in ("log", "other"))
    assert writer.stdout.readline() == victim.stdout.readline() == "\n"
    gateways = shots_cluster.list_nodes("gateway")
    for gateway in gateways:
        shots_cluster.pause_node(gateway)
    for process in (writer, victim):
        process.stdin.write("\n")
        wait_until_blocked(process)
    client.kill_server()
    # The kernel ends a request that was read only when a server answers it.
    victim.kill()
    victim.wait(60)
    for gateway in gateways:
        shots_cluster.resume_node(gateway)
    assert writer.wait(120) == 0
    assert (client.path / "log").read_bytes() == b"once"


def test_buffered_writes_are_saved_by_a_takeover_and_reported_after_a_kill(shots_cluster):
    client = shots_cluster.mount("shots", "--write-back")
    content = random.Random(1).randbytes(4 * MIB)
    # In processes of their own: starting a command closes copies of this one's descriptors, which flushes them.
    script = "import os, random, sys; f = os.open(sys.argv[1], os.O_CREAT | os.O_WRONLY); os.write(f, b'x'); " \
             "os.fsync(f); print(flush=True); os.pwrite(f, random.Random(1).randbytes(int(input())), 0); " \
             "print(flush=True); input()\ntry: os.fsync(f)\nexcept OSError as error: sys.exit(error.errno)"
    saved, lost = (start_python(script, client.path / name) for name in ("saved", "lost"))

    def write_content(process, size):
        process.stdin.write(f"{size}\n")
        assert process.stdout.readline() == "\n"

    assert saved.stdout.readline() == lost.stdout.readline() == "\n"
    stores = shots_cluster.list_nodes("store")
    for store in stores:
        shots_cluster.pause_node(store)
    write_content(lost, MIB // 4)  # A mount that has not measured its link yet buffers only 1 MiB.
    client.kill_server()
    for store in stores:
        shots_cluster.resume_node(store)
    lost.communicate("\n", 120)
    assert lost.returncode == errno.EIO

    write_content(saved, len(content))
    client.start()
    saved.communicate("\n", 120)
    assert saved.returncode == 0 and (client.path / "saved").read_bytes() == content
    wait_until(lambda: [entry["path"].lstrip("/") for entry in shots_cluster.try_json("volume", "unfinished", "shots")]
               == ["lost"], "only the file with lost writes is unfinished")


def test_takeover_may_end_and_begin_write_back(shots_cluster):
    client, other = shots_cluster.mount("shots", "--write-back"), shots_cluster.mount("shots")
    with open(client.path / "frame", "wb", buffering=0) as file:
        # A host that locks repeatedly grants the locks itself.
        for operation in [fcntl.LOCK_EX, fcntl.LOCK_UN] * 10 + [fcntl.LOCK_EX]:
            fcntl.lockf(file, operation)
        for options in ([], ["--write-back"]):
            client.arguments = ["mount", *options, "shots", client.path]
            client.start()
            assert is_locked(other.path / "frame") == [False, True]
            file.write(b"saved ")
            os.fsync(file.fileno())
        client.kill_server()
    assert (other.path / "frame").read_bytes() == b"saved saved "


def test_crash_is_logged_and_survived(shots_cluster):
    client = shots_cluster.mount("shots")
    with open(client.path / "frame", "wb", buffering=0) as file:
        client.kill_server(signal.SIGABRT)
        file.write(b"content")
    assert (client.path / "frame").read_bytes() == b"content"
    log_path = client.state_directory / "log"
    assert "SIGABRT received" in log_path.read_text()
    log_path.write_text("")


def test_repeated_crashes_fail_the_calls_in_progress(shots_cluster):
    client = shots_cluster.mount("shots", "--io-timeout", 0)
    script = "import os, sys; f = os.open(sys.argv[1], os.O_CREAT | os.O_WRONLY); print('calling', flush=True)\n" \
             "try: os.write(f, b'x')\nexcept OSError as error: sys.exit(error.errno)"
    stores = shots_cluster.list_nodes("store")
    for store in stores:
        shots_cluster.pause_node(store)
    writer = start_python(script, client.path / "frame")
    wait_until_blocked(writer)
    for _ in range(4):
        assert writer.poll() is None
        client.kill_server(signal.SIGUSR1)
    assert writer.wait(60) == errno.EIO
    for store in stores:
        shots_cluster.resume_node(store)
    result = shots_cluster.run("release", "publish", "shots", "--file-timeout", 2, check=False)
    assert result.returncode == 1 and "frame" in result.stderr


def test_snapshot_mount_keeps_its_open_files(shots_cluster):
    content = random.Random(1).randbytes(MIB)
    path = shots_cluster.mount("shots").path / "frame"
    path.write_bytes(content)
    shots_cluster.run("snapshot", "create", "shots", "monday")
    path.unlink()
    client = shots_cluster.mount("shots@monday")
    with open(client.path / "frame", "rb") as file:
        client.start()
        client.kill_server()
        assert file.read() == content


def test_mount_over_one_that_does_not_answer_is_refused(shots_cluster, tmp_path):
    client = shots_cluster.mount("shots", "--gateway", "gateway-0", "--no-failover", "--no-leases", "--io-timeout", 0)
    shots_cluster.kill_nodes("gateway-0")
    result = shots_cluster.run("mount", "shots", client.path, "--state-directory", tmp_path / "state", check=False)
    assert result.returncode == 1 and "has not answered for 5 s; unmount it first" in result.stderr


def test_refused_takeover_leaves_the_mount_serving(shots_cluster):
    shots_cluster.run("volume", "create", "other")
    client = shots_cluster.mount("shots")
    with open(client.path / "frame", "wb", buffering=0) as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        for arguments, message in ((["other"], "already serves"), (["shots", "--read-only"], "--read-only"),
                                   (["shots", "--gateway", "absent"], "absent"),
                                   (["shots", "--mappable-files", "a/b"], "--mappable-files")):
            result = shots_cluster.run("mount", *arguments, client.path, "--state-directory", client.state_directory,
                                       check=False)
            assert result.returncode == 1 and message in result.stderr
            file.write(b"x")
        assert is_locked(shots_cluster.mount("shots").path / "frame")[0]
    assert (client.path / "frame").read_bytes() == b"xxxx"


def test_mount_ends_if_no_server_can_start(shots_cluster):
    client = shots_cluster.mount("shots")
    supervisor_pid, server_pid = client.find_supervisor_pid(), client.get_pid()
    hidden_directory = (shots_cluster.directory / "tls").rename(shots_cluster.root / "hidden")
    try:
        stop_process(server_pid)
        with pytest.raises(OSError) as raised:
            os.listdir(client.path)
        assert raised.value.errno in (errno.ENOTCONN, errno.ECONNABORTED)
        with expect_errno(errno.ENOTCONN):
            os.listdir(client.path)
    finally:
        hidden_directory.rename(shots_cluster.directory / "tls")
    client.start()
    assert client.find_supervisor_pid() != supervisor_pid and os.listdir(client.path) == []


def test_foreground_command_ends_at_a_takeover_and_at_sigterm(shots_cluster):
    path = shots_cluster.root / "mount"
    path.mkdir()
    processes = []
    for _ in range(2):
        processes.append(shots_cluster.spawn("mount", "shots", path, "--foreground", "--state-directory",
                                             shots_cluster.root / "state"))
        assert processes[-1].stdout.readline().startswith(b"Serving")
    assert processes[0].wait(60) == 0 and path.is_mount()
    processes[1].terminate()
    assert processes[1].wait(60) == 0 and os.listdir(path) == [] and not path.is_mount()


@RESTARTS
def test_release_mount_keeps_files_mappings_pins_and_releases(cluster, fuse, restart):
    cluster.run("volume", "create", "assets")
    source = cluster.mount("assets").path
    (source / "textures").mkdir()
    contents = {number: random.Random(number).randbytes(MIB) for number in range(1, 5)}
    for content in contents.values():
        for name in ("mapped", "unseen"):
            (source / "textures" / name).write_bytes(content)
        cluster.run("release", "publish", "assets")
    client = cluster.mount_release("assets")
    releases = client.path / "releases"
    job = subprocess.Popen([ROWAN_BINARY, "release", "exec", client.path, "--release", "2", "--", "sh", "-c",
                            f"echo; read line; cat {client.path}/current/assets/textures/unseen"],
                           stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    assert job.stdout.readline() == b"\n"
    directory = os.open(releases / "1/assets/textures", os.O_RDONLY)
    with open(releases / "1/assets/textures/mapped", "rb") as file:
        mapping = mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)
    assert (releases / "3/assets/textures/mapped").exists()

    restart(client)
    cluster.run("release", "retain", "assets", 1)
    wait_until(lambda: sorted(os.listdir(releases)) == ["1", "2", "4"], "the unused release is retired", 180)
    assert mapping[:] == contents[1]
    with open(os.open("unseen", os.O_RDONLY, dir_fd=directory), "rb") as file:
        assert file.read() == contents[1]
    assert job.communicate(b"\n", 60)[0] == contents[2]
    assert (client.path / "current/assets/textures/unseen").read_bytes() == contents[4]
    mapping.close()
    os.close(directory)
    wait_until(lambda: os.listdir(releases) == ["4"], "the other releases are retired", 180)


def test_render_wave_continues_while_every_mount_is_replaced_and_killed(cluster, fuse):
    for volume in ("assets", "shots"):
        cluster.run("volume", "create", volume)
    cluster.run("bench", "assets", cluster.mount("assets").path, 1, *SMALL_ASSETS)
    cluster.run("release", "publish", "assets")
    hosts = [(cluster.mount_release("assets"), cluster.mount("shots")) for _ in range(2)]
    options = [word for assets, shots in hosts
               for word in ("--assets", assets.path / "current/assets", "--shots", shots.path)]
    restarts = [(restart, client) for restart in (Client.start, Client.kill_server)
                for client in (*hosts[0], *hosts[1])]
    # A restart counts only if a wave has run throughout, so a slow machine needs several waves.
    while restarts:
        wave = cluster.spawn("bench", "render", "--json", *options, "--through-current", "--tasks", 4,
                             "--duration", 10, "--frame-size", "1M")
        wait_until(lambda: wave.poll() is not None or os.listdir(hosts[0][1].path), "the wave has started")
        while restarts and wave.poll() is None:
            time.sleep(0.5)
            restart, client = restarts[-1]
            restart(client)
            if wave.poll() is None:
                restarts.pop()
        output, error_output = wave.communicate(timeout=300)
        assert wave.returncode == 0, error_output
        report = json.loads(output)
        assert (report["errors"], report["wrong_answers"]) == (0, 0) and report["verified_tasks"] > 0
