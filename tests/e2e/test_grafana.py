"""The queries of the Grafana dashboard, answered by a real Prometheus that scrapes a live network."""

import json
import re
import signal
import subprocess
import urllib.error
import urllib.parse
import urllib.request

from local_network import REPOSITORY, wait_until

DASHBOARD = json.loads((REPOSITORY / "packaging/grafana-dashboard.json").read_text())
PANELS = {panel["title"]: panel for panel in DASHBOARD["panels"] if panel["type"] != "row"}
# What Grafana puts in place of the variables.
VARIABLES = {"$job": "relays", "$feed": "feed-0", "$__rate_interval": "4s"}
PROMETHEUS_PORT = 7990


def start_prometheus(network):
    logs = [network.read_log(name) for name in network.processes]
    targets = [re.search(r"serving status at http://(\S+)", log)[1] for log in logs]
    job = {"job_name": "relays", "scrape_interval": "1s", "static_configs": [{"targets": targets}]}
    config_path = network.directory / "prometheus.yml"
    config_path.write_text(json.dumps({"scrape_configs": [job]}))
    options = [f"--config.file={config_path}", f"--storage.tsdb.path={network.directory}/prometheus"]
    options += [f"--web.listen-address={network.host}:{PROMETHEUS_PORT}", "--log.level=error"]
    network.processes["prometheus"] = subprocess.Popen(["prometheus", *options])


def run_query(network, expression):
    """Returns the series, or none while Prometheus starts."""
    for name, value in VARIABLES.items():
        expression = expression.replace(name, value)
    url = f"http://{network.host}:{PROMETHEUS_PORT}/api/v1/query?" + urllib.parse.urlencode({"query": expression})
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url, timeout=10) as response:
            return json.load(response)["data"]["result"]
    except urllib.error.HTTPError as error:
        assert error.code == 503, f"{expression}: {error.read()}"
    except (urllib.error.URLError, ConnectionError):
        pass
    return []


def read_values(network, title):
    return [float(series["value"][1]) for series in run_query(network, PANELS[title]["targets"][0]["expr"])]


def test_every_query_has_data_and_the_top_row_follows_a_fault(network, live_feed):
    def wait_for_values(expected_values):
        for title, expected in expected_values.items():
            wait_until(lambda: read_values(network, title) == [expected], f"the panel {title} shows {expected}")

    network.start_nodes()
    live_feed.start()
    start_prometheus(network)
    for title, panel in PANELS.items():
        for target in panel["targets"]:
            for series in wait_until(lambda: run_query(network, target["expr"]), f"the panel {title} has data"):
                assert set(re.findall(r"{{(\w+)}}", target.get("legendFormat", ""))) <= series["metric"].keys(), title
    for variable in DASHBOARD["templating"]["list"][1:]:
        selector, label = re.fullmatch(r"label_values\((.*), (\w+)\)", variable["query"]).groups()
        assert {series["metric"][label] for series in run_query(network, selector)} == {VARIABLES[f"${label}"]}
    counts = {title: 0 for title, panel in PANELS.items() if panel["type"] == "stat"}
    wait_for_values(counts | {"Subscriptions": 1})
    assert 0 < read_values(network, "Repair margin")[0] <= 2.5
    assert 1e5 < read_values(network, "Bitrate")[0] < 1e7

    for name in ("ingest-1", "ingest-2"):
        network.stop_process(name, signal.SIGKILL)
    wait_for_values({"Affected": 1, "Failed feeds": 1, "Unreachable": 2})


def test_panels_have_distinct_identifiers_and_do_not_overlap():
    panels = DASHBOARD["panels"]
    assert len({panel["id"] for panel in panels}) == len(panels)
    cells = [
        (x, y)
        for area in (panel["gridPos"] for panel in panels)
        for x in range(area["x"], area["x"] + area["w"])
        for y in range(area["y"], area["y"] + area["h"])
    ]
    assert len(cells) == len(set(cells)) and max(cells)[0] == 23
