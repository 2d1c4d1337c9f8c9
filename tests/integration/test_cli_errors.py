"""Every wrong input gives one line that names the cause, and a non-zero exit status."""

import pytest

from harness import run_rowan, wait_until


def assert_one_line_error(result, *expected_parts):
    assert result.returncode in (1, 2), result
    assert result.stdout == ""
    assert result.stderr.startswith("rowan: ") and result.stderr.count("\n") == 1, result.stderr
    for part in expected_parts:
        assert part in result.stderr


@pytest.mark.parametrize("arguments, expected_part", [
    ([], "expected a command"),
    (["volume"], "create, clone, list"),
    (["volumes", "list"], '"volumes" is not a command'),
    (["volume", "create"], "NAME"),
    (["volume", "create", "a", "b"], "b"),
    (["volume", "create", "a", "--blok", "1G"], "--blok"),
    (["volume", "create", "a", "--block", "ten"], '"ten"'),
    (["volume", "create", "a", "--block", "0"], "size 0"),
    (["volume", "create", "a", "--quota", "99999P"], '"99999P"'),
    (["volume", "create", "a", "--quota", "1\n2"], r'"1\n2"'),
    (["mount", "../a", "mount_point"], '"../a"'),
    (["mount", "a", "mount_point", "--io-timeout", "soon"], '"soon"'),
    (["nbd", "a"], "--socket"),
    (["status"], "ROWAN_CONFIG"),
    (["status", "--config", "missing.toml"], "missing.toml"),
    (["serve", "missing.toml"], "missing.toml"),
    (["cluster", "down", ""], "DIRECTORY: the value is empty"),
    (["cluster", "down", "missing"], "not a cluster directory"),
    (["cluster", "up", "new", "--meta", "2"], "3 or 5"),
    (["cluster", "up", "new", "--stores", "-1"], '"-1"'),
    (["cluster", "up", "new", "--stores", "2"], "stores"),
    (["cluster", "up", "new", "--set", "store.capacty=1G"], "store.capacty"),
    (["cluster", "up", "new", "--set", "store.capacity=4"], "give it a unit"),
    (["status", "--config", "."], "takes an admin.toml"),
])
def test_wrong_command_line(arguments, expected_part, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    assert_one_line_error(run_rowan(*arguments, check=False), expected_part)
    assert list(tmp_path.iterdir()) == []


def test_wrong_names(cluster, fuse):
    cluster.run("volume", "create", "shots")
    cluster.run("volume", "create", "disk", "--block", "1M")
    mount_point = cluster.root / "mount_point"
    mount_point.mkdir()
    state = ["--state-directory", cluster.root / "state"]
    for arguments, expected_part in [
        (["volume", "create", "shots"], "already exists"),
        (["volume", "create", "a/b"], '"a/b"'),
        (["volume", "show", "absent"], "absent"),
        (["volume", "delete", "absent"], "absent"),
        (["volume", "resize", "disk", "--block", "4K"], "4096"),
        (["snapshot", "create", "absent", "monday"], "absent"),
        (["snapshot", "delete", "shots", "absent"], "absent"),
        (["gateway", "fence", "absent"], "absent"),
        (["gateway", "fence", "store-0"], "not gateway"),
        (["node", "drain", "absent"], "absent"),
        (["node", "add", "store", "store-0"], "store-0"),
        (["node", "add", "store", "--address", "0.0.0.0:7200"], "listen_address"),
        (["release", "publish", "channel", "absent"], "absent"),
        (["release", "status", "absent"], "absent"),
        (["mount", "absent", mount_point, *state], "absent"),
        (["mount", "shots@absent", mount_point, *state], "absent"),
        (["mount", "shots", mount_point, "--gateway", "absent", *state], "absent"),
        (["mount", "shots", cluster.root / "absent", *state], "absent"),
        (["mount", "disk", mount_point, *state], "block"),
        (["nbd", "shots", "--socket", cluster.root / "socket", *state], "file volume"),
        (["release", "mount", "absent", mount_point, *state], "absent"),
    ]:
        assert_one_line_error(cluster.run(*arguments, check=False), expected_part)
    assert not mount_point.is_mount()


def test_wrong_config_files(cluster):
    text = cluster.config.read_text()
    edited_config = cluster.directory / "edited.toml"
    for content, expected_parts in [
        ("# comment\ncolour = 1\n" + text, ["line 2", "colour"]),
        (text.replace("cluster_id = ", "cluster_id "), ["line 1"]),
        (text.replace("tls/private_key.pem", "tls/absent.pem"), ["absent.pem"]),
        ("", ["cluster_id"]),
    ]:
        edited_config.write_text(content)
        assert_one_line_error(run_rowan("status", config=edited_config, check=False), *expected_parts)

    edited_config.write_bytes(b"\xef\xbb\xbf" + text.replace("\n", "\r\n\r\n").encode())
    run_rowan("status", config=edited_config)


def test_certificate_of_another_cluster(create_cluster):
    cluster, other_cluster = create_cluster(), create_cluster()
    edited_config = cluster.directory / "edited.toml"
    edited_config.write_text(cluster.config.read_text().replace('"tls/', f'"{other_cluster.directory}/tls/'))
    assert_one_line_error(run_rowan("status", config=edited_config, check=False), "certificate")


@pytest.mark.parametrize("command", ["status", "volume create a", "mount a", "nbd a --socket", "release mount a"])
def test_cluster_is_down(cluster, command):
    cluster.stop()
    arguments = command.split()
    if "mount" in arguments or "nbd" in arguments:
        arguments += [cluster.root / "target", "--state-directory", cluster.root / "state", "--io-timeout", 1]
    assert_one_line_error(cluster.run(*arguments, check=False), "127.0.0.1")


def test_catalog_without_quorum(cluster):
    cluster.kill_nodes("meta-0", "meta-2")
    assert_one_line_error(cluster.run("status", check=False), "no quorum", "meta-0", "meta-2")


def test_meta_server_logs_why_it_elects_no_leader(cluster):
    cluster.kill_nodes(*cluster.list_nodes("meta"))
    cluster.start_node("meta-0")
    expected = "no leader, and this node does not vote: restarted and may have lost entries"
    wait_until(lambda: any(expected in line for line in cluster.read_logs()["meta-0"]))


def test_data_directory_of_another_node(cluster):
    cluster.stop()
    config = cluster.get_node_directory("store-0") / "node.toml"
    config.write_text(config.read_text().replace('"data"', '"../store-1/data"'))
    assert_one_line_error(run_rowan("serve", config, check=False), "belongs to node id")
