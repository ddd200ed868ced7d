"""Runs `feedrelay publish` for one feed, sends it frames, and records what was sent and acknowledged."""

import json
import socket
import time

from .context import HostContext
from .payload import PAYLOAD_BYTES, Identity, PayloadEncoder, seal_payload
from .plan import Feed
from .timestamped_socket import TimestampedSocket

FRAME_INTERVAL = 0.02
KEYFRAME_RATIO = 8
SLOW_SEND_THRESHOLD = 0.001
SAVE_TIME = 8.0


def find_free_port() -> int:
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as probe:
        probe.bind(("127.0.0.1", 0))
        return int(probe.getsockname()[1])


class Publisher:
    def __init__(self, context: HostContext, feed: Feed, is_standby: bool) -> None:
        self.is_standby = is_standby
        self.events = TimestampedSocket(context.clock, context.receiver_library, context.plan.get_feed_index(feed.name))
        self.input_address = ("127.0.0.1", find_free_port())
        name = f"{feed.name}.standby" if is_standby else feed.name
        arguments = context.get_client_arguments("publish", feed.name)
        arguments += ["--input", f"udp://127.0.0.1:{self.input_address[1]}", "--events", "-"]
        arguments += ["--spool-dir", str(context.data_directory / name), *(["--standby"] if is_standby else [])]
        with self.events.open_sender() as output:
            self.process = context.start_program(name, arguments, stdout=output)

    def kill_process(self) -> None:
        self.process.kill()
        self.process.wait()


class Stream:
    """One publisher process, its standby if the feed has one, and the datagrams sent to them."""

    def __init__(self, context: HostContext, feed: Feed, number: int) -> None:
        self.context = context
        self.feed = feed
        self.number = number
        self.write_entry = context.open_record(feed.name)
        self.feed_index = context.plan.get_feed_index(feed.name)
        self.sender = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.encoder = PayloadEncoder()
        self.is_ready = False
        self.frame_count = 0
        self.sequence = 0
        self.packet_credit = 0.0

        self.add_entry("start", context.clock.get_time())
        self.publishers = [Publisher(context, feed, is_standby=False)]
        self.killed_publishers: list[Publisher] = []

    def add_entry(self, entry_type: str, entry_time: float, **values: object) -> None:
        common = {"type": entry_type, "subject": self.feed.name, "time": round(entry_time, 4), "stream": self.number}
        self.write_entry(common | values)

    def read_events(self) -> None:
        for publisher in self.publishers:
            for receive_time, data in publisher.events.receive_all():
                assert isinstance(data, bytes), "the publisher wrote a media packet to its events"
                for event in map(json.loads, data.splitlines()):
                    self.is_ready |= event["event"] == "ready"
                    self.add_entry("event", receive_time, event=event, is_standby=publisher.is_standby)

    def update_standby(self) -> None:
        """Starts the standby once the active publisher is ready, and kills the latter for a takeover."""
        if not (self.feed.has_standby and self.is_ready) or self.publishers[0].is_standby:
            return
        if len(self.publishers) == 1:
            self.publishers.append(Publisher(self.context, self.feed, is_standby=True))
        elif self.context.is_fault_active("takeover", self.feed.name):
            self.add_entry("takeover", self.context.clock.get_time())
            self.publishers[0].process.kill()
            self.read_events()
            self.killed_publishers.append(self.publishers.pop(0))

    def get_exit_status(self) -> int | None:
        return next((p.process.returncode for p in self.publishers if p.process.poll() is not None), None)

    def send_frame(self) -> None:
        frames_per_keyframe = round(self.feed.keyframe_interval / FRAME_INTERVAL)
        is_keyframe = self.frame_count % frames_per_keyframe == 0
        weight = KEYFRAME_RATIO if is_keyframe else (frames_per_keyframe - KEYFRAME_RATIO) / (frames_per_keyframe - 1)
        self.packet_credit += weight * self.feed.bitrate_mbps * 1e6 * FRAME_INTERVAL / (8 * PAYLOAD_BYTES)
        packet_count = int(self.packet_credit)
        self.packet_credit -= packet_count
        self.frame_count += 1
        if packet_count == 0:
            return
        clock = self.context.clock
        bodies = [self.encoder.make_body(index == 0, is_keyframe) for index in range(packet_count)]
        for index, body in enumerate(bodies):
            send_time = clock.get_time()
            payload = seal_payload(body, Identity(self.feed_index, self.number, self.sequence, send_time))
            for publisher in self.publishers:
                self.sender.sendto(payload, publisher.input_address)
            if (send_duration := clock.get_time() - send_time) > SLOW_SEND_THRESHOLD:
                self.add_entry("slow_send", send_time, sequence=self.sequence, duration=send_duration)
            if index == 0:
                self.add_entry("frame", send_time, first=self.sequence, count=packet_count, is_keyframe=is_keyframe)
            self.sequence += 1

    def run(self) -> None:
        """Returns at a scheduled kill, when the publisher exits, or after the last packets had time to be saved."""
        clock = self.context.clock
        deadline = clock.get_time()
        while deadline < self.context.plan.duration + SAVE_TIME and self.get_exit_status() is None:
            if self.context.is_fault_active("kill_publisher", self.feed.name):
                break
            self.read_events()
            self.update_standby()
            if self.is_ready and deadline < self.context.plan.duration:
                self.send_frame()
            deadline += FRAME_INTERVAL
            clock.sleep_until(deadline)
        if (exit_status := self.get_exit_status()) is not None:
            self.add_entry("crash", clock.get_time(), status=exit_status)
        self.add_entry("stop", clock.get_time())
        for publisher in self.publishers + self.killed_publishers:
            publisher.kill_process()
        self.read_events()


def run_source(context: HostContext, feed: Feed) -> None:
    context.clock.sleep_until(feed.start)
    stream_count = 0
    while context.clock.get_time() < context.plan.duration:
        Stream(context, feed, stream_count).run()
        stream_count += 1
        time.sleep(0.1)
        while context.is_fault_active("kill_publisher", feed.name):
            time.sleep(FRAME_INTERVAL)
