"""The life cycle of a local cluster."""

import json
import os
import random
import shutil
import socket
import ssl
import stat
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress

import pytest

from harness import run_rowan, wait_until


def test_directory_layout(cluster):
    counts = {"meta": 3, "store": 7, "gateway": 3, "site": 3}
    assert cluster.list_nodes() == sorted(f"{role}-{index}" for role in counts for index in range(counts[role]))
    authority_key = (cluster.directory / "tls/ca_private_key.pem").read_bytes()
    for name in cluster.list_nodes():
        directory = cluster.get_node_directory(name)
        assert {"node.toml", "pid", "log", "data"} <= set(os.listdir(directory))
        assert not (directory / "data/bootstrap").exists()
        assert os.getsid(cluster.get_pid(name)) == cluster.get_pid(name)
        assert cluster.get_address(name)[0] == "127.0.0.1"
        assert all(path.read_bytes() != authority_key for path in directory.rglob("*.pem"))
    key_modes = [stat.S_IMODE(path.stat().st_mode) for path in cluster.directory.rglob("*private_key.pem")]
    assert key_modes == [0o600] * 18


def test_global_options_before_and_after_the_command(cluster):
    for arguments in (["--config", cluster.config, "--json", "volume", "list"],
                      ["volume", "--json", "list", f"--config={cluster.config}"],
                      ["volume", "list", "--config", cluster.config, "--json"]):
        assert json.loads(run_rowan(*arguments).stdout) == []


def test_up_starts_only_stopped_nodes(cluster):
    original_pids = {name: cluster.get_pid(name) for name in cluster.list_nodes()}
    cluster.kill_nodes("gateway-1", "store-2")
    # A process id that has been reused by another process.
    (cluster.get_node_directory("store-2") / "pid").write_text(f"{os.getpid()}\n")
    status = wait_until(lambda: (status := cluster.run_json("status"))["problems"] and status)
    assert not status["healthy"]
    assert cluster.run("status", "--check", check=False).returncode == 1

    cluster.start()
    assert {name for name, pid in original_pids.items() if cluster.get_pid(name) != pid} == {"gateway-1", "store-2"}
    assert cluster.run_json("status")["healthy"]


def test_down_stops_paused_nodes(cluster):
    cluster.pause_node("meta-1")
    assert cluster.run_json("cluster", "down", cluster.directory) == {"stopped_count": 16}
    assert not any(map(cluster.find_pid, cluster.list_nodes()))
    assert cluster.run_json("cluster", "down", cluster.directory) == {"stopped_count": 0}


def test_concurrent_clusters_with_several_cells(create_cluster):
    options = ["--cells", 2, "--meta", 5, "--stores", 3, "--gateways", 1, "--sites", 1]
    with ThreadPoolExecutor() as executor:
        clusters = list(executor.map(lambda _: create_cluster(*options), range(3)))
    for cluster in clusters:
        groups = cluster.run_json("status")["groups"]
        assert len(groups) == 11
        assert all(len(group["voters"]) == 5 and group["leader"] in group["voters"] for group in groups)


def test_acknowledged_data_survives_kill_of_every_node(cluster, fuse):
    cluster.run("volume", "create", "shots")
    mount = cluster.mount("shots")
    generator = random.Random(1)
    expected_files = {}

    def write_until_failure(path):
        with suppress(OSError), open(path, "wb", buffering=0) as file:
            while True:
                data = generator.randbytes(generator.randrange(1, 200_000))
                assert file.write(data) == len(data)
                expected_files.setdefault(path.name, []).append(data)

    for index in range(50):
        expected_files[f"closed-{index}"] = [generator.randbytes(index * 1001)]
        (mount.path / f"closed-{index}").write_bytes(expected_files[f"closed-{index}"][0])
    cluster.run("snapshot", "create", "shots", "monday")
    cluster.run("release", "publish", "shots")
    with ThreadPoolExecutor() as executor:
        writers = [executor.submit(write_until_failure, mount.path / f"open-{index}") for index in range(4)]
        try:
            wait_until(lambda: all(len(expected_files.get(f"open-{index}", [])) >= 20 for index in range(4)))
            cluster.kill_nodes(*cluster.list_nodes())
        finally:
            mount.stop(9)
    for writer in writers:
        writer.result()

    cluster.start()
    live_path = cluster.mount("shots").path
    frozen_paths = [cluster.mount("shots@monday").path, cluster.mount_release("shots").path / "current/shots"]
    assert sorted(os.listdir(live_path)) == sorted(expected_files)
    for name, chunks in expected_files.items():
        # The write in progress at the kill was not acknowledged, and may or may not follow.
        assert (live_path / name).read_bytes().startswith(b"".join(chunks)), name
        for path in frozen_paths if name.startswith("closed") else []:
            assert (path / name).read_bytes() == chunks[0]


