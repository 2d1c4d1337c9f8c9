"""Runs a command under QEMU, on a Debian kernel that is unpacked but never installed.

The guest sees this machine's files read-only, and has its own disk for TMPDIR. It has no network, unless it is given
that of a namespace.
"""

import contextlib
import fcntl
import re
import shlex
import shutil
import subprocess
import tempfile
import zlib
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path

from harness.network import Namespace

KERNEL_CACHE_DIRECTORY = Path(__file__).resolve().parents[2] / "build/kernels"
MODULE_NAMES = ["virtio_pci", "virtio_blk", "9pnet_virtio", "9p", "crc32c_generic", "ext4", "fuse", "ptp_kvm",
                "loop", "ecb", "xts", "aesni-intel", "dm-crypt", "algif_skcipher"]
# The kernel would load the algorithms of `cifs` on demand.
NETWORK_MODULE_NAMES = ["virtio_net", "nfsv4", "cmac", "sha512_generic", "ctr", "ghash-generic", "gcm", "ccm",
                        "nls_utf8", "cifs"]
KVM_BOOT_TIMEOUT = 10
DISK_BYTES = 16 << 30
EXIT_PREFIX = "guest command exited with "

INIT_SCRIPT = """#!/busybox sh
for module in /modules/*; do /busybox insmod $module; done
/busybox mount -t 9p -o ro,trans=virtio,cache=loose,msize=512000 host /root
/busybox mount -t tmpfs none /root/run
/busybox cp /command /root/run
exec /busybox switch_root /root /bin/sh /run/command
"""

COMMAND_SCRIPT = """export PATH=/usr/sbin:/usr/bin TMPDIR=/run/disk HOME=/run/disk XDG_STATE_HOME=/run/disk/state
mount -t proc none /proc
mount -t sysfs none /sys
mount -t fusectl none /sys/fs/fuse/connections
mount -t devtmpfs none /dev
mkdir /dev/shm $TMPDIR
mount /dev/vda $TMPDIR
chmod 1777 $TMPDIR
chmod 666 /dev/fuse
for setting in /proc/sys/fs/protected_*; do echo 1 > $setting; done
ip link set lo up
{network_commands}
cd {directory} && {command} < /dev/null
echo "{exit_prefix}$?"
echo o > /proc/sysrq-trigger
sleep 60
"""

# QEMU's user network makes the guest's connections from the namespace in which it runs.
NETWORK_COMMANDS = "ip link set eth0 up; ip address add 10.0.2.15/24 dev eth0; ip route add default via 10.0.2.2"


def unpack_package(name: str, directory: Path) -> None:
    subprocess.run(["apt-get", "-qq", "download", name], cwd=directory, check=True)
    subprocess.run(["dpkg-deb", "--extract", next(directory.glob(f"{name}_*.deb")), directory], check=True)


def resolve_kernel_package(name: str) -> str:
    """Returns the package with the image, if `name` is a metapackage."""
    dependencies = subprocess.run(["apt-cache", "depends", name], check=True, capture_output=True, text=True).stdout
    return str([*re.findall(r"Depends: (linux-image-\S+)", dependencies), name][0])


def list_modules(package_directory: Path, names: Sequence[str]) -> list[Path]:
    """Returns those of `names` that are not built in, each after its dependencies, and not compressed."""
    paths = {path.name.split(".")[0]: path for path in package_directory.rglob("*.ko*")}
    ordered_paths: dict[str, Path] = {}

    def add_module(name: str) -> None:
        if name in ordered_paths or name not in paths:
            return
        path = paths[name]
        if path.suffix == ".xz":
            subprocess.run(["xz", "--decompress", path], check=True)
            path = path.with_suffix("")
        for dependency in re.findall(rb"\0depends=([^\0]*)", path.read_bytes())[0].decode().split(","):
            add_module(dependency)
        ordered_paths[name] = path

    for module_name in names:
        add_module(module_name)
    return list(ordered_paths.values())


