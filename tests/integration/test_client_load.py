"""`rowan top` and `rowan limit` for hosts that share a certificate. The simulation checks the limited rates."""

import os
import socket
import subprocess
import tempfile
from pathlib import Path

import pytest

from harness import wait_until
from monitoring_support import fetch_metrics
from mount_support import MIB, requires_root, run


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
            ("limit set --bytes 1G", "exactly one of NAME, --host and --user"),
            ("limit set farm --host render-1 --bytes 1G", "exactly one of NAME, --host and --user"),
            ("limit set host:render-1 --bytes 1G", 'invalid client name "host:render-1"'),
            ("limit set --host render-* --bytes 1G", 'invalid host name "render-*"'),
            ("limit set --user no-such-user --bytes 1G", '"no-such-user" is neither a user'),
            ("limit remove --user 7", '"user:7" has no rate limit'),
            ("limit remove farm", '"farm" has no rate limit'),
            ("top --sort size", '"size" is neither requests nor bytes')]:
        result = cluster.run(*arguments.split(), check=False)
        assert result.returncode != 0 and expected_error in result.stderr, arguments


@pytest.mark.skipif(os.geteuid() != 0, reason="other host names and users need root")
def test_top_separates_the_hosts_users_jobs_and_directories_of_one_certificate(shots_cluster, request):
    cluster = shots_cluster
    config = issue_certificate(cluster)
    for host_name, user_id, command in [("render-1", 60001, "echo frame > frame"), ("render-2", 60002, "touch log")]:
        cluster.command_prefix = ["unshare", "--uts", "sh", "-c", f'hostname {host_name} && exec "$@"', "sh"]
        mount = cluster.mount("shots", "--allow-other", config=config).path
        directory = mount / "show" / host_name
        directory.mkdir(parents=True)
        directory.chmod(0o777)
        load = subprocess.Popen(["sh", "-c", f"cd {directory} && while {command}; do :; done"], user=user_id,
                                env={**os.environ, "ROWAN_JOB": f"job {user_id}"})
        request.addfinalizer(load.wait)
        request.addfinalizer(load.kill)
    cluster.command_prefix = ()

    def sample_both_users():
        top = cluster.run_json("top", "--sort", "bytes", "--interval", 0.5)
        has_both_users = {"60001", "60002"} <= {row["name"] for row in top["users"]}
        has_writes = all(any(row["writes_per_second"] for row in top[table]) for table in ("jobs", "directories"))
        return has_both_users and has_writes and len(top["jobs"]) == 2 and top["total"]["writes_per_second"] and top

    top = wait_until(sample_both_users)
    assert [row["name"] for row in top["clients"]] == ["farm"]
    assert [row["name"] for row in top["hosts"]] == ["render-1", "render-2"]
    assert [row["name"] for row in top["users"] if row["writes_per_second"]] == ["60001"]
    assert [row["name"] for row in top["jobs"]] == ["job 60001", "job 60002"]
    assert [row["name"] for row in top["directories"] if row["writes_per_second"]] == ["shots:/show/render-1"]


def count_rate_limit_waits(cluster):
    address = next(node["http_address"] for node in cluster.run_json("status")["nodes"] if node["role"] == "gateway")
    return fetch_metrics(f"http://{address}/").get("rowan_rpc_rate_limit_waits_total", 0)


@requires_root
@pytest.mark.parametrize("mount_options", [(), ("--write-back",)], ids=["default", "write-back"])
def test_limits_of_hosts_and_users_apply_to_their_writes_only(create_cluster, fuse, mount_options):
    cluster = create_cluster("--gateways", 1, "--sites", 0, "--set", "http_address=127.0.0.1:0")
    cluster.run("volume", "create", "shots")
    mount = cluster.mount("shots", "--allow-other", *mount_options, config=issue_certificate(cluster)).path
    mount.chmod(0o777)
    content = os.urandom(4 * MIB)

    def is_write_delayed(user_id):
        initial_count = count_rate_limit_waits(cluster)
        with tempfile.TemporaryDirectory(dir=mount) as directory:
            os.chmod(directory, 0o777)
            run("dd", f"of={directory}/frame", "bs=256K", "iflag=fullblock", "status=none", "conv=fsync",
                input=content, user=user_id)
            assert Path(directory, "frame").read_bytes() == content
        return count_rate_limit_waits(cluster) > initial_count

    cluster.run("limit", "set", "--user", 60001, "--bytes", "1M")
    cluster.run("limit", "set", "--host", "other-host", "--bytes", "1M")
    assert cluster.run_json("limit", "list") == [
        {"host": "other-host", "requests_per_second": None, "bytes_per_second": MIB},
        {"user": "60001", "requests_per_second": None, "bytes_per_second": MIB}]
    assert [is_write_delayed(user_id) for user_id in (60002, 60001)] == [False, True]
    for option, name in (("--user", "*"), ("--host", "*"), ("--host", socket.gethostname())):
        cluster.run("limit", "set", option, name, "--bytes", "1M")
        assert is_write_delayed(60002)
        cluster.run("limit", "remove", option, name)
    assert not is_write_delayed(60002)
