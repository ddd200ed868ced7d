"""A Cluster with sites and their decoders on the operator's host, whose links have no loss."""

import itertools
import json
import signal
import urllib.error
import urllib.request

from emulated_cluster import OPERATOR_HOST, Cluster, read_records

ADMIN_TOKEN = "0123456789abcdef"


class Decoder:
    """Logs the datagrams that reach `url`."""

    def __init__(self, port, log_path):
        self.port, self.url, self.log_path = port, f"udp://127.0.0.1:{port}", log_path

    def list_indexes(self, start_time=0, end_time=float("inf")):
        return [index for arrival_time, index in read_records(self.log_path) if start_time <= arrival_time < end_time]


class SiteCluster(Cluster):
    ports = itertools.count(21000, 2)

    def start_decoder(self):
        port = next(self.ports)
        decoder = Decoder(port, self.directory / f"decoder-{port}.bin")
        self.send_command("decoder", self.host_indexes[OPERATOR_HOST], port, decoder.log_path)
        return decoder

    def replace_config_text(self, old_text, new_text):
        assert old_text in self.config_path.read_text(), f"network.toml lacks {old_text!r}"
        self.config_path.write_text(self.config_path.read_text().replace(old_text, new_text, 1))
        for name in sorted(self.node_names):  # Archives first.
            if name in self.processes:
                self.processes[name].popen.send_signal(signal.SIGHUP)

    def start_site(self, holder, outputs):
        """`outputs` maps each name to its feed and URL."""
        port = next(self.ports)
        outputs_path, token_path = self.directory / f"outputs-{port}.toml", self.directory / "token"
        write_outputs(outputs_path, outputs)
        token_path.write_text(ADMIN_TOKEN)
        options = ["--outputs", outputs_path, "--admin", f"127.0.0.1:{port}", "--admin-token-file", token_path]
        site = self.start_process(OPERATOR_HOST, "subscribe", "--profile", self.get_profile_path(holder), *options)
        site.admin_port = port
        return site


def write_outputs(path, outputs):
    template = '[[outputs]]\nname = "{}"\nfeed = "{}"\nurl = "{}"\n'
    path.write_text("".join(template.format(name, feed, url) for name, (feed, url) in outputs.items()))


def send_request(site, method, path, **fields):
    """Returns the HTTP status and the JSON body."""
    body = json.dumps(fields).encode() if fields else None
    headers = {"Authorization": f"Bearer {ADMIN_TOKEN}"}
    request = urllib.request.Request(f"http://127.0.0.1:{site.admin_port}{path}", body, headers, method=method)
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=30) as response:
            return response.status, json.load(response)
    except urllib.error.HTTPError as error:
        return error.code, json.load(error)
