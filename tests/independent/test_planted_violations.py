"""The recorder and the checker catch a planted violation of each promise, and accept what the promises allow."""

import pytest
from model_run import EPOCHS, PACKET_COUNT, ModelRun, get_slot, make_event
from verifier.plan import Fault, Subscription


@pytest.fixture
def run():
    return ModelRun()


def test_faultless_run_passes(run):
    report = run.check()
    assert report.violations == []
    assert report.counts["packets_on_time"] == PACKET_COUNT - 50
    assert report.counts["packets_saved"] == report.counts["packets_replayed"] == PACKET_COUNT
    assert report.counts["subscriptions_admitted"] == 1


@pytest.mark.parametrize("error, expected", [(0.0195, set()), (-0.0195, set()), (0.021, {"late"}), (-0.021, {"early"})])
def test_release_must_be_within_20_ms_of_its_slot(run, error, expected):
    run.shift_release(PACKET_COUNT - 1 if error > 0 else 50, error)
    assert run.get_broken_rules() == expected


def test_slowly_drifting_releases_are_caught(run):
    for index in run.releases:
        run.shift_release(index, 0.0205 * index / PACKET_COUNT)
    assert run.get_broken_rules() == {"late"}


def test_duplicate_is_caught(run):
    run.other_output.append((get_slot(500) + 0.001, run.make_payload(500)))
    assert run.get_broken_rules() == {"out_of_order"}


def test_reordering_within_the_tolerance_is_caught(run):
    run.shift_release(500, 0.015)
    run.shift_release(501, -0.015)
    assert "out_of_order" in run.get_broken_rules()


@pytest.mark.parametrize("offset", [1, 700, 1300, 1315])
def test_flipped_bit_is_caught(run, offset):
    payload = bytearray(run.make_payload(500))
    payload[offset] ^= 1
    run.releases[500] = (get_slot(500), bytes(payload))
    assert run.get_broken_rules() == {"corrupt", "unreported", "missed"}


def test_packet_of_another_feed_is_caught(run):
    run.releases[500] = (get_slot(500), run.make_payload(500, feed_index=1))
    assert "corrupt" in run.get_broken_rules()


def test_publisher_restart_must_be_signalled():
    run = ModelRun(restart_index=1000)
    run.drop_packets(990, 999)
    assert run.get_broken_rules() == {"epoch_not_signalled"}
    run.other_output.append((get_slot(999), make_event("epoch_changed")))
    assert run.get_broken_rules() == set()


def test_reported_gap_with_a_healthy_path_is_missed(run):
    run.lose_packets(500, 502)
    report = run.check()
    assert [(violation.rule, violation.packet_count) for violation in report.violations] == [("missed", 3)]


def test_subscription_that_stops_delivering_is_caught(run):
    run.drop_packets(1990, PACKET_COUNT - 1)
    assert run.get_broken_rules() == {"missed"}


@pytest.fixture
def blackout(run):
    """Packets 500 to 699 have no healthy path."""
    run.plan.faults.append(Fault("kill", 10, 12, ["gateway-us"]))
    return run


def test_reported_blackout_passes(blackout):
    blackout.lose_packets(500, 699)
    assert blackout.get_broken_rules() == set()


def test_slow_resumption_after_a_blackout_is_caught(blackout):
    blackout.lose_packets(500, 701)
    assert blackout.get_broken_rules() == {"missed"}


def test_inexact_gap_is_caught(blackout):
    blackout.lose_packets(500, 698)
    blackout.drop_packets(699, 699)
    assert blackout.get_broken_rules() == {"unreported"}


def test_gap_reported_twice_is_caught(blackout):
    blackout.lose_packets(500, 699)
    blackout.report_gap(699, 699)
    assert blackout.get_broken_rules() == {"gap_repeated"}


def test_gap_reported_after_the_next_packet_is_caught(blackout):
    blackout.drop_packets(500, 510)
    blackout.report_gap(500, 510, time=get_slot(512))
    assert blackout.get_broken_rules() == {"unreported", "gap_repeated"}


