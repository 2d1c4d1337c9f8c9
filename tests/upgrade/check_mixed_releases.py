"""Single faults and calls while two releases run."""

import errno
import os
import shutil
import subprocess

import pytest

from harness import wait_until
from harness.network import Network
from mount_support import expect_errno

NODE_HOSTS = {"meta-0": 0, "meta-1": 1, "meta-2": 2, "store-0": 0, "store-1": 1, "store-2": 2, "gateway-0": 3}
CLIENT_HOST = 4


@pytest.mark.parametrize("upgraded_names", [("meta-1", "meta-2"), ("meta-0",)], ids=["old-leader", "old-relays"])
def test_calls_are_relayed_between_releases(create_cluster, old_release, request, upgraded_names):
    network = Network(CLIENT_HOST + 1)
    request.addfinalizer(network.destroy)
    cluster = create_cluster(is_started=False)
    request.addfinalizer(lambda: cluster.kill_nodes(*filter(cluster.find_pid, cluster.list_nodes())))
    cluster.command_prefix = old_release
    cluster.create_nodes({name: (network.get_address(index), (*network.hosts[index].command_prefix, *old_release))
                          for name, index in NODE_HOSTS.items()})
    for name in NODE_HOSTS:
        cluster.start_node(name)
    cluster.command_prefix = network.hosts[CLIENT_HOST].command_prefix
    cluster.wait_until_healthy()
    cluster.run("volume", "create", "shots")
    for name in upgraded_names:
        cluster.stop_node(name)
        cluster.node_command_prefixes[name] = network.hosts[NODE_HOSTS[name]].command_prefix
        cluster.start_node(name)
        cluster.wait_until_healthy()
    wait_until(lambda: cluster.get_leader("shots") == "meta-0")
    path = cluster.mount("shots").path / "frame"
    with network.cut_links([(NODE_HOSTS["gateway-0"], NODE_HOSTS["meta-0"])]):
        for index in range(20):
            path.write_text(str(index))
            assert path.read_text() == str(index)


def test_refused_open_keeps_a_running_program_after_a_takeover(shots_cluster, old_release):
    shots_cluster.command_prefix = old_release
    client = shots_cluster.mount("shots")
    client.command_prefix = shots_cluster.command_prefix = ()
    client.start()
    program = shutil.copy("/bin/cat", client.path)
    with subprocess.Popen([program], stdin=subprocess.PIPE), expect_errno(errno.ETXTBSY):
        os.open(program, os.O_RDONLY | os.O_TRUNC)
    assert os.path.getsize(program) == os.path.getsize("/bin/cat")
