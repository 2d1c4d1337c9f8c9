"""Other storage systems for tools/benchmark.py to compare with. They need root and tools/packages-peers.txt."""

import tempfile
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from functools import partial
from pathlib import Path

from harness.peers.ceph import Ceph
from harness.peers.gluster import GlusterFs
from harness.peers.moosefs import MooseFs
from harness.peers.peer import Peer

PEERS: dict[str, Callable[[Path, ExitStack], Peer]] = {
    "moosefs": partial(MooseFs, uses_long_asset_caches=False),
    "moosefs-cached": partial(MooseFs, uses_long_asset_caches=True),
    "glusterfs": GlusterFs,
    "ceph": partial(Ceph, copy_count=3),
    "ceph-2-copies": partial(Ceph, copy_count=2),
}


@contextmanager
def start_peer(name: str) -> Iterator[Peer]:
    """`name` is a key of PEERS."""
    with tempfile.TemporaryDirectory(prefix="rowan-peer-") as directory, ExitStack() as cleanup:
        yield PEERS[name](Path(directory), cleanup)