def test_filled_gap_is_caught(blackout):
    blackout.report_gap(500, 500, time=get_slot(500) - 0.001)
    assert blackout.get_broken_rules() == {"out_of_order"}


def test_gap_of_unpublished_packets_is_caught(run):
    run.report_gap(PACKET_COUNT, PACKET_COUNT + 5)
    assert run.get_broken_rules() == {"unpublished"}


def test_late_signal_loss_is_caught(blackout):
    blackout.drop_packets(500, 699)
    blackout.report_gap(500, 699)
    blackout.other_output.append((get_slot(500) + 1.1, make_event("signal_lost")))
    assert blackout.get_broken_rules() == {"signal_loss_late"}


def test_loss_under_a_flapping_path_is_missed(run):
    run.plan.faults += [
        Fault("partition", t, t + 0.5, ["gateway-us"], ["gateway-eu", "gateway-ap"], 0) for t in range(30)
    ]
    run.lose_packets(500, 500)
    assert run.get_broken_rules() == {"missed"}


def test_eviction_during_an_edge_crash_is_caught(run):
    run.plan.faults.append(Fault("kill", 20, 30, ["edge-us-1"]))
    run.verdicts.append((22, make_event("refused", reason="region_full")))
    run.lose_packets(1000, PACKET_COUNT - 1)
    assert run.get_broken_rules() == {"evicted", "missed"}


def test_stall_excuses_only_the_stalled_subscription(run):
    run.lose_packets(500, 600)
    run.plan.subscriptions.append(Subscription("other", "client-us", "feed", 3, 44))
    for subject, expected in (("other", True), ("viewer", False)):
        run.extra_entries = [
            {"type": kind, "subject": subject, "time": t} for kind, t in (("stall", 12), ("resume", 14))
        ]
        assert ("missed" in run.get_broken_rules()) == expected


@pytest.mark.parametrize("first, last, expected", [(500, 510, set()), (499, 510, {"missed"}), (500, 511, {"missed"})])
def test_short_stall_excuses_only_the_slots_within_it(run, first, last, expected):
    times = {"stall": get_slot(500) + 0.004, "resume": get_slot(510) + 0.001}
    run.extra_entries = [{"type": kind, "subject": "viewer", "time": time} for kind, time in times.items()]
    run.lose_packets(first, last)
    assert run.get_broken_rules() == expected


def test_late_answer_is_caught(run):
    run.verdicts = [(5.1, make_event("accepted"))]
    assert run.get_broken_rules() == {"answer_late"}


def test_unresolved_queueing_is_caught(run):
    run.verdicts, run.releases = [(3.1, make_event("queued", reason="capacity_unconfirmed"))], {}
    assert run.get_broken_rules() == {"queue_unresolved"}


@pytest.mark.parametrize("reason", [None, "forbidden", "gateway_unreachable"])
def test_false_reason_is_caught(run, reason):
    run.verdicts.append((3.05, make_event("refused", reason=reason)))
    assert run.get_broken_rules() == {"false_reason"}


@pytest.mark.parametrize("bitrate_mbps, expected", [(8, {"refused_with_capacity"}), (8.1, set())])
def test_refusal_for_capacity_needs_a_full_region(run, bitrate_mbps, expected):
    run.plan.feeds[0].bitrate_mbps = bitrate_mbps
    run.verdicts.append((3.05, make_event("refused", reason="region_full")))
    assert run.get_broken_rules() == expected


@pytest.mark.parametrize("bitrate_mbps, expected", [(8, {"false_reason"}), (8.1, set())])
def test_queueing_with_region_full_needs_a_full_region(run, bitrate_mbps, expected):
    run.plan.feeds[0].bitrate_mbps = bitrate_mbps
    run.verdicts.append((3.05, make_event("queued", reason="region_full")))
    assert run.get_broken_rules() == expected


