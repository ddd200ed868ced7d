"""A model of a faultless run, as the datagrams and events that the clients put out. Tests plant violations in it."""

import json
from collections import defaultdict

from verifier.checker import check_run
from verifier.output_log import OutputLog
from verifier.payload import Identity, PayloadEncoder, seal_payload
from verifier.plan import Fault, Feed, Machine, Plan, Replay, Subscription
from verifier.record import Record

DELAY = 2.5
PACKET_RATE = 50
PACKET_COUNT = 40 * PACKET_RATE
EPOCHS = (1001, 2002)
REPLAY_TIME = 50
BODY = PayloadEncoder().make_body(is_frame_start=False, is_keyframe=False)


def make_plan():
    names = ["venue-eu", "ingest-eu-1", "ingest-eu-2", "edge-us-1", "edge-us-2", "client-us"]
    names += [f"{role}-{region}" for role in ("gateway", "archive") for region in ("eu", "us", "ap")]
    machines = [Machine(name, *name.split("-")[:2], "127.0.0.1", "stadium", uplink_mbps=10) for name in names]
    plan = Plan(PACKET_COUNT / PACKET_RATE, DELAY, 0.01, 0.15, machines, [Feed("feed", "stadium", 5)])
    plan.subscriptions = [Subscription("viewer", "client-us", "feed", 3, 44)]
    plan.replays = [Replay("replay", "client-us", "feed", REPLAY_TIME)]
    return plan


def get_slot(index):
    return index / PACKET_RATE + DELAY


def make_event(name, **fields):
    return json.dumps({"event": name, **fields}).encode()


class ModelRun:
    """Packet `index` is sent at index / PACKET_RATE. From `restart_index` on, a second publisher takes the packets.

    From `takeover_index` on, a standby publishes them in an epoch of its own.
    """

    def __init__(self, restart_index=PACKET_COUNT, takeover_index=PACKET_COUNT):
        self.plan = make_plan()
        self.restart_index = restart_index
        self.releases = {index: (get_slot(index), self.make_payload(index)) for index in range(50, PACKET_COUNT)}
        self.verdicts = [(3.1, make_event("accepted"))]
        self.other_output = []
        self.save_times = {index: index / PACKET_RATE + 0.3 for index in range(PACKET_COUNT)}
        self.replay_output = [self.make_payload(index) for index in range(PACKET_COUNT)]
        self.replay_duration = 1
        self.exits = defaultdict(lambda: {"status": 0, "has_overflowed": False})
        self.extra_entries = []
        self.injecting_machines = [machine.name for machine in self.plan.machines]
        self.takeover_index = takeover_index
        if takeover_index < PACKET_COUNT:
            self.add_takeover(takeover_index / PACKET_RATE)

    def add_takeover(self, time):
        self.plan.feeds[0].has_standby = True
        self.plan.faults.append(Fault("takeover", time, time + 1, ["feed"]))
        self.extra_entries.append({"type": "takeover", "subject": "feed", "time": time, "stream": 0})
        self.other_output.append((time + DELAY - 0.001, make_event("epoch_changed", epoch=EPOCHS[1])))

    def get_position(self, index):
        return (0, index) if index < self.restart_index else (1, index - self.restart_index)

    def make_payload(self, index, feed_index=0):
        return seal_payload(BODY, Identity(feed_index, *self.get_position(index), index / PACKET_RATE))

    def make_range(self, first, last):
        stream, sequence = (
            (1, first - self.takeover_index) if first >= self.takeover_index else self.get_position(first)
        )
        return {"epoch": EPOCHS[stream], "first_sequence": sequence, "last_sequence": sequence + last - first}

    def drop_packets(self, first, last):
        for index in range(first, last + 1):
            del self.releases[index]

    def report_gap(self, first, last, time=None):
        self.other_output.append((time or get_slot(last), make_event("gap", **self.make_range(first, last))))

    def lose_packets(self, first, last):
        """Drops the packets, and reports that correctly."""
        self.drop_packets(first, last)
        self.report_gap(first, last)
        self.other_output.append((get_slot(first) + 0.5, make_event("signal_lost")))

    def shift_release(self, index, seconds):
        self.releases[index] = (get_slot(index) + seconds, self.make_payload(index))

    def record_source(self, record):
        def add_entry(entry_type, time, stream, **values):
            record.add_entry({"type": entry_type, "subject": "feed", "time": time, "stream": stream, **values})

        for index in range(PACKET_COUNT):
            time, (stream, sequence) = index / PACKET_RATE, self.get_position(index)
            if sequence == 0:
                add_entry("start", time, stream)
                add_entry("event", time, stream, event={"event": "ready", "epoch": EPOCHS[stream]})
            add_entry("frame", time, stream, first=sequence, count=1, is_keyframe=index % PACKET_RATE == 0)
            if index in self.save_times:
                event = {"event": "saved", **self.make_range(index, index)}
                add_entry("event", self.save_times[index], stream, event=event)
            if index + 1 in (self.restart_index, PACKET_COUNT):
                add_entry("stop", time + (8 if index + 1 == PACKET_COUNT else 0), stream)

    def make_record(self):
        record = Record()
        self.record_source(record)
        log = OutputLog("viewer", 0, record.add_entry)
        log.add_entry("request", 3, edge="edge-us-1")
        for time, data in sorted([*self.verdicts, *self.releases.values(), *self.other_output], key=lambda x: x[0]):
            log.add_datagram(time, data)
        log.add_entry("leave", 44)
        log.add_entry("exit", 44, **self.exits["viewer"])
        log = OutputLog("replay", 0, record.add_entry, is_timed=False)
        log.add_entry("request", REPLAY_TIME)
        for data in self.replay_output:
            log.add_datagram(REPLAY_TIME, data)
        log.add_entry("exit", REPLAY_TIME + self.replay_duration, **self.exits["replay"])
        for name in self.injecting_machines:
            started = list(range(len(self.plan.faults)))
            record.add_entry({"type": "faults", "subject": name, "time": 0, "started": started, "ended": []})
        for entry in self.extra_entries:
            record.add_entry(entry)
        return record

    def check(self):
        return check_run(self.plan, self.make_record())

    def get_broken_rules(self):
        return {violation.rule for violation in self.check().violations}
