"""A file is finished only if every change succeeded and its writers closed it alive (I17)."""

import contextlib
import errno
import os
import signal
import subprocess
import sys
import threading
from pathlib import Path

import pytest

from harness import wait_until
from mount_support import MIB, acquire_leases, expect_errno, requires_root, run, start_python, wait_for_causes
from writer_support import (KILL_STATEMENT, MAPPING_SCRIPT, PRELUDE, check_causes, kill_mapper_without_dirty_pages,
                            make_handler_script, run_writer, use_old_pidfds, wait_until_blocked)


@pytest.fixture
def assets_cluster(create_cluster, fuse):
    cluster = create_cluster("--sites", 1, "--gateways", 1, "--stores", 3)
    cluster.run("volume", "create", "assets", "--quota", "4M")
    return cluster


@contextlib.contextmanager
def pause_followers(cluster):
    names = [name for name in cluster.list_nodes("meta") if name != cluster.get_leader("assets")]
    for name in names:
        cluster.pause_node(name)
    try:
        for name in names:
            tasks = Path(f"/proc/{cluster.get_pid(name)}/task")
            wait_until(lambda: all("State:\tT" in path.read_text() for path in tasks.glob("*/status")),
                       f"{name} has stopped")
        yield
    finally:
        for name in names:
            cluster.resume_node(name)


def test_open_whose_truncation_times_out_does_not_release_an_empty_file(assets_cluster):
    path = assets_cluster.mount("assets", "--io-timeout", 2).path / "texture"
    # Without a lease on the path, the open fails before it sends the truncation.
    for _ in range(3):
        path.write_text("old")
        acquire_leases(path.read_text)
        with pause_followers(assets_cluster):
            path.read_text()
            with expect_errno(errno.EIO):
                os.open(path, os.O_WRONLY | os.O_TRUNC)
        assets_cluster.wait_until_healthy()
        os.utime(path.parent)  # A later mutation settles the abandoned one.
        if path.read_text() == "":
            return check_causes(assets_cluster, {"/texture": "write-failed"})
        check_causes(assets_cluster, {})


@pytest.mark.parametrize("call", ["os.ftruncate(descriptor, 100)", "os.posix_fallocate(descriptor, 0, 100)",
                                  "os.copy_file_range(descriptor, descriptor, 2, 0, 100)"],
                         ids=["ftruncate", "fallocate", "copy_file_range"])
def test_cancelled_change_marks_the_file_although_its_caller_closes_it(assets_cluster, call):
    writer = start_python(PRELUDE + f"""signal.signal(signal.SIGTERM, lambda *_: None)
os.write(descriptor, b'half'); print(flush=True); input()
try: {call}
except OSError: os.close(descriptor)""", assets_cluster.mount("assets").path / "texture")
    assert writer.stdout.readline()
    with pause_followers(assets_cluster):
        print(file=writer.stdin, flush=True)
        wait_until_blocked(writer)
        writer.terminate()
        assert writer.wait(60) == 0
    check_causes(assets_cluster, {"/texture": "write-failed"})


def test_refused_allocation_marks_the_file_unless_data_follows(assets_cluster):
    root = assets_cluster.mount("assets").path
    for name in ("abandoned", "whole"):
        with open(root / name, "wb", buffering=0) as file:
            with expect_errno(errno.EDQUOT):
                os.posix_fallocate(file.fileno(), 0, 8 * MIB)
            if name == "whole":
                file.write(b"less than was reserved")
    check_causes(assets_cluster, {"/abandoned": "write-failed"})


@pytest.mark.parametrize("options", [[], ["--write-back"]], ids=["default", "write-back"])
def test_write_that_the_file_size_limit_shortens_marks_the_file(assets_cluster, options):
    """Python ignores SIGXFSZ, and the write that gets EFBIG never reaches the mount."""
    root = assets_cluster.mount("assets", *options).path
    limit_bytes = 3 * MIB // 2
    for name, length in (("whole", limit_bytes - 1), ("shortened", 2 * MIB)):
        run_writer(root / name, f"with open(descriptor, 'wb') as file: file.write(bytes({length}))",
                   "prlimit", f"--fsize={limit_bytes}")
    check_causes(assets_cluster, {"/shortened": "write-failed"})


