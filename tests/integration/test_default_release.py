"""By default, `release publish` refuses changes that no transaction or finished import has made."""

import os
import pty
import subprocess

import pytest

from harness import ROWAN_BINARY, run_rowan
from mirror_support import get_error
from release_support import SmallChannel


@pytest.fixture
def channel(create_cluster, fuse, monkeypatch):
    """Release 1, a volume's first, has the plainly written file `version`."""
    monkeypatch.delenv("ROWAN_ALLOW_UNCOMMITTED")
    channel = SmallChannel(create_cluster)
    channel.publish("1")
    return channel


def publish(channel, *arguments):
    return channel.cluster.run_json("release", "publish", "assets", *arguments)["release"]


def get_refusal(channel, *arguments):
    error = get_error(channel.cluster, "release", "publish", "assets", *arguments)
    assert "--allow-uncommitted" in error and "rowan transaction run" in error
    return error


def test_plain_changes_are_refused_until_somebody_declares_them_complete(channel, monkeypatch):
    cluster, source = channel.cluster, channel.source
    current = channel.mount().path / "current/assets"
    (source / "version").write_text("2")
    (source / "tile").write_text("half")
    assert '"/tile", "/version"' in get_refusal(channel)
    assert '"/tile"' in get_refusal(channel, "--candidate")
    assert os.listdir(current) == ["version"]
    assert publish(channel, "--only", "assets:version") == 2
    assert publish(channel, "--candidate", "--allow-uncommitted") == 3
    assert '"/tile"' in get_refusal(channel)
    assert publish(channel, "--allow-uncommitted") == 4
    assert publish(channel) == 5

    (source / "tile").write_text("whole")
    cluster.run("snapshot", "create", "assets", "approved")
    assert publish(channel, "assets@approved") == 6
    assert publish(channel) == 7
    cluster.run("release", "rollback", "assets", 5)
    assert '"/tile"' in get_refusal(channel)
    monkeypatch.setenv("ROWAN_ALLOW_UNCOMMITTED", "yes")
    assert 'must be 0 or 1, not "yes"' in get_error(cluster, "release", "publish", "assets")
    monkeypatch.setenv("ROWAN_ALLOW_UNCOMMITTED", "1")
    assert publish(channel) == 9
    assert (current / "tile").read_text() == "whole"


def test_transactions_and_imports_need_no_option(channel, tmp_path):
    cluster, source = channel.cluster, channel.source
    cluster.run("transaction", "run", source, "--", "sh", "-c", f"echo 2 >{source}/version; echo new >{source}/bump")
    assert publish(channel) == 2
    (tmp_path / "tile").write_text("imported")
    cluster.run("import", tmp_path, "assets:missing/parents/chair")
    cluster.run("import", tmp_path / "tile", "assets:single/")
    assert publish(channel) == 3
    assert (channel.mount().path / "current/assets/missing/parents/chair/tile").read_text() == "imported"


def test_refusal_names_every_changed_volume_also_for_a_client(channel):
    cluster = channel.cluster
    cluster.run("volume", "create", "props")
    props = cluster.mount("props").path
    (props / "chair").write_text("first")
    assert publish(channel, "assets", "props") == 2
    (props / "chair").write_text("second")
    (channel.source / "version").write_text("2")
    config = cluster.run_json("access", "issue", "nightly", cluster.root / "nightly")["config"]
    for target in (("--volume", "assets"), ("--volume", "props"), ("--channel", "assets", "--publish")):
        cluster.run("access", "grant", "nightly", *target)
    error = run_rowan("release", "publish", "assets", config=config, check=False).stderr
    assert '"/version"' in error and '"/chair"' in error and "--allow-uncommitted" in error
    run_rowan("release", "publish", "assets", "--allow-uncommitted", config=config)
    assert channel.list_releases() == [1, 2, 3]


@pytest.mark.parametrize(("answer", "expected_releases"), [(b"n\n", [1]), (b"y\n", [1, 2])])
def test_terminal_is_asked(channel, answer, expected_releases):
    (channel.source / "version").write_text("2")
    controller, terminal = pty.openpty()
    try:
        os.write(controller, answer)
        result = subprocess.run([ROWAN_BINARY, "--config", channel.cluster.config, "release", "publish", "assets"],
                                stdin=terminal, stderr=terminal, timeout=120, check=False)
        os.write(terminal, b"END")
        output = b""
        while not output.endswith(b"END"):
            output += os.read(controller, 65536)
    finally:
        os.close(controller)
        os.close(terminal)
    assert b'"/version"' in output and b"[y/N]" in output
    assert (result.returncode == 0) == (answer == b"y\n")
    assert channel.list_releases() == expected_releases


def test_terminal_is_asked_again_about_a_change_during_the_question(channel):
    (channel.source / "version").write_text("2")
    controller, terminal = pty.openpty()
    command = [ROWAN_BINARY, "--config", channel.cluster.config, "release", "publish", "assets"]
    with subprocess.Popen(command, stdin=terminal, stderr=terminal) as publisher, open(controller, "r+b", 0) as stream:
        os.close(terminal)

        def read_question():
            output = b""
            while b"[y/N]" not in output:
                output += stream.read(65536)
            return output

        assert b'"/tile"' not in read_question()
        (channel.source / "tile").write_text("half")
        stream.write(b"y\n")
        assert b'"/tile"' in read_question()
        stream.write(b"n\n")
        assert publisher.wait(120) == 1
    assert channel.list_releases() == [1]
