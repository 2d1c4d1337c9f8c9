"""A workload of stores, writes and reads on a mappable file, which has one writing host at a time."""

from mount_model.model import Model
from mount_model.testbed import KIB

# It matches the default of --mappable-files.
FILE_NAME = "table-shm"
DESCRIPTOR_NUMBER = 0
FILE_BYTES = 300 * KIB + 100
STEP_COUNT = 20


def check_mappable_file(testbed):
    """Each host in turn has the file, while its serving process is killed and replaced."""
    model, random = Model(testbed.reference_directory), testbed.random

    def run_step(host, call_names):
        name, offset = random.choice(call_names), random.randrange(FILE_BYTES)
        length = min(random.randint(1, random.choice((20, 6000, 100 * KIB))), FILE_BYTES - offset)
        if name in ("write_mapping", "pwrite"):
            model.check_call(host, name, DESCRIPTOR_NUMBER, offset, testbed.draw_data(length))
        else:
            model.check_call(host, name, DESCRIPTOR_NUMBER, *((offset, length) if name == "pread" else ()))

    reading_calls = ("pread", "read_mapping", "stat")
    all_calls = (*reading_calls, "pwrite", "write_mapping", "write_mapping")
    for host in random.sample(testbed.hosts, 2):
        other_host = testbed.get_other_host(host)
        model.check_call(host, "open", FILE_NAME, DESCRIPTOR_NUMBER, "RDWR|CREAT")
        if not model.check_call(host, "read_file", DESCRIPTOR_NUMBER):
            model.check_call(host, "pwrite", DESCRIPTOR_NUMBER, 0, testbed.draw_data(FILE_BYTES))
        for _ in range(STEP_COUNT):
            run_step(host, all_calls)
        model.check_call(host, "fsync", DESCRIPTOR_NUMBER)
        with testbed.kill_server_in_background(host, random.uniform(0, 0.05)) as kill:
            while not kill.done():
                # A killed server loses buffered writes, which lost_changes.py covers.
                run_step(host, reading_calls if host.uses_write_back else all_calls)
        model.check_call(other_host, "read_state", FILE_NAME)
        with testbed.run_in_background(f"the takeover of host {host.index}", host.client.start) as takeover:
            while not takeover.done():
                run_step(host, all_calls)
        for _ in range(STEP_COUNT):
            run_step(host, all_calls)
        model.check_call(other_host, "read_state", FILE_NAME)
        model.check_call(host, "close", DESCRIPTOR_NUMBER)
    for host in testbed.hosts:
        model.check_call(host, "read_tree", ".")
