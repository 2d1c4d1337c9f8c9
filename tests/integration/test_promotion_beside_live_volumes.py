"""The commands that `volume promote` prints take no access to a volume that is in use already."""

import pytest

from mirror_support import VOLUMES, list_grants, recover_volumes


@pytest.mark.parametrize("is_promoted", [True, False], ids=["promoted", "mirror"])
def test_pattern_stays_for_a_volume_of_another_cluster(clusters, create_cluster, is_promoted):
    primary, standby = clusters
    other = create_cluster("--stores", 3, "--gateways", 1, "--sites", 0)
    other.run("volume", "create", "plates")
    for cluster in (other, standby):
        cluster.run("access", "grant", "farm", "--volume", "*")
    other.run("mirror", "plates", "--to", standby.config)
    primary.run("mirror", "assets", "--to", standby.config)
    recover_volumes(standby, ["plates", "assets"] if is_promoted else ["assets"])
    assert list_grants(standby) == list_grants(other)


def test_pattern_that_was_granted_after_an_earlier_promotion_stays(clusters):
    primary, standby = clusters
    primary.run("mirror", *VOLUMES, "--to", standby.config)
    recover_volumes(standby, ["legacy"])
    standby.run("access", "grant", "farm", "--volume", "*", "--write")
    primary.run("mirror", "assets", "--to", standby.config)
    recover_volumes(standby, ["assets"])
    assert [grant["access"] for grant in list_grants(standby)] == ["write"]


@pytest.mark.parametrize("is_repeated", [False, True], ids=["outdated_first", "repeated"])
def test_pattern_that_the_source_has_revoked_is_revoked_beside_a_promoted_volume(clusters, is_repeated):
    primary, standby = clusters
    for cluster in clusters:
        cluster.run("access", "grant", "vendor", "--volume", "*", "--write")
    primary.run("mirror", *VOLUMES, "--to", standby.config)
    primary.run("access", "revoke", "vendor")
    primary.run("mirror", *(VOLUMES if is_repeated else ["assets"]), "--to", standby.config)
    for volume in VOLUMES if is_repeated else []:
        standby.run("volume", "promote", volume)
    recover_volumes(standby, VOLUMES[::-1])
    assert list_grants(standby) == []


def test_pattern_that_was_granted_after_the_promotion_of_a_newer_mirror_stays(clusters):
    primary, standby = clusters
    for volume in ("legacy", "assets"):
        primary.run("mirror", volume, "--to", standby.config)
    recover_volumes(standby, ["assets"])
    standby.run("access", "grant", "farm", "--volume", "*", "--write")
    recover_volumes(standby, ["legacy"])
    assert [grant["access"] for grant in list_grants(standby)] == ["write"]


@pytest.mark.parametrize("has_local_volume", [True, False], ids=["shared", "unshared"])
def test_pattern_loses_rights_only_if_no_other_volume_needs_them(clusters, has_local_volume):
    primary, standby = clusters
    if has_local_volume:
        standby.run("volume", "create", "shots")
    standby.run("access", "grant", "farm", "--volume", "*", "--write")
    primary.run("access", "grant", "farm", "--volume", "*")
    primary.run("mirror", *VOLUMES, "--to", standby.config)
    recover_volumes(standby, VOLUMES)
    assert [grant["access"] for grant in list_grants(standby)] == ["write" if has_local_volume else "read"]
