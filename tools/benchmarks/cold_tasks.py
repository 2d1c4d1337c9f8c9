"""Runs one task on each of several new hosts behind a link with a delay, and prints its time, bytes and CPU time.

The tasks are the render wave's, OpenImageIO's `testtex` and Blender; each renders another frame of one job. A site
restarts before each task, so only a job's trace outlasts one. It needs root, and tools/packages-applications.txt.
"""

import argparse
import contextlib
import itertools
import re
import shlex
import signal
import subprocess
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from pathlib import Path

from benchmarks.idle import read_cpu_seconds
from benchmarks.standard import COMMAND_TIMEOUT, print_row
from harness import ROWAN_BINARY, Client, Cluster, CommandError, run_rowan
from harness.long_link import ADDRESSES, create_long_link
from harness.network import Namespace, count_tcp_bytes
from harness.wave_shapes import ASSETS_1_GIB, FARM_TASK, merge_options

NODE_NAMES = ["meta-0", "meta-1", "meta-2", "store-0", "store-1", "store-2", "gateway-0", "site-0"]
UDIM_COUNT = 20
BLENDER_TEXTURE_COUNT = 12
COLUMNS = ["Seconds", "MB received", "Packets with requests", "Mount's CPU, ms", "Site's CPU, ms"]
BUILD_SCENE_SCRIPT = f"""import bpy
for index in range({BLENDER_TEXTURE_COUNT}):
    bpy.ops.mesh.primitive_cube_add(size=0.8, location=(index % 4 - 2, index // 4 - 1, 1.5))
    material = bpy.context.object.active_material = bpy.data.materials.new(str(index))
    material.use_nodes = True
    nodes = material.node_tree.nodes
    texture = nodes.new("ShaderNodeTexImage")
    texture.image = bpy.data.images.load(f"//skin.{{1001 + index}}.tx")
    material.node_tree.links.new(texture.outputs["Color"], nodes["Principled BSDF"].inputs["Base Color"])
scene = bpy.context.scene
scene.render.engine = "CYCLES"
scene.cycles.samples = 1
scene.cycles.use_denoising = False
scene.render.resolution_x, scene.render.resolution_y = 320, 180
bpy.ops.wm.save_mainfile()"""

Command = list[object]


def run_command(*command: object) -> None:
    result = subprocess.run([str(word) for word in command], text=True, capture_output=True)
    if result.returncode != 0:
        raise CommandError(f"{command} exited with {result.returncode}: {result.stderr}")


def create_inputs(directory: Path) -> None:
    run_rowan("bench", "assets", directory / "wave", 1, *merge_options(ASSETS_1_GIB, []), timeout=COMMAND_TIMEOUT)
    for index in range(UDIM_COUNT):
        run_command("oiiotool", "--threads", 2, "--pattern", f"noise:type=uniform:seed={index}", "2048x2048", 3,
                    "-d", "uint8", "-otex", directory / f"skin.{1001 + index}.tx")
    run_command("blender", "--background", "--factory-startup", "--python-exit-code", 1, "--python-expr",
                f"import bpy; bpy.ops.wm.save_as_mainfile(filepath='{directory}/scene.blend')\n{BUILD_SCENE_SCRIPT}")


def make_wave_command(assets: Path, output_directory: Path, frame: int) -> Command:
    return [ROWAN_BINARY, "bench", "render", "--assets", assets / "wave", "--shots", output_directory, "--tasks", 1,
            "--max-tasks", 1, "--through-current", *merge_options(FARM_TASK, [])]


def make_testtex_command(assets: Path, output_directory: Path, frame: int) -> Command:
    return ["testtex", "--threads", 4, "--res", 1280, 720, "--scalest", 10, 2, "--offset", frame / 100, 0, 0, "-o",
            output_directory / "frame.exr", assets / "skin.<UDIM>.tx"]


def make_blender_command(assets: Path, output_directory: Path, frame: int) -> Command:
    return ["blender", "--background", "--factory-startup", assets / "scene.blend", "--threads", 4, "--render-output",
            output_directory / "frame-#", "--render-frame", frame]


TASKS: dict[str, Callable[[Path, Path, int], Command]] = {
    "wave": make_wave_command, "testtex": make_testtex_command, "blender": make_blender_command}


