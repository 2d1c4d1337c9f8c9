"""Programs that start before the cluster or the name service, as after a power failure, wait for them."""

import shutil
import subprocess
import time

from harness import ROWAN_BINARY, run_rowan, wait_until
from harness.processes import find_rowan_processes
from mount_support import requires_root


def test_clients_wait_for_their_io_timeout(create_cluster, fuse):
    cluster = create_cluster("--gateways", 1, "--sites", 1)
    cluster.run("volume", "create", "shots")
    cluster.run("volume", "create", "disk", "--block", "1M")
    cluster.run("release", "publish", "shots")
    clients = [cluster.mount("shots"), cluster.serve_nbd("disk"), cluster.mount_release("shots")]
    for client in clients:
        client.stop()
    cluster.stop()
    commands = [[*client.arguments, "--state-directory", client.state_directory, "--pid-file", client.pid_file]
                for client in clients]
    commands += [["import", cluster.config, "shots"], ["export", "shots", cluster.root / "copy"]]
    for process in [cluster.spawn(*command, "--io-timeout", 0.5) for command in commands]:
        assert b"answers" in process.communicate(timeout=50)[1]

    processes = [cluster.spawn(*command, "--io-timeout", 0) for command in commands]
    time.sleep(5)  # With no server.
    for name in ("gateway-0", "site-0"):
        cluster.start_node(name)
    time.sleep(12)  # With no quorum.
    cluster.start()
    assert [(process.communicate(timeout=120)[1], process.returncode) for process in processes] == [(b"", 0)] * 5


def test_client_with_a_refused_certificate_does_not_wait(create_cluster):
    cluster, other_cluster = create_cluster("--sites", 0), create_cluster("--gateways", 1, "--sites", 0)
    cluster.run("volume", "create", "disk", "--block", "1M")
    revoked = cluster.run_json("access", "issue", "revoked", cluster.root / "revoked")
    cluster.run("access", "revoke", "--serial", revoked["serial"])
    foreign, mixed = (other_cluster.run_json("access", "issue", name, cluster.root / name)["config"]
                      for name in ("foreign", "mixed"))
    for config in (foreign, mixed):
        shutil.copy(revoked["config"], config)
    shutil.copy(cluster.root / "revoked/tls/ca.pem", cluster.root / "mixed/tls")
    cluster.stop_node("gateway-1")

    def start_export(config):
        return run_rowan("nbd", "disk", "--socket", cluster.root / "socket", "--state-directory",
                         cluster.root / "state", "--io-timeout", 0, config=config, check=False).stderr

    assert "certificate verify failed" in start_export(foreign)
    assert "rejects this certificate" in start_export(mixed)
    wait_until(lambda: "rejects this certificate" in start_export(revoked["config"]), "the revocation applies")


def test_interrupted_mount_command_leaves_no_process_that_mounts_later(shots_cluster):
    cluster, directory = shots_cluster, shots_cluster.root / "host"
    cluster.stop()
    (directory / "shots").mkdir(parents=True)
    command = cluster.spawn("mount", "shots", directory / "shots", "--state-directory", directory / "state",
                            "--io-timeout", 0)
    wait_until(lambda: len(find_rowan_processes(directory)) > 1, "the background process has started")
    command.terminate()
    wait_until(lambda: not find_rowan_processes(directory), "the background process has ended")


@requires_root
def test_node_waits_until_its_name_resolves(create_cluster):
    cluster = create_cluster("--gateways", 1, "--sites", 0)
    cluster.run("volume", "create", "shots")
    cluster.stop_node("gateway-0")
    config = cluster.get_node_directory("gateway-0") / "node.toml"
    config.write_text(f'listen_address = "late.test:{cluster.get_address("gateway-0")[1]}"\n' + config.read_text())
    (cluster.root / "nsswitch.conf").write_text("hosts: files\n")
    (cluster.root / "hosts").write_text("")
    script = 'for name in nsswitch.conf hosts; do mount --bind $name /etc/$name; done; exec "$@"'
    node = subprocess.Popen(["unshare", "--mount", "sh", "-ec", script, "sh", ROWAN_BINARY, "serve", config],
                            cwd=cluster.root, stderr=subprocess.PIPE, text=True)
    assert 'cannot resolve host "late.test"' in node.stderr.readline()
    (cluster.root / "hosts").write_text("127.0.0.1 late.test\n")
    cluster.run("import", cluster.config, "shots")
    node.terminate()
    node.communicate()
