"""Writers that run beside snapshots and publishes."""

import contextlib

from mount_support import start_python

CONTENT = b"x" * 1000
OVERLAPPING_WRITER = """
def write_frame(index):
    with open(f"frame{index}", "wb", buffering=0) as file:
        created.release()
        file.write(CONTENT[:500])
        time.sleep(0.5)
        file.write(CONTENT[500:])
created = threading.Semaphore(0)
def write_file(index):
    threading.Thread(target=write_frame, args=(index,)).start()
    assert created.acquire(timeout=120)
    time.sleep(0.1)
"""


@contextlib.contextmanager
def run_writer(script, directory):
    """Repeats write_file in another process, because each child of this one would flush the descriptors."""
    writer = start_python(f"""import itertools, os, select, sys, threading, time
CONTENT = {CONTENT!r}
os.chdir(sys.argv[1])
{script}
write_file(0); print(flush=True)
for index in itertools.count(1):
    if select.select([sys.stdin], [], [], 0)[0]:
        break
    write_file(index)""", directory)
    try:
        assert writer.stdout.readline()
        yield
    finally:
        writer.stdin.close()
    assert writer.wait(120) == 0
