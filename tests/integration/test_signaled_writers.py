"""A writer that handles SIGINT or SIGTERM, and then closes its file itself (I17)."""

import contextlib
import fcntl
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest

from harness import wait_until
from mount_support import MIB, requires_root, start_python, try_lock
from writer_support import PRELUDE, check_causes, make_handler_script, run_writer, wait_until_blocked

pytestmark = [requires_root, pytest.mark.skipif("tracefs" not in Path("/proc/filesystems").read_text(),
                                                reason="the kernel has no tracepoints")]


@pytest.fixture
def assets_cluster(create_cluster, fuse):
    cluster = create_cluster("--sites", 0, "--gateways", 1, "--stores", 3)
    cluster.run("volume", "create", "assets")
    return cluster


def test_writer_that_gives_up_after_a_signal_marks_its_file(assets_cluster):
    root = assets_cluster.mount("assets").path
    scripts = {
        "closed": make_handler_script("(os.close(descriptor), os._exit(143))"),
        "exited-with-zero": make_handler_script("os._exit(0)"),
        "closed-and-exited-with-zero": make_handler_script("(os.close(descriptor), os._exit(0))"),
        "flushed": make_handler_script("(os.write(descriptor, b'buffer'), os.close(descriptor), sys.exit(1))"),
        "keyboard-interrupt": """signal.signal(signal.SIGINT, signal.default_int_handler)
with open(descriptor, 'wb') as file: file.write(b'half'); os.kill(os.getpid(), signal.SIGINT); time.sleep(60)""",
    }
    for name, script in scripts.items():
        run_writer(root / name, script)
    check_causes(assets_cluster, {f"/{name}": "writer-killed" for name in scripts})


def test_writer_that_completes_its_file_despite_a_signal_leaves_no_mark(assets_cluster):
    root = assets_cluster.mount("assets").path
    prelude = "signal.signal(signal.SIGTERM, lambda *_: 0); terminate = lambda: signal.raise_signal(signal.SIGTERM)\n"
    write = "os.write(descriptor, b'data'); "
    for name, script in {
        "continued": f"{write} terminate(); {write} os.close(descriptor)",
        "closed-duplicate": f"{write} terminate(); os.close(os.dup(descriptor)); {write}",
        "rewritten": f"{write} terminate(); os.ftruncate(descriptor, 0); {write} os.close(descriptor); sys.exit(1)",
        "synced": f"{write} os.fsync(descriptor); terminate()",
        "lock": "terminate()",
        "closed-before": f"{write} os.close(descriptor); terminate(); sys.exit(143)",
        "checkpoint": f"os.close(descriptor); terminate(); descriptor = os.open(sys.argv[1], os.O_WRONLY); {write}"
                      "os.close(descriptor); sys.exit(143)",
    }.items():
        run_writer(root / name, prelude + script)
    survivor = start_python(f"{PRELUDE}{prelude}import fcntl; fcntl.flock(descriptor, fcntl.LOCK_EX); {write}"
                            f"terminate(); {write} os.close(descriptor); print(flush=True); input()", root / "survived")
    assert survivor.stdout.readline()
    with open(root / "survived") as file:
        # The mount waits 5 s for the exit.
        wait_until(lambda: try_lock(fcntl.flock, file, fcntl.LOCK_EX | fcntl.LOCK_NB), "the lock has ended", timeout=4)
    check_causes(assets_cluster, {})
    survivor.communicate("\n", 60)


def test_untraceable_writer_that_exits_from_a_signal_handler_marks_its_file(assets_cluster):
    assets_cluster.command_prefix = ["setpriv", "--bounding-set=-sys_ptrace"]
    root = assets_cluster.mount("assets").path
    root.chmod(0o777)
    for name, handler in (("exited", "os._exit(143)"), ("flushed", "(os.write(descriptor, b'x'), os._exit(143))"),
                          ("whole", "(os.write(descriptor, b'x'), os._exit(0))")):
        run_writer(root / name, make_handler_script(handler), "setpriv", "--reuid=1000", "--regid=1000",
                   "--clear-groups")
    check_causes(assets_cluster, {"/exited": "writer-killed", "/flushed": "writer-killed"})


def test_failing_job_with_a_signal_handler_is_marked_only_after_a_signal(assets_cluster):
    root = assets_cluster.mount("assets").path
    for name, statement in (("failure", ":"), ("hangup", "kill -HUP $$"), ("cpu-limit", "kill -XCPU $$")):
        with open(root / name, "w") as file:
            subprocess.run(["bash", "-c", f"trap 'exit 1' TERM HUP XCPU; echo output; {statement}; exit 1"],
                           stdout=file, timeout=60)
    check_causes(assets_cluster, {"/hangup": "writer-killed", "/cpu-limit": "writer-killed"})


