"""GlusterFS with one volume of three replicas and default options."""

from contextlib import ExitStack
from pathlib import Path

from harness.peers.peer import SERVER_ADDRESS, Peer
from harness.processes import wait_until

BRICK_COUNT = 3
VOLUME_NAME = "benchmark"


class GlusterFs(Peer):
    def __init__(self, directory: Path, cleanup: ExitStack) -> None:
        super().__init__(directory, cleanup)
        self.socket_path = directory / "glusterd.socket"
        # These keep the daemon out of the system's directories. The test mode's value is the log directory.
        settings = {"working-directory": directory / "state", "run-directory": directory,
                    "cluster-test-mode": directory, "glusterd-sockfile": self.socket_path}
        self.start_process("glusterd", "--no-daemon", "--log-file=-", f"--pid-file={directory / 'glusterd.pid'}",
                           *(f"--xlator-option=management.{name}={value}" for name, value in settings.items()))
        wait_until(self.socket_path.exists, "glusterd listens")
        bricks = [f"{SERVER_ADDRESS}:{directory}/brick-{index}" for index in range(BRICK_COUNT)]
        self.run_volume_command("create", "replica", str(BRICK_COUNT), *bricks, "force")
        self.run_volume_command("start")

    def run_volume_command(self, verb: str, *arguments: str) -> None:
        self.run_command("gluster", "--mode=script", f"--glusterd-sock={self.socket_path}",
                         f"--log-file={self.log_path}", "volume", verb, VOLUME_NAME, *arguments)

    def start_client(self, mount_point: Path, *options: str) -> None:
        self.start_process("glusterfs", "--no-daemon", "--log-file=-", f"--volfile-server={SERVER_ADDRESS}",
                           f"--volfile-id={VOLUME_NAME}", *options, mount_point)
