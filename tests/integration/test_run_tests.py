"""The test runner must not take a known issue for a test that cannot run, nor the reverse."""

import subprocess
import sys

import run_tests

SAMPLE_TESTS = """
import pytest

def test_passing(): pass

def test_skipped(): pytest.skip("no device")

@pytest.mark.xfail(reason="open bug", strict=True)
def test_known_issue(): assert False

@pytest.mark.xfail(reason="fixed bug", strict=True)
def test_fixed_issue(): pass
"""


def test_expected_failures_are_counted_apart(tmp_path):
    (tmp_path / "test_sample.py").write_text(SAMPLE_TESTS)
    result = subprocess.run([sys.executable, "-m", "pytest", "--junitxml=report.xml"], cwd=tmp_path,
                            capture_output=True)
    assert run_tests.read_report(tmp_path / "report.xml", "pytest", result.returncode) == run_tests.Outcome(
        passed_count=1, failed=["test_sample.test_fixed_issue"], skipped=["test_sample.test_skipped: no device"],
        expected_failures=["test_sample.test_known_issue: open bug"])
