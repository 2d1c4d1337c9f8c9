"""Two real mounts against a model, with calls and faults that are drawn from a seed.

ROWAN_MODEL_SEED is the first seed, ROWAN_MODEL_SEED_COUNT the number of seeds, and ROWAN_MODEL_PHASE_COUNT the length
of test_random_calls. A seed repeats the calls, but not their timing.
"""

import os
import random

import pytest

from harness.disk_image import DiskImage
from mount_model.cuts import check_cuts
from mount_model.lost_changes import check_lost_changes
from mount_model.mappable_file import check_mappable_file
from mount_model.model import Model
from mount_model.random_calls import RandomCalls
from mount_model.testbed import KIB, MountTestbed

FIRST_SEED = int(os.environ.get("ROWAN_MODEL_SEED", 1))
SEEDS = range(FIRST_SEED, FIRST_SEED + int(os.environ.get("ROWAN_MODEL_SEED_COUNT", 1)))
PHASE_COUNT = int(os.environ.get("ROWAN_MODEL_PHASE_COUNT", 12))
MOUNT_OPTIONS = {"default": ([], []), "write_back": (["--write-back"],) * 2, "mixed": (["--write-back"], [])}
# The mounts are on the hosts 0 and 1.
NODE_HOST_INDEXES = {f"{role}-{index}": 2 + index for role in ("meta", "store", "gateway") for index in range(3)}

pytestmark = [pytest.mark.parametrize("mode", MOUNT_OPTIONS), pytest.mark.parametrize("seed", SEEDS)]


@pytest.fixture
def testbed(request, create_networked_cluster, mode, seed):
    if not os.access("/dev/loop-control", os.W_OK):
        pytest.skip("mounting the reference file system needs /dev/loop-control")
    cluster = create_networked_cluster(NODE_HOST_INDEXES, host_count=5)
    request.addfinalizer(DiskImage(cluster.root / "ext4").unmount)
    reference_directory = cluster.root / "ext4" / "reference"
    reference_directory.mkdir()
    testbed = MountTestbed(cluster, reference_directory, random.Random(f"{seed} {mode}"))
    for options in MOUNT_OPTIONS[mode]:
        request.addfinalizer(testbed.add_host(*options).destroy)
    yield testbed
    # pytest shows this output if the test has failed.
    print(*testbed.history.lines, sep="\n")
    print(f"Repeat with: ROWAN_MODEL_SEED={seed} ROWAN_MODEL_PHASE_COUNT={PHASE_COUNT} pytest '{request.node.nodeid}'")


def test_random_calls(testbed):
    RandomCalls(testbed).run_phases(PHASE_COUNT)


def test_changes_are_saved_or_reported_as_lost(testbed):
    check_lost_changes(testbed)


def test_stores_to_a_mappable_file_outlive_the_serving_process(testbed):
    check_mappable_file(testbed)


def test_cuts_respect_the_order_of_calls(testbed):
    check_cuts(testbed)


def test_writes_on_a_slow_link_are_visible(testbed):
    """The link needs 8 s for the data, which is longer than a silent host keeps its write leases."""
    model = Model(testbed.reference_directory)
    writer, reader = testbed.hosts
    megabits_per_second = testbed.random.choice((2, 5, 10))
    testbed.limit_link(writer, megabits_per_second)
    numbers = range(testbed.random.randint(1, 3))
    for number in numbers:
        model.check_call(writer, "open", f"file-{number}", number, "WRONLY|CREAT|APPEND")
    write_bytes = testbed.random.choice((64, 256, 1024)) * KIB
    for _ in range(megabits_per_second * KIB * KIB // write_bytes):
        model.check_call(writer, "pwrite", testbed.random.choice(numbers), 0, testbed.draw_data(write_bytes))
    model.check_call(reader, "read_tree", ".")
    for number in numbers:
        model.check_call(writer, "close", number)
