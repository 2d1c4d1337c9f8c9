"""A writer that handles SIGINT or SIGTERM, and then closes its file itself (I17)."""

import fcntl
import os
import subprocess
from pathlib import Path

import pytest

from harness import wait_until
from mount_support import requires_root, start_python, try_lock
from test_interrupted_writers import PRELUDE, check_causes, make_handler_script, run_writer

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
