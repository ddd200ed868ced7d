# A RIST input lost its buffer when the encoder restarted with the same SSRC

**Found by** a lead of the independent connector test (model-run). With a pause of 100 ms and earlier timestamps, the old run's last
450 packets were neither published nor counted. With later timestamps or a longer pause, the new run's first packet was missing.

**Cause.** librist identifies a flow by its SSRC. It takes the new run's packets for late ones, and then resets the flow, which
discards what it holds (`receiver_enqueue` in 0.2.7).

**Fix.** `RistRunTracker` assigns each packet to a run, and each run gets a context of librist. `RistTunnelReader` decrypts a copy of each
main-profile datagram for it. A route stays in its run while its own packets are continuous, so a slower bonded route finishes the old run first.
After a discontinuity, a packet starts a run if its sequence number or timestamp contradicts the run's history, or if the run's clock cannot have reached its timestamp.

A first fix replaced the SSRC towards librist, in the simple profile alone, and needed a step of 5 s back or 10 min forward.

**Smaller steps** were found by the independent rights check (model-run). An encoder that starts each run at
timestamp 0 and restarted after 4 s lost 91 packets without a count. A lower threshold would take the packets of a slower bonded route for a
new run, and publish them twice. `RtpRunHistory` therefore keeps the run's last 5 s. A packet that steps back by over 500 ms starts a run if the
history has another timestamp or payload for its sequence number, or if its timestamp does not lie between those of its neighbours.

**Test.** `RistRunTrackerTest.*`, `RtpRunHistory.*`, `RistTest.*SameSsrc` and `RistTest.*RestartsWithItsSsrc*`.

**Cost.** One hash of each payload, a second decryption, and up to 768 KiB for each run. Two contexts release independently, so after a pause of under 5 ms the
new run's first packets can be discarded, and counted, as those of a second sender.

**No fix is possible** if the new run's numbers and timestamps are those that an outage gives. The skipped numbers can then count as lost.
