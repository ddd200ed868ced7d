"""Real video, and UDP senders and receivers that record what passes and when."""

import contextlib
import random
import socket
import struct
import subprocess
import threading
import time

from host_stalls import skip_if_host_stalled_at

DELAY_S = 2.5
FRAME_RATE = 50
DATAGRAM_BYTES = 1316
TS_PACKET_BYTES = 188
NULL_PACKET = b"\x47\x1f\xff\x10".ljust(TS_PACKET_BYTES, b"\xff")
SO_TIMESTAMPNS = 35
FFMPEG = ["ffmpeg", "-nostdin", "-loglevel", "error"]
H264 = ["-c:v", "libx264", "-preset", "ultrafast"]
# Even, as RTP and RIST prefer, and below the ephemeral range, so that the kernel gives none to another socket.
UNUSED_PORTS = iter(random.SystemRandom().sample(range(10000, 32768, 2), 1000))


def encode_clip(path, codec_options=H264, duration_s=4):
    """Writes MPEG-TS with audio, a keyframe every second, and no two frames alike."""
    sources = ["-f", "lavfi", "-i", f"testsrc2=size=320x180:rate={FRAME_RATE}", "-f", "lavfi", "-i", "sine"]
    options = ["-t", str(duration_s), *codec_options, "-g", str(FRAME_RATE), "-b:v", "2M", "-c:a", "mp2"]
    subprocess.run([*FFMPEG, *sources, *options, "-f", "mpegts", path], check=True, capture_output=True)
    return path


def get_hash_options(frame_count=1_000_000):
    """ffmpeg's output options for one line per decoded video frame."""
    return ["-map", "0:v", "-frames:v", str(frame_count), "-vsync", "passthrough", "-f", "framemd5"]


def parse_frame_hashes(text):
    return [line.split(",")[-1].strip() for line in text.splitlines() if not line.startswith("#")]


def decode_frames(stream):
    """Returns the hash of each video frame of the MPEG-TS bytes `stream`, which must decode without any error."""
    result = subprocess.run([*FFMPEG, "-i", "-", *get_hash_options(), "-"], input=stream, capture_output=True)
    assert (result.returncode, result.stderr) == (0, b"")
    return parse_frame_hashes(result.stdout.decode())


def split_bytes(stream, size=DATAGRAM_BYTES):
    return [stream[offset : offset + size] for offset in range(0, len(stream), size)]


def has_pat(datagram):
    return any(packet[:3] == b"\x47\x40\x00" for packet in split_bytes(datagram, TS_PACKET_BYTES))


def has_keyframe(datagram):
    """ffmpeg's video PID is 0x100, and its keyframes have the random_access_indicator."""
    packets = split_bytes(datagram, TS_PACKET_BYTES)
    return any(packet[1:3] == b"\x41\x00" and packet[3] & 0x20 and packet[4] and packet[5] & 0x40 for packet in packets)


def find_run(items, source_items):
    """Returns the index from which `source_items` holds all of `items`, in a row."""
    for index, item in enumerate(source_items):
        if item == items[0] and source_items[index : index + len(items)] == items:
            return index
    raise AssertionError(f"the {len(items)} received items are not a contiguous part of the source's")


def assert_on_time(send_times, release_times):
    late_release_times = []
    for (earliest_time, latest_time), (release_time, _) in zip(send_times, release_times):
        assert release_time - DELAY_S >= earliest_time - 0.02
        if release_time - DELAY_S > latest_time + 0.02:
            late_release_times.append(release_time)
    skip_if_host_stalled_at(late_release_times)
    assert late_release_times == []


def find_free_port():
    """Returns a UDP port that is free on every IPv4 address, and that this process has not returned before."""
    while True:
        with socket.socket(type=socket.SOCK_DGRAM) as probe, contextlib.suppress(OSError):
            probe.bind(("0.0.0.0", next(UNUSED_PORTS)))
            return probe.getsockname()[1]


class BackgroundTask:
    """Calls run_step repeatedly on a thread, for the duration of a `with` block."""

    def __enter__(self):
        self.is_stopping = False
        self.thread = threading.Thread(target=self.run_steps)
        self.thread.start()
        return self

    def __exit__(self, *_):
        self.is_stopping = True
        self.thread.join()
        self.socket.close()

    def run_steps(self):
        while not self.is_stopping:
            self.run_step()


class UdpRecorder(BackgroundTask):
    """Records datagrams with the kernel's receive times, or, if it forwards them, with the times of that."""

    def __init__(self, *forward_ports):
        self.socket = socket.socket(type=socket.SOCK_DGRAM)
        self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 8 << 20)
        self.socket.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
        self.socket.settimeout(0.1)
        self.socket.bind(("127.0.0.1", 0))
        self.port = self.socket.getsockname()[1]
        self.forward_ports = forward_ports
        self.datagrams = []
        self.times = []  # The earliest and latest time that each can have passed.

    def run_step(self):
        try:
            datagram, [(_, _, timestamp)], _, _ = self.socket.recvmsg(65536, 64)
        except TimeoutError:
            return
        seconds, nanoseconds = struct.unpack("ll", timestamp)
        earliest_time = latest_time = seconds + nanoseconds / 1e9
        if self.forward_ports:
            earliest_time = time.time()
            for port in self.forward_ports:
                self.socket.sendto(datagram, ("127.0.0.1", port))
            latest_time = time.time()
        self.times.append((earliest_time, latest_time))
        self.datagrams.append(datagram)


class UdpPlayer(BackgroundTask):
    """Sends `datagrams` in an endless loop, each round in `duration_s`."""

    def __init__(self, datagrams, duration_s, port):
        self.socket = socket.socket(type=socket.SOCK_DGRAM)
        self.source_datagrams = datagrams
        self.interval_s = duration_s / len(datagrams)
        self.port = port
        self.datagrams = []

    def run_step(self):
        self.datagrams.append(self.source_datagrams[len(self.datagrams) % len(self.source_datagrams)])
        self.socket.sendto(self.datagrams[-1], ("127.0.0.1", self.port))
        time.sleep(self.interval_s)
