# A stall of `publish` with a RIST input is reported as a silent encoder

**Found by** the independent connector test (model-run).

**Symptom.** After each stop of `publish` for 3 s, subscribers report `source_silent`, although the encoder kept sending.

**Cause.** After a stall of more than twice `buffer`, librist resets the flow and holds the backlog for another `buffer`. `SourceEpoch` held the heartbeat for only 100 ms,
and the next one claimed that no input had arrived.

**Fix.** After a stall that is longer than the input's receive delay, the heartbeat follows the packets for that delay too.

**Test.** `SourceEpoch.TheHeartbeatWaitsForAnInputThatBuffersAgainAfterAStall`.

**Cost.** An encoder that falls silent in such a stall is reported up to that delay later, and can count as `signal_lost` until then.

**After a stall of over twice `buffer`** librist takes its clock offset from the backlog's oldest packet, and then passes a hole only after twice `buffer`. Two things followed.
The input paused for about 1 s behind the backlog, and `ReleaseStamper` did not relate that loss to the stall. It now does, for twice `buffer`, so the pause starts an epoch. That alone
did not pass the test: if the backlog itself is behind a hole, its first packet comes after the heartbeat's wait, which is now twice the delay too.
`test_a_stalled_rist_publisher_is_not_reported_as_a_silent_source` passes, and so did nine model-run combinations of 200 to 2,000 ms of `buffer` and stalls of 1.2 to 6 s, three stalls each.

The pause itself remains. To avoid it, a new receiver would need a made-up first packet with the current timestamp, and the backlog marked as retransmissions, which
`recalculate_clock_offset` ignores. That was designed and not built.

Since librist runs in [a child process](../rist-worker-process.md), a stop of `publish` alone loses nothing, up to 16 MiB (`RistWorker.AnInputLosesNothingWhileOnlyItsParentIsSuspended`).
A stall of both, as of the host, still does: `RistTest.AnInputLosesNothingInAStallOfItsWorker` is expected to fail.