@pytest.mark.parametrize("options", [[], ["--write-back"]], ids=["default", "write-back"])
def test_copy_that_the_file_size_limit_shortens_marks_the_file(assets_cluster, options):
    root = assets_cluster.mount("assets", *options).path
    limit_bytes = MIB // 4
    for name, length, exit_status in (("whole", limit_bytes - 1, 0), ("shortened", MIB // 2, 1)):
        (root / f"{name}-source").write_bytes(os.urandom(length))
        command = ["prlimit", f"--fsize={limit_bytes}", "cp", f"{name}-source", name]
        # `cp` inherits the ignored SIGXFSZ.
        assert subprocess.run(command, cwd=root, restore_signals=False).returncode == exit_status
    check_causes(assets_cluster, {"/shortened": "write-failed"})


@pytest.mark.xfail(reason="KB16: the kernel refuses a truncation beyond `ulimit -f` without a request",
                   raises=AssertionError)
def test_truncation_beyond_the_file_size_limit_marks_the_file(assets_cluster):
    root = assets_cluster.mount("assets").path
    command = ["prlimit", f"--fsize={MIB}", "truncate", f"--size={2 * MIB}", "image"]
    if subprocess.run(command, cwd=root, restore_signals=False).returncode != 1:
        pytest.fail("the truncation has not failed with an error")
    assert assets_cluster.run("release", "publish", "assets", check=False).returncode != 0


def test_write_that_fails_after_a_restart_of_the_mount_marks_the_file(assets_cluster):
    mount = assets_cluster.mount("assets", "--io-timeout", 2)
    with open(mount.path / "texture", "wb", buffering=0) as file:
        file.write(b"first half")
        assets_cluster.kill_nodes("gateway-0")
        mount.kill_server()
        with expect_errno(errno.EIO):
            file.write(b"second half")
    assets_cluster.start_node("gateway-0")
    check_causes(assets_cluster, {"/texture": "write-failed"})


@pytest.mark.parametrize("is_restarted", [False, True], ids=["running", "restarted"])
def test_close_that_a_demoted_volume_refuses_is_repeated(assets_cluster, is_restarted):
    mount = assets_cluster.mount("assets")
    with open(mount.path / "whole", "wb", buffering=0) as whole, open(mount.path / "half", "wb", buffering=0) as half:
        whole.write(b"all")
        half.write(b"first half")
        assets_cluster.run("volume", "demote", "assets")
        with expect_errno(errno.EROFS):
            half.write(b"second half")
    log_path = mount.state_directory / "log"
    wait_until(lambda: log_path.read_text().count("as finished") >= 2, "both closes have been refused")
    if is_restarted:
        mount.kill_server()
    assets_cluster.run("volume", "promote", "assets")
    with open(mount.path / "half", "ab") as file:
        file.write(b"appended")
    wait_for_causes(assets_cluster, {"/half": "write-failed"})


def test_killed_mapper_is_noticed_after_its_writing_thread_has_ended(assets_cluster):
    root = assets_cluster.mount("assets").path
    run_writer(root / "killed-shm", MAPPING_SCRIPT + KILL_STATEMENT)
    run_writer(root / "whole-shm", MAPPING_SCRIPT)
    run_writer(root / "unmapped-shm", MAPPING_SCRIPT + "libc.msync(address, 8192, 4); libc.munmap(address, 8192)")
    check_causes(assets_cluster, {"/killed-shm": "writer-killed"})


@pytest.mark.parametrize("mock_options", [
    pytest.param(None, id="host"), pytest.param([], id="6.12", marks=requires_root),
    pytest.param(["-DREFUSES_CONNECTOR"], id="6.12 in a network namespace", marks=requires_root)])
def test_killed_mapper_without_dirty_pages_is_noticed(assets_cluster, tmp_path, mock_options):
    if mock_options is not None:
        if not os.path.exists("/proc/net/connector") or os.readlink("/proc/self/ns/pid") != "pid:[4026531836]":
            pytest.skip("the process connector needs the host's namespaces")
        use_old_pidfds(assets_cluster, tmp_path, *mock_options)
    mount = assets_cluster.mount("assets")
    run_writer(mount.path / "whole-shm", MAPPING_SCRIPT + "libc.msync(address, 8192, 4)")
    kill_mapper_without_dirty_pages(mount)
    check_causes(assets_cluster, {"/texture-shm": "writer-killed"})


def test_killed_script_marks_the_existing_file_that_its_children_have_changed(assets_cluster):
    root = assets_cluster.mount("assets").path
    for name, redirection, ending in (("appended", ">>", "kill -KILL $$"), ("overwritten", "1<>", "kill -TERM $$"),
                                      ("whole", ">>", "exit 1"), ("helper", ">>", "sleep 9 & kill -KILL $!; wait")):
        (root / name).write_text("old")
        subprocess.run(["bash", "-c", f"{{ /bin/echo header; {ending}; }} {redirection} $0", root / name], timeout=60)
    check_causes(assets_cluster, {"/appended": "writer-killed", "/overwritten": "writer-killed"})


def test_killed_script_marks_a_file_whose_creation_another_host_has_won(create_cluster, fuse):
    cluster = create_cluster("--sites", 0, "--gateways", 2, "--stores", 3)
    cluster.run("volume", "create", "assets")
    path, remote_path = (cluster.mount("assets", "--gateway", f"gateway-{index}", "--no-failover").path / "log"
                         for index in range(2))
    with subprocess.Popen(["bash", "-c", "read; { /bin/echo header; kill -KILL $$; } >> $0", path],
                          stdin=subprocess.PIPE) as script:
        # A lease answers the script's lookup, so only its creation waits for the gateway.
        acquire_leases(path.exists)
        cluster.pause_node("gateway-0")
        try:
            script.stdin.close()
            wait_until_blocked(script)
            os.mknod(remote_path)
        finally:
            cluster.resume_node("gateway-0")
    check_causes(cluster, {"/log": "writer-killed"})


def test_killed_child_marks_a_file_that_stays_empty(assets_cluster):
    root = assets_cluster.mount("assets").path
    (root / "truncated").write_text("old")
    for name in ("truncated", "created", "whole"):
        with open(root / name, "wb", buffering=0) as file:
            child = subprocess.Popen(["sleep", "600"], stdout=file)
            child.kill()
            child.wait()
            if name == "whole":
                file.write(b"from the parent")
    run("sh", "-c", "exec 2> pipeline.log; yes | head -n 1 > /dev/null", cwd=root)
    run_writer(root / "pool.log", "import multiprocessing\nwith multiprocessing.Pool(2) as pool: pool.map(abs, [1])")
    check_causes(assets_cluster, {"/truncated": "writer-killed", "/created": "writer-killed"})


def test_killed_child_marks_an_empty_file_after_a_restart_of_the_mount(assets_cluster):
    mount = assets_cluster.mount("assets")
    with open(mount.path / "empty", "wb", buffering=0) as file:
        mount.kill_server()
        child = subprocess.Popen(["sleep", "600"], stdout=file)
        child.kill()
        child.wait()
    check_causes(assets_cluster, {"/empty": "writer-killed"})


def test_killed_child_marks_an_empty_file_whose_inode_number_its_log_has_in_another_volume(assets_cluster):
    assets_cluster.run("volume", "create", "logs")
    assets, logs = (assets_cluster.mount(name).path for name in ("assets", "logs"))
    with open(logs / "job.log", "wb") as log, open(assets / "frame", "wb") as output:
        assert os.fstat(log.fileno()).st_ino == os.fstat(output.fileno()).st_ino
        child = subprocess.Popen(["sleep", "600"], stdout=output, stderr=log)
        child.kill()
        child.wait()
    check_causes(assets_cluster, {"/frame": "writer-killed"})


POOL_SCRIPT = """import multiprocessing
with multiprocessing.get_context("spawn").Pool(2) as pool: pool.map(abs, [1])"""
# The helper has been executed before the signal is sent.
HELPER_COMMAND = "sleep 600 & until grep -qx sleep /proc/$!/comm; do :; done"


def test_jobs_that_end_their_helpers_leave_no_mark(assets_cluster):
    root = assets_cluster.mount("assets").path
    for command in ("(flock 9; timeout 0.2 sleep 600; true) 9> lock",
                    f"(flock 9; {HELPER_COMMAND}; kill -KILL $!; wait; exit 1) 9> lock-of-failed-job",
                    f"bash -c '{HELPER_COMMAND}; kill $!; wait' > output",
                    f"bash -c '{HELPER_COMMAND}; kill $!' > output-of-orphan",
                    f"bash -c '{HELPER_COMMAND}; kill -KILL $!' 2> errors",
                    f"bash -c '{HELPER_COMMAND}; disown; kill -KILL $!; while [ -e /proc/$! ]; do :; done' &> merged",
                    f"{sys.executable} -c '{POOL_SCRIPT}' 2> pool-errors"):
        subprocess.run(["bash", "-c", command + "; true"], cwd=root, timeout=60, check=True)
    with open(root / "errors-of-child", "w") as file:
        subprocess.run(["bash", "-c", HELPER_COMMAND + "; kill -KILL $!"], stderr=file, timeout=60, check=True)
    check_causes(assets_cluster, {})


def test_empty_output_of_a_job_that_times_out_is_marked(assets_cluster):
    root = assets_cluster.mount("assets").path
    run("bash", "-c", f"bash -c '{HELPER_COMMAND}; kill $!; wait; exit 124' > frame 2> errors; true", cwd=root)
    check_causes(assets_cluster, {"/frame": "writer-killed"})


@pytest.mark.xfail(reason="copy3-4: a helper that SIGKILL ends looks like the writer of the job's empty output",
                   raises=AssertionError)
def test_job_that_kills_a_helper_leaves_no_mark_on_its_empty_output(assets_cluster):
    run("bash", "-c", f"bash -c '{HELPER_COMMAND}; kill -KILL $!; wait' > log", cwd=assets_cluster.mount("assets").path)
    check_causes(assets_cluster, {})


def test_process_that_is_killed_after_a_truncation_by_path_leaves_no_mark(assets_cluster):
    path = assets_cluster.mount("assets").path / "log"
    with open(path, "ab", buffering=0) as file:
        file.write(b"old")
        script = "import os, signal, sys; os.truncate(sys.argv[1], 0); " + KILL_STATEMENT
        subprocess.run([sys.executable, "-c", script, path], timeout=60)
        file.write(b"new")
    check_causes(assets_cluster, {})


def test_writer_that_exits_from_a_signal_handler_marks_its_file(assets_cluster):
    root = assets_cluster.mount("assets").path
    run_writer(root / "143", make_handler_script("os._exit(143)"))
    # The C function runs as the handler itself, and exits with the number of the signal.
    run_writer(root / "15", """libc = ctypes.CDLL(None); libc.signal(signal.SIGTERM, libc._exit)
os.write(descriptor, b'half'); os.kill(os.getpid(), signal.SIGTERM); time.sleep(60)""")
    run_writer(root / "whole", "signal.signal(signal.SIGTERM, print); os.write(descriptor, b'all'); os._exit(0)")
    check_causes(assets_cluster, {"/15": "writer-killed", "/143": "writer-killed"})


def test_writer_that_exits_with_1_after_a_signal_marks_its_file(assets_cluster):
    run_writer(assets_cluster.mount("assets").path / "half", make_handler_script("os._exit(1)"))
    check_causes(assets_cluster, {"/half": "writer-killed"})


@requires_root
def test_killed_writer_that_the_mount_may_not_trace_marks_its_file(assets_cluster):
    assets_cluster.command_prefix = ["setpriv", "--bounding-set=-sys_ptrace"]
    root = assets_cluster.mount("assets").path
    root.chmod(0o777)
    script = "threading.Thread(target=time.sleep, args=(60,)).start(); os.write(descriptor, b'x'); "
    for name, ending in (("killed", KILL_STATEMENT), ("whole", "os._exit(0)")):
        run_writer(root / name, script + ending, "setpriv", "--reuid=1000", "--regid=1000", "--clear-groups")
    check_causes(assets_cluster, {"/killed": "writer-killed"})


def test_publish_stops_a_writer_that_reopens_its_file_at_once(assets_cluster):
    path = assets_cluster.mount("assets").path / "checkpoint"
    is_stopping = threading.Event()

    def write_checkpoints():
        while not is_stopping.is_set():
            descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC)
            os.write(descriptor, b"header, ")
            is_stopping.wait(0.5)
            os.write(descriptor, b"body")
            os.close(descriptor)

    writer = threading.Thread(target=write_checkpoints)
    writer.start()
    try:
        wait_until(path.exists, "the writer has started")
        for _ in range(3):
            assets_cluster.run("release", "publish", "assets", "--file-timeout", 10)
    finally:
        is_stopping.set()
        writer.join()
    assert (assets_cluster.mount_release("assets").path / "current/assets/checkpoint").read_text() == "header, body"


@requires_root
@pytest.mark.xfail(reason="release-3: the process connector exists only in the host's network namespace",
                   raises=AssertionError)
def test_terminated_mapper_is_noticed_without_pidfd_status_in_a_network_namespace(assets_cluster, tmp_path):
    # Such a mount could not reach the cluster, so only its netlink sockets are refused.
    use_old_pidfds(assets_cluster, tmp_path, "-DREFUSES_CONNECTOR")
    kill_mapper_without_dirty_pages(assets_cluster.mount("assets"), signal.SIGTERM)
    check_causes(assets_cluster, {"/texture-shm": "writer-killed"})
