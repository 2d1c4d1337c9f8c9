"""A file whose data the source had lost stays visible as lost after its mirror is promoted."""

from harness import wait_until
from mirror_support import import_file
from transfer_support import damage_file

CONTENT = b"content that the test damages"


def test_fsck_names_the_file_until_it_is_replaced(create_cluster):
    primary, standby = (create_cluster("--stores", 3, "--gateways", 1, "--sites", 0) for _ in range(2))
    primary.run("volume", "create", "assets")
    import_file(primary, "assets:scene", CONTENT)
    damage_file(primary, CONTENT)
    primary.run("mirror", "assets", "--to", standby.config, check=False)
    standby.run("volume", "promote", "assets")
    result = standby.run("fsck", check=False)
    assert result.returncode == 1 and "/scene" in result.stdout
    assert "its data is lost" in standby.run("volume", "unfinished", "assets", "--accept", "scene", check=False).stderr
    import_file(standby, "assets:scene", b"restored")
    standby.run("fsck")


def test_publish_refuses_a_block_volume_with_a_lost_range(create_cluster):
    primary = create_cluster("--stores", 3, "--gateways", 1, "--sites", 0)
    standby = create_cluster("--stores", 3, "--gateways", 1, "--sites", 1)
    primary.run("volume", "create", "disk", "--block", "1M")
    import_file(primary, "disk", CONTENT)
    damage_file(primary, CONTENT)
    primary.run("mirror", "disk", "--to", standby.config, check=False)
    standby.run("volume", "promote", "disk")
    standby.run("snapshot", "create", "disk", "promoted")
    publish = standby.spawn("release", "publish", "disk", "disk@promoted")
    wait_until(lambda: publish.poll() is not None or standby.run_json("release", "list"), "the publish is decided")
    assert [release["state"] for release in standby.run_json("release", "list")] == []
    assert publish.wait() != 0
