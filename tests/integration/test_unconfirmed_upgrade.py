"""New nodes around the confirmation of an upgrade."""

import shutil

from format_archives import start_archived_cluster
from harness import wait_until
from mount_support import requires_root

pytestmark = requires_root


def test_restored_node_has_the_format_version_before_its_first_start(create_cluster):
    cluster = create_cluster("--stores", 3, "--gateways", 2, "--sites", 0)
    directory = cluster.get_node_directory("gateway-1")
    cluster.stop_node("gateway-1")
    identity = (directory / "data/identity").read_bytes()
    shutil.rmtree(directory)
    cluster.run("node", "restore", "gateway-1")
    assert {path.name: path.read_bytes() for path in (directory / "data").iterdir()} == {
        "identity": identity, "identity.copy": identity}
    cluster.start_node("gateway-1")
    cluster.wait_until_healthy()


def test_cell_that_has_never_started_does_not_prevent_the_confirmation(create_cluster):
    with start_archived_cluster(create_cluster, "format-4") as cluster:
        path = cluster.root / "cell.toml"
        # Nothing listens on these ports.
        path.write_text("".join(f'[[nodes]]\nname = "wrong-{port}"\nrole = "meta"\ncell = 1\n'
                                f'failure_domain = "{port}"\naddress = "127.0.0.1:{port}"\n' for port in (1, 2, 3)))
        cluster.run("node", "add", "--topology", path)
        wait_until(lambda: cluster.run("cluster", "upgrade", check=False).returncode == 0, "the upgrade succeeds", 20)
        assert "Removed wrong-1, wrong-2, wrong-3." in cluster.run("node", "remove", "wrong-1").stdout
