"""Grants by pattern, grants to publish and to snapshot, and the list of certificates."""

import json
import shlex

import pytest

from harness import CommandError, run_rowan, wait_until
from mirror_support import import_file


@pytest.fixture
def cluster(create_cluster):
    cluster = create_cluster("--stores", 3, "--gateways", 2, "--sites", 1)
    for name in ("assets", "secret"):
        cluster.run("volume", "create", name)
    return cluster


@pytest.fixture
def run_pipeline(cluster):
    """A function that runs a command as the client "pipeline", and returns its JSON output."""
    config = cluster.run_json("access", "issue", "pipeline", cluster.root / "pipeline")["config"]
    return lambda *arguments: json.loads(run_rowan("--json", *arguments, config=config).stdout)


def add_grant(cluster, *options):
    return cluster.run("access", "grant", "pipeline", *options).stdout


def assert_refused(run_command, messages_by_command):
    for command, expected_message in messages_by_command.items():
        with pytest.raises(CommandError) as error:
            run_command(*command.split())
        assert expected_message in str(error.value).partition("` exited")[2]


def test_pattern_covers_later_volumes_unless_a_more_specific_grant_does(cluster, run_pipeline):
    add_grant(cluster, "--volume", "show-*", "--write")
    assert "overrides its grant on show-*" in add_grant(cluster, "--volume", "show-*-final")
    for name in ("show-dragon", "show-dragon-final", "showreel"):
        cluster.run("volume", "create", name)
    cluster.kill_nodes(*cluster.list_nodes())
    cluster.start()
    run_pipeline("import", cluster.config, "show-dragon")
    run_pipeline("export", "show-dragon-final", cluster.root / "final")
    assert_refused(run_pipeline, {f"import {cluster.config} show-dragon-final": "no write grant",
                                  "snapshot list showreel": "no read grant"})
    assert_refused(cluster.run, {"access revoke pipeline --volume show-dragon": "through its grant on show-*"})
    cluster.run("access", "revoke", "pipeline", "--volume", "show-*")
    assert [grant["volume"] for grant in cluster.run_json("access", "list")["grants"]] == ["show-*-final"]


def test_grants_that_cannot_work_are_refused(cluster):
    cluster.run("volume", "create", "disk", "--block", "1M")
    cluster.run("release", "publish", "secret")
    assert_refused(lambda *arguments: cluster.run("access", "grant", *arguments), {
        "pipeline --volume assets --publish": "applies to a channel",
        "pipeline --channel assets --snapshot": "applies to a volume",
        "pipeline --channel assets --write": "--publish allows",
        "pipeline --volume disk --root-squash": "block volume",
        "pipeline --volume show-[ab]*": 'invalid pattern "show-[ab]*"',
        "pipeline --channel sec* --publish": 'to publish volume "secret"',
        "admin --volume assets": "has the role admin"})
    assert cluster.run_json("access", "list")["grants"] == []


def test_publisher_controls_one_channel_and_exposes_only_what_it_may_read(cluster, run_pipeline):
    add_grant(cluster, "--volume", "assets")
    add_grant(cluster, "--channel", "*")
    for channel in ("nightly", "secret"):
        add_grant(cluster, "--channel", channel, "--publish")
    assert run_pipeline("release", "publish", "nightly", "assets")["release"] == 1
    cluster.run("release", "publish", "nightly", "assets", "secret")
    unreadable = 'to publish volume "secret"'
    assert_refused(run_pipeline, {
        "release publish nightly": unreadable, "release publish nightly assets secret": unreadable,
        "release publish secret": unreadable, "release rollback nightly 2": unreadable,
        "release publish assets": "no publish grant", "release cancel assets": "no publish grant",
        "release cancel nightly": "no unfinished publish", "release list": "pass CHANNEL",
        "release retain nightly 1": "administrator", "release delete nightly": "administrator"})
    add_grant(cluster, "--volume", "secret", "--root-squash")
    assert_refused(run_pipeline, {"release publish nightly": "without --root-squash"})

    cluster.kill_nodes(cluster.get_leader(), "gateway-0")
    assert run_pipeline("release", "rollback", "nightly")["volumes"] == ["assets"]
    publishers = [release["publisher"] for release in run_pipeline("release", "list", "nightly")]
    assert publishers == ["pipeline", "admin", "pipeline"]
    cluster.run("access", "revoke", "pipeline")
    assert_refused(run_pipeline, {"release publish nightly": "no publish grant"})


