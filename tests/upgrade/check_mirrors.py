"""Mirrors that the previous release has updated last."""

import os

import pytest

from harness import wait_until
from mirror_support import VOLUMES, list_grants, recover_volumes


@pytest.fixture
def old_clusters(create_cluster, old_release, monkeypatch):
    """A primary and a standby. All programs are the previous release's until `upgrade_clusters`."""
    monkeypatch.setattr("harness.processes.ROWAN_BINARY", os.environ["ROWAN_PREVIOUS_BINARY"])
    primary, standby = (create_cluster("--stores", 3, "--gateways", 1, "--sites", 0) for _ in range(2))
    for volume in VOLUMES:
        primary.run("volume", "create", volume)
    return primary, standby


def upgrade_clusters(monkeypatch, *clusters):
    monkeypatch.undo()
    for cluster in clusters:
        cluster.stop()
        cluster.start()
        cluster.run("cluster", "upgrade")


@pytest.mark.parametrize("is_updated_after_upgrade", [True, False])
def test_outdated_mirror_restores_no_revoked_grant(old_clusters, monkeypatch, is_updated_after_upgrade):
    primary, standby = old_clusters
    primary.run("access", "grant", "vendor", "--volume", "*", "--write")
    primary.run("mirror", *VOLUMES, "--to", standby.config)
    primary.run("access", "revoke", "vendor")
    primary.run("access", "grant", "farm", "--volume", "*")
    primary.run("mirror", "assets", "--to", standby.config)
    upgrade_clusters(monkeypatch, primary, standby)
    if is_updated_after_upgrade:
        primary.run("mirror", "assets", "--to", standby.config)
    recover_volumes(standby, VOLUMES)
    assert list_grants(standby) == list_grants(primary)


def test_revoked_pattern_is_revoked_if_the_outdated_mirror_is_promoted_first(old_clusters, monkeypatch):
    primary, standby = old_clusters
    for cluster in old_clusters:
        cluster.run("access", "grant", "vendor", "--volume", "*", "--write")
    primary.run("mirror", *VOLUMES, "--to", standby.config)
    primary.run("access", "revoke", "vendor")
    primary.run("mirror", "assets", "--to", standby.config)
    upgrade_clusters(monkeypatch, primary, standby)
    recover_volumes(standby, ["legacy", "assets"])
    assert list_grants(standby) == []


@pytest.mark.xfail(reason="move10-1: an interrupted update of 0.3 makes old settings the newest", raises=AssertionError)
def test_interrupted_update_restores_no_revoked_grant(old_clusters, monkeypatch):
    primary, standby = old_clusters
    primary.run("access", "grant", "vendor", "--volume", "*", "--write")
    primary.run("mirror", *VOLUMES, "--to", standby.config)
    primary.run("access", "revoke", "vendor")
    primary.run("mirror", "assets", "--to", standby.config)
    primary.run("snapshot", "create", "legacy", "hourly")
    (primary.root / "large").write_bytes(os.urandom(8 << 20))
    primary.run("import", primary.root / "large", "legacy:large")
    update = primary.spawn("mirror", "legacy", "--to", standby.config, "--rate-limit", "32K")
    wait_until(lambda: "hourly" in standby.run("snapshot", "list", "legacy").stdout, "the snapshot has arrived")
    update.kill()
    update.wait()
    upgrade_clusters(monkeypatch, primary, standby)
    recover_volumes(standby, VOLUMES)
    assert list_grants(standby) == []
