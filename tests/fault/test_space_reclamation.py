"""Garbage collection beside long reads and failures, and full stores."""

import contextlib
import errno
import os
import random
import shutil
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import wait_until
from space_support import fill_file_system
from workload import (CODING_OVERHEAD, MIB, TIMEOUT, WAIT_FOREVER, clear_caches, find_wrong_files, generate_data,
                      get_status, restart_nodes, start_workload, wait_until_consistent, write_files)

# Longer than two reports of a session, after which the cluster knows which unlinked files are still open.
SESSION_REPORT_SECONDS = 15


def overwrite_blocks(path, content, generator, count, size):
    """Applies the same random overwrites to the file and to the bytearray `content`."""
    with open(path, "r+b", buffering=0) as file:
        for _ in range(count):
            offset = generator.randrange(len(content) // size) * size
            content[offset:offset + size] = data = generator.randbytes(size)
            assert os.pwrite(file.fileno(), data, offset) == size


def collect_through_failures(cluster, delay=0):
    cluster.run("gc")
    restart_nodes(cluster, *cluster.list_nodes("gateway"), cluster.get_leader("files"))
    cluster.wait_until_healthy(TIMEOUT)
    time.sleep(delay)
    cluster.run("gc")
    clear_caches(cluster)


def verify_files(cluster, files):
    clear_caches(cluster)
    assert find_wrong_files(cluster.mount("files", *WAIT_FOREVER).path, files) == []


def wait_until_space_is_reclaimed(cluster, live_bytes):
    wait_until(lambda: cluster.measure_disk_bytes("store") <= 1.3 * CODING_OVERHEAD * live_bytes,
               f"the stores use at most 1.3 times the fragments of {live_bytes} bytes", TIMEOUT)


def test_slow_export_reads_its_version(cluster):
    cluster.run("volume", "create", "files")
    directory = cluster.mount("files", *WAIT_FOREVER).path
    files = write_files(directory, 4, 32 * MIB)
    destination = cluster.root / "export"
    # Without stores and caches, the export cannot finish before it is paused.
    clear_caches(cluster)
    for name in cluster.list_nodes("store"):
        cluster.pause_node(name)
    export = cluster.spawn("export", "files", destination, *WAIT_FOREVER)
    wait_until(lambda: any(destination.glob("*")), "the export has begun", TIMEOUT)
    export.send_signal(signal.SIGSTOP)
    for name in cluster.list_nodes("store"):
        cluster.resume_node(name)

    (directory / "file-0").unlink()
    (directory / "file-1").write_bytes(b"truncated")
    for name in ("file-2", "file-3"):
        overwrite_blocks(directory / name, bytearray(files[name]), random.Random(1), 100, 256 * 1024)
    collect_through_failures(cluster)
    export.send_signal(signal.SIGCONT)
    assert export.wait(TIMEOUT) == 0, export.stderr.read()
    assert find_wrong_files(destination, files) == []


def test_readers_of_unlinked_and_replaced_files_keep_their_data(cluster):
    cluster.run("volume", "create", "files")
    reader, writer = (cluster.mount("files", *WAIT_FOREVER).path for _ in range(2))
    files = write_files(writer, 3, 16 * MIB)
    with open(reader / "file-0", "rb") as unlinked_file, open(reader / "file-1", "rb") as replaced_file:
        (writer / "file-0").unlink()
        (writer / "file-2").rename(writer / "file-1")
        collect_through_failures(cluster, SESSION_REPORT_SECONDS)
        assert unlinked_file.read() == files["file-0"]
        assert replaced_file.read() == files["file-1"]
    assert (reader / "file-1").read_bytes() == files["file-2"]
    wait_until(lambda: get_status(cluster)["used_bytes"] <= 1.3 * CODING_OVERHEAD * 16 * MIB, "the files are freed",
               TIMEOUT)


def test_leader_deaths_during_collection_delete_nothing_live(cluster):
    workload = start_workload(cluster)
    generator = random.Random(1)
    snapshots = {}
    for round_index, delay in enumerate([0, 0.02, 0.05, 0.1, 0.2]):
        # Leaves mostly dead objects for the compactor, dead ones for the collector, and some that a snapshot covers.
        for name, content in workload.files.items():
            workload.files[name] = content = bytearray(content)
            overwrite_blocks(workload.mount.path / name, content, generator, 12, 128 * 1024)
        if round_index == 2:
            cluster.run("snapshot", "create", "files", "kept")
            snapshots = dict(workload.files)
        leader = cluster.get_leader("files")
        collection = cluster.spawn("gc")
        time.sleep(delay)
        restart_nodes(cluster, leader)
        collection.communicate(timeout=TIMEOUT)
        cluster.wait_until_healthy(TIMEOUT)
    cluster.run("gc")
    workload.verify()
    assert find_wrong_files(cluster.mount("files@kept").path, snapshots) == []
    wait_until_consistent(cluster)


def test_space_returns_after_deletion(cluster):
    cluster.run("volume", "create", "files")
    directory = cluster.mount("files", *WAIT_FOREVER).path
    files = write_files(directory, 192)
    for name in [name for index, name in enumerate(files) if index % 2]:
        (directory / name).unlink()
        del files[name]
    wait_until_space_is_reclaimed(cluster, len(files) * MIB)
    verify_files(cluster, files)


def test_full_stores_refuse_writes_until_files_are_deleted(create_cluster):
    cluster = create_cluster("--set", "store.capacity=64M")
    cluster.run("volume", "create", "files")
    directory = cluster.mount("files", *WAIT_FOREVER).path
    files = {}
    with pytest.raises(OSError) as error:
        for index in range(256):
            content = generate_data(index, MIB)
            (directory / f"file-{index}").write_bytes(content)
            files[f"file-{index}"] = content
    assert error.value.errno == errno.ENOSPC
    restart_nodes(cluster, *cluster.list_nodes("store"))
    verify_files(cluster, files)

    for name in list(files)[::2]:
        (directory / name).unlink()
        del files[name]
    wait_until(lambda: get_status(cluster)["available_bytes"] >= 24 * MIB, "the deletion frees space", TIMEOUT)
    (directory / "new").mkdir()
    files |= {f"new/{name}": content for name, content in write_files(directory / "new", 12, seed="new").items()}
    verify_files(cluster, files)
    wait_until_consistent(cluster)


def test_gc_finishes_during_steady_overwrites(create_cluster):
    cluster = create_cluster()
    cluster.run("volume", "create", "files")
    path = cluster.mount("files", *WAIT_FOREVER).path / "file"
    path.write_bytes(content := bytearray(generate_data("initial", 8 * MIB)))
    generator = random.Random(1)
    overwrite_blocks(path, content, generator, 500, 16384)
    with ThreadPoolExecutor() as executor:
        collection = executor.submit(cluster.run, "gc")
        while not collection.done():
            overwrite_blocks(path, content, generator, 20, 16384)
        collection.result()
    verify_files(cluster, {"file": content})


@pytest.mark.parametrize("write_size", [64 * 1024, MIB])
def test_overwriting_at_80_percent_full_continues(create_cluster, write_size):
    cluster = create_cluster("--set", "store.capacity=64M")
    cluster.run("volume", "create", "files")
    directory = cluster.mount("files", *WAIT_FOREVER).path
    size = int(0.8 * get_status(cluster)["available_bytes"]) // MIB * MIB
    content = bytearray(generate_data("initial", size))
    with open(directory / "large", "wb", buffering=0) as file:
        for offset in range(0, size, MIB):
            file.write(content[offset:offset + MIB])
    overwrite_blocks(directory / "large", content, random.Random(1), 2 * size // write_size, write_size)
    verify_files(cluster, {"large": content})


@pytest.fixture
def mount_tmpfs(create_cluster):
    """A function that moves a node's data to a small file system of its own."""
    paths = []

    def move_data(cluster, name, size):
        cluster.stop_node(name)
        directory = cluster.get_node_directory(name)
        (directory / "data").rename(directory / "original")
        (directory / "data").mkdir()
        if subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}", "tmpfs", directory / "data"]).returncode != 0:
            pytest.skip("mounting a tmpfs needs CAP_SYS_ADMIN")
        paths.append(directory / "data")
        subprocess.run(["cp", "-aT", "--sparse=always", directory / "original", directory / "data"], check=True)
        cluster.start_node(name)
        return directory / "data"

    yield move_data
    for path in paths:
        subprocess.run(["umount", "--lazy", path], check=True)


def test_store_restarts_repeatedly_on_a_file_system_that_stays_full(create_cluster, mount_tmpfs, fuse):
    cluster = create_cluster("--stores", 3, "--gateways", 1)
    data_directory = mount_tmpfs(cluster, "store-2", 192 * MIB)
    cluster.wait_until_healthy(TIMEOUT)
    cluster.run("volume", "create", "files")
    files = write_files(cluster.mount("files").path, 4)
    wait_until_consistent(cluster)
    wait_until((data_directory / "objects/reserve-inodes").exists, "store-2 has its reserve")
    for _ in range(6):
        cluster.stop_node("store-2")
        fill_file_system(data_directory)
        line_count = len(cluster.read_logs()["store-2"])
        cluster.start_node("store-2")
        wait_until(lambda: any("serves on" in line for line in cluster.read_logs()["store-2"][line_count:]),
                   "store-2 serves")
    cluster.kill_nodes("store-0", "store-1")
    verify_files(cluster, files)


@pytest.fixture
def ext4_cluster(request, create_cluster, tmp_path):
    """A cluster with a node (by default store-2) on a default ext4 file system, and the mount point of that."""
    if os.geteuid() != 0:
        pytest.skip("mounting a file system needs root")
    name = getattr(request, "param", "store-2")
    cluster = create_cluster("--stores", 3, "--gateways", 1)
    cluster.stop_node(name)
    image, directory = tmp_path / "image", tmp_path / "disk"
    directory.mkdir()
    subprocess.run(["truncate", "-s", "300M", image], check=True)
    subprocess.run(["mkfs.ext4", "-q", "-b", "4096", image], check=True)
    subprocess.run(["mount", "-o", "loop", image, directory], check=True)
    request.addfinalizer(lambda: subprocess.run(["umount", "--lazy", directory], check=True))
    image.unlink()
    data_directory = cluster.get_node_directory(name) / "data"
    subprocess.run(["mv", data_directory, directory], check=True)
    data_directory.symlink_to(directory / "data")
    cluster.start_node(name)
    cluster.wait_until_healthy(TIMEOUT)
    wait_until(lambda: any(data_directory.glob("*/reserve-inodes")), f"{name} has its reserve")
    return cluster, directory


def fill_ext4(directory):
    # A sync returns the blocks that ext4 has set aside for delayed allocation.
    for write_bytes in (MIB, 4096, 4096):
        fill_file_system(directory, write_bytes)
        subprocess.run(["sync", "--file-system", directory], check=True)


def check_store_starts(cluster, name):
    line_count = len(cluster.read_logs()[name])
    cluster.start_node(name)
    lines = wait_until(lambda: [line for line in cluster.read_logs()[name][line_count:]
                                if "serves on" in line or "cannot start" in line], f"{name} serves or fails")
    assert "serves on" in lines[0]


def test_store_restarts_repeatedly_on_ext4_whose_reserved_blocks_are_full(ext4_cluster):
    cluster, directory = ext4_cluster
    for _ in range(3):
        cluster.stop_node("store-2")
        fill_ext4(directory)
        check_store_starts(cluster, "store-2")


@pytest.mark.parametrize("ext4_cluster", ["meta-2"], indirect=True)
def test_meta_server_restarts_repeatedly_on_ext4_whose_reserved_blocks_are_full(ext4_cluster):
    cluster, directory = ext4_cluster
    for _ in range(5):
        cluster.stop_node("meta-2")
        fill_ext4(directory)
        cluster.start_node("meta-2")
        time.sleep(2)  # It opens its groups after it has begun to serve.
        assert not [line for line in cluster.read_logs()["meta-2"] if "cannot open" in line]


def test_unprivileged_store_restarts_on_ext4_whose_reserved_blocks_are_full(ext4_cluster):
    cluster, directory = ext4_cluster
    cluster.stop_node("store-2")
    fill_ext4(directory)
    # The store is then neither the owner of the reserved blocks nor privileged to use them.
    subprocess.run(["mount", "-o", "remount,resuid=1", directory], check=True)
    cluster.node_command_prefixes["store-2"] = ["setpriv", "--bounding-set=-sys_resource", "--inh-caps=-sys_resource"]
    check_store_starts(cluster, "store-2")


@pytest.mark.parametrize("role", ["store", "meta"])
def test_file_systems_that_another_program_fills(cluster, mount_tmpfs, role):
    data_directories = [mount_tmpfs(cluster, name, 192 * MIB) for name in cluster.list_nodes(role)]
    cluster.wait_until_healthy(TIMEOUT)
    cluster.run("volume", "create", "files")
    directory = cluster.mount("files", *WAIT_FOREVER).path
    files = write_files(directory, 24)
    wait_until(lambda: all(any(path.glob("*/reserve")) for path in data_directories), "the nodes have reserves")
    for data_directory in data_directories:
        fill_file_system(data_directory)
    with pytest.raises(OSError) as error:
        for index in range(100000):
            (directory / f"small-{index}").write_bytes(content := generate_data(index, 16384))
            files[f"small-{index}"] = content
    assert error.value.errno == errno.ENOSPC
    verify_files(cluster, files)
    for index in range(12):
        (directory / f"file-{index}").unlink()
        del files[f"file-{index}"]
    restart_nodes(cluster, *cluster.list_nodes(role))
    assert find_wrong_files(directory, files) == []

    for data_directory in data_directories:
        (data_directory / "filler").unlink()

    def write_new_files():
        with contextlib.suppress(OSError):
            return write_files(directory, 12, seed="new")

    files |= wait_until(write_new_files, "writes succeed again", TIMEOUT)
    cluster.wait_until_healthy(TIMEOUT)
    verify_files(cluster, files)


def test_site_restarts_and_serves_on_a_full_disk(create_cluster, fuse, tmp_path, request):
    if os.geteuid() != 0:
        pytest.skip("mounting a tmpfs needs root")
    cluster = create_cluster("--stores", 3, "--gateways", 1)
    cluster.run("node", "add", "site")
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=100M", "tmpfs", tmp_path], check=True)
    request.addfinalizer(lambda: subprocess.run(["umount", "--lazy", tmp_path], check=True))
    data_directory = cluster.get_node_directory("site-0") / "data"
    cluster.stop_node("site-0")
    shutil.move(data_directory, tmp_path)
    data_directory.symlink_to(tmp_path / "data")
    cluster.start()
    cluster.run("volume", "create", "assets")
    files = write_files(cluster.mount("assets").path, 5)
    cluster.run("release", "publish", "assets")
    for _ in range(2):
        cluster.kill_nodes("site-0")
        with (tmp_path / "filler").open("ab", buffering=0) as filler, pytest.raises(OSError, match="No space"):
            while True:
                filler.write(bytes(MIB))
        cluster.start_node("site-0")
        release = cluster.mount_release("assets").path / "current/assets"
        assert {name: (release / name).read_bytes() for name in files} == files


@pytest.mark.skipif(os.geteuid() != 0, reason="mounting a small file system needs root")
def test_store_starts_after_another_program_has_taken_its_reserve(request, tmp_path, create_cluster, fuse):
    cluster = create_cluster("--stores", 3, "--gateways", 1)
    cluster.stop()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200M", "tmpfs", tmp_path], check=True)
    request.addfinalizer(lambda: subprocess.run(["umount", "--lazy", tmp_path], check=True))
    node_directory = cluster.get_node_directory("store-2")
    shutil.move(node_directory / "data", tmp_path)
    (node_directory / "data").symlink_to(tmp_path / "data")
    cluster.start()
    cluster.run("volume", "create", "files")
    files = write_files(cluster.mount("files").path, 10)
    wait_until_consistent(cluster)
    wait_until((tmp_path / "data/objects/reserve-inodes").exists, "store-2 has its reserve")
    cluster.stop_node("store-2")
    # As if the other program took the space of the reserve as soon as the store deletes it.
    (tmp_path / "data/objects/reserve").unlink()
    fill_file_system(tmp_path)
    check_store_starts(cluster, "store-2")
    cluster.kill_nodes("store-0", "store-1")
    verify_files(cluster, files)

    [manifest_name_path] = (tmp_path / "data/objects").glob("*/CURRENT")
    manifest_name = manifest_name_path.read_text()
    (tmp_path / "filler").unlink()
    cluster.start_node("store-0")
    files |= write_files(cluster.mount("files", *WAIT_FOREVER).path, 4, seed="new")
    wait_until(lambda: manifest_name_path.read_text() != manifest_name, "the index is writable again", TIMEOUT)
    cluster.kill_nodes("store-0")
    restart_nodes(cluster, "store-2")
    verify_files(cluster, files)
