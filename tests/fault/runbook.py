"""Runs the commands that a section of docs/runbooks.md quotes, so that the document cannot drift from its tests."""

import re
import shlex
from pathlib import Path

from harness import wait_until
from workload import TIMEOUT

RUNBOOKS_PATH = Path(__file__).resolve().parents[2] / "docs/runbooks.md"


def fill_placeholders(text, values):
    return re.sub(r"\b[A-Z_]+\b", lambda match: str(values.get(match[0], match[0])), text)


class Runbook:
    """A context manager, whose exit fails unless every `rowan` command of the section has run."""

    def __init__(self, cluster, title):
        self._cluster = cluster
        section = RUNBOOKS_PATH.read_text().split(f"\n## {title}\n")[1].split("\n## ")[0]
        self._quotations = {" ".join(text.split()) for text in re.findall(r"`([^`]+)`", section)}
        self._remaining_commands = {text for text in self._quotations if text.startswith("rowan ")}

    def __enter__(self):
        return self

    def __exit__(self, error_type, *_):
        assert error_type or not self._remaining_commands, f"the test did not run {self._remaining_commands}"

    def run(self, command, *extra_arguments, check=True, **values):
        """`values` replace the upper-case placeholders of `command`."""
        assert command in self._quotations, f"the runbook does not quote {command!r}"
        self._remaining_commands.discard(command)
        words = [fill_placeholders(word, values) for word in shlex.split(command)[1:]]
        return self._cluster.run(*words, *extra_arguments, check=check, timeout=TIMEOUT)

    def wait_for_success(self, command, **values):
        wait_until(lambda: self.run(command, check=False, **values).returncode == 0, f"`{command}` succeeds", TIMEOUT)

    def wait_for_symptom(self, symptom, arguments=("status",), **values):
        """Repeats `rowan ARGUMENTS` until it prints `symptom`, in which "..." stands for any text."""
        assert symptom in self._quotations, f"the runbook does not quote {symptom!r}"
        pattern = ".*".join(re.escape(part.strip()) for part in fill_placeholders(symptom, values).split("..."))

        def has_symptom():
            result = self._cluster.run(*arguments, check=False)
            return re.search(pattern, result.stdout + result.stderr)

        wait_until(has_symptom, f"the output has {symptom!r}", TIMEOUT)
