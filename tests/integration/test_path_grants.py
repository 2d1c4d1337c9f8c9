"""Mounts and commands under a grant for one directory."""

import errno
import os
from pathlib import Path

from harness import run_rowan, wait_until
from mirror_support import get_error, list_grants, recover_volumes, run_mirror
from mount_support import expect_errno


def grant_directory(cluster, target, *options):
    config = cluster.run_json("access", "issue", "vendor", cluster.root / "vendor")["config"]
    cluster.run("access", "grant", "vendor", "--volume", target, *options)
    return Path(config)


def test_mount_reaches_only_the_granted_directory(shots_cluster):
    studio = shots_cluster.mount("shots").path
    (studio / "show/shot/cache").mkdir(parents=True)
    (studio / "show/shot/cache/particles").write_text("old")
    (studio / "contract").write_text("secret")
    for target, cause in (("shots:/", "below the root"), ("shots:/contract", "not a directory"), ("sh*:/a", "sh*")):
        assert cause in get_error(shots_cluster, "access", "grant", "vendor", "--volume", target)
    config = grant_directory(shots_cluster, "shots:show//shot/", "--write")
    assert list_grants(shots_cluster)[0]["path"] == "/show/shot"
    shots_cluster.run("snapshot", "create", "shots", "monday")
    (studio / "show").rename(studio / "renamed")

    vendor = shots_cluster.mount("shots", "--write-back", config=config).path
    data = os.urandom(8 << 20)
    (vendor / "frame").write_bytes(data)
    assert (studio / "renamed/shot/frame").read_bytes() == data
    assert os.listdir(vendor / ".snapshots/monday") == ["cache"]
    assert os.statvfs(vendor).f_bavail > 0
    cache = shots_cluster.mount("shots:/show/shot/cache", config=config).path
    assert (cache / "particles").read_text() == "old"
    result = run_rowan("mount", "shots:/show", vendor / "cache", config=config, check=False)
    assert "outside" in result.stderr

    with open(vendor / "cache/particles", "r+b", buffering=0) as file:
        (studio / "renamed/shot/cache").rename(studio / "cache")
        with expect_errno(errno.ESTALE):
            file.read()
    assert os.listdir(vendor) == ["frame"]
    shots_cluster.run("access", "revoke", "vendor", "--volume", "shots")
    assert list_grants(shots_cluster) == []


def test_snapshots_from_before_the_grant_are_hidden(shots_cluster):
    studio = shots_cluster.mount("shots").path
    (studio / "shot").mkdir()
    (studio / "shot/bids").write_text("secret")
    shots_cluster.run("snapshot", "create", "shots", "before")
    (studio / "shot/bids").unlink()
    config = grant_directory(shots_cluster, "shots:/shot")
    (studio / "shot/frame").write_text("old")
    shots_cluster.run("snapshot", "create", "shots", "after")
    (studio / "shot/frame").unlink()
    shots_cluster.run("access", "grant", "vendor", "--volume", "shots:/shot", "--write")

    vendor = shots_cluster.mount("shots", config=config).path
    assert os.listdir(vendor / ".snapshots") == ["after"]
    assert (vendor / ".snapshots/after/frame").read_text() == "old"
    with expect_errno(errno.ENOENT):
        (vendor / ".snapshots/before/bids").read_text()
    assert run_rowan("export", "shots@before", shots_cluster.root / "copy", config=config, check=False).returncode != 0


def test_transaction_from_before_the_grant_cannot_be_listed_or_ended(shots_cluster):
    studio = shots_cluster.mount("shots").path
    (studio / "shot/docs").mkdir(parents=True)
    view = Path(run_rowan("transaction", "begin", studio / "shot/docs").stdout.strip())
    (view / "bids").write_text("secret")
    config = grant_directory(shots_cluster, "shots:/shot", "--write")
    vendor = shots_cluster.mount("shots", config=config).path
    assert "/shot/docs" in shots_cluster.run("transaction", "list", "shots").stdout
    assert "/shot/docs" not in run_rowan("transaction", "list", "shots", config=config).stdout
    for command in ("commit", "abort"):
        assert run_rowan("transaction", command, vendor / view.name, check=False).returncode != 0
    assert os.listdir(vendor / "docs") == []
    run_rowan("transaction", "commit", view)
    run_rowan("transaction", "commit", run_rowan("transaction", "begin", vendor / "docs").stdout.strip())


