# A blackout that spanned a publisher restart was not reported as a gap

**Found by** the independent live-delivery test (model-run). The independent client test (model-run) found the effect on RTP numbers.

**Symptom.** A subscriber was cut off for 18 s, and the publisher restarted meanwhile. Of 1,620 missed packets, 198 were reported.
An `rtp://` output that had missed 32,768 to 65,535 packets in such a blackout renumbered, and disagreed with its twin for good.

**Cause.** Relays forgot an epoch 1 s after its last slot, so nobody could tell the subscriber where it had ended, or that other
epochs had existed. The release buffer reported the end of an epoch only at a standby's cut. `RtpNumbering` compared the new epoch's
number with the last one written as a 16-bit difference, so a long step forward looked like a step back.

**Fix.** Every node keeps the sequence ranges of a feed's last 256 epochs (`EpochHistory`). Links copy the history until it is
acknowledged, and a sender describes no new epoch to a peer before the rest of the history fits the same message. Before the
release buffer enters an epoch, it reports the rest of the current one and every epoch in between. Outputs are told the size of each gap,
and the RTP output subtracts it before it compares.

**Tests.** `ReleaseModelTest.ReleasesOrReportsEveryPacketOnceAcrossBlackouts`, `EpochAnnouncerTest`, `EpochHistoryTest`, and
`RtpNumbering.AgreesWithATwinAfterAGapOfAnyLengthAcrossEpochs`.

**Cost.** Up to 3 bytes per progress message until the peer knows the epoch, and about 25 bytes per ended epoch when a pull starts.

**Limits.** The history is in memory. If every relay that carried an epoch restarts, or a blackout spans more than 256 epochs with
packets, only `epoch_changed` stands for the forgotten ones, as it does for packets that no relay ever heard of.