def prepare_kernel(package_name: str) -> Path:
    """Returns a directory with the package's `kernel`, an `initramfs` without the command, and `network-modules`."""
    package_name = resolve_kernel_package(package_name)
    module_checksum = zlib.crc32(str([MODULE_NAMES, NETWORK_MODULE_NAMES]).encode())
    directory = KERNEL_CACHE_DIRECTORY / f"{package_name}-{module_checksum:08x}"
    KERNEL_CACHE_DIRECTORY.mkdir(parents=True, exist_ok=True)
    with open(KERNEL_CACHE_DIRECTORY / "lock", "w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        if not directory.exists():
            unpack_kernel(package_name, directory)
    return directory


def unpack_kernel(package_name: str, directory: Path) -> None:
    with tempfile.TemporaryDirectory(dir=KERNEL_CACHE_DIRECTORY) as temporary_name:
        packages, initramfs = Path(temporary_name), Path(temporary_name, "result/initramfs")
        for name in (package_name, "busybox-static"):
            unpack_package(name, packages)
        (initramfs / "root").mkdir(parents=True)
        # A module that has been moved is not listed again.
        for names, destination, prefix in ((MODULE_NAMES, initramfs / "modules", "0"),
                                           (NETWORK_MODULE_NAMES, initramfs.parent / "network-modules", "1")):
            destination.mkdir()
            for index, module in enumerate(list_modules(packages, names)):
                module.rename(destination / f"{prefix}{index:02}-{module.name}")
        next(packages.glob("**/bin/busybox")).rename(initramfs / "busybox")
        next(packages.glob("boot/vmlinuz-*")).rename(initramfs.parent / "kernel")
        initramfs.parent.rename(directory)


def make_qemu_command(kernel: Path, uses_kvm: bool) -> list[str]:
    # An emulated clock counts instructions, so that a slow or busy machine does not make the guest's timeouts expire.
    processor = "-accel kvm -cpu host -smp 4" if uses_kvm else "-accel tcg -cpu Westmere -smp 1 -icount shift=0"
    return ["qemu-system-x86_64", *processor.split(),
            "-m", "4G", "-nodefaults", "-display", "none", "-serial", "stdio", "-no-reboot",
            "-kernel", str(kernel), "-append", "console=ttyS0 quiet panic=-1 mitigations=off"]


def can_boot_with_kvm(kernel: Path) -> bool:
    """/dev/kvm may exist and not work, as under some hypervisors. Without a root, a working kernel panics at once."""
    try:
        return b"Kernel panic" in subprocess.run(make_qemu_command(kernel, uses_kvm=True), stdin=subprocess.DEVNULL,
                                                 capture_output=True, timeout=KVM_BOOT_TIMEOUT).stdout
    except subprocess.TimeoutExpired:
        return False


@dataclass
class Guest:
    """The input of `process` goes to the guest's /dev/console."""

    process: "subprocess.Popen[bytes]"
    console_path: Path

    def read_console(self) -> str:
        return self.console_path.read_text(errors="replace")

    def wait_for_exit(self) -> int | None:
        """Returns the exit status of the command, if any."""
        if self.process.wait() != 0:
            raise subprocess.CalledProcessError(self.process.returncode, self.process.args)
        statuses = re.findall(EXIT_PREFIX + r"(\d+)", self.read_console())
        return int(statuses[-1]) if statuses else None


@contextlib.contextmanager
def start_guest(kernel_package: str, command: Sequence[object], directory: Path, environment: Mapping[str, object],
                console_path: Path, network: Namespace | None = None) -> Iterator[Guest]:
    """Starts `command` as root in `directory`, with its output in `console_path`. The guest ends with the context."""
    kernel_directory = prepare_kernel(kernel_package)
    words = ["env", *(f"{name}={value}" for name, value in environment.items()), *map(str, command)]
    with tempfile.TemporaryDirectory(prefix="rowan-guest-") as temporary_name, console_path.open("wb") as console:
        initramfs, archive, disk = (Path(temporary_name, name) for name in ("initramfs", "initramfs.cpio", "disk"))
        shutil.copytree(kernel_directory / "initramfs", initramfs)
        kernel = kernel_directory / "kernel"
        qemu_command = [*make_qemu_command(kernel, can_boot_with_kvm(kernel)), "-initrd", str(archive),
                        "-drive", f"file={disk},format=raw,if=virtio,cache=unsafe",
                        "-virtfs", "local,path=/,mount_tag=host,security_model=none,readonly=on,multidevs=remap"]
        if network:
            shutil.copytree(kernel_directory / "network-modules", initramfs / "modules", dirs_exist_ok=True)
            qemu_command = [*network.command_prefix, *qemu_command, "-netdev", "user,id=network,ipv6=off",
                            "-device", "virtio-net-pci,netdev=network,romfile="]
        (initramfs / "init").write_text(INIT_SCRIPT)
        (initramfs / "init").chmod(0o755)
        (initramfs / "command").write_text(COMMAND_SCRIPT.format(
            directory=shlex.quote(str(directory)), command=shlex.join(words), exit_prefix=EXIT_PREFIX,
            network_commands=NETWORK_COMMANDS if network else ""))
        subprocess.run(f"find . | ./busybox cpio -o -H newc > ../{archive.name}", shell=True, cwd=initramfs, check=True)
        subprocess.run(["/sbin/mkfs.ext4", "-q", disk, f"{DISK_BYTES >> 10}k"], check=True)
        with subprocess.Popen(qemu_command, stdin=subprocess.PIPE, stdout=console, bufsize=0) as process:
            try:
                yield Guest(process, console_path)
            finally:
                process.kill()


def run_in_guest(kernel_package: str, command: Sequence[object], directory: Path, environment: Mapping[str, object],
                 console_path: Path) -> int | None:
    """As start_guest, but returns the command's exit status, if any."""
    with start_guest(kernel_package, command, directory, environment, console_path) as guest:
        return guest.wait_for_exit()
