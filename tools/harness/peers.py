"""Other file systems for tools/benchmark.py to compare with. All of them need root."""

import os
import subprocess
import tempfile
from abc import ABC, abstractmethod
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from harness.processes import wait_until

CHUNKSERVER_COUNT = 4
# A chunkserver refuses a master on a loopback address, so the cluster has its own network namespace and subnet.
SUBNET = "192.0.2"
MASTER_ADDRESS = f"{SUBNET}.1"
LONG_CACHE_OPTIONS = ["mfscachemode=YES",
                      *(f"mfs{name}cacheto=3600" for name in ("attr", "entry", "direntry", "negentry"))]


class Peer(ABC):
    def __init__(self, directory: Path, cleanup: ExitStack) -> None:
        self.directory = directory
        self.cleanup = cleanup

    def create_mount_point(self) -> Path:
        return Path(tempfile.mkdtemp(prefix="mount-", dir=self.directory))

    @abstractmethod
    def mount(self) -> Path:
        """Starts an independent client."""

    def mount_for_assets(self, default_mount: Path) -> Path:
        """Returns the mount through which the host of `default_mount` reads assets."""
        return default_mount


class ScriptedPeer(Peer):
    """Runs `PROGRAM start DIRECTORY`, `PROGRAM mount DIRECTORY MOUNT_POINT` and `PROGRAM stop DIRECTORY`."""

    def __init__(self, directory: Path, cleanup: ExitStack, program: str) -> None:
        super().__init__(directory, cleanup)
        self.program = program
        cleanup.callback(self.run_program, "stop")
        self.run_program("start")

    def run_program(self, verb: str, *arguments: Path) -> None:
        subprocess.run([self.program, verb, self.directory / "data", *arguments], check=True, timeout=600,
                       stdout=subprocess.DEVNULL)

    def mount(self) -> Path:
        path = self.create_mount_point()
        self.run_program("mount", path)
        return path


class MooseFs(Peer):
    """One unreplicated master, and three copies that are synced on close."""

    def __init__(self, directory: Path, cleanup: ExitStack, uses_long_asset_caches: bool) -> None:
        super().__init__(directory, cleanup)
        self.uses_long_asset_caches = uses_long_asset_caches
        self.log_path = directory / "log"
        namespace = directory.name
        subprocess.run(["ip", "netns", "add", namespace], check=True)
        cleanup.callback(subprocess.call, ["ip", "netns", "delete", namespace])
        self.command_prefix = ["nsenter", f"--net=/run/netns/{namespace}"]
        self.run_command("ip", "link", "set", "lo", "up")
        self.run_command("ip", "address", "add", f"{MASTER_ADDRESS}/24", "dev", "lo")
        self.start_master()
        for index in range(CHUNKSERVER_COUNT):
            self.start_chunkserver(index)
        wait_until(lambda: self.log_path.read_text().count("register end") >= CHUNKSERVER_COUNT,
                   "every chunkserver has registered")

    def run_command(self, *command: str | Path) -> str:
        return subprocess.run([*self.command_prefix, *command], check=True, stdout=subprocess.PIPE, text=True).stdout

    def start_process(self, *command: str | Path) -> None:
        with self.log_path.open("ab") as log:
            process = subprocess.Popen([*self.command_prefix, *command], stdin=subprocess.DEVNULL, stdout=log,
                                       stderr=log, start_new_session=True)
        self.cleanup.callback(process.wait)
        self.cleanup.callback(process.kill)

    def start_server(self, program: str, directory: Path, **settings: object) -> None:
        settings.update(DATA_PATH=directory, WORKING_USER="root", WORKING_GROUP="root", NICE_LEVEL=0)
        (directory / "config").write_text("".join(f"{name} = {value}\n" for name, value in settings.items()))
        self.start_process(program, "-f", "-c", directory / "config")

    def start_master(self) -> None:
        directory = self.directory / "master"
        directory.mkdir()
        (directory / "metadata.mfs").write_text("MFSM NEW")
        (directory / "exports").write_text(f"{SUBNET}.0/24 / rw,alldirs,admin,maproot=0:0\n")
        self.start_server("mfsmaster", directory, EXPORTS_FILENAME=directory / "exports")
        wait_until(lambda: ":9421" in self.run_command("ss", "--listening", "--tcp", "--numeric"), "the master listens")

    def start_chunkserver(self, index: int) -> None:
        directory = self.directory / f"chunkserver-{index}"
        (directory / "chunks").mkdir(parents=True)
        (directory / "disks").write_text(f"{directory / 'chunks'}\n")
        address = f"{SUBNET}.{10 + index}"
        self.start_server("mfschunkserver", directory, MASTER_HOST=MASTER_ADDRESS, BIND_HOST=address,
                          CSSERV_LISTEN_HOST=address, HDD_CONF_FILENAME=directory / "disks", HDD_FSYNC_BEFORE_CLOSE=1)

    def mount(self, *options: str) -> Path:
        path = self.create_mount_point()
        # Registered first, so that it runs after the process has ended and can no longer mount.
        self.cleanup.callback(subprocess.call, ["umount", "--lazy", path])
        self.start_process("mfsmount", path, "-f", "-H", MASTER_ADDRESS, "-o", ",".join(["mfsnice=0", *options]))
        wait_until(lambda: os.path.ismount(path), f"{path} is mounted")
        self.run_command("mfssetgoal", "3", path)
        self.run_command("mfssettrashtime", "0", path)
        return path

    def mount_for_assets(self, default_mount: Path) -> Path:
        return self.mount(*LONG_CACHE_OPTIONS) if self.uses_long_asset_caches else default_mount


@contextmanager
def start_peer(name: str) -> Iterator[Peer]:
    """`name` is moosefs, moosefs-cached or the path of a ScriptedPeer's program."""
    with tempfile.TemporaryDirectory(prefix="rowan-peer-") as directory, ExitStack() as cleanup:
        if name in ("moosefs", "moosefs-cached"):
            yield MooseFs(Path(directory), cleanup, uses_long_asset_caches=name == "moosefs-cached")
        else:
            yield ScriptedPeer(Path(directory), cleanup, name)
