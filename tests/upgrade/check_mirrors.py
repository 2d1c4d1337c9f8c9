"""Mirrors that the previous release has updated last."""

import pytest

from test_outdated_mirrors import VOLUMES, clusters, list_grants, recover_volumes  # noqa: F401


@pytest.mark.parametrize("old_volumes", [["legacy"], ["assets"], VOLUMES], ids=["outdated", "current", "both"])
def test_outdated_mirror_restores_no_revoked_grant(clusters, old_release, old_volumes):
    primary, standby = clusters

    def update_mirror(volume):
        primary.command_prefix = old_release if volume in old_volumes else ()
        primary.run("mirror", volume, "--to", standby.config)
        primary.command_prefix = ()

    primary.run("access", "grant", "vendor", "--volume", "*", "--write")
    update_mirror("legacy")
    primary.run("access", "revoke", "vendor")
    primary.run("access", "grant", "farm", "--volume", "*")
    update_mirror("assets")
    recover_volumes(standby, VOLUMES)
    assert "vendor" not in str(list_grants(standby))
    if "legacy" in old_volumes:
        assert list_grants(standby) == list_grants(primary)
