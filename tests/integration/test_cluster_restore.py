"""The backup and the restore of a whole cluster, beside the sites and mirrors that have seen its later state."""

import os
import shutil

from harness import wait_until
from mirror_support import export_file, get_error, import_file, list_grants, list_snapshots, recover_volumes, run_mirror


def list_backed_up_nodes(cluster):
    return cluster.list_nodes("meta") + cluster.list_nodes("store")


def back_up_cluster(cluster):
    """Steps 1 to 3 of "Backing up a cluster" in docs/runbooks.md."""
    for name in list_backed_up_nodes(cluster):
        cluster.stop_node(name)
    for name in list_backed_up_nodes(cluster):
        shutil.copytree(cluster.get_node_directory(name), cluster.root / "backup" / name)
    cluster.start()
    cluster.run("status", "--check")


def restore_directories(cluster):
    """Steps 1 and 2 of "Restoring a cluster"."""
    cluster.remove_clients()
    for name in list_backed_up_nodes(cluster) + cluster.list_nodes("gateway"):
        cluster.stop_node(name)
    for name in list_backed_up_nodes(cluster):
        shutil.rmtree(cluster.get_node_directory(name))
        shutil.copytree(cluster.root / "backup" / name, cluster.get_node_directory(name))


def restore_cluster(cluster):
    restore_directories(cluster)
    for name in cluster.list_nodes("gateway"):
        cluster.wipe_node(name)
    cluster.start()
    cluster.run("status", "--check")
    cluster.run("fsck")


def test_runbooks_for_backup_and_restore(clusters, fuse):
    primary, standby = clusters
    import_file(primary, "assets:texture", b"before the backup")
    primary.run("access", "grant", "render", "--volume", "assets")
    grants = list_grants(primary)
    primary.run("snapshot", "create", "assets", "monday")
    run_mirror(primary, standby)
    back_up_cluster(primary)
    import_file(primary, "assets:texture", b"only in the mirror")
    import_file(primary, "legacy:texture", b"discarded")
    primary.run("release", "publish", "nightly", "legacy")
    assert (primary.mount_release("nightly").path / "current/legacy/texture").read_bytes() == b"discarded"
    run_mirror(primary, standby)

    restore_cluster(primary)
    assert export_file(primary, "assets:texture") == b"before the backup"
    import_file(primary, "legacy:texture", b"different")
    primary.run("release", "publish", "nightly", "legacy")
    assert (primary.mount_release("nightly").path / "releases/1/legacy/texture").read_bytes() == b"different"

    assert "has been restored from an older backup" in get_error(primary, "mirror", "assets", "--to", standby.config)
    recover_volumes(standby, ["assets"])
    standby.run("mirror", "assets", "--to", primary.config, "--resync", "--force")
    standby.run("volume", "demote", "assets")
    run_mirror(standby, primary)
    recover_volumes(primary, ["assets"])
    run_mirror(primary, standby, "assets", "--resync")
    assert export_file(primary, "assets:texture") == b"only in the mirror"
    assert list_grants(primary) == grants


def test_resync_of_a_restored_volume_redirects_no_path_grant(clusters, fuse):
    primary, standby = clusters
    os.mkdir(primary.mount("assets").path / "shared")
    primary.run("access", "grant", "partner", "--volume", "assets:/shared")
    primary.run("snapshot", "create", "assets", "monday")
    back_up_cluster(primary)
    os.mkdir(primary.mount("assets").path / "unannounced")
    run_mirror(primary, standby)

    restore_cluster(primary)
    os.mkdir(primary.mount("assets").path / "sh020")
    primary.run("access", "grant", "vendor", "--volume", "assets:/sh020")
    standby.run("volume", "promote", "assets")
    resync = ("mirror", "assets", "--to", primary.config, "--resync")
    assert "may have been restored from a backup" in get_error(standby, *resync)
    primary.remove_clients()
    assert "Revoked the grant of vendor" in standby.run(*resync, "--force").stdout
    grants = str(list_grants(primary))
    assert "partner" in grants and "vendor" not in grants

    # The snapshot of the discarded history has /sh020 under the inode number of /unannounced.
    primary.run("volume", "promote", "assets")
    primary.run("access", "grant", "director", "--volume", "assets:/unannounced")
    [name] = [name for name, _ in list_snapshots(primary) if name.startswith("before-resync-")]
    assert "would lead to another directory" in get_error(primary, "volume", "revert", "assets", name)


def test_restored_cluster_names_the_gateway_that_has_kept_its_disk(clusters):
    cluster = clusters[0]
    back_up_cluster(cluster)
    import_file(cluster, "assets:texture", b"discarded")
    # An election gives the discarded history a higher term, which the gateway then observes.
    cluster.stop()
    cluster.start()
    import_file(cluster, "assets:texture", b"discarded too")
    restore_directories(cluster)
    for name in cluster.list_nodes("gateway") + list_backed_up_nodes(cluster):
        cluster.start_node(name)
    wait_until(lambda: "gateway-0 has seen a later commit" in str(cluster.read_logs()), "a log names the gateway")
