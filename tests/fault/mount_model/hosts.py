"""The processes that make the calls, and the history of what they did."""

import contextlib
import dataclasses
import errno
import multiprocessing
import os
import signal
import time
import zlib

from mount_model.calls import FileState, Tree

ROOT = 0
# The first group of each user is the primary one.
USER_GROUPS = {ROOT: [0], 2001: [3001], 2002: [3002, 3001], 2003: [3003]}
# Only a guard against hangs, above the mounts' --io-timeout.
CALL_TIMEOUT_SECONDS = 150


@dataclasses.dataclass(frozen=True, repr=False)
class CallError:
    number: int

    def __repr__(self):
        return errno.errorcode[self.number]


class Mode(int):
    """Permission bits, which the history shows in octal."""

    def __repr__(self):
        return oct(self)


def format_value(value):
    if isinstance(value, bytes) and len(value) > 60:
        return f"<{len(value)} bytes, crc {zlib.crc32(value):08x}>"
    if isinstance(value, FileState):
        return f"{value.attributes} {value.xattrs} {format_value(value.content)}"
    return f"<{len(value)} files>" if isinstance(value, dict) else repr(value)


class History:
    def __init__(self):
        self.lines = []
        self._start_time = time.monotonic()

    def record_event(self, text):
        self.lines.append(f"{len(self.lines):5} {time.monotonic() - self._start_time:8.3f} {text}")


def serve_calls(connection, trees):
    os.umask(0o002)
    while True:
        tree_name, user_id, name, arguments = connection.recv()
        groups = USER_GROUPS[user_id]
        os.setgroups(groups)
        os.setresgid(groups[0], groups[0], ROOT)
        os.setresuid(user_id, user_id, ROOT)
        try:
            result = getattr(trees[tree_name], name)(*arguments)
        except OSError as error:
            result = CallError(error.errno)
        os.setresuid(ROOT, ROOT, ROOT)
        connection.send(result)


class Host:
    """A mount, and a process that makes calls on it and on the reference directory.

    The test's own process holds no descriptor of the mount, because each of its subprocesses would flush the file.
    """

    def __init__(self, index, client, reference_directory, history):
        self.index = index
        self.client = client
        self.uses_write_back = "--write-back" in client.arguments
        self._history = history
        self._alias_directory = client.path.with_suffix(".aliases")
        self._alias_directory.mkdir()
        trees = {name: Tree(root, self._alias_directory / name)
                 for name, root in (("mount", client.path), ("reference", reference_directory))}
        self._connection, child_connection = multiprocessing.Pipe()
        self._process = multiprocessing.Process(target=serve_calls, args=(child_connection, trees), daemon=True)
        self._process.start()
        child_connection.close()

    def _run_call(self, tree_name, user_id, name, arguments):
        self._connection.send((tree_name, user_id, name, arguments))
        assert self._connection.poll(CALL_TIMEOUT_SECONDS), f"{name} has not returned after {CALL_TIMEOUT_SECONDS} s"
        return self._connection.recv()

    def call_mount(self, name, *arguments, user_id=ROOT):
        """Returns the result of Tree's method `name`, or a CallError."""
        argument_text = ", ".join(map(format_value, arguments))
        self._history.record_event(f"host {self.index} user {user_id}: {name}({argument_text})")
        result = self._run_call("mount", user_id, name, arguments)
        self._history.lines[-1] += f" = {format_value(result)}"
        return result

    def require_call(self, name, *arguments):
        """As `call_mount`, for a call that must succeed."""
        result = self.call_mount(name, *arguments)
        assert not isinstance(result, CallError), f"{name} failed with {result}; expected success"
        return result

    def call_reference(self, name, *arguments, user_id=ROOT):
        return self._run_call("reference", user_id, name, arguments)

    @contextlib.contextmanager
    def pause_server(self):
        pid = self.client.get_pid()
        self._history.record_event(f"host {self.index}: SIGSTOP to the serving process")
        os.kill(pid, signal.SIGSTOP)
        try:
            yield
        finally:
            os.kill(pid, signal.SIGCONT)
        self._history.record_event(f"host {self.index}: SIGCONT to the serving process")

    @contextlib.contextmanager
    def run_process(self, function):
        """Runs `function` on the mount point in another process, which is killed at the end of the context."""
        self._history.record_event(f"host {self.index}: start of {function.__name__}")
        process = multiprocessing.Process(target=function, args=(self.client.path,), daemon=True)
        process.start()
        try:
            yield
        finally:
            process.kill()
            process.join()
        assert process.exitcode == -signal.SIGKILL, f"{function.__name__} has exited with {process.exitcode}"
        self._history.record_event(f"host {self.index}: end of {function.__name__}")

    def destroy(self):
        self._process.kill()
        self._process.join(CALL_TIMEOUT_SECONDS)
        for directory in self._alias_directory.iterdir():
            with contextlib.suppress(OSError):
                Tree(directory).unbind(*os.listdir(directory))
