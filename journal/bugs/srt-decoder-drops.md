# Packets that an SRT decoder gave up were not reported

**Found by** the independent connectors test (model-run). With 3% loss and a round trip of 100 ms, 3 to 26 of 3,000 packets
were missing, while `replay` was `complete` and `subscribe` had `dropped_packets` 0. On loaded cores, a rendezvous decoder
once lacked a replay's last 3 packets.

**Cause.** A receiver acknowledges what it drops as too late (`rcvDropTooLateUpTo` in libsrt 1.5.1), and only the sender's
drops were counted. The output closed half a round trip after its last packet was due.

**Fix.** A receiver drops no packet before its latency has passed. `SrtDropEstimator` therefore counts the packets whose
acknowledgement took the latency plus the shortest round trip, up to the number of losses reported for them. A replay closes
500 ms later. The final `delivery_record` is written after the output has finished.

The independent check of this fix (model-run) still got `complete` with `tlpktdrop=0` on the output, which does not bind the
decoder, and with 20 ms of jitter, which made an acknowledgement faster than the whole mean round trip. The first now counts.

Half a round trip as the threshold covered the second, but was a regression, found by the independent rights check (model-run): with a
round trip of 90 ms and 0.3% loss, repaired packets were billed as gaps and `replay` exited with 4. The count uses the whole round trip
again. An acknowledgement that is earlier by at most four mean deviations of the round trip (and half a round trip) is a possible
drop: it makes a replay `incomplete`, and is not billed. A live delivery over a link with jitter can therefore miss a drop in its count.

A default latency of 1 s for replays was tried and removed: a decoder's default buffer of 8,192 packets holds that only up to
86 Mbit/s, so faster replays would lose packets on a perfect link.

**Test.** `SrtOutput.CountsAPacketThatItsDecoderGivesUp`, `SrtOutput.CountsItsDecodersDropsAlthoughItsOwnDroppingIsOff` and
`SrtDropEstimatorTest.*`. The loss of the last packets did not repeat, and has no test.

**Cost.** The count errs upwards, by a factor of four or more. A replay whose repairs come late can be `incomplete` although its
decoder has every packet, as after a cut of 300 ms at the default latency.

**The first packets** were found by the independent check of the fixes (model-run). libsrt reports 100 ms until it has measured the round trip, and the
jitter's mean started at 0, so their drop passed for a timely repair. Without a measurement, any loss that is acknowledged after the latency is a possible drop,
and the mean starts with its first sample. Tests: `ReportsAPossibleDropBeforeTheRoundTripIsMeasured`, `ReportsAPossibleDropByTheFirstSampleOfTheJitter`.

**No exact count is possible.** A decoder that drops a packet only advances its acknowledgement number, as a repair does, and no SRT message carries its drop count.
A retransmission that arrives just before the packet is due and one that arrives just after it give the sender the same datagrams, and with jitter at the same times.
Any threshold therefore misses drops or counts repairs. A live count, which is billed, takes the first error in `dropped_packets`,
and a replay's result takes the second.

The output therefore reports bounds too. libsrt 1.5.1 drops only in its `tsbpd` thread, once a later packet is due, so no loss that is acknowledged within the latency is a drop. All later ones
are `possible_drops`, and what the sender itself gives up is `certain_drops` (`CountsALossThatIsAcknowledgedAfterTheLatencyAsPossible`). A replay's result keeps the narrower margin, because
the wide one includes most ordinary repairs on a long link.