def test_only_the_transaction_directly_before_a_grant_is_hidden(shots_cluster):
    studio = shots_cluster.mount("shots").path
    (studio / "shot/docs").mkdir(parents=True)
    view = Path(run_rowan("transaction", "begin", studio / "shot/docs").stdout.strip())
    config = grant_directory(shots_cluster, "shots:/shot", "--write")
    vendor = shots_cluster.mount("shots", config=config).path
    assert "/shot/docs" not in run_rowan("transaction", "list", "shots", config=config).stdout
    assert run_rowan("transaction", "abort", vendor / view.name, check=False).returncode != 0
    run_rowan("transaction", "commit", run_rowan("transaction", "begin", vendor / "docs").stdout.strip())
    run_rowan("transaction", "commit", view)


def test_mirrored_partial_release_hides_a_file_deleted_before_the_grant(create_cluster, fuse):
    primary, standby = (create_cluster("--stores", 3, "--gateways", 1, "--sites", count) for count in (1, 0))
    primary.run("volume", "create", "shots")
    studio = primary.mount("shots").path
    (studio / "shot").mkdir()
    (studio / "shot/bids").write_text("secret")
    primary.run("release", "publish", "nightly", "shots")
    (studio / "shot/bids").unlink()
    primary.run("mirror", "shots", "--to", standby.config)
    config = grant_directory(standby, "shots:/shot")
    (studio / "fix").write_text("new")
    primary.run("release", "publish", "nightly", "--only", "shots:fix")
    primary.run("mirror", "shots", "--to", standby.config)
    primary.run("snapshot", "create", "shots", "after")
    primary.run("mirror", "shots", "--to", standby.config)
    snapshots = standby.mount("shots", "--read-only", config=config).path / ".snapshots"
    assert [name for name in os.listdir(snapshots) if (snapshots / name / "bids").exists()] == []
    assert os.listdir(snapshots / "after") == []


def test_import_export_and_mount_of_all_volumes_use_the_granted_directory(shots_cluster):
    studio = shots_cluster.mount("shots").path
    for name in ("shot", "other"):
        (studio / name).mkdir()
    (studio / "other/contract").write_text("secret")
    config = grant_directory(shots_cluster, "shots:/shot", "--write")
    delivery = shots_cluster.root / "delivery"
    delivery.mkdir()
    (delivery / "frame").write_text("new")
    run_rowan("import", delivery, "shots:/shot/v1", config=config)
    assert "outside" in run_rowan("import", delivery, "shots:/other", config=config, check=False).stderr
    run_rowan("export", "shots", shots_cluster.root / "copy", config=config)
    assert [path.name for path in (shots_cluster.root / "copy").rglob("*")] == ["v1", "frame"]

    root = shots_cluster.mount("--all", config=config).path
    wait_until(lambda: os.statvfs(root).f_bavail > 0, "the mount point reports free space")
    assert (root / "shots/v1/frame").read_text() == "new"
    assert os.listdir(root / "shots") == ["v1"]


def test_promotion_restores_the_grant_only_for_the_same_directory(clusters, fuse):
    primary, standby = clusters
    studio = primary.mount("assets").path
    (studio / "it's").mkdir()
    grant_directory(primary, "assets:/it's")
    [grant] = list_grants(primary)
    run_mirror(primary, standby)
    recover_volumes(standby, ["assets"])
    assert list_grants(standby) == [grant]

    (studio / "it's").rename(studio / "old")
    (studio / "it's").mkdir()
    error = get_error(primary, "access", "grant", "vendor", "--volume", "assets:/it's", "--inode", grant["inode"])
    assert "has moved" in error
