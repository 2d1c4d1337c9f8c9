"""Snapshots and exports of a volume that two hosts change at full speed. Each must be the state between two calls."""

import collections
import itertools

from mount_model.calls import Tree
from mount_model.testbed import VOLUME

CUT_COUNT = 16
MAX_FRAME_COUNT = 8


def check_cuts(testbed):
    random = testbed.random
    # The content of every file, by name, after each change.
    states = [{}]
    kinds = random.choices(("snapshot", "export"), k=CUT_COUNT)

    def create_cut(index, kind):
        first_index = len(states) - 1
        if kind == "snapshot":
            testbed.cluster.run("snapshot", "create", VOLUME, f"cut-{index}")
            directory = testbed.hosts[index % 2].client.path / ".snapshots" / f"cut-{index}"
        else:
            directory = testbed.cluster.root / f"cut-{index}"
            testbed.cluster.run("export", VOLUME, directory)
        # The cut may contain the call that is in progress.
        return kind, directory, slice(first_index, len(states) + 1)

    def change_file(host, path, content, *call):
        host.require_call(*call)
        states.append({name: value for name, value in {**states[-1], path: content}.items() if value is not None})

    frames = collections.deque()
    with testbed.run_in_background("the cuts", lambda: list(itertools.starmap(create_cut, enumerate(kinds)))) as cuts:
        for number in itertools.takewhile(lambda _: not cuts.done(), itertools.count()):
            host, path = random.choice(testbed.hosts), f"frame-{number}"
            change_file(host, path, b"", "open", path, number, "WRONLY|CREAT")
            frames.append((host, path, number))
            for writer, written_path, descriptor in (frames[-1], random.choice(frames)):
                content, data = states[-1][written_path], testbed.draw_data(4)
                change_file(writer, written_path, content + data, "pwrite", descriptor, len(content), data)
            change_file(random.choice(testbed.hosts), f"{path}.ready", path, "symlink", f"{path}.ready", path)
            if len(frames) > MAX_FRAME_COUNT:
                host, path, descriptor = frames.popleft()
                host.require_call("close", descriptor)
                for name in (f"{path}.ready", path):
                    change_file(host, name, None, "unlink", name)
    for kind, directory, interval in cuts.result():
        actual = {path: state.content for path, state in Tree(directory).read_tree(".").items() if path != "."}
        difference = min((actual.items() ^ state.items() for state in states[interval]), key=len)
        assert not difference, (f"the {kind} {directory.name} is no state between two calls: it has {actual}, "
                                f"which differs from the nearest state in {difference}")
