"""A stall of the host makes a test inconclusive only if it can have caused the gap."""

from host_stalls import is_gap_excused


def test_a_short_stall_excuses_only_packets_that_had_arrived():
    gap = {"time": "1970-01-01T00:01:40+00:00"}
    late_gap = gap | {"reason": "host_late"}
    assert is_gap_excused(late_gap, [(99.97, 100)])
    assert not is_gap_excused(late_gap, [(98.97, 99)])
    assert not is_gap_excused(gap, [(99.97, 100)])
    assert is_gap_excused(gap, [(99, 100)])
