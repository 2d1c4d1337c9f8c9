"""Mirrors that the previous release has updated last."""

import os

import pytest

from test_outdated_mirrors import VOLUMES, list_grants, recover_volumes


@pytest.mark.parametrize("is_updated_after_upgrade", [True, False])
def test_outdated_mirror_restores_no_revoked_grant(create_cluster, old_release, monkeypatch, is_updated_after_upgrade):
    monkeypatch.setattr("harness.processes.ROWAN_BINARY", os.environ["ROWAN_PREVIOUS_BINARY"])
    primary, standby = clusters = [create_cluster("--stores", 3, "--gateways", 1, "--sites", 0) for _ in range(2)]
    for volume in VOLUMES:
        primary.run("volume", "create", volume)
    primary.run("access", "grant", "vendor", "--volume", "*", "--write")
    primary.run("mirror", *VOLUMES, "--to", standby.config)
    primary.run("access", "revoke", "vendor")
    primary.run("access", "grant", "farm", "--volume", "*")
    primary.run("mirror", "assets", "--to", standby.config)
    monkeypatch.undo()
    for cluster in clusters:
        cluster.stop()
        cluster.start()
        cluster.run("cluster", "upgrade")
    if is_updated_after_upgrade:
        primary.run("mirror", "assets", "--to", standby.config)
    recover_volumes(standby, VOLUMES)
    assert list_grants(standby) == list_grants(primary)
