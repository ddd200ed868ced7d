"""Runs one `feedrelay subscribe --outputs` for a site, adds and removes its outputs on schedule, and records them."""

import signal
import subprocess
import time

from .clock import Clock
from .context import HostContext
from .network_files import format_table, get_profile_path
from .output_log import OutputLog
from .plan import Subscription
from .recorder import EXIT_TIMEOUT, POLL_INTERVAL
from .site_log import SiteLog
from .timestamped_socket import TimestampedSocket


class RunningSite:
    """The outputs' sockets have UDP GRO. A "stall" of any output freezes the whole process."""

    def __init__(self, context: HostContext, subscriptions: list[Subscription]) -> None:
        self.context = context
        self.name = subscriptions[0].site
        self.end = max(subscription.end for subscription in subscriptions)
        self.write_entry = context.open_record(self.name)
        self.future_subscriptions = sorted(subscriptions, key=lambda subscription: -subscription.start)
        names = {subscription.name for subscription in subscriptions}
        self.stalls = [f for f in context.plan.faults if f.kind == "stall" and names.intersection(f.targets)]
        self.outputs_path = context.data_directory / f"{self.name}.outputs.toml"
        self.log = SiteLog()
        # The sockets give monotonic times, whose order a new estimate of the reference's offset does not change.
        self.monotonic_clock = Clock()
        self.events = TimestampedSocket(self.monotonic_clock, context.receiver_library, 0)
        self.sockets: dict[str, TimestampedSocket] = {}
        self.has_written_event = False
        self.is_stalled = False
        self.is_stopping = False

        context.clock.sleep_until(self.future_subscriptions[-1].start)
        self.update_outputs()
        self.process = self.start_process()

    def start_process(self) -> "subprocess.Popen[bytes]":
        profile = get_profile_path(self.context.network_directory, self.name)
        arguments = ["subscribe", "--profile", str(profile), "--outputs", str(self.outputs_path), "--events", "-"]
        with self.events.open_sender() as events:
            return self.context.start_program(self.name, arguments, stdout=events)

    def add_output(self, subscription: Subscription) -> None:
        feed_index = self.context.plan.get_feed_index(subscription.feed)
        library = self.context.receiver_library
        self.sockets[subscription.name] = TimestampedSocket(self.monotonic_clock, library, feed_index, has_gro=True)
        log = OutputLog(subscription.name, feed_index, self.write_entry)
        log.add_entry("request", self.context.clock.get_time())
        self.log.add_output(subscription, log)

    def update_outputs(self) -> bool:
        """Returns whether the outputs file has changed. Its order is that of the requests."""
        now = self.context.clock.get_time()
        leaving_outputs = [output for output in self.log.find_outputs(None) if output.subscription.end <= now]
        has_changed = bool(leaving_outputs)
        for output in leaving_outputs:
            output.has_left = True
            output.log.add_entry("leave", now)
        while self.future_subscriptions and self.future_subscriptions[-1].start <= now:
            self.add_output(self.future_subscriptions.pop())
            has_changed = True
        if has_changed:
            text = ""
            for item in (output.subscription for output in self.log.find_outputs(None)):
                url = f"udp://127.0.0.1:{self.sockets[item.name].port}"
                text += format_table("outputs", {"name": item.name, "feed": item.feed, "url": url})
            temporary_path = self.outputs_path.with_suffix(".new")
            temporary_path.write_text(text or "outputs = []\n")
            temporary_path.replace(self.outputs_path)
        return has_changed

    def read_sockets(self) -> None:
        start_time = self.monotonic_clock.get_time()
        for receive_time, data in self.events.receive_all():
            assert isinstance(data, bytes), "the subscriber wrote a media packet to its events"
            self.has_written_event = True
            self.log.add_events(receive_time, data)
        for name, output_socket in self.sockets.items():
            self.log.outputs[name].pending.extend(output_socket.receive_all())
        self.log.write_pending(start_time, float(self.context.clock.offset.value))

    def apply_stalls(self) -> None:
        now = self.context.clock.get_time()
        if self.is_stalled != any(stall.start <= now < stall.end for stall in self.stalls):
            self.is_stalled = not self.is_stalled
            self.process.send_signal(signal.SIGSTOP if self.is_stalled else signal.SIGCONT)
            entry = ("stall", now) if self.is_stalled else ("resume", self.context.clock.get_time())
            for output in self.log.find_outputs(None):
                output.log.add_entry(*entry)

    def follow_schedule(self) -> None:
        """SIGHUP would end a process that has not installed its handler, so changes wait for its first event."""
        self.apply_stalls()
        now = self.context.clock.get_time()
        if now >= self.end + EXIT_TIMEOUT:
            self.process.kill()
        elif now >= self.end and not self.is_stopping:
            self.is_stopping = True
            self.update_outputs()
            self.process.send_signal(signal.SIGINT)
        elif self.has_written_event and not self.is_stalled and self.update_outputs():
            self.process.send_signal(signal.SIGHUP)

    def run(self) -> None:
        while self.process.poll() is None:
            self.read_sockets()
            self.follow_schedule()
            time.sleep(POLL_INTERVAL)
        self.read_sockets()
        now = self.context.clock.get_time()
        for name, output in self.log.outputs.items():
            has_overflowed = self.events.has_overflowed or self.sockets[name].has_overflowed
            output.log.add_entry("exit", now, status=self.process.returncode, has_overflowed=has_overflowed)


def run_site(context: HostContext, subscriptions: list[Subscription]) -> None:
    RunningSite(context, subscriptions).run()
