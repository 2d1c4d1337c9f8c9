"""Shared by the tests of delayed commands and grants."""

import contextlib
import shutil
import subprocess

import pytest

from harness import wait_until

# Drops a connection's packets from its first TLS record of 170 to 400 bytes on.
DROP_RULES = """table ip loss {
  chain output {
    type filter hook output priority 0
    meta l4proto tcp @ih,0,8 0x17 @ih,24,16 170-400 ct mark set 1
    ct mark 1 counter drop
  }
}"""

requires_nftables = pytest.mark.skipif(not shutil.which("nft"), reason="needs nftables")


def does_killed_grant_apply(create_networked_cluster, environment=()):
    """Delays the request for a write grant until its command has been killed and a revocation is done."""
    names = [f"{role}-{index}" for role in ("meta", "store") for index in range(3)]
    cluster = create_networked_cluster(dict.fromkeys([*names, "gateway-0"], 0), 3)
    # The long names make the request's TLS record longer than the command's other records.
    host, volume = "h" * 64, "v" * 64
    cluster.run("volume", "create", volume)
    cluster.run("access", "issue", host, cluster.root / "host")
    cluster.run("access", "grant", host, "--volume", volume)
    lossy_prefix = cluster.network.hosts[1].command_prefix

    def run_nft(script):
        return subprocess.run([*lossy_prefix, "nft", "-f", "-"], input=script, stdout=subprocess.PIPE, text=True,
                              check=True).stdout

    run_nft(DROP_RULES)
    administrator_prefix, cluster.command_prefix = cluster.command_prefix, [*lossy_prefix, "env", *environment]
    grant = cluster.spawn("access", "grant", host, "--volume", volume, "--write")
    cluster.command_prefix = administrator_prefix
    wait_until(lambda: "packets 0 " not in run_nft("list ruleset"), "the request is dropped")
    grant.kill()
    grant.wait()
    cluster.run("access", "revoke", host)
    grants = cluster.run("access", "list").stdout
    # TCP then retransmits the request.
    run_nft("flush chain ip loss output")
    with contextlib.suppress(TimeoutError):
        return wait_until(lambda: cluster.run("access", "list").stdout != grants, timeout=4)
    return False