@contextlib.contextmanager
def start_cluster_behind_link(round_trip_ms: float) -> Iterator[tuple[Cluster, Namespace]]:
    """Also yields the hosts' namespace. Without a delay, that is the cluster's own."""
    with create_long_link(round_trip_ms / 1e3, 1250e6) as namespaces:
        cluster = Cluster()
        try:
            cluster.command_prefix = namespaces[0].command_prefix
            cluster.create_nodes({name: (ADDRESSES[0], namespaces[0].command_prefix) for name in NODE_NAMES})
            for name in NODE_NAMES:
                cluster.start_node(name)
            cluster.wait_until_healthy()
            yield cluster, namespaces[round_trip_ms > 0]
        finally:
            cluster.destroy()


def read_counters(cluster: Cluster, host: Client) -> list[float]:
    """In the order of COLUMNS."""
    pid = host.get_pid()
    return [count_tcp_bytes("bytes_received", pid, command_prefix=host.command_prefix) / 1e6,
            count_tcp_bytes("data_segs_out", pid, command_prefix=host.command_prefix),
            1e3 * read_cpu_seconds(pid), 1e3 * read_cpu_seconds(cluster.get_pid("site-0"))]


def measure_task(cluster: Cluster, namespace: Namespace, task: str, variant: str, frame: int) -> list[float]:
    words = shlex.split(variant)
    program = words.pop(0) if words and not words[0].startswith("-") else ROWAN_BINARY
    job_options = [words.pop(), re.sub(r"\W", "-", f"{task} {variant}")] if words[-1:] == ["--job"] else []
    cluster.stop_node("site-0")
    cluster.start_node("site-0")
    cluster.wait_until_healthy()
    with tempfile.TemporaryDirectory() as directory:
        root = Path(directory)
        host = Client(root / "mount", root / "state", cluster.config, [], True, namespace.command_prefix)
        host.path.mkdir()
        run_command(*host.command_prefix, program, "--config", host.config, "release", "mount", "assets", host.path,
                    "--state-directory", host.state_directory, "--pid-file", host.pid_file, *words)
        try:
            initial_counters = read_counters(cluster, host)
            start_time = time.monotonic()
            run_command(program, "release", "exec", host.path, *job_options, "--",
                        *TASKS[task](host.path / "current/assets", root, frame))
            seconds = time.monotonic() - start_time
            time.sleep(2)  # The guesses in progress count too, and the host reports its trace.
            counters = read_counters(cluster, host)
            return [seconds, *(value - initial for value, initial in zip(counters, initial_counters))]
        finally:
            host.stop()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--only", nargs="+", default=list(TASKS), choices=TASKS)
    parser.add_argument("--variant", action="append", metavar="'[PROGRAM] [MOUNT_OPTION...] [--job]'",
                        help="the hosts' build and options; repeat it for variants that take turns")
    parser.add_argument("--round-trip", type=float, default=2, metavar="MS", help="0 is loopback (default: 2)")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--inputs", type=Path, metavar="DIRECTORY", help="keeps the 1.3 GiB of inputs for later runs")
    arguments = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    samples: dict[tuple[str, str], list[list[float]]] = defaultdict(list)
    with (tempfile.TemporaryDirectory() as directory,
          start_cluster_behind_link(arguments.round_trip) as (cluster, namespace)):
        inputs = (arguments.inputs or Path(directory)).resolve()
        if not (inputs / "scene.blend").exists():
            create_inputs(inputs)
        cluster.run("volume", "create", "assets")
        cluster.run("import", inputs, "assets", timeout=COMMAND_TIMEOUT)
        cluster.run("release", "publish", "assets", timeout=COMMAND_TIMEOUT)
        for task, frame, variant in itertools.product(arguments.only, range(1, 1 + arguments.runs),
                                                      arguments.variant or ["", "--job", "--no-prefetch"]):
            samples[task, variant].append(measure_task(cluster, namespace, task, variant, frame))
    print_row(["Task", "Variant", *COLUMNS])
    print("|---" * (2 + len(COLUMNS)) + "|")
    for names, rows in samples.items():
        print_row([*names, *(", ".join(f"{value:.{2 if value < 10 else 0}f}" for value in column)
                             for column in zip(*rows))])
