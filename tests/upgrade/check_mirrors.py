"""Mirrors between clusters of two releases, and mirrors that the previous release has updated last."""

import pytest

from mirror_support import VOLUMES, export_file, import_file, list_grants, list_snapshots, recover_volumes, run_mirror
from upgrade_support import NEW_RELEASE, iterate_upgrade_phases


@pytest.fixture
def old_clusters(create_old_cluster):
    """A primary and a standby."""
    primary, standby = (create_old_cluster("--stores", 3, "--gateways", 1, "--sites", 0) for _ in range(2))
    for volume in VOLUMES:
        primary.run("volume", "create", volume)
    return primary, standby


@pytest.mark.parametrize("step", [1, -1], ids=["primary-first", "standby-first"])
def test_mirror_is_updated_in_every_phase_of_both_upgrades(old_clusters, old_release, step):
    primary, standby = old_clusters
    primary.run("access", "grant", "farm", "--volume", "assets")
    programs = [old_release, NEW_RELEASE]
    for index, cluster in enumerate(old_clusters[::step]):
        for phase in iterate_upgrade_phases(cluster):
            if phase == "confirmed":
                programs = [NEW_RELEASE]
            for program in programs:
                primary.command_prefix = standby.command_prefix = program
                name = f"{index}-{phase}-{'old' if program else 'new'}"
                import_file(primary, "assets:texture", name.encode())
                primary.run("snapshot", "create", "assets", name)
                run_mirror(primary, standby)
                assert export_file(standby, "assets:texture") == name.encode()
                assert list_snapshots(standby) == list_snapshots(primary)
    recover_volumes(standby, ["assets"])
    assert list_grants(standby) == list_grants(primary)


@pytest.mark.parametrize("is_updated_after_upgrade", [True, False])
def test_outdated_mirror_restores_no_revoked_grant(old_clusters, is_updated_after_upgrade):
    primary, standby = old_clusters
    primary.run("access", "grant", "vendor", "--volume", "*", "--write")
    primary.run("mirror", *VOLUMES, "--to", standby.config)
    primary.run("access", "revoke", "vendor")
    primary.run("access", "grant", "farm", "--volume", "*")
    primary.run("mirror", "assets", "--to", standby.config)
    for cluster in old_clusters:
        list(iterate_upgrade_phases(cluster))
    if is_updated_after_upgrade:
        primary.run("mirror", "assets", "--to", standby.config)
    recover_volumes(standby, VOLUMES)
    assert list_grants(standby) == list_grants(primary)
