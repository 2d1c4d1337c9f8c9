"""An import that has lost its mark does not go on."""

import os
import signal

from harness import wait_until

FILE_COUNT = 4000


def test_revert_stops_an_import_whose_session_has_expired(create_cluster, fuse):
    cluster = create_cluster("--sites", 0, "--gateways", 1, "--stores", 3, "--set", "meta.session_timeout=10s")
    cluster.run("volume", "create", "assets")
    source = cluster.root / "source"
    source.mkdir()
    for index in range(FILE_COUNT):
        (source / str(index)).write_text("old")
    cluster.run("import", source, "assets")
    cluster.run("snapshot", "create", "assets", "good")
    # Between these two, the import compares unchanged files, and has no mutation in progress.
    first_name, *_, last_name = os.listdir(source)
    for name in (first_name, last_name):
        (source / name).write_text("newer")
    root = cluster.mount("assets").path
    importer = cluster.spawn("import", source, "assets")
    while (root / first_name).read_text() != "newer":
        assert importer.poll() is None
    importer.send_signal(signal.SIGSTOP)
    try:
        had_finished = (root / last_name).read_text() == "newer"
        wait_until(lambda: cluster.run_json("volume", "show", "assets")["session_count"] == 1, "it expires", 60)
        cluster.run("volume", "revert", "assets", "good")
    finally:
        importer.send_signal(signal.SIGCONT)
    importer.communicate(timeout=60)
    assert [(root / name).read_text() for name in (first_name, last_name)] == ["old", "old"]
    assert importer.returncode != 0 or had_finished
