"""`rowan top` and `rowan limit` for hosts that share a certificate. The simulation checks the limited rates."""

import os
import subprocess
from pathlib import Path

import pytest

from harness import wait_until


def issue_certificate(cluster):
    config = cluster.run_json("access", "issue", "farm", cluster.root / "farm")["config"]
    cluster.run("access", "grant", "farm", "--volume", "shots", "--write")
    return Path(config)


def test_limited_host_gets_right_answers(shots_cluster):
    cluster = shots_cluster
    config = issue_certificate(cluster)
    writer, reader = [cluster.mount("shots", config=config).path for _ in range(2)]
    cluster.run("limit", "set", "farm", "--bytes", "4M", "--requests", 500)
    assert cluster.run_json("limit", "list") == [
        {"client": "farm", "requests_per_second": 500, "bytes_per_second": 4 << 20}]
    content = os.urandom(3 << 20)
    (writer / "frame").write_bytes(content)
    assert (reader / "frame").read_bytes() == content
    cluster.run("limit", "remove", "farm")
    assert cluster.run_json("limit", "list") == []

    for arguments, expected_error in [
            ("limit set farm", "pass --requests, --bytes or both"),
            ("limit set farm --requests 0", "must not be 0"),
            ("limit set farm --requests 3", "3 requests per second is below the minimum of 10"),
            ("limit set farm --bytes 100", "100 bytes per second is below the minimum"),
            ("limit set farm --bytes fast", '"fast"'),
            ("limit set a/b --bytes 1G", '"a/b"'),
            ("limit remove farm", '"farm" has no rate limit'),
            ("top --sort size", '"size" is neither requests nor bytes')]:
        result = cluster.run(*arguments.split(), check=False)
        assert result.returncode != 0 and expected_error in result.stderr, arguments


@pytest.mark.skipif(os.geteuid() != 0, reason="other host names and users need root")
def test_top_separates_the_hosts_and_users_of_one_certificate(shots_cluster, request):
    cluster = shots_cluster
    config = issue_certificate(cluster)
    for host_name, user_id, command in [("render-1", 60001, "echo frame > frame"), ("render-2", 60002, "touch log")]:
        cluster.command_prefix = ["unshare", "--uts", "sh", "-c", f'hostname {host_name} && exec "$@"', "sh"]
        mount = cluster.mount("shots", "--allow-other", config=config).path
        mount.chmod(0o777)
        load = subprocess.Popen(["sh", "-c", f"cd {mount} && while {command}; do :; done"], user=user_id)
        request.addfinalizer(load.wait)
        request.addfinalizer(load.kill)
    cluster.command_prefix = ()

    def sample_both_users():
        top = cluster.run_json("top", "--sort", "bytes", "--interval", 0.5)
        has_both_users = {"60001", "60002"} <= {row["name"] for row in top["users"]}
        return has_both_users and top["total"]["writes_per_second"] and top

    top = wait_until(sample_both_users)
    assert [row["name"] for row in top["clients"]] == ["farm"]
    assert [row["name"] for row in top["hosts"]] == ["render-1", "render-2"]
    assert [row["name"] for row in top["users"] if row["writes_per_second"]] == ["60001"]
