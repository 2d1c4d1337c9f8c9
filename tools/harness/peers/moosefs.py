"""MooseFS with one unreplicated master, and three copies that are synced on close."""

from contextlib import ExitStack
from pathlib import Path

from harness.peers.peer import SERVER_ADDRESS, SUBNET, Peer
from harness.processes import wait_until

CHUNKSERVER_COUNT = 4
LONG_CACHE_OPTIONS = ["mfscachemode=YES",
                      *(f"mfs{name}cacheto=3600" for name in ("attr", "entry", "direntry", "negentry"))]


class MooseFs(Peer):
    def __init__(self, directory: Path, cleanup: ExitStack, uses_long_asset_caches: bool) -> None:
        super().__init__(directory, cleanup)
        self.uses_long_asset_caches = uses_long_asset_caches
        self.start_master()
        for index in range(CHUNKSERVER_COUNT):
            self.start_chunkserver(index)
        wait_until(lambda: self.log_path.read_text().count("register end") >= CHUNKSERVER_COUNT,
                   "every chunkserver has registered")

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
        self.start_server("mfschunkserver", directory, MASTER_HOST=SERVER_ADDRESS, BIND_HOST=address,
                          CSSERV_LISTEN_HOST=address, HDD_CONF_FILENAME=directory / "disks", HDD_FSYNC_BEFORE_CLOSE=1)

    def start_client(self, mount_point: Path, *options: str) -> None:
        self.start_process("mfsmount", mount_point, "-f", "-H", SERVER_ADDRESS, "-o", ",".join(["mfsnice=0", *options]))

    def mount(self, *options: str) -> Path:
        path = super().mount(*options)
        self.run_command("mfssetgoal", "3", path)
        self.run_command("mfssettrashtime", "0", path)
        return path

    def mount_for_assets(self, default_mount: Path) -> Path:
        return self.mount(*LONG_CACHE_OPTIONS) if self.uses_long_asset_caches else default_mount
