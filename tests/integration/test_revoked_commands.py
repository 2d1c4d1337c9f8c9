"""What the commands of an administrator report after the revocation of its certificate."""

import pytest

from harness import run_rowan, wait_until
from harness.processes import is_true_within

# A command that reaches a server during the revocation may get a final error.
pytestmark = pytest.mark.xfail(reason="spec-15: a rejected certificate counts as an outage", raises=AssertionError,
                               strict=False)


@pytest.fixture
def cluster(create_cluster):
    return create_cluster("--stores", 3, "--gateways", 1, "--sites", 0)


@pytest.fixture
def second_config(cluster):
    cluster.run("access", "issue", "second", cluster.root / "second", "--role", "admin")
    return cluster.root / "second/admin.toml"


def revoke_certificate(cluster, config):
    cluster.run("access", "revoke", "--certificate", config.parent / "tls/certificate.pem")


def test_revoked_administrator_is_not_told_to_start_the_servers(cluster, second_config):
    revoke_certificate(cluster, second_config)
    message = wait_until(lambda: run_rowan("volume", "list", config=second_config, check=False).stderr,
                         "the command fails")
    assert "start or reconnect" not in message


def test_revocation_ends_the_follower_of_a_change_feed(cluster, second_config):
    cluster.run("volume", "create", "shots")
    admin_config, cluster.config = cluster.config, second_config
    follower = cluster.spawn("--json", "volume", "changes", "shots", "--follow")
    cluster.config = admin_config
    follower.stdout.readline()  # The position, which it prints once it follows.
    revoke_certificate(cluster, second_config)
    assert is_true_within(lambda: follower.poll() is not None, 25)
