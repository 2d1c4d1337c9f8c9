"""Killed, paused and restarted processes, and changes of membership."""

import json
import random
import signal
import time

from harness import wait_until
from workload import IS_LONG_RUN, TIMEOUT, restart_nodes, start_workload, wait_until_consistent

RANDOM_FAULT_COUNT = 300 if IS_LONG_RUN else 15


def start_peak_load(cluster, duration):
    """Returns once its sessions are open, because opening them does not wait for a cluster that is down."""
    options = ["bench", "load", "--size=16M", "--threads=1", "--rate=300", "--warmup=0"]
    cluster.run(*options, "--sessions=1", "--duration=0")
    load = cluster.spawn("--json", *options, "--sessions=8", f"--duration={duration}")
    wait_until(lambda: cluster.run_json("volume", "show", "bench-load-0")["session_count"] >= 8, "the load runs")
    return load


def test_random_kills_and_pauses(cluster):
    seed = random.randrange(1 << 32)
    print(f"seed {seed}")
    generator = random.Random(seed)
    workload = start_workload(cluster)
    load = start_peak_load(cluster, 1.5 * RANDOM_FAULT_COUNT)
    for _ in range(RANDOM_FAULT_COUNT):
        # Any nodes, also majorities: calls may have to wait, but never fail or give a wrong answer.
        names = generator.sample(cluster.list_nodes(), generator.randint(1, 4))
        killed_names = [name for name in names if generator.random() < 0.5]
        print(f"faults of {names}, of which {killed_names} are killed")
        for name in names:
            cluster.pause_node(name)
        cluster.kill_nodes(*killed_names)
        time.sleep(generator.choice([0, 0.3, 0.6, 1, 2, 6]))
        for name in names:
            (cluster.start_node if name in killed_names else cluster.resume_node)(name)
        if generator.random() < 0.5:
            workload.wait_for_progress()
    assert json.loads(load.communicate(timeout=TIMEOUT)[0])["wrong_answers"] == 0
    cluster.wait_until_healthy(TIMEOUT)
    workload.verify()
    wait_until_consistent(cluster)


def test_killing_every_server(cluster):
    workload = start_workload(cluster)
    for _ in range(3):
        restart_nodes(cluster, *cluster.list_nodes())
        workload.wait_for_progress()
    workload.verify()
    wait_until_consistent(cluster)


def test_killing_every_server_and_client(cluster):
    workload = start_workload(cluster)
    for _ in range(2):
        cluster.kill_nodes(*cluster.list_nodes())
        for client in workload.clients:
            client.stop(signal.SIGKILL)
        workload.recorder.stop()
        cluster.start()
        for client in workload.clients:
            client.start()
        # Before new writes could hide a lost one.
        assert workload.recorder.record_final_reads()["errors"] == 0
        workload.recorder.start()
    workload.verify()


def test_rolling_restart(cluster):
    workload = start_workload(cluster)
    for name in cluster.list_nodes():
        cluster.stop_node(name)
        workload.wait_for_progress()
        cluster.start(f"--timeout={TIMEOUT}")
    workload.verify()


def test_replacing_stores_and_a_gateway(create_cluster):
    cluster = create_cluster("--stores", 3)
    workload = start_workload(cluster)
    for name in ("store-0", "store-1", "store-2", "gateway-2"):
        cluster.run("node", "add", name.split("-")[0])
        cluster.run("node", "drain", name, timeout=TIMEOUT)
        cluster.run("node", "remove", name)
        workload.wait_for_progress()
    assert cluster.list_nodes("store") == ["store-3", "store-4", "store-5"]
    workload.verify()
    wait_until_consistent(cluster)


def test_replacing_every_meta_server(cluster):
    workload = start_workload(cluster)
    for name in cluster.list_nodes("meta"):
        cluster.run("node", "add", "meta")
        cluster.run("node", "drain", name, timeout=TIMEOUT)
        cluster.run("node", "remove", name)
        workload.wait_for_progress()
    cluster.wait_until_healthy(TIMEOUT)
    restart_nodes(cluster, *cluster.list_nodes())
    workload.verify()
