"""A gateway that has missed a change of a grant, before the upgrade is confirmed."""

from test_old_grants import CLUSTER_OPTIONS, check_squash_of_an_old_grant_ends, pytestmark  # noqa: F401


def test_root_squash_of_an_old_grant_ends_before_the_upgrade_is_confirmed(create_cluster, old_release):
    cluster = create_cluster(is_started=False)
    cluster.command_prefix = old_release
    cluster.run("cluster", "up", cluster.directory, "--sites", 0, "--set", "cache_size=128M", *CLUSTER_OPTIONS)
    cluster.command_prefix = ()
    cluster.stop()
    cluster.start()
    check_squash_of_an_old_grant_ends(cluster)