def test_restart_of_the_mount_keeps_a_close_after_a_signal(assets_cluster):
    mount = assets_cluster.mount("assets")
    handler = "(os.write(descriptor, b'x'), os.close(os.dup(descriptor)), print(flush=True), input(), os._exit(0))"
    writer = start_python(PRELUDE + make_handler_script(handler), mount.path / "half")
    assert writer.stdout.readline()
    mount.kill_server()
    writer.communicate("\n", 60)
    check_causes(assets_cluster, {"/half": "writer-killed"})


def test_restarted_mount_notices_the_signal_of_an_earlier_writer(assets_cluster):
    mount = assets_cluster.mount("assets")
    writer = start_python(PRELUDE + """signal.signal(signal.SIGTERM, lambda *_: (os.close(descriptor), os._exit(143)))
os.write(descriptor, b'half'); print(flush=True)
while True: time.sleep(0.1)""", mount.path / "half")
    assert writer.stdout.readline()
    mount.kill_server()
    os.listdir(mount.path)
    writer.terminate()
    assert writer.wait(60) == 143
    check_causes(assets_cluster, {"/half": "writer-killed"})


def test_writer_that_has_closed_a_duplicate_before_its_signal_marks_its_file(assets_cluster):
    root = assets_cluster.mount("assets").path
    prelude = """signal.signal(signal.SIGTERM, lambda *_: (os.close(descriptor), os._exit(0)))
os.write(descriptor, b'half'); """
    for name, duplicate in (("duplicate", "os.dup(descriptor)"), ("reopened", "os.open(sys.argv[1], os.O_WRONLY)")):
        run_writer(root / name, f"{prelude}os.close({duplicate}); signal.raise_signal(signal.SIGTERM)")
    subprocess.run(["bash", "-c", "trap 'exit 0' TERM; exec 3> $0; echo half >&3; kill $$; echo rest >&3",
                    root / "shell"], timeout=60)
    check_causes(assets_cluster, dict.fromkeys(("/duplicate", "/reopened", "/shell"), "writer-killed"))


@pytest.mark.parametrize("other_handle_count", [0, 3])
def test_writer_that_has_written_through_a_second_handle_marks_its_file(assets_cluster, other_handle_count):
    run_writer(assets_cluster.mount("assets").path / "half", f"""
signal.signal(signal.SIGTERM, lambda *_: (os.closerange(descriptor, 64), os._exit(143)))
for _ in range({other_handle_count}): os.open(sys.argv[1], os.O_WRONLY)
with open(sys.argv[1], 'ab') as file: file.write(b'half')
signal.raise_signal(signal.SIGTERM)""")
    check_causes(assets_cluster, {"/half": "writer-killed"})


def test_checkpoint_that_is_opened_after_a_signal_leaves_no_mark_beside_many_handles(assets_cluster):
    path = assets_cluster.mount("assets").path / "whole"
    with contextlib.ExitStack() as files:
        for _ in range(5):
            files.enter_context(open(path, "ab"))
        run_writer(path, """signal.signal(signal.SIGTERM, lambda *_: 0)
os.write(descriptor, b'first'); os.close(descriptor); signal.raise_signal(signal.SIGTERM)
descriptor = os.open(sys.argv[1], os.O_WRONLY); os.write(descriptor, b'checkpoint')
os.close(os.dup(descriptor)); os.close(descriptor); os._exit(143)""")
    check_causes(assets_cluster, {})


def test_takeover_keeps_the_handles_of_writers_and_whether_they_have_synced(assets_cluster):
    mount = assets_cluster.mount("assets")
    write, sync = "os.write(descriptor, b'data'); ", "os.fsync(descriptor); "
    # The statements before and after the takeover, and the exit status.
    cases = {"synced": (write + sync, "", 0), "unsynced": (write + sync + write, "", 0),
             "reopened": (write + sync, "open(sys.argv[1], 'r+b').close(); ", 143)}
    writers = [start_python(PRELUDE + f"""
signal.signal(signal.SIGTERM, lambda *_: (os.close(descriptor), os._exit({exit_code})))
{before}print(flush=True); input(); {after}signal.raise_signal(signal.SIGTERM)""", mount.path / name)
               for name, (before, after, exit_code) in cases.items()]
    assert all(writer.stdout.readline() for writer in writers)
    mount.start()
    for writer in writers:
        writer.communicate("\n", 60)
    check_causes(assets_cluster, {"/unsynced": "writer-killed", "/reopened": "writer-killed"})


