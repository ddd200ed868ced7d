"""A site's events reach the right outputs, in the order of the kernel's receive times."""

import pytest
from model_run import make_event
from verifier.output_log import OutputLog, PacketRange
from verifier.plan import Subscription
from verifier.record import Record
from verifier.site_log import SiteLog


class Site:
    def __init__(self):
        self.record = Record()
        self.log = SiteLog()

    def add_output(self, name, feed):
        self.log.add_output(
            Subscription(name, "client", feed, 0, 100, "site"), OutputLog(name, 0, self.record.add_entry)
        )

    def add_packets(self, name, time, first, last):
        self.log.outputs[name].pending.append((time, PacketRange(0, first, last, 2.5, 2.5)))

    def read_output(self, name):
        self.log.write_pending(100, 0)
        self.log.outputs[name].log.end_run()
        return [e["event"]["event"] if "event" in e else (e["first"], e["last"]) for e in self.record.entries[name]]


@pytest.fixture
def site():
    site = Site()
    site.add_output("first", "match-1")
    return site


@pytest.mark.parametrize("gap_time, expected", [(1.5, [(0, 4), "gap", (7, 9)]), (2.5, [(0, 4), (7, 9), "gap"])])
def test_gap_keeps_its_position_among_the_packets(site, gap_time, expected):
    site.log.add_events(gap_time, make_event("gap", feed="match-1", output="first"))
    site.add_packets("first", 1, 0, 4)
    site.add_packets("first", 2, 7, 9)
    assert site.read_output("first") == expected


def test_packets_wait_for_an_earlier_event_that_has_not_been_read(site):
    site.add_packets("first", 2, 7, 9)
    site.log.write_pending(1, 0)
    site.log.add_events(1.5, make_event("gap", feed="match-1", output="first"))
    assert site.read_output("first") == ["gap", (7, 9)]


def test_clock_offset_shifts_receive_and_transit_times(site):
    site.add_packets("first", 1, 0, 4)
    site.log.write_pending(2, 0.25)
    run = site.log.outputs["first"].log.run
    assert (run["time"], run["min_transit"], run["max_transit"]) == (1.25, 2.75, 2.75)


def test_verdict_reaches_the_present_and_later_outputs_of_its_feed(site):
    site.add_output("other-feed", "match-2")
    site.log.add_events(1, make_event("accepted", feed="match-1"))
    site.add_output("later", "match-1")
    site.log.add_events(2, make_event("output_added", feed="match-1", output="later"))
    assert [site.read_output(name) for name in ("first", "later", "other-feed")] == [["accepted"], ["accepted"], []]


def test_verdict_expires_with_the_last_output_of_its_feed(site):
    site.log.add_events(1, make_event("accepted", feed="match-1"))
    site.log.outputs["first"].has_left = True
    site.add_output("later", "match-1")
    site.log.add_events(2, make_event("output_added", feed="match-1", output="later"))
    assert site.read_output("later") == ["output_added"]
