# A RIST input lost its buffer when the encoder restarted with the same SSRC

**Found by** a lead of the independent connector test (model-run). With a pause of 100 ms and earlier timestamps, the old run's last
450 packets were neither published nor counted. With later timestamps or a longer pause, the new run's first packet was missing.

**Cause.** librist identifies a flow by its SSRC. It takes the new run's packets for late ones, and then resets the flow, which
discards what it holds (`receiver_enqueue` in 0.2.7).

**Fix.** In the simple profile, `RistSimpleProxy` recognizes a run by a step of both the sequence number and the timestamp (5 s back,
or 10 min forward). It gives librist another SSRC for that run, and restores the sender's in the replies.

**Open** for the main profile. Another loopback address does not help, because librist joins the peers of one SSRC into one flow.
With encryption the proxy can neither read nor replace the SSRC. A receiver for each run was designed and not built: the routes of a
bonding sender must move to it together, or both receivers release the same packets. librist's own sender draws a new SSRC at each start.

**Smaller steps** in the simple profile were found by the independent rights check (model-run). An encoder that starts each run at
timestamp 0 and restarted after 4 s lost 91 packets without a count. A lower threshold would take the packets of a slower bonded route for a
new run, and publish them twice. `RtpRunHistory` therefore keeps the run's last 5 s. A packet that steps back by over 500 ms starts a run if the
history has another timestamp or payload for its sequence number, or if its timestamp does not lie between those of its neighbours.

**Test.** `RtpRunHistory.*`, `RistTest.*SameSsrc` and `RistTest.*RestartsWithItsSsrc*`, of which the main profile's is expected to fail.

**Cost.** One hash of each payload, and up to 768 KiB for each flow.