def test_synced_writes_and_later_changes_of_any_kind_leave_no_mark(assets_cluster):
    root = assets_cluster.mount("assets").path
    prelude = "signal.signal(signal.SIGTERM, lambda *_: 0); terminate = lambda: signal.raise_signal(signal.SIGTERM)\n"
    write = "os.write(descriptor, b'data'); "
    for name, script in {
        "o-sync": f"os.close(descriptor); descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_SYNC); "
                  f"{write} terminate()",
        "map-shm": f"{write} mapping = mmap.mmap(descriptor, 4); terminate(); mapping[:] = b'full'; mapping.close()",
        "truncated": f"{write} terminate(); os.ftruncate(descriptor, 100)",
        "child": f"{write} terminate(); import subprocess; subprocess.run(['echo', 'rest'], stdout=descriptor)",
    }.items():
        run_writer(root / name, prelude + script)
    check_causes(assets_cluster, {})


@pytest.mark.parametrize("writes_after_close", [True, False])
def test_takeover_leaves_no_mark_for_a_writer_that_has_survived_a_signal(assets_cluster, writes_after_close):
    mount = assets_cluster.mount("assets")
    # The mount waits 5 s for an exit, and nothing shows the end of that wait.
    statement = "os.write(descriptor, b'c')" if writes_after_close else "time.sleep(8)"
    writer = start_python(PRELUDE + f"""signal.signal(signal.SIGTERM, lambda *_: 0)
os.write(descriptor, b'a'); signal.raise_signal(signal.SIGTERM); os.write(descriptor, b'b')
os.close(os.dup(descriptor)); {statement}; print(flush=True); input(); os.close(descriptor)""", mount.path / "whole")
    assert writer.stdout.readline()
    mount.start()
    writer.communicate("\n", 60)
    check_causes(assets_cluster, {})


def test_exit_status_decides_after_a_hangup(assets_cluster):
    root = assets_cluster.mount("assets").path
    for exit_code in (0, 1):
        run_writer(root / str(exit_code), f"""signal.signal(signal.SIGHUP, lambda *_: os.close(descriptor))
os.write(descriptor, b'data'); signal.raise_signal(signal.SIGHUP); os._exit({exit_code})""")
    check_causes(assets_cluster, {"/1": "writer-killed"})


def start_pinned_writer(path):
    """Returns a writer that gives up on SIGTERM, and a function that handles a number of signals on its CPU."""
    cpu = max(os.sched_getaffinity(0))
    writer = start_python(PRELUDE + f"""os.sched_setaffinity(0, [{cpu}])
signal.signal(signal.SIGTERM, lambda *_: (os.close(descriptor), os._exit(143)))
os.write(descriptor, b'half'); print(flush=True)
while True: time.sleep(0.1)""", path)
    assert writer.stdout.readline()

    def handle_signals(count):
        script = f"trap : TERM; for i in {{1..{count}}}; do kill $$; done"
        subprocess.run(["taskset", "-c", str(cpu), "bash", "-c", script], check=True, timeout=60)

    return writer, handle_signals


@pytest.mark.parametrize("is_mount_paused", [False, True])
def test_earlier_signals_of_other_processes_do_not_hide_that_of_a_writer(assets_cluster, is_mount_paused):
    mount = assets_cluster.mount("assets")
    writer, handle_signals = start_pinned_writer(mount.path / "half")
    if is_mount_paused:
        os.kill(mount.get_pid(), signal.SIGSTOP)
    try:
        # Together they exceed a ring. A larger burst would also overflow the rings of concurrent tests' mounts.
        for _ in range(8):
            handle_signals(40)
            time.sleep(0.5)
        writer.terminate()
        if is_mount_paused:
            wait_until_blocked(writer)
    finally:
        os.kill(mount.get_pid(), signal.SIGCONT)
    assert writer.wait(60) == 143
    check_causes(assets_cluster, {"/half": "writer-killed"})


@pytest.mark.skipif(os.readlink("/proc/self/ns/pid") != "pid:[4026531836]",
                    reason="the tracepoint has the ids of the host's PID namespace")
