"""Times each input and output of `feedrelay publish` and `subscribe` at 35 and 200 Mbit/s, checking every packet."""

import functools
import os
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Record, Run, Stream, allocate_address, run_experiments, stop_and_read_report

DELAY_S = 2.5
DURATION_S = 9
CORES_PER_NETWORK = 8
SRT_OPTIONS = "passphrase=benchmark-secret&latency=120"
RIST_OPTIONS = "secret=benchmark-secret&buffer=120"
MULTICAST_URL = "udp://239.255.8.1:{port}?localaddr=127.0.0.1&ttl=0"
# The URLs of the sending and the receiving end.
PROTOCOLS = {
    "udp": ("udp://{address}", "udp://{address}"),
    "udp, IPv6": ("udp://[::1]:{port}", "udp://[::1]:{port}"),
    "udp, multicast": (MULTICAST_URL, MULTICAST_URL),
    "rtp": ("rtp://{address}", "rtp://{address}"),
    "srt": ("srt://{address}?" + SRT_OPTIONS, "srt://{address}?mode=listener&" + SRT_OPTIONS),
    "rist": ("rist://{address}?" + RIST_OPTIONS, "rist://@{address}?" + RIST_OPTIONS),
    "pipe": ("-", "-"),
}


def create_urls(protocol: str) -> list[str]:
    address = allocate_address()
    return [url.format(address=address, port=address.split(":")[1]) for url in PROTOCOLS[protocol]]


def time_protocol(protocol: str, mbps: float) -> Record:
    encoder_url, input_url = create_urls(protocol)
    output_url, decoder_url = create_urls(protocol)
    with Run() as run:
        # A pipe of other data than MPEG-TS is paced at the declared rate, which must not hold the stream back.
        run.start_network(2 * mbps if protocol == "pipe" else mbps)
        stream = Stream(time.monotonic() + 1, DURATION_S, mbps, warm_up_s=2)
        encoder = run.start_process("stream_probe", "send", encoder_url, *stream.get_arguments())
        publisher = run.start_client("publish", input_url, stdin=encoder.stdout)
        subscriber = run.start_client("subscribe", output_url)
        decoder = run.start_process(
            "stream_probe", "check", decoder_url, *stream.get_arguments(), stdin=subscriber.stdout
        )
        publish_cores, subscribe_cores = stream.measure_cores([publisher, subscriber], DELAY_S)
        stream.wait_for_end(DELAY_S)
        subscriber.terminate()
        cpu = {"publish_cpu_percent": 100 * publish_cores, "subscribe_cpu_percent": 100 * subscribe_cores}
        return {"case": protocol, **cpu, **stop_and_read_report(decoder)}


def time_file(mbps: float) -> Record:
    content = os.urandom(int(mbps * 125_000 * (DURATION_S + 1)))
    with Run() as run:
        run.start_network(mbps)
        (run.directory / "input").write_bytes(content)
        subscriber = run.start_client("subscribe", run.directory / "output")
        publisher = run.start_client("publish", run.directory / "input")
        stream = Stream(time.monotonic(), DURATION_S, warm_up_s=2)
        publish_cores, subscribe_cores = stream.measure_cores([publisher, subscriber], DELAY_S)
        publisher.wait()
        subscriber.terminate()
        subscriber.wait()
        return {
            "case": "file",
            "publish_cpu_percent": 100 * publish_cores,
            "subscribe_cpu_percent": 100 * subscribe_cores,
            "corrupt": int((run.directory / "output").read_bytes() != content),
        }


def time_all(mbps: float) -> list[Record]:
    with ThreadPoolExecutor(max(1, (os.cpu_count() or 1) // CORES_PER_NETWORK)) as pool:
        futures = [pool.submit(time_protocol, protocol, mbps) for protocol in PROTOCOLS] + [
            pool.submit(time_file, mbps)
        ]
        return [future.result() for future in futures]


if __name__ == "__main__":
    run_experiments(__doc__, {f"{mbps}-mbps": functools.partial(time_all, mbps) for mbps in (35, 200)})
