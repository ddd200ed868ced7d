import shlex
import sys
from pathlib import Path

import pytest

ISOLATE_NETWORK = Path(__file__).resolve().parent / "support/isolate_network.sh"


@pytest.hookimpl(optionalhook=True)
def pytest_xdist_setupnodes(specs):
    """Gives each worker a network namespace, so that tests that run side by side share no ports."""
    for spec in specs:
        spec.python = shlex.join([str(ISOLATE_NETWORK), sys.executable])