def test_wiped_meta_server_rejoins(cluster):
    cluster.run("volume", "create", "shots")
    cluster.kill_nodes("meta-0")
    shutil.rmtree(cluster.get_node_directory("meta-0") / "data")
    cluster.start()
    cluster.kill_nodes("meta-1")
    assert cluster.run_json("volume", "show", "shots")["name"] == "shots"


@pytest.mark.parametrize("uses_tls", [False, True])
def test_malformed_input_closes_only_its_connection(cluster, uses_tls):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    context.load_verify_locations(cluster.directory / "tls/ca.pem")
    context.load_cert_chain(cluster.directory / "tls/certificate.pem", cluster.directory / "tls/private_key.pem")
    original_pids = list(map(cluster.get_pid, cluster.list_nodes()))
    for name in ("meta-0", "store-0", "gateway-0", "site-0"):
        for garbage in (b"\xff" * 4096, random.Random(2).randbytes(4096)):
            connection = socket.create_connection(cluster.get_address(name), timeout=60)
            with context.wrap_socket(connection) if uses_tls else connection as stream:
                with suppress(ConnectionError, ssl.SSLError):
                    stream.sendall(garbage)
                    while stream.recv(4096):
                        pass
    assert list(map(cluster.get_pid, cluster.list_nodes())) == original_pids
    cluster.run("volume", "create", "shots")
    assert cluster.run_json("volume", "show", "shots")["used_bytes"] == 0


def test_add_nodes_for_other_machines(create_cluster):
    cluster = create_cluster("--sites", 0)
    with ExitStack() as reservations:
        def reserve_address(host):
            reservation = reservations.enter_context(socket.socket())
            reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            reservation.bind((host, 0))
            return f"{host}:{reservation.getsockname()[1]}"

        address = reserve_address("127.0.0.2")
        [added] = cluster.run_json("node", "add", "store", "remote", "--address", address, "--set", "store.capacity=1G")
        assert (added["name"], added["address"]) == ("remote", address)
        assert cluster.find_pid("remote") is None
        for arguments, cause in [(["store", "--address", address], "address"),
                                 (["store", "--address", "no-port"], "no-port"),
                                 (["store", "a", "b", "--address", "127.0.0.2:1"], "address"),
                                 (["--topology", cluster.root / "absent.toml"], "absent.toml")]:
            result = cluster.run("node", "add", *arguments, check=False)
            assert result.returncode == 1 and cause in result.stderr

        lines = []
        for index, role in enumerate(["meta"] * 3 + ["gateway"]):
            lines += ["[[nodes]]", f'name = "second-{index}"', f'role = "{role}"',
                      f'address = "{reserve_address(f"127.0.0.{3 + index}")}"', "cell = 1" if role == "meta" else ""]
        topology = cluster.root / "addition.toml"
        topology.write_text("\n".join(lines))
        names = [node["name"] for node in cluster.run_json("node", "add", "--topology", topology)]
        assert names == [f"second-{index}" for index in range(4)]
        for name in ["remote", *names]:
            cluster.start_node(name)
        cluster.wait_until_healthy()

    nodes = {node["name"]: node for node in cluster.run_json("status")["nodes"]}
    assert nodes["remote"]["failure_domain"] == "127.0.0.2"
    assert 0 < nodes["remote"]["capacity_bytes"] <= 2**30
    for index in range(4):
        cluster.run("volume", "create", f"volume-{index}")
    assert cluster.get_leader("volume-3") in names


def test_init_from_topology_file(create_cluster):
    cluster = create_cluster(is_started=False)
    lines = ["[settings]", 'store.capacity = "1g"', 'cache_size = "64MiB"']
    reservations = []
    for index, role in enumerate(["meta"] * 3 + ["store"] * 3 + ["gateway"]):
        # Each loopback address stands for one machine, and so for one failure domain.
        reservation = socket.socket()
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind((f"127.0.0.{2 + index % 3}", 0))
        reservations.append(reservation)
        host, port = reservation.getsockname()
        lines += ["[[nodes]]", f'name = "{role}-{index}"', f'role = "{role}"', f'address = "{host}:{port}"']
    topology = cluster.root / "topology.toml"
    topology.write_text("\r\n".join(lines), encoding="utf-8-sig")
    run_rowan("cluster", "init", topology, cluster.directory)
    assert run_rowan("cluster", "init", topology, cluster.directory, check=False).returncode == 1

    for name in cluster.list_nodes():
        cluster.start_node(name)
    cluster.wait_until_healthy()
    for reservation in reservations:
        reservation.close()
    stores = [node for node in cluster.run_json("status")["nodes"] if node["role"] == "store"]
    assert [store["failure_domain"] for store in stores] == ["127.0.0.2", "127.0.0.3", "127.0.0.4"]
    assert all(0 < store["capacity_bytes"] <= 2**30 for store in stores)
