"""The delayed request of a killed command does not undo a later command."""

import subprocess
from pathlib import Path

from command_support import does_killed_grant_apply, requires_nftables


@requires_nftables
def test_grant_of_a_killed_command_does_not_follow_a_revocation(create_networked_cluster):
    assert not does_killed_grant_apply(create_networked_cluster)


@requires_nftables
def test_grant_of_a_killed_command_with_a_fast_clock_does_not_follow_a_revocation(create_networked_cluster, tmp_path):
    mock_path = tmp_path / "mock.so"
    subprocess.run(["gcc", "-shared", "-fPIC", "-o", mock_path, Path(__file__).with_name("mock_fast_clock.c")],
                   check=True)
    assert not does_killed_grant_apply(create_networked_cluster, [f"LD_PRELOAD={mock_path}"])
