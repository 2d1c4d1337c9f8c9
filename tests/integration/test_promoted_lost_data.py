"""A file whose data the source had lost stays visible as lost after its mirror is promoted."""

from test_mirror import import_file
from test_transfer_fidelity import damage_file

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
