"""The shared locks that two handles of one SMB connection have on one range."""

import fcntl
import os
import signal
import struct

import pytest

from harness import wait_until
from harness.samba import share_directory
from harness.smb_session import FILE_OPEN, GENERIC_WRITE, SmbSession
from mount_support import requires_root, try_lock

GENERIC_READ = 0x80000000
SMB_LOCK, SMB_SHARED_LOCK, SMB_UNLOCK = 10, 0x11, 0x4


def set_lock(session, file_id, flags):
    session.send_request(SMB_LOCK, struct.pack("<HH4x16sQQI4x", 48, 1, file_id, 0, 10, flags))


def list_locking_processes(file):
    """The process that has a conflicting lock on the first 10 bytes, if any."""
    layout = "hhqqi4x"
    conflict = struct.unpack(layout, fcntl.fcntl(file, fcntl.F_GETLK, struct.pack(layout, fcntl.F_WRLCK, 0, 0, 10, 0)))
    return [] if conflict[0] == fcntl.F_UNLCK else [conflict[-1]]


@requires_root
@pytest.mark.parametrize("ending", ["unlock", "close", "crash"])
def test_shared_smb_lock_lasts_as_long_as_either_handle_has_it(create_cluster, fuse, ending):
    cluster = create_cluster("--sites", 0, "--stores", 3, "--gateways", 1)
    cluster.run("volume", "create", "shots")
    exported, other = cluster.mount("shots"), cluster.mount("shots").path
    (other / "database").write_bytes(bytes(32))
    with (share_directory(cluster, exported.path) as client, open(other / "database", "r+b") as file,
          open(exported.path / "database", "rb") as local_file):
        session = SmbSession(client.port, os.urandom(16))

        def is_lock_granted():
            return try_lock(fcntl.lockf, file, fcntl.LOCK_EX | fcntl.LOCK_NB, 10)

        file_ids = []
        for _ in range(2):
            session.start_create("database", GENERIC_READ | GENERIC_WRITE, FILE_OPEN)
            file_ids.append(session.receive_reply()[64:80])
            set_lock(session, file_ids[-1], SMB_SHARED_LOCK)
        [smbd_process_id] = list_locking_processes(local_file)
        exported.kill_server()
        set_lock(session, file_ids[0], SMB_UNLOCK)
        session.close_file(file_ids[0])
        with pytest.raises(TimeoutError):
            wait_until(is_lock_granted, timeout=6)
        if ending == "unlock":
            set_lock(session, file_ids[1], SMB_UNLOCK)
        elif ending == "close":
            session.close_file(file_ids[1])
        else:
            assert smbd_process_id > 0
            os.kill(smbd_process_id, signal.SIGKILL)
        wait_until(is_lock_granted, "the last shared lock has ended")