def test_start_without_a_keyframe_is_caught(run):
    run.drop_packets(50, 50)
    assert run.get_broken_rules() == {"start_not_keyframe"}


def test_excused_gap_does_not_replace_the_first_keyframe(run):
    run.plan.faults.append(Fault("partition", 0, 1.6, ["gateway-us"], ["gateway-eu", "gateway-ap"]))
    run.lose_packets(50, 51)
    assert run.get_broken_rules() == {"start_not_keyframe"}


@pytest.mark.parametrize("first_index, expected", [(150, set()), (200, {"start_late"}), (PACKET_COUNT, {"start_late"})])
def test_late_start_is_caught(run, first_index, expected):
    run.drop_packets(50, first_index - 1)
    assert run.get_broken_rules() == expected


def test_late_saving_is_caught_unless_archives_were_unavailable(run):
    run.save_times[500] = 15.1
    run.plan.faults.append(Fault("kill", 9, 14, ["archive-eu"]))
    assert run.get_broken_rules() == {"saved_late"}
    run.plan.faults.append(Fault("full_disk", 9, 14, ["archive-us"]))
    assert run.get_broken_rules() == set()


@pytest.mark.parametrize("first_save_time, expected", [(10.3, set()), (15.1, {"saved_late"})])
def test_earliest_acknowledgement_of_a_packet_counts(run, first_save_time, expected):
    run.save_times[500] = first_save_time
    event = {"event": "saved", **run.make_range(400, 600)}
    run.extra_entries.append({"type": "event", "subject": "feed", "time": 30, "stream": 0, "event": event})
    assert run.get_broken_rules() == expected


def test_unsaved_backlog_is_caught(run):
    run.plan.faults.append(Fault("kill", 9, 14, ["archive-eu", "archive-us"]))
    run.save_times |= {index: 14.5 for index in range(450, 700)}
    assert run.get_broken_rules() == set()
    del run.save_times[500]
    assert run.get_broken_rules() == {"never_saved"}


def test_acknowledgement_by_one_archive_is_caught(run):
    run.plan.faults.append(Fault("partition", 9, 14, ["venue-eu"], ["archive-us", "archive-ap"]))
    assert run.get_broken_rules() == {"saved_without_quorum"}


def test_lost_saved_packet_is_caught_even_if_stated(run):
    run.plan.faults.append(Fault("wipe_disk", 45, 46, ["archive-eu"]))
    run.replay_output[500] = make_event("gap", **run.make_range(500, 500))
    run.exits["replay"]["status"] = 4
    assert run.get_broken_rules() == {"saved_packet_lost"}


@pytest.mark.parametrize("wipe_time, expected", [(20, {"saved_packet_lost"}), (30, set())])
def test_copy_must_be_rebuilt_as_fast_as_it_was_recorded(run, wipe_time, expected):
    run.plan.faults += [
        Fault("wipe_disk", wipe_time, wipe_time + 1, ["archive-eu"]),
        Fault("kill", 49, 60, ["archive-us"]),
    ]
    run.replay_output[500] = make_event("gap", **run.make_range(500, 500))
    run.exits["replay"]["status"] = 4
    assert run.get_broken_rules() == expected


@pytest.mark.parametrize("index, exit_status", [(500, 4), (0, 0), (PACKET_COUNT - 1, 0)])
def test_unstated_replay_loss_is_caught(run, index, exit_status):
    run.plan.faults.append(Fault("kill", 49, 60, ["archive-eu", "archive-us"]))
    del run.replay_output[index]
    run.exits["replay"]["status"] = exit_status
    assert run.get_broken_rules() == {"replay_loss_unstated"}


def test_replay_duplicate_is_caught(run):
    run.replay_output.insert(500, run.make_payload(499))
    assert run.get_broken_rules() == {"replay_out_of_order"}


def test_corrupt_replay_is_caught(run):
    run.replay_output[500] = b"\x47" + bytes(1315)
    assert "replay_corrupt" in run.get_broken_rules()


