# RTP sequence numbers stepped back at a restart

**Found by** the independent venue test (model-run); the second case was a known limit. A running and a new subscriber wrote different
numbers for the same payload.

**Cause.** A restarted standby numbered from the last checkpoint, which subscribers had long passed. A publisher that reached no ingest
within 500 ms kept a random number.

**Fix.** After an old cut in another stream, the numbers continue from the ingests' last packet. A publisher that learns the right number
only at its acceptance stamps what can still air again, in a new epoch.

An ingest that has had no packet of the feed since its start asks the gateways for their last one. A publisher whose predecessor repairs
packets that it has not counted skips as many numbers in a new epoch, which is the offset by which running subscribers have renumbered.

If the gateways restart too, or reach the ingest only after the publisher has aired, no reachable process knows the last number.

**Test.** `StandbyTest.RtpSequenceNumbersNeverStepBackAtALateRestartOfALoneStandby`,
`SuccessionTest.RtpSequenceNumbersContinueIfNoIngestAnswersAtTheRestart`,
`HandoverTest.RtpSequenceNumbersContinueIfThePublisherAndBothIngestsRestart`, `OutageTest`.

**Cost.** In the second case up to one delay of input is saved in both epochs. Replay returns it once. The first publisher at a restarted
ingest waits for the gateways' answers, at most 500 ms.

**After reordering.** The independent core test (model-run) restarted a publisher whose uplink reordered packets, and the numbers stepped back by one or
two. The ingest took the last packet of a batch for the newest. It now takes the highest.
`HandoverTest.RtpSequenceNumbersContinueIfTheLastPacketsWereReordered` shows it.

**With one ingest and one gateway.** The independent core test (model-run) restarted the publisher with the two nodes that carried the feed. The others knew
only an older packet, so the numbers stepped back. Every ingest has the publisher's checkpoints, though. If they are over 200 ms newer than all known packets,
the numbers continue one second of the mean packet rate after the last checkpoint. They skip some, and all subscribers agree.
`HandoverTest.RtpSequenceNumbersAdvanceIfOnlyAnIdleIngestRemains` shows it.

**Agreement after a jump.** The offset kept one decoder running, and left its subscriber at odds with every later one, which corrupts an ST 2022-7 merge. Eight bits of the
epoch ID now select the SSRC. An epoch that continues a position inherits them, any other draws them, and an output applies no offset across two SSRCs
(`RtpNumbering.AgreesWithALaterSubscriberAfterAStepBack`). The offset remains within one SSRC, for the moment until a successor skips the numbers that its predecessor
has repaired; without it a decoder would discard those packets. One draw in 256 repeats the SSRC, and then behaves as before. ffmpeg ignores the SSRC, so it now
discards packets after a jump back. Walking forward to the right number in steps below 3,000 would have spared it that, at the price of 22 false losses and 5 s of disagreement; it was not built.

**A bounded offset.** The offset lasted for ever if no publisher skipped: one that died first, a repeated SSRC, or an outdated spool. It now ends after 10 s, and the event
`rtp_discontinuity` reports its start and every step back (`RtpNumbering.AgreesWithALaterSubscriberAgainIfNoPublisherSkipsTheRepeatedNumbers`). No design has both
agreement and no step back: a new subscriber's number depends on the stream alone, and lies behind half of the numbers that an unreachable running one may have written last.
Rejected: an SSRC per offset, which never steps back and ends a merge for good; and filler packets that lead ffmpeg forward, which are not the source's. With a step back by 20,000
in the middle of 424 kB, ffmpeg wrote 176 kB, and 396 kB with `-reorder_queue_size 0`.

**From the spool.** If no ingest knows a predecessor, the numbers continue after the spool's last packet (`RtpSequenceNumbersContinueIfTheGatewayRestartsToo`).
