"""Programs that take a mapping for shared memory: they work on one host, and exclude the others while they do."""

import fcntl
import mmap
import sqlite3
import sys

import pytest

from mount_support import run, run_concurrently, start_python, try_lock

SQLITE_SCRIPT = """import sqlite3, sys
count = 0
while count < 30:
    database = sqlite3.connect(sys.argv[1], timeout=300, isolation_level=None)
    try:
        for _ in range(10 - count % 10):
            database.execute("BEGIN IMMEDIATE")
            [(number,)] = database.execute("SELECT count(*) FROM frames")
            database.execute("INSERT INTO frames VALUES (?, randomblob(3000))", (number,))
            database.execute("COMMIT")
            count += 1
    except sqlite3.OperationalError as error:
        assert str(error) in ("locking protocol", "database is locked"), error
    database.close()"""

LMDB_SCRIPT = """import lmdb, sys
for _ in range(3):
    with lmdb.open(sys.argv[1]) as environment:
        for _ in range(10):
            with environment.begin(write=True) as transaction:
                transaction.put(b"%d" % transaction.stat(environment.open_db(txn=transaction))["entries"], bytes(3000))
"""


def create_wal_database(path):
    run("sqlite3", path, "PRAGMA journal_mode=WAL; CREATE TABLE frames (number INTEGER PRIMARY KEY, pixels BLOB)")


def run_on_each(script, paths):
    run_concurrently(*[lambda path=path: run(sys.executable, "-c", script, path) for path in paths])


def test_sqlite_in_wal_mode_refuses_a_second_host_until_the_first_has_closed(mounts):
    create_wal_database(mounts[0] / "database")
    first, neighbor, second = (sqlite3.connect(mount / "database", isolation_level=None, timeout=0)
                               for mount in (mounts[0], mounts[0], mounts[1]))
    first.execute("INSERT INTO frames VALUES (1, 'first')")
    with pytest.raises(sqlite3.OperationalError, match="lock"):
        second.execute("INSERT INTO frames VALUES (2, 'second')")
    neighbor.execute("INSERT INTO frames VALUES (3, 'neighbor')")
    first.close()
    neighbor.close()
    second.execute("INSERT INTO frames VALUES (2, 'second')")
    assert second.execute("SELECT number FROM frames").fetchall() == [(1,), (2,), (3,)]
    second.close()


def test_sqlite_in_wal_mode_loses_no_transaction_of_racing_hosts(mounts):
    create_wal_database(mounts[0] / "database")
    run_on_each(SQLITE_SCRIPT, [mount / "database" for mount in mounts * 2])
    query = "PRAGMA integrity_check; SELECT count(*), max(number) FROM frames"
    assert run("sqlite3", mounts[1] / "database", query, capture_output=True).stdout.split() == [b"ok", b"120|119"]


def test_lmdb_loses_no_transaction_of_racing_hosts(mounts):
    lmdb = pytest.importorskip("lmdb")
    lmdb.open(str(mounts[0] / "database")).close()
    run_on_each(LMDB_SCRIPT, [mount / "database" for mount in mounts * 2])
    with lmdb.open(str(mounts[1] / "database")) as environment:
        assert environment.stat()["entries"] == 120


def test_host_that_locked_before_the_other_mapped_waits_for_its_page(mounts):
    (mounts[0] / "file").write_bytes(bytes(4096))
    second = start_python("""import fcntl, mmap, sys
file = open(sys.argv[1], "r+b")
fcntl.lockf(file, fcntl.LOCK_EX, 1, 1)
print(flush=True)
input()
with mmap.mmap(file.fileno(), 0) as mapping:
    print(flush=True)
    mapping[1] = 2""", mounts[1] / "file")
    assert second.stdout.readline()
    with open(mounts[0] / "file", "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        fcntl.lockf(file, fcntl.LOCK_EX, 1, 0)
        mapping[0] = 1
        second.stdin.write("\n")
        assert second.stdout.readline()
        for _ in range(20):  # Lets the other host reach its page fault.
            assert (mounts[1] / "file").stat().st_size == 4096
        fcntl.lockf(file, fcntl.LOCK_UN, 1, 0)
        assert second.wait(timeout=60) == 0
    assert (mounts[1] / "file").read_bytes()[:2] == bytes([1, 2])


def test_read_only_mappings_share_a_lock(mounts):
    (mounts[0] / "file").write_bytes(b"x")
    with open(mounts[0] / "file", "r+b") as first, open(mounts[1] / "file", "r+b") as second:
        for file in (first, second):
            assert try_lock(fcntl.flock, file, fcntl.LOCK_SH | fcntl.LOCK_NB)
            with mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as mapping:
                assert mapping[:] == b"x"
