"""`status --check` fails at once for whatever clients would suffer from, and says so worst first."""

import json
import time

from harness import wait_until
from workload import TIMEOUT, destroy_nodes, flip_bits, restart_nodes, wait_until_consistent, write_files

SEVERITIES = ["data at risk", "unavailable", "degraded", "notice"]


def list_findings(cluster):
    """Runs `status --check` once, expects it to fail, and returns lines of the form "SEVERITY: DESCRIPTION"."""
    result = cluster.run("--json", "status", "--check", check=False)
    assert result.returncode == 1, result.stdout
    findings = json.loads(result.stdout)["findings"]
    assert findings == sorted(findings, key=lambda finding: SEVERITIES.index(finding["severity"]))
    return [f"{finding['severity']}: {finding['description']}" for finding in findings]


def has_finding(findings, severity, text):
    return any(finding.startswith(severity) and text in finding for finding in findings)


def fill_volume(cluster, file_count=4):
    cluster.run("volume", "create", "files")
    mount = cluster.mount("files")
    write_files(mount.path, file_count)
    wait_until_consistent(cluster)
    return mount.path


def test_dead_stores_fail_the_check_at_once(create_cluster):
    cluster = create_cluster("--stores", 4)
    cluster.kill_nodes("store-0")
    assert has_finding(list_findings(cluster), "degraded", "start it, or run `rowan node remove store-0`")
    cluster.kill_nodes("store-1", "store-2", "store-3")
    findings = list_findings(cluster)
    assert has_finding(findings[:1], "unavailable", "cannot be read")
    assert has_finding(findings, "unavailable", "all writes fail")
    # The command would be refused.
    assert not has_finding(findings, "", "run `rowan node remove store-0`")


def test_advice_for_a_dead_store_works_at_once(create_cluster):
    cluster = create_cluster("--stores", 4)
    cluster.kill_nodes("store-0")
    assert has_finding(list_findings(cluster), "degraded", "start it, or run `rowan node remove store-0`")
    assert cluster.run_json("node", "remove", "store-0", "--yes")["name"] == "store-0"


def test_advice_for_a_dead_gateway_works(create_cluster):
    cluster = create_cluster()
    cluster.kill_nodes("gateway-0")
    command = list_findings(cluster)[0].split("`")[-2].split()
    cluster.run(*command[1:])
    cluster.wait_until_healthy()


def test_fencing_every_gateway_is_an_outage(create_cluster):
    cluster = create_cluster("--gateways", 2)
    cluster.run("gateway", "fence", "gateway-0")
    cluster.wait_until_healthy()
    cluster.run("gateway", "fence", "gateway-1")
    findings = list_findings(cluster)
    assert has_finding(findings[:1], "unavailable", "all writes fail")
    cluster.run(*findings[0].split("`")[1].split()[1:])
    cluster.wait_until_healthy()


def test_objects_that_every_store_has_lost_fail_the_check_until_their_files_are_removed(create_cluster):
    cluster = create_cluster("--stores", 3)
    directory = fill_volume(cluster)
    destroy_nodes(cluster, *cluster.list_nodes("store"))
    for name in cluster.list_nodes("store"):
        cluster.start_node(name)
    wait_until(lambda: has_finding(list_findings(cluster)[:1], "data at risk", "are lost"), "the loss is named")
    for path in directory.iterdir():
        path.unlink()
    cluster.wait_until_healthy()


def test_objects_that_are_corrupt_on_every_store_fail_the_check(create_cluster):
    cluster = create_cluster("--stores", 3)
    fill_volume(cluster)
    # Otherwise a store may still have the objects in memory, and the others would repair theirs from it.
    restart_nodes(cluster, *cluster.list_nodes("store"))
    wait_until_consistent(cluster)
    for name in cluster.list_nodes("store"):
        flip_bits(cluster.get_node_directory(name) / "data/objects/segments", "*", 5000)
    assert cluster.try_json("fsck")["lost_object_count"] > 0
    wait_until(lambda: has_finding(list_findings(cluster)[:1], "data at risk", "rowan fsck"), "the loss is named")


def test_store_that_is_refilling_fails_the_check(create_cluster):
    cluster = create_cluster("--stores", 3)
    fill_volume(cluster, file_count=200)
    destroy_nodes(cluster, "store-0")
    cluster.start_node("store-0")
    deadline = time.monotonic() + TIMEOUT
    while not (status := cluster.run_json("status"))["healthy"]:
        assert time.monotonic() < deadline, status["problems"]
    assert len({node["used_bytes"] for node in status["nodes"] if node["role"] == "store"}) == 1


def test_frozen_and_full_disks_fail_the_check_at_once(create_networked_cluster):
    names = ["meta-0", "meta-1", "meta-2", "store-0", "store-1", "store-2", "gateway-0", "site-0"]
    cluster = create_networked_cluster({name: int(name[-1]) for name in names}, 3, ["meta-0", "store-0", "site-0"])
    for name, disk in cluster.disks.items():
        with disk.freeze():
            assert has_finding(list_findings(cluster), "degraded", f"{name}: its disk has not completed a write")
        with disk.fill():
            assert has_finding(list_findings(cluster), "degraded", f"{name}: its disk is")
        cluster.wait_until_healthy()