def test_publisher_activates_only_candidates_that_it_may_read(cluster, run_pipeline):
    add_grant(cluster, "--volume", "assets")
    add_grant(cluster, "--channel", "assets", "--publish")
    assert run_pipeline("release", "publish", "assets", "--candidate")["candidate"]
    run_pipeline("release", "activate", "assets", "1")
    for channel in ("assets", "secret"):
        cluster.run("release", "publish", channel, "assets", "secret", "--candidate")
    assert_refused(run_pipeline, {"release activate assets 2": 'to publish volume "secret"',
                                  "release activate secret 1": "no publish grant"})
    assert run_pipeline("release", "publish", "assets")["volumes"] == ["assets"]


def test_snapshot_grant_covers_one_volume_and_only_own_snapshots(cluster, run_pipeline):
    add_grant(cluster, "--volume", "assets", "--snapshot")
    add_grant(cluster, "--volume", "secret", "--write")
    for name in ("backup", "reused"):
        cluster.run("snapshot", "create", "assets", name)
    cluster.run("snapshot", "delete", "assets", "reused")
    cluster.kill_nodes(cluster.get_leader("assets"), "gateway-0")
    run_pipeline("snapshot", "create", "assets", "reused")
    for verb in ("create", "delete", "restore"):
        run_pipeline("snapshot", verb, "assets", "job-1")
    assert_refused(run_pipeline, {
        "snapshot create secret": "no snapshot grant", "snapshot delete assets backup": "did not create",
        "snapshot delete assets reused": "would rename", "snapshot delete assets backup --purge": "administrator",
        "volume revert assets backup": "administrator"})
    assert [entry["name"] for entry in run_pipeline("snapshot", "list", "assets")] == ["backup", "reused", "job-1"]
    assert [entry["name"] for entry in run_pipeline("snapshot", "list", "assets", "--deleted")] == ["reused"]
    lines = [line for lines in cluster.read_logs().values() for line in lines]
    assert any('audit: "pipeline" requested: CreateSnapshot' in line for line in lines)


def test_publisher_holds_compares_and_inspects_what_it_may_publish(cluster, run_pipeline):
    add_grant(cluster, "--volume", "assets", "--write", "--snapshot")
    add_grant(cluster, "--channel", "assets", "--publish")
    cluster.run("release", "publish", "secret")
    cluster.run("snapshot", "create", "secret", "monday")
    run_pipeline("release", "publish", "assets")
    run_pipeline("snapshot", "create", "assets", "monday")
    run_pipeline("import", cluster.config, "assets:settings")
    run_pipeline("release", "publish", "assets")
    expected_changes = [{"change": "added", "path": "assets/settings"}]
    assert run_pipeline("release", "diff", "assets", "1", "2") == expected_changes
    assert run_pipeline("snapshot", "diff", "assets", "monday") == expected_changes
    assert run_pipeline("volume", "unfinished", "assets") == []
    cluster.run("release", "hold", "assets", 1, "legal")
    for name in ("first-job", "second-job"):
        run_pipeline("release", "hold", "assets", "1", name)
    run_pipeline("release", "hold", "assets", "1", "first-job", "--remove")
    assert_refused(run_pipeline, {"release hold assets 1 legal --remove": "does not belong to client",
                                  "release hold assets 1 legal": "does not belong to client",
                                  "release hold secret 1": "no publish grant",
                                  "release diff secret 1 1": "no publish grant",
                                  "snapshot diff secret monday": "no read grant",
                                  "volume unfinished secret": "no read grant",
                                  "volume unfinished assets --accept settings": "administrator's configuration"})
    assert run_pipeline("release", "list", "assets")[0]["holds"] == ["legal", "second-job"]