def test_slow_replay_is_caught(run):
    run.replay_duration = 41
    assert run.get_broken_rules() == {"replay_slow"}


def test_crashes_are_caught(run):
    run.exits["viewer"]["status"] = -11
    run.extra_entries.append({"type": "crash", "subject": "edge-us-1", "time": 5, "status": -6})
    assert [violation.rule for violation in run.check().violations] == ["crash", "crash"]


def test_incomplete_record_does_not_pass(run):
    run.plan.subscriptions.append(Subscription("unrecorded", "client-us", "feed", 3, 44))
    assert run.get_broken_rules() == {"record_incomplete"}


def test_link_fault_that_was_not_injected_does_not_pass(run):
    run.plan.faults.append(Fault("partition", 10, 12, ["gateway-us"], ["gateway-eu"]))
    run.injecting_machines.remove("gateway-us")
    assert run.get_broken_rules() == {"record_incomplete"}


@pytest.mark.parametrize(
    "target, peer, expected", [("client-us", "edge-us-1", {"false_suspension"}), ("edge-us-1", "gateway-us", set())]
)
def test_only_a_short_link_of_a_relay_explains_uplink_saturated(run, target, peer, expected):
    run.plan.faults.append(Fault("rate_limit", 10, 15, [target], [peer], value=1))
    run.other_output.append((12.001, make_event("suspended", reason="uplink_saturated")))
    assert run.get_broken_rules() == expected


def test_warning_of_a_small_mtu_needs_one(run):
    run.extra_entries.append({"type": "mtu_warning", "subject": "edge-us-1.log", "time": 0, "line": "small MTU"})
    assert run.get_broken_rules() == {"false_mtu_warning"}
    run.plan.faults.append(Fault("small_mtu", 10, 15, ["client-us"], ["edge-us-1"]))
    assert run.get_broken_rules() == set()


@pytest.mark.parametrize("first, expected", [(376, set()), (370, {"missed"})])
def test_cpu_limit_of_a_client_excuses_no_earlier_slot(run, first, expected):
    run.plan.faults.append(Fault("cpu_limit", 10, 14, ["client-us"], value=0.01))
    run.lose_packets(first, 670)
    assert run.get_broken_rules() == expected


def test_packets_from_a_fifth_of_the_delay_before_the_end_of_a_cpu_limit_are_owed(run):
    run.plan.faults.append(Fault("cpu_limit", 10, 14, ["venue-eu"], value=0.01))
    run.lose_packets(500, 680)
    assert [(violation.rule, violation.packet_count) for violation in run.check().violations] == [("missed", 6)]


@pytest.mark.parametrize("sequences, expected", [((500, 501), set()), ((500,), {"late"})])
def test_slow_send_excuses_only_its_own_packet(run, sequences, expected):
    for index in range(500, PACKET_COUNT):
        run.shift_release(index, 0.025 if index < 502 else 0.01)
    for sequence in sequences:
        entry = {"type": "slow_send", "subject": "feed", "time": 10, "stream": 0, "sequence": sequence}
        run.extra_entries.append(entry | {"duration": 0.02})
    assert run.get_broken_rules() == expected


@pytest.mark.parametrize(
    "start, end, target, expected",
    [
        (13, 13.4, "client-us", set()),
        (12, 12.4, "client-us", {"signal_loss_late"}),
        (13.6, 14, "client-us", {"signal_loss_late"}),
        (13, 13.4, "edge-us-1", {"signal_loss_late"}),
    ],
)
def test_only_a_cpu_limit_of_the_client_before_the_deadline_excuses_late_signal_loss(
    blackout, start, end, target, expected
):
    """The first empty slot is at 12.5 s, so signal_lost is due at 13.5 s."""
    blackout.plan.faults.append(Fault("cpu_limit", start, end, [target], value=0.01))
    blackout.drop_packets(500, 699)
    blackout.report_gap(500, 699)
    blackout.other_output.append((get_slot(500) + 1.1, make_event("signal_lost")))
    assert blackout.get_broken_rules() == expected


