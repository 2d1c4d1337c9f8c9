"""Shared by the tests of mirrors."""

import shlex

SMALL_CLUSTER = ("--stores", 4, "--gateways", 2, "--sites", 1)

VOLUMES = ("assets", "legacy")


def run_mirror(source, target, *volumes):
    return source.run_json("mirror", *(volumes or ["assets"]), "--to", target.config)[0]


def import_file(cluster, location, content):
    (cluster.root / "upload").write_bytes(content)
    cluster.run("import", "--ignore-times", cluster.root / "upload", location)


def export_file(cluster, location):
    cluster.run("export", "--ignore-times", location, cluster.root / "download")
    return (cluster.root / "download").read_bytes()


def list_snapshots(cluster, *options):
    snapshots = cluster.run_json("snapshot", "list", "assets", *options)
    return [(snapshot["name"], snapshot["creation_time"]) for snapshot in snapshots]


def get_error(cluster, *arguments):
    result = cluster.run(*arguments, check=False)
    assert result.returncode != 0
    return result.stderr


def recover_volumes(cluster, volumes):
    for volume in volumes:
        for command in cluster.run_json("volume", "promote", volume)["recovery_commands"]:
            if not command.startswith("#"):
                cluster.run(*shlex.split(command)[1:])


def list_grants(cluster):
    return sorted(cluster.run_json("access", "list")["grants"], key=str)
