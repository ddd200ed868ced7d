# Subscriptions that were admitted off the air were suspended when the feed started

**Found by** the independent test of admission (model-run).

**How it showed.** Twelve subscribers filled 80% of an edge before their feed began. Its payloads had 188 bytes, and two were suspended for good. With two edges
the reserve was too small for the same reason, even on the air.

**Cause.** The budget counted payload only. Its 20% cover the headers of large payloads, and those of one TS packet add 38%.

**Fix.** Edges report what the headers add, and how much load has feeds whose packets they have not seen. Measured headers must fit after the loss of an edge.
Unmeasured feeds count as 188-byte payloads, and must fit on the edges that are up.

**Tests.** `Headers.*`, and the scenario `small-payloads-exceed-the-budget`.

**Cost.** Two promises conflict here: the twelve must be admitted, because 1.25 times their bitrate fits, and must not be suspended, although they need 110% of the uplink.
Avoiding missed packets ranks first. So a region with small payloads refuses earlier. While all of its feeds are off the air, a region of one edge, or of eight and
more, admits 68.6% of its uplinks and not up to 80%, whatever the payloads turn out to be. The others get `capacity_unconfirmed`, and join within 1.5 s of the first packets.

**Still open.** An edge cannot measure the CPU cost of a feed that is off the air, so one that is short of CPU time can still admit too many.

**The guess refused other feeds** (found by the independent test of the clients, model-run). With 65% of an uplink waiting for a feed, a live one was refused at 70%.
Exempting other feeds from the guess failed the independent check (model-run): their subscribers were suspended when the awaited feed started with small payloads.
They are now admitted up to the 97.5% that an edge can send, in place of 94.5% (`SubscribersThatWaitForOneFeedLeaveTheRestOfTheUplinkToAnother`). Above that the two promises
conflict, and the refusal stays. Cost: 10 bytes in an edge's report.

**Those 97.5% leave no room for repairs** (found by the independent check, model-run; open). If the second feed is off the air too, and both start with 188-byte payloads, 3% of loss suspends its subscriber.
The edges cannot tell a feed that they have never carried from one that is off the air, so a limit of 94.5% would bring back the refusal above, which needs neither small payloads nor loss.
`Headers.ASecondFeedThatIsOffTheAirLeavesRoomForRepairs` is expected to fail.
