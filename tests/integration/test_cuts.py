"""Snapshots, exports and releases of a volume whose writers never pause."""

import pytest

from cut_support import CONTENT, OVERLAPPING_WRITER, run_writer

# Each script defines write_file(index).
MARKING_WRITER = """
files = {}
def write_file(index):
    files[index] = open(f"frame{index}", "wb", buffering=0)
    files[index].write(CONTENT)
    os.symlink(f"frame{index}", f"marker{index}")
    if index >= 4:
        files.pop(index - 4).close()
        os.unlink(f"marker{index - 4}")
        os.unlink(f"frame{index - 4}")
"""


@pytest.fixture
def assets_cluster(create_cluster, fuse):
    cluster = create_cluster("--sites", 1, "--gateways", 1)
    cluster.run("volume", "create", "assets")
    return cluster


def test_snapshots_and_exports_contain_the_writes_that_precede_their_markers(assets_cluster, tmp_path):
    root = assets_cluster.mount("assets", "--write-back").path
    with run_writer(MARKING_WRITER, root):
        for index in range(15):
            name = f"cut{index}"
            assets_cluster.run("snapshot", "create", "assets", name)
            assets_cluster.run("export", "assets", tmp_path / name)
            for directory in (root / ".snapshots" / name, tmp_path / name):
                assert {path.read_bytes() for path in directory.glob("marker*")} == {CONTENT}


@pytest.mark.parametrize("options", [(), ("--write-back",)], ids=["default", "write-back"])
def test_publish_succeeds_while_writers_overlap(assets_cluster, options):
    root = assets_cluster.mount("assets", *options).path
    with run_writer(OVERLAPPING_WRITER, root):
        assets_cluster.run("release", "publish", "assets")
    release_directory = assets_cluster.mount_release("assets").path / "current/assets"
    assert {path.read_bytes() for path in release_directory.iterdir()} == {CONTENT}
