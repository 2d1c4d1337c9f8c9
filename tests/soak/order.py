"""The real-time order check for a key whose versions are totally ordered."""

from dataclasses import dataclass

from soak.history import FINAL_MACHINE, Call, Violation, list_machines


@dataclass(slots=True)
class Observation:
    """Version `reached` existed when `call` ended, and none above `limit` existed when it started."""

    call: Call
    reached: int
    limit: int


def check_version_order(observations: list[Observation]) -> list[Violation]:
    """Finds the calls that missed a version which an earlier call of the same machine had written or seen."""
    violations = []
    for machine in list_machines(observation.call for observation in observations):
        local = [observation for observation in observations if observation.call.machine in (machine, FINAL_MACHINE)]
        by_end = sorted(local, key=lambda observation: observation.call.end, reverse=True)
        newest = None
        for observation in sorted(local, key=lambda observation: observation.call.start):
            while by_end and by_end[-1].call.end < observation.call.start:
                ended = by_end.pop()
                if newest is None or ended.reached > newest.reached:
                    newest = ended
            if newest is not None and observation.limit < newest.reached:
                violations.append(Violation(
                    name_order_promise(newest.call, observation.call),
                    f"version {observation.limit} at most, after version {newest.reached}",
                    [newest.call, observation.call]))
    return violations


def name_order_promise(earlier: Call, later: Call) -> str:
    if later.machine == FINAL_MACHINE:
        return "durability"
    return "freshness" if earlier.is_write else "monotonicity"


def observe_values(calls: list[Call]) -> list[Observation]:
    """For a key with one writer of ascending values, which may repeat a value after an error."""
    return [Observation(call, call.value, call.value) for call in calls if not call.error]


def find_unwritten_values(reads: list[Call], writes: list[Call]) -> list[Violation]:
    """Finds the reads of a value other than 0 that nobody had started to write. Torn content has such a value."""
    first_writes: dict[int, Call] = {}
    for write in sorted(writes, key=lambda call: call.start):
        first_writes.setdefault(write.value, write)
    violations = []
    for read in reads:
        source = first_writes.get(read.value)
        if read.value != 0 and (source is None or (source.machine == read.machine and read.end < source.start)):
            violations.append(Violation("atomicity", f"no earlier write has the value {read.value}", [read]))
    return violations
