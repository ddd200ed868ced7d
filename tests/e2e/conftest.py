import pytest
from dashboard_page import start_browser
from host_stalls import start_stall_monitor
from live_feed import LiveFeed
from local_network import LocalNetwork


def pytest_configure(config):
    start_stall_monitor(config)


@pytest.fixture
def network(tmp_path):
    """A LocalNetwork with no process running yet."""
    local_network = LocalNetwork(tmp_path / "network")
    yield local_network
    local_network.kill_processes()
    for path in sorted(local_network.directory.glob("*.log")):
        log = path.read_text(errors="replace")
        print(f"--- {path.name}\n{log[-3000:]}")
        assert "Sanitizer" not in log and "runtime error:" not in log and "check failed:" not in log, path.name


@pytest.fixture
def browser():
    with start_browser() as driver:
        yield driver


@pytest.fixture
def live_feed(network):
    """A LiveFeed that has not started yet."""
    feed = LiveFeed(network)
    yield feed
    feed.stop_event.set()
