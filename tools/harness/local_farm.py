"""A farm on one machine, for `tools/farm_wave.py local`. Each server and each host has a network namespace with a
rate-limited link, in which the steps of that tool run as they do on separate machines."""

import json
import shutil
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from harness.machine_counters import list_namespace_pids
from harness.network import Network
from harness.processes import ROWAN_BINARY, CommandError, stop_process

FARM_SCRIPT = Path(__file__).resolve().parents[1] / "farm_wave.py"
MTU = 60000
# Each node takes itself for the only one on its machine.
SHARED_MACHINE_SETTINGS = {"cache_size": "256M", "polling": "false"}


@dataclass
class Variant:
    """One of the configurations that take turns."""

    name: str
    system: str
    program: str = str(ROWAN_BINARY)
    options: dict[str, list[str]] = field(default_factory=lambda: {key: [] for key in ("mount", "release", "set")})

    @staticmethod
    def parse(text: str) -> "Variant":
        system, *assignments = text.split(",")
        variant = Variant(text, system)
        for key, _, value in (assignment.partition("=") for assignment in assignments):
            if key == "program":
                variant.program = str(Path(value).resolve())
            elif key in variant.options:
                variant.options[key] += value.split()
            else:
                raise ValueError(f"key {key!r} of variant {text!r} is not program, mount, release or set")
        return variant


@dataclass
class RoleSize:
    machine_count: int
    # What each machine may send.
    megabytes_per_second: float


class LocalFarm:
    """All processes and data end with `cleanup`."""

    def __init__(self, parent_directory: Path, sizes: dict[str, RoleSize], variant: Variant,
                 cleanup: ExitStack) -> None:
        self.sizes = sizes
        self.variant = variant
        self.directory = Path(tempfile.mkdtemp(prefix="rowan-wave-", dir=parent_directory))
        self.directory.chmod(0o755)
        cleanup.callback(shutil.rmtree, self.directory)
        self.network = Network(sum(size.machine_count for size in sizes.values()), MTU)
        cleanup.callback(self.network.destroy)
        cleanup.callback(self.stop_processes)
        self.namespaces = {Network.get_address(index): host for index, host in enumerate(self.network.hosts)}
        unused_addresses = iter(self.namespaces)
        self.addresses = {role: [next(unused_addresses) for _ in range(size.machine_count)]
                          for role, size in sizes.items()}

    def start_servers(self) -> None:
        settings = SHARED_MACHINE_SETTINGS | dict(setting.split("=", 1) for setting in self.variant.options["set"])
        subprocess.run([sys.executable, FARM_SCRIPT, "init", self.directory / "farm", "--program", self.variant.program,
                        *(word for role, addresses in self.addresses.items() for word in (f"--{role}", *addresses)),
                        *(f"--set={key}={value}" for key, value in settings.items())], check=True)
        self.run_step("serve", {address: [] for address in self.namespaces if address not in self.addresses["hosts"]})

    def run_step(self, step: str, options_by_address: dict[str, list[str]]) -> list[str]:
        """Runs `step` in the named namespaces concurrently, and returns their outputs."""
        processes = {}
        for address, options in options_by_address.items():
            output_path = self.directory / f"{step}-{address}.out"
            with output_path.open("w") as output:
                processes[output_path] = subprocess.Popen(
                    [*self.namespaces[address].command_prefix, sys.executable, FARM_SCRIPT, step,
                     self.directory / "farm", address, "--system", self.variant.system, "--state-directory",
                     self.directory / address, *options], stdout=output)
        if failed_names := [path.stem for path, process in processes.items() if process.wait() != 0]:
            raise CommandError(f"failed steps: {', '.join(failed_names)}")
        return [path.read_text() for path in processes]

    def run_wave(self, options: list[str], more_options_by_address: dict[str, list[str]],
                 host_count: int) -> list[dict[str, Any]]:
        for role, size in self.sizes.items():
            for address in self.addresses[role]:
                self.namespaces[address].limit_egress(size.megabytes_per_second)
        mount_seconds = 12 + min(host_count / 8, 30)
        options = [*options, "--in-namespace", f"--start-at={time.time() + mount_seconds:.0f}"]
        outputs = self.run_step("run", {address: options + more_options_by_address.get(address, [])
                                        for address in self.namespaces})
        return [json.loads(output) for output in outputs]

    def copy_logs(self, target_directory: Path) -> None:
        target_directory.mkdir(parents=True, exist_ok=True)
        for pattern in ("run-*.out", "*/*.log", "*/client-*/state/log"):
            for path in self.directory.glob(pattern):
                shutil.copy(path, target_directory / "-".join(path.relative_to(self.directory).parts))

    def stop_processes(self) -> None:
        for namespace in self.network.hosts:
            # A mount's supervisor may start another server before it is killed itself.
            while pids := set(list_namespace_pids(namespace.pid)) - {namespace.pid}:
                for pid in pids:
                    stop_process(pid)
        for line in Path("/proc/mounts").read_text().splitlines():
            if (mount_point := line.split()[1]).startswith(f"{self.directory}/"):
                subprocess.run(["umount", "--lazy", mount_point])