@pytest.mark.parametrize("other_site, expected", [("site", {"refused_with_capacity"}), ("other-site", set())])
def test_outputs_of_one_site_count_once_in_the_load_of_a_region(run, other_site, expected):
    run.plan.subscriptions[0].site = "site"
    run.plan.subscriptions.append(Subscription("other", "client-us", "feed", 3, 44, other_site))
    run.extra_entries.append({"type": "exit", "subject": "other", "time": 44, **run.exits["other"]})
    run.verdicts.append((3.05, make_event("refused", reason="region_full")))
    assert run.get_broken_rules() == expected


@pytest.fixture
def takeover():
    """The standby's epoch begins at packet 1000."""
    return ModelRun(takeover_index=1000)


def test_seamless_takeover_passes(takeover):
    report = takeover.check()
    assert report.violations == []
    assert report.counts["packets_saved"] == PACKET_COUNT


def test_standby_that_took_over_before_the_first_subscription_is_checked():
    run = ModelRun(takeover_index=20)
    run.other_output = [(get_slot(50) + 0.001, make_event("started", epoch=EPOCHS[1], sequence=30))]
    assert run.get_broken_rules() == set()
    del run.save_times[500]
    assert run.get_broken_rules() == {"never_saved"}


def test_inexact_gap_in_the_epoch_of_a_standby_is_caught(takeover):
    takeover.lose_packets(1200, 1204)
    takeover.lose_packets(1500, 1503)
    takeover.drop_packets(1504, 1504)
    assert takeover.get_broken_rules() == {"missed", "unreported"}


@pytest.mark.parametrize("first, last", [(995, 999), (1000, 1004), (1500, 1504)])
def test_takeover_excuses_no_packet(takeover, first, last):
    takeover.lose_packets(first, last)
    assert [(violation.rule, violation.packet_count) for violation in takeover.check().violations] == [("missed", 5)]


def test_payload_repeated_by_a_standby_is_caught(takeover):
    takeover.other_output.append((get_slot(1000) + 0.001, takeover.make_payload(999)))
    assert takeover.get_broken_rules() == {"out_of_order"}


@pytest.mark.parametrize("index, expected", [(999, set()), (940, {"never_saved"}), (1001, {"never_saved"})])
def test_only_the_last_second_before_a_takeover_may_be_unacknowledged(takeover, index, expected):
    del takeover.save_times[index]
    assert takeover.get_broken_rules() == expected


def test_takeover_that_was_not_injected_does_not_pass(run):
    run.plan.faults.append(Fault("takeover", 20, 21, ["feed"]))
    assert run.get_broken_rules() == {"record_incomplete"}


@pytest.fixture
def srt_call(run):
    """The viewer is an SRT caller of edge-us-1, and so has no events."""
    run.plan.subscriptions[0].is_srt_caller = True
    run.verdicts = []
    return run


def test_packet_that_an_srt_caller_lacks_is_missed(srt_call):
    assert srt_call.get_broken_rules() == set()
    srt_call.drop_packets(500, 600)
    assert srt_call.get_broken_rules() == {"missed"}


def test_srt_caller_that_gets_nothing_is_caught(srt_call):
    srt_call.releases = {}
    assert srt_call.get_broken_rules() == {"start_late"}


@pytest.mark.parametrize(
    "edge, first, expected", [("edge-us-1", 900, set()), ("edge-us-1", 870, {"missed"}), ("edge-us-2", 900, {"missed"})]
)
def test_only_the_crash_of_its_own_edge_ends_an_srt_call(srt_call, edge, first, expected):
    srt_call.plan.faults.append(Fault("kill", 20, 22, [edge]))
    srt_call.drop_packets(first, PACKET_COUNT - 1)
    assert srt_call.get_broken_rules() == expected
