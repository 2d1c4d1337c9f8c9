"""These tests run the previous release beside this build. `make test-upgrade` builds it, and runs them."""

import os
import re
import subprocess
import sys
from pathlib import Path

import pytest

sys.path += [str(Path(__file__).parents[1] / name) for name in ("fault", "integration")]
pytest.register_assert_rewrite("workload")


@pytest.fixture
def old_release(fuse):
    """A command prefix that runs the previous release in place of this build."""
    if "ROWAN_PREVIOUS_BINARY" not in os.environ:
        pytest.skip("ROWAN_PREVIOUS_BINARY is not set")
    return ["bash", "-c", 'exec -a "$0" "$ROWAN_PREVIOUS_BINARY" "$@"']


@pytest.fixture
def old_feature_version(old_release):
    """Release 0.N has the feature version N."""
    output = subprocess.run([os.environ["ROWAN_PREVIOUS_BINARY"], "--version"], capture_output=True, text=True).stdout
    return int(re.search(r"\b0\.(\d+)\.", output)[1])
