"""MooseFS with one unreplicated master, and three copies that are synced on close."""

from contextlib import ExitStack
from pathlib import Path

from harness.peers.peer import SERVER_ADDRESS, SUBNET, Peer
from harness.processes import wait_until

Command = list[str | Path]

CHUNKSERVER_COUNT = 4
LONG_CACHE_OPTIONS = ["mfscachemode=YES",
                      *(f"mfs{name}cacheto=3600" for name in ("attr", "entry", "direntry", "negentry"))]


def configure_server(program: str, directory: Path, **settings: object) -> Command:
    settings.update(DATA_PATH=directory, WORKING_USER="root", WORKING_GROUP="root", NICE_LEVEL=0)
    (directory / "config").write_text("".join(f"{name} = {value}\n" for name, value in settings.items()))
    return [program, "-f", "-c", directory / "config"]


def configure_master(directory: Path, client_addresses: list[str]) -> Command:
    """Creates `directory`, and returns the command that runs the master."""
    directory.mkdir(parents=True)
    (directory / "metadata.mfs").write_text("MFSM NEW")
    (directory / "exports").write_text("".join(f"{address} / rw,alldirs,admin,maproot=0:0\n"
                                               for address in client_addresses))
    return configure_server("mfsmaster", directory, EXPORTS_FILENAME=directory / "exports")


def configure_chunkserver(directory: Path, address: str, master_address: str) -> Command:
    """Creates `directory`, and returns the command that runs the chunkserver."""
    (directory / "chunks").mkdir(parents=True)
    (directory / "disks").write_text(f"{directory / 'chunks'}\n")
    return configure_server("mfschunkserver", directory, MASTER_HOST=master_address, BIND_HOST=address,
                            CSSERV_LISTEN_HOST=address, HDD_CONF_FILENAME=directory / "disks", HDD_FSYNC_BEFORE_CLOSE=1)


def get_mount_command(mount_point: Path, master_address: str, *options: str) -> Command:
    return ["mfsmount", mount_point, "-H", master_address, "-o", ",".join(["mfsnice=0", *options])]


def list_policy_commands(mount_point: Path) -> list[Command]:
    """Three copies, and no trash, so that a deleted frame frees its space."""
    return [["mfssetgoal", "3", mount_point], ["mfssettrashtime", "0", mount_point]]


class MooseFs(Peer):
    def __init__(self, directory: Path, cleanup: ExitStack, uses_long_asset_caches: bool) -> None:
        super().__init__(directory, cleanup)
        self.uses_long_asset_caches = uses_long_asset_caches
        self.start_master()
        for index in range(CHUNKSERVER_COUNT):
            self.start_chunkserver(index)
        wait_until(lambda: self.log_path.read_text().count("register end") >= CHUNKSERVER_COUNT,
                   "every chunkserver has registered")

    def start_master(self) -> None:
        self.start_process(*configure_master(self.directory / "master", [f"{SUBNET}.0/24"]))
        wait_until(lambda: ":9421" in self.run_command("ss", "--listening", "--tcp", "--numeric"), "the master listens")

    def start_chunkserver(self, index: int) -> None:
        directory = self.directory / f"chunkserver-{index}"
        self.start_process(*configure_chunkserver(directory, f"{SUBNET}.{10 + index}", SERVER_ADDRESS))

    def start_client(self, mount_point: Path, *options: str) -> None:
        self.start_process(*get_mount_command(mount_point, SERVER_ADDRESS, *options), "-f")

    def mount(self, *options: str) -> Path:
        path = super().mount(*options)
        for command in list_policy_commands(path):
            self.run_command(*command)
        return path

    def mount_for_assets(self, default_mount: Path) -> Path:
        return self.mount(*LONG_CACHE_OPTIONS) if self.uses_long_asset_caches else default_mount
