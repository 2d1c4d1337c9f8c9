"""What access commands report, and what the logs and the audit trail say about them and about files."""

import os

from harness import run_rowan, wait_until
from monitoring_support import list_changes


def test_revocation_refuses_what_the_cluster_has_not_issued(create_cluster):
    cluster, other_cluster = (create_cluster("--stores", 3, "--gateways", 1, "--sites", 0) for _ in range(2))
    own, foreign = (each.run_json("access", "issue", "farm", each.root / "farm") for each in (cluster, other_cluster))
    for option, value, message in (("--certificate", cluster.root / "farm/tls/ca.pem", "a CA's certificate"),
                                   ("--certificate", other_cluster.root / "farm/tls/certificate.pem", "another"),
                                   ("--serial", foreign["serial"], "does not list")):
        result = cluster.run("access", "revoke", option, value, check=False)
        assert result.returncode != 0 and message in result.stderr
    assert cluster.run_json("access", "list")["revoked_serials"] == []
    result = cluster.run("access", "revoke", "--certificate", cluster.root / "farm/tls/certificate.pem")
    assert f"{own['serial']} of client farm" in result.stdout
    cluster.run("access", "revoke", "--serial", foreign["serial"], "--force")


def test_requests_without_a_grant_are_logged(create_cluster):
    cluster = create_cluster("--stores", 3, "--gateways", 1, "--sites", 1)
    cluster.run("volume", "create", "assets")
    cluster.run("snapshot", "create", "assets", "monday")
    cluster.run("release", "publish", "assets")
    config = cluster.run_json("access", "issue", "pipeline", cluster.root / "pipeline")["config"]
    cluster.run("access", "grant", "pipeline", "--volume", "assets")

    def count_log_lines():
        return sum(path.read_text().count('audit: "pipeline"') for path in cluster.directory.glob("nodes/*/log"))

    for command in ("release publish assets", "release rollback assets 1", "snapshot delete assets monday"):
        previous_count = count_log_lines()
        assert run_rowan(*command.split(), config=config, check=False).returncode != 0
        wait_until(lambda: count_log_lines() > previous_count, f"`{command}` is logged", 15)


def test_audit_trail_names_a_current_link(shots_cluster):
    root = shots_cluster.mount("shots").path
    (root / "frame").write_text("frame")
    for name in ("removed", "moved"):
        os.link(root / "frame", root / name)
    (root / "moved").rename(root / "replaced")
    (root / "removed").unlink()
    (root / "other").touch()
    (root / "other").rename(root / "replaced")
    os.truncate(root / "frame", 1)
    assert list_changes(shots_cluster)[-1] == ("truncate", "/frame")

    # The file records its oldest links and the latest, so only an unrecorded one remains.
    for index in range(12):
        os.link(root / "frame", root / str(index))
    for name in ("frame", *range(10), 11):
        (root / str(name)).unlink()
    os.truncate(root / "10", 0)
    assert list_changes(shots_cluster)[-1] == ("truncate", f"(inode {(root / '10').stat().st_ino})")


def test_path_filter_lists_changes_at_long_paths(shots_cluster):
    descriptor = os.open(shots_cluster.mount("shots").path, os.O_RDONLY)
    names = ["sequence", *["d" * 250] * 18]
    for name in names:
        os.mkdir(name, dir_fd=descriptor)
        parent, descriptor = descriptor, os.open(name, os.O_RDONLY, dir_fd=descriptor)
        os.close(parent)
    os.mkdir("last", dir_fd=descriptor)
    os.rmdir("last", dir_fd=descriptor)
    os.close(descriptor)
    for depth in (1, 15):
        [(action, path)] = list_changes(shots_cluster, "--path", "/" + "/".join(names[:depth]))
        assert action == "rmdir" and path.startswith("/sequence/") and path.endswith("/last")
    assert list_changes(shots_cluster, "--path", "/other") == []
