"""One libsrt receiver is served by an edge and by libsrt over equal links, with each of its options changed in turn."""

import contextlib
import socket
import statistics
import subprocess
import time

import pytest
from host_stalls import read_stalls
from local_network import wait_until
from media_tools import DELAY_S, UdpRecorder, find_free_port
from srt_network import (
    ImpairedLink,
    enable_srt,
    get_address,
    grant_urls,
    read_report,
    start_decoder,
    start_publisher,
)

RECEIVER_OPTIONS = [
    "pbkeylen=32",
    "nakreport=0",
    "tlpktdrop=0",
    "latency=2000",
    "mss=700&payloadsize=564",
    "fc=256&rcvbuf=376832",
]
LATENCY_MS = 750
# libsrt also retransmits packets that are overdue, which then miss their slots.
MAX_LATENESS_S = 0.1
PACKETS_PER_SECOND = 80
PAYLOAD_COUNT = 640
# By the index of the first payload. The first is shorter than any latency, and the second only than 2,000 ms.
CUT_DURATIONS_S = {120: 0.3, 360: 1.5}
LONG_CUT_INDEX = 360
# The two senders' first repairs after the long cut differ by the phases of their timers, and by random losses.
LONG_CUT_TOLERANCE = PACKETS_PER_SECOND // 4


class CutLink(ImpairedLink):
    """Has the cuts of CUT_DURATIONS_S, and loses 2% of the data and the first loss report after each cut."""

    def __init__(self, target):
        super().__init__(target, delay_s=0.01, loss=0.02)
        self.sequences = set()
        self.cut_end_time = 0
        self.drops_loss_report = False
        self.has_key_response = False

    def is_forwarded(self, datagram):
        self.has_key_response |= datagram[:4] == b"\xff\xff\x00\x04"
        if datagram[0] < 0x80 and datagram[:4] not in self.sequences:
            if duration_s := CUT_DURATIONS_S.get(len(self.sequences)):
                self.cut_end_time = time.monotonic() + duration_s
                self.drops_loss_report = True
            self.sequences.add(datagram[:4])
        if time.monotonic() < self.cut_end_time:
            return False
        if datagram[:2] == b"\x80\x03" and self.drops_loss_report:
            self.drops_loss_report = False
            return False
        return datagram[0] >= 0x80 or super().is_forwarded(datagram)


def start_libsrt_sender(network, name):
    """Returns the UDP port of its input, and its URL."""
    input_port, url = find_free_port(), f"srt://127.0.0.1:{find_free_port()}?passphrase=reference-secret"
    output = f"{url}&mode=listener"
    with open(network.directory / f"{name}.log", "a") as log:
        command = ["srt-live-transmit", f"udp://127.0.0.1:{input_port}", output]
        network.processes[name] = subprocess.Popen(command, stdout=log, stderr=log)
    return input_port, url


def send_payloads(ports):
    """Returns the wall time of each."""
    times = []
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        for index in range(PAYLOAD_COUNT + PACKETS_PER_SECOND):
            times.append(time.time())
            for port in ports:
                sender.sendto(index.to_bytes(4, "big").ljust(500, b"V"), ("127.0.0.1", port))
            time.sleep(1 / PACKETS_PER_SECOND)
    return times


def measure_output_delays(recorder, send_times):
    """By the index of each payload that was output."""
    indexes = [int.from_bytes(datagram[:4], "big") for datagram in recorder.datagrams]
    assert indexes == sorted(set(indexes))
    return {index: output_time - send_times[index] for index, (output_time, _) in zip(indexes, recorder.times)}


def list_missed_slots(delays):
    max_delay = statistics.median(delays.values()) + MAX_LATENESS_S
    return [index for index in range(PAYLOAD_COUNT) if index not in delays or delays[index] > max_delay]


def count_recorded_losses(network, holder):
    """A loss whose only report was lost is in a period without evidence."""
    report = read_report(network, holder)
    unknown_count = sum(period["seconds"] * PACKETS_PER_SECOND + 1 for period in report["unknown_periods"])
    return sum(client["gap_packets"] for client in report["clients"]) + unknown_count


def test_an_edge_loses_no_more_than_libsrt_and_records_what_it_loses(network):
    enable_srt(network)
    network.start_nodes()
    input_ports, links, recorders = [start_publisher(network)], [], {}
    with contextlib.ExitStack() as stack:
        for index, options in enumerate(RECEIVER_OPTIONS):
            port, reference_url = start_libsrt_sender(network, f"sender-{index}")
            input_ports.append(port)
            for sender, url in [("libsrt", reference_url), ("edge", grant_urls(network, f"holder-{index}")[0])]:
                link = stack.enter_context(CutLink(get_address(url)))
                recorder = recorders[options, sender] = stack.enter_context(UdpRecorder())
                decoder_url = f"{link.redirect_url(url)}&latency={LATENCY_MS}&{options}"
                start_decoder(network, f"{sender}-decoder-{index}", "srt-live-transmit", decoder_url, recorder.port)
            links.append(link)
        wait_until(lambda: all(link.has_key_response for link in links), "the edges have accepted all callers")
        send_times = send_payloads(input_ports)
        time.sleep(DELAY_S)

    delays = {key: measure_output_delays(recorder, send_times) for key, recorder in recorders.items()}
    print({key: len(list_missed_slots(value)) for key, value in delays.items()})
    for index, options in enumerate(RECEIVER_OPTIONS):
        edge, libsrt = (list_missed_slots(delays[options, sender]) for sender in ("edge", "libsrt"))
        if options == "tlpktdrop=0":
            # After the long cut, chance decides how long this receiver sleeps, with either sender.
            edge = [item for item in edge if item < LONG_CUT_INDEX or item not in delays[options, "edge"]]
        early_counts = [sum(item < LONG_CUT_INDEX for item in indexes) for indexes in (edge, libsrt)]
        is_worse = early_counts[0] > early_counts[1] or len(edge) > len(libsrt) + LONG_CUT_TOLERANCE
        if is_worse and any(end - start > MAX_LATENESS_S / 2 and end > send_times[0] for start, end in read_stalls()):
            pytest.skip("the host has stalled during the comparison")
        assert not is_worse, (options, edge, libsrt)
        lost_count = sum(item not in delays[options, "edge"] for item in edge)
        assert lost_count == 0 or options != "tlpktdrop=0"
        wait_until(
            lambda: count_recorded_losses(network, f"holder-{index}") >= lost_count,
            f"the records of {options} have {lost_count} lost packets",
        )
