"""The rate limit of one user delays nobody else."""

import contextlib
import re
import subprocess
from pathlib import Path

from harness import wait_until
from mount_support import MIB, requires_root

pytestmark = requires_root
LIMITED_USER_ID = 2001


@contextlib.contextmanager
def run_limited_writers(cluster, root, process_count, block_count):
    """Each process writes `block_count` MiB to its own file. Yields the processes."""
    root.chmod(0o777)
    cluster.run("limit", "set", "--user", LIMITED_USER_ID, "--bytes", "1M")
    processes = [subprocess.Popen(["dd", "if=/dev/zero", f"of={index}", "bs=1M", f"count={block_count}", "status=none"],
                                  cwd=root, user=LIMITED_USER_ID) for index in range(process_count)]
    try:
        yield processes
    finally:
        cluster.run("limit", "remove", "--user", LIMITED_USER_ID)
        for process in processes:
            process.wait(120)


def measure_written_bytes(processes):
    """Returns the bytes of the writes that have returned."""
    texts = [Path(f"/proc/{process.pid}/io").read_text() for process in processes]
    return sum(int(re.search(r"wchar: (\d+)", text)[1]) for text in texts)


def test_limited_user_buffers_little(shots_cluster):
    root, reader = (shots_cluster.mount("shots", *options).path for options in (["--write-back"], []))
    (root / "earlier").write_bytes(bytes(64 * MIB))
    with run_limited_writers(shots_cluster, root, 2, 28) as processes:
        wait_until(lambda: measure_written_bytes(processes) >= 5 * MIB, "the writers buffer")
        wait_until(lambda: len(list(root.iterdir())) == 3, "both writers have created their files")
        # This recalls the leases, and so waits for all that is buffered.
        assert sum((reader / name).stat().st_size for name in ("0", "1")) < 28 * MIB