def test_issued_certificates_are_listed_with_their_state(cluster):
    serials = [cluster.run_json("access", "issue", "render.1", cluster.root / "host", "--validity", validity)["serial"]
               for validity in ("1s", "1d", "2d")]
    cluster.run("access", "revoke", "--serial", serials[1])
    wait_until(lambda: "expired" in cluster.run("access", "certificates").stdout, "the first has expired")
    states = [(entry["serial"], entry["state"]) for entry in cluster.run_json("access", "certificates", "render.1")]
    assert states == list(zip(serials, ["expired", "revoked", "valid"]))
    roles = {entry["name"]: entry["role"] for entry in cluster.run_json("access", "certificates")}
    assert roles == {"admin": "admin", "render.1": "client"} | dict.fromkeys(cluster.list_nodes(), "server")
    assert_refused(cluster.run, {"access certificates render": 'no certificate named "render"'})


def test_publisher_cannot_hold_cancel_or_drop_a_volume_without_a_grant(cluster, run_pipeline):
    cluster.run("release", "publish", "nightly", "assets", "secret")
    cluster.run("release", "publish", "nightly", "--candidate")
    add_grant(cluster, "--volume", "assets")
    add_grant(cluster, "--channel", "nightly", "--publish", "--force")
    commands = ("release hold nightly 1 mine", "release cancel nightly", "release publish nightly --drop secret")
    assert_refused(run_pipeline, dict.fromkeys(commands, 'volume "secret"'))
    add_grant(cluster, "--volume", "secret")
    for command in commands:
        run_pipeline(*command.split())


@pytest.mark.xfail(reason="check6-6: a rollback or activation needs grants only on its own release's volumes",
                   raises=pytest.fail.Exception, strict=True)
def test_publisher_cannot_drop_a_volume_without_a_grant_by_rollback_or_activation(cluster, run_pipeline):
    cluster.run("release", "publish", "nightly", "assets")
    cluster.run("release", "publish", "nightly", "assets", "secret")
    cluster.run("release", "publish", "nightly", "--drop", "secret", "--candidate")
    add_grant(cluster, "--volume", "assets")
    add_grant(cluster, "--channel", "nightly", "--publish", "--force")
    commands = ("release activate nightly 3", "release rollback nightly 1")
    assert_refused(run_pipeline, dict.fromkeys(commands, 'volume "secret"'))
    run_pipeline("release", "hold", "nightly", 1, "mine")
    add_grant(cluster, "--volume", "secret")
    for command in commands:
        run_pipeline(*command.split())


def test_recovery_commands_of_a_mirror_restore_delegated_grants(cluster, create_cluster):
    cluster.run("release", "publish", "nightly", "assets", "secret")
    add_grant(cluster, "--volume", "as*", "--snapshot")
    add_grant(cluster, "--volume", "secret")
    add_grant(cluster, "--channel", "nightly", "--publish")
    target = create_cluster("--stores", 3, "--gateways", 1, "--sites", 1)
    cluster.run("mirror", "assets", "secret", "--to", target.config)
    results = [target.run_json("volume", "promote", name) for name in ("assets", "secret")]
    for command in results[0]["recovery_commands"]:
        target.run(*shlex.split(command)[1:])
    assert target.run_json("access", "list") == cluster.run_json("access", "list")


def test_renewal_accepts_a_ca_file_with_other_line_endings(cluster):
    first_serial = cluster.run_json("access", "issue", "farm", cluster.root / "farm")["serial"]
    path = cluster.root / "farm/tls/ca.pem"
    path.write_bytes(b"\xef\xbb\xbf" + path.read_bytes().strip().replace(b"\n", b"\r\n"))
    assert cluster.run_json("access", "issue", "farm", cluster.root / "farm")["previous_serial"] == first_serial


@pytest.mark.xfail(reason="spec-16: `--only` needs a grant only on the volumes that it names", raises=AssertionError)
def test_publisher_cannot_publish_a_part_of_a_release_that_has_a_volume_without_a_grant(cluster):
    cluster.run("release", "publish", "nightly", "assets", "secret")
    import_file(cluster, "assets:chair", b"chair")
    config = cluster.run_json("access", "issue", "pipeline", cluster.root / "pipeline")["config"]
    add_grant(cluster, "--volume", "assets")
    add_grant(cluster, "--channel", "nightly", "--publish", "--force")
    result = run_rowan("release", "publish", "nightly", "--only", "assets:chair", config=config, check=False)
    assert 'volume "secret"' in result.stderr, result