def test_exit_status_decides_after_sigwait_or_a_signalfd(assets_cluster):
    root = assets_cluster.mount("assets").path
    prelude = """signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
os.write(descriptor, b'data'); os.kill(os.getpid(), signal.SIGTERM)
"""
    wait = "signal.sigwait([signal.SIGTERM]); "
    read = "os.read(ctypes.CDLL(None).signalfd(-1, (1 << signal.SIGTERM - 1).to_bytes(128, 'little'), 0), 128); "
    for name, script in {
        "sigwait": f"{wait} os.close(descriptor); os._exit(143)",
        "signalfd": f"{read} os.close(descriptor); os._exit(1)",
        "second": f"{wait} os.kill(os.getpid(), signal.SIGTERM); os.close(descriptor); os._exit(1)",
        "succeeded": f"{wait} os.close(descriptor)",
        "blocked": "os.close(descriptor); signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGTERM])",
    }.items():
        run_writer(root / name, prelude + script)
    check_causes(assets_cluster, {"/sigwait": "writer-killed", "/signalfd": "writer-killed",
                                  "/second": "writer-killed"})


@pytest.mark.xfail(reason="KB16: the mount misses a signal for a thread other than the first that `sigwait` takes",
                   raises=AssertionError, strict=False)
def test_exit_status_decides_after_sigwait_for_the_signal_of_a_second_thread(assets_cluster):
    run_writer(assets_cluster.mount("assets").path / "frame", """os.write(descriptor, b'data')
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
thread = threading.Thread(target=signal.sigwait, args=([signal.SIGTERM],)); thread.start()
signal.pthread_kill(thread.ident, signal.SIGTERM); thread.join(); os.close(descriptor); os._exit(143)""")
    check_causes(assets_cluster, {"/frame": "writer-killed"})


def test_closes_of_a_signaled_writer_do_not_stall_page_faults(assets_cluster):
    root = assets_cluster.mount("assets").path
    (root / "texture").write_bytes(bytes(4 * MIB))
    writer = start_python("""import mmap, os, resource, signal, sys, time
resource.setrlimit(resource.RLIMIT_NOFILE, (2048, resource.getrlimit(resource.RLIMIT_NOFILE)[1]))
signal.signal(signal.SIGTERM, lambda *_: 0); os.chdir(sys.argv[1])
mapping = mmap.mmap(os.open("texture", os.O_RDONLY), 0, mmap.MAP_PRIVATE)
descriptors = [os.open(str(index), os.O_WRONLY | os.O_CREAT) for index in range(1100)]
signal.raise_signal(signal.SIGTERM)
close_time = time.monotonic()
for descriptor in descriptors: os.close(descriptor)
fault_time = time.monotonic(); mapping[len(mapping) // 2]
print(time.monotonic() - fault_time, time.monotonic() - close_time)""", root)
    fault_seconds, total_seconds = map(float, writer.communicate(timeout=120)[0].split())
    assert fault_seconds < 2 or total_seconds < 5, "the page fault has waited until a RELEASE timed out"
    check_causes(assets_cluster, {})


def test_restart_of_the_mount_ends_the_handles_of_answered_releases(assets_cluster):
    mount = assets_cluster.mount("assets")
    writer = start_python("""import os, signal, sys
signal.signal(signal.SIGTERM, lambda *_: 0); os.chdir(sys.argv[1])
descriptors = [os.open(str(index), os.O_WRONLY | os.O_CREAT) for index in range(300)]
signal.raise_signal(signal.SIGTERM)
for descriptor in descriptors: os.close(descriptor)
print(flush=True); input(); sys.exit(1)""", mount.path)
    assert writer.stdout.readline()
    mount.kill_server()
    writer.communicate("\n", 60)
    wait_until(lambda: "open" not in {entry["cause"] for entry in
                                      assets_cluster.run_json("volume", "unfinished", "assets")}, "no file is open")


def test_killed_opener_marks_a_file_unless_it_has_only_a_read_only_descriptor(assets_cluster):
    root = assets_cluster.mount("assets").path
    change = "import mmap; mapping = mmap.mmap(3, 0); mapping[0] = 65; mapping.flush()"
    for name in ("mapped-shm", "followed"):
        (root / name).write_text("old")
    subprocess.run(["bash", "-c", f'exec 3<>$0; {sys.executable} -c "{change}"; kill -KILL $$', root / "mapped-shm"],
                   timeout=60)
    script = "exec 3>>$0 5<&0; (echo first >&3; echo; read <&5; echo second >&3) & exec 3>&- 4<$0; echo; wait"
    with subprocess.Popen(["bash", "-c", script, root / "followed"], stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE) as launcher:
        assert launcher.stdout.read(2) == b"\n\n"
        launcher.kill()
        launcher.wait()
        launcher.communicate(b"\n", timeout=60)
    assert (root / "followed").read_text() == "oldfirst\nsecond\n"
    check_causes(assets_cluster, {"/mapped-shm": "writer-killed"})
