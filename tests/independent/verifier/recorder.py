"""Runs `feedrelay subscribe`, SRT callers and `feedrelay replay`, and records what they put out."""

import signal
import subprocess
import time

from .context import HostContext
from .network_files import get_srt_urls_path
from .output_log import OutputLog
from .payload import PAYLOAD_BYTES
from .plan import Replay, Subscription
from .record import WriteEntry
from .timestamped_socket import TimestampedSocket

POLL_INTERVAL = 0.02
EXIT_TIMEOUT = 10


class RunningSubscription:
    def __init__(self, context: HostContext, subscription: Subscription, write_entry: WriteEntry) -> None:
        self.clock = context.clock
        self.subscription = subscription
        self.stalls = [f for f in context.plan.faults if f.kind == "stall" and subscription.name in f.targets]
        self.log = OutputLog(subscription.name, context.plan.get_feed_index(subscription.feed), write_entry)
        self.output = TimestampedSocket(context.clock, context.receiver_library, self.log.feed_index)
        self.is_stalled = False
        self.has_left = False

        start_process = self.start_srt_caller if subscription.is_srt_caller else self.start_subscriber
        self.process = start_process(context, f"udp://127.0.0.1:{self.output.port}")

    def start_subscriber(self, context: HostContext, output_url: str) -> "subprocess.Popen[bytes]":
        arguments = context.get_client_arguments("subscribe", self.subscription.feed)
        arguments += ["--output", output_url, "--events", "-"]
        self.log.add_entry("request", self.clock.get_time())
        with self.output.open_sender() as events:
            return context.start_program(self.subscription.name, arguments, stdout=events)

    def start_srt_caller(self, context: HostContext, output_url: str) -> "subprocess.Popen[bytes]":
        """Calls the first URL of the grant once, and records which edge that is."""
        url = get_srt_urls_path(context.network_directory, self.subscription.name).read_text().split()[0]
        edge = next(m for m in context.plan.find_machines("edge") if f"//{m.ip}:{m.get_srt_port()}?" in url)
        self.log.add_entry("request", self.clock.get_time(), edge=edge.name)
        command = ["srt-live-transmit", "-autoreconnect:no", url.replace("FEED", self.subscription.feed), output_url]
        return context.start_command(self.subscription.name, command, stdout=subprocess.DEVNULL)

    def poll(self) -> bool:
        """Returns whether the process is still running."""
        exit_status = self.process.poll()
        for receive_time, data in self.output.receive_all():
            if isinstance(data, bytes):
                self.log.add_datagram(receive_time, data)
            else:
                self.log.add_packets(receive_time, data)
        now = self.clock.get_time()
        if exit_status is not None:
            self.log.add_entry("exit", now, status=exit_status, has_overflowed=self.output.has_overflowed)
            self.output.socket.close()
            return False
        if self.is_stalled != any(stall.start <= now < stall.end for stall in self.stalls):
            self.is_stalled = not self.is_stalled
            self.process.send_signal(signal.SIGSTOP if self.is_stalled else signal.SIGCONT)
            self.log.add_entry(*(("stall", now) if self.is_stalled else ("resume", self.clock.get_time())))
        if now >= self.subscription.end and not self.has_left:
            self.has_left = True
            self.log.add_entry("leave", now)
            self.process.send_signal(signal.SIGINT)
        if now >= self.subscription.end + EXIT_TIMEOUT:
            self.process.kill()
        return True


def run_subscriptions(context: HostContext, subscriptions: list[Subscription]) -> None:
    write_entry = context.open_record(subscriptions[0].name)
    pending = sorted(subscriptions, key=lambda subscription: -subscription.start)
    running: list[RunningSubscription] = []
    while pending or running:
        while pending and pending[-1].start <= context.clock.get_time():
            running.append(RunningSubscription(context, pending.pop(), write_entry))
        running = [subscription for subscription in running if subscription.poll()]
        time.sleep(POLL_INTERVAL)


def run_replay(context: HostContext, replay: Replay) -> None:
    clock = context.clock
    log = OutputLog(replay.name, context.plan.get_feed_index(replay.feed), context.open_record(replay.name), False)
    events_path = context.log_directory / f"{replay.name}.events"
    arguments = context.get_client_arguments("replay", replay.feed) + ["--output", "-", "--events", str(events_path)]
    clock.sleep_until(replay.start)
    log.add_entry("request", clock.get_time())
    process = context.start_program(replay.name, arguments, stdout=subprocess.PIPE, bufsize=1 << 16)
    assert process.stdout
    while data := process.stdout.read(PAYLOAD_BYTES):
        log.add_datagram(clock.get_time(), data)
    exit_status = process.wait()
    if events_path.exists() and (events := events_path.read_bytes()):
        log.add_datagram(clock.get_time(), events)
    log.add_entry("exit", clock.get_time(), status=exit_status, has_overflowed=False)
