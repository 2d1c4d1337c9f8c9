"""Programs that need shared mappings. Each check takes a directory in which their files are mappable."""

import sys

from mount_support import run, run_concurrently

# The errors are those of a host that finds the database in use on another.
SQLITE_SCRIPT = """import sqlite3, sys
count, total_count, is_contended = 0, int(sys.argv[2]), len(sys.argv) > 3
while count < total_count:
    database = sqlite3.connect(sys.argv[1], timeout=300, isolation_level=None)
    try:
        for _ in range(10 - count % 10):
            database.execute("BEGIN IMMEDIATE")
            [(number,)] = database.execute("SELECT count(*) FROM frames")
            database.execute("INSERT INTO frames VALUES (?, randomblob(3000))", (number,))
            database.execute("COMMIT")
            count += 1
    except sqlite3.OperationalError:
        if not is_contended:
            raise
    database.close()"""

LMDB_SCRIPT = """import lmdb, sys
with lmdb.open(sys.argv[1], writemap=sys.argv[2] == "True") as environment:
    for _ in range(int(sys.argv[3])):
        with environment.begin(write=True) as transaction:
            transaction.put(b"%d" % transaction.stat(environment.open_db(txn=transaction))["entries"], bytes(3000))
    print(environment.stat()["entries"])"""

NUMPY_WRITER_SCRIPT = """import numpy, sys
array = numpy.lib.format.open_memmap(sys.argv[1], "w+", numpy.int64, (100_000,))
array[:] = numpy.arange(len(array))"""

# Prints the array's sum, and keeps its mapping until the end of the input.
NUMPY_READER_SCRIPT = """import numpy, sys
array = numpy.load(sys.argv[1], mmap_mode="r")
print(array.sum(), flush=True)
sys.stdin.read()"""
NUMPY_SUM_LINE = f"{sum(range(100_000))}\n"


def run_python(script, *arguments):
    return run(sys.executable, "-c", script, *arguments, capture_output=True, text=True, input="").stdout


def create_wal_database(path):
    run("sqlite3", path, "PRAGMA journal_mode=WAL; CREATE TABLE frames (number INTEGER PRIMARY KEY, pixels BLOB)")


def check_wal_database(path, row_count):
    query = "PRAGMA journal_mode; PRAGMA integrity_check; SELECT count(*), max(number) FROM frames"
    output = run("sqlite3", path, query, capture_output=True, text=True).stdout
    assert output.split() == ["wal", "ok", f"{row_count}|{row_count - 1}"]


def check_sqlite(local, remote):
    create_wal_database(local / "frames.db")
    run_concurrently(*[lambda: run_python(SQLITE_SCRIPT, local / "frames.db", 20)] * 3)
    check_wal_database(remote / "frames.db", 60)


def check_lmdb(local, remote, uses_writable_map):
    name = f"lmdb-{uses_writable_map}"
    run_python(LMDB_SCRIPT, local / name, uses_writable_map, 0)
    run_concurrently(*[lambda: run_python(LMDB_SCRIPT, local / name, uses_writable_map, 20)] * 3)
    assert run_python(LMDB_SCRIPT, remote / name, uses_writable_map, 0) == "60\n"
