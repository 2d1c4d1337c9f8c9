"""Appends before the confirmation, while a write cannot be conditional on the file's size."""

from harness import wait_until
from system_call_support import append_asynchronously


def test_asynchronous_append_during_a_revert_follows_the_restored_content(create_cluster, old_release):
    cluster = create_cluster(is_started=False)
    cluster.command_prefix = old_release
    cluster.run("cluster", "up", cluster.directory, "--stores", 3, "--gateways", 1, "--sites", 0)
    cluster.command_prefix = ()
    cluster.stop()
    cluster.start()
    cluster.run("volume", "create", "shots")
    path = cluster.mount("shots").path / "log"
    path.write_bytes(b"first ")
    cluster.run("snapshot", "create", "shots", "monday")
    (source := cluster.root / "source").mkdir()
    for index in range(15000):  # So that the revert outlasts the start of the append.
        (source / str(index)).touch()
    cluster.run("import", source, "shots:frames")
    path.write_bytes(b"first second ")
    with open(path, "r+b", 0) as file:
        revert = cluster.spawn("volume", "revert", "shots", "monday")
        wait_until(lambda: len(cluster.run_json("snapshot", "list", "shots")) > 1, "the revert has begun")
        append_asynchronously(file.fileno(), b"third")
        assert revert.wait() == 0
    assert path.read_bytes() == b"first third"
