"""A release floor names a release, and not only its number, which a restored cluster uses again."""

import errno

import pytest

from harness import CommandError
from recovery_support import back_up_cluster, restore_cluster


def test_release_mount_refuses_restored_cluster_that_has_reused_its_floor(create_cluster, tmp_path):
    cluster = create_cluster("--stores", 3, "--gateways", 1)
    cluster.run("node", "add", "site")

    def publish(text):
        (tmp_path / "version").write_text(text)
        cluster.run("import", tmp_path / "version", "assets:version")
        cluster.run("release", "publish", "assets")

    cluster.run("volume", "create", "assets")
    publish("one")
    back_up_cluster(cluster)
    publish("lost")
    client = cluster.mount_release("assets", "--io-timeout", 2)
    path = client.path / "current/assets/version"
    assert path.read_text() == "lost"
    restore_cluster(cluster)
    for text in ("second", "third one"):
        publish(text)
        with pytest.raises(OSError) as error:
            path.read_text()
        assert error.value.errno == errno.EIO
    client.stop()
    with pytest.raises(CommandError, match="restored from a backup"):
        client.start()
    assert (cluster.mount_release("assets").path / "current/assets/version").read_text() == "third one"
