# A merge gave holes up before the later leg could fill them

**Found by** the independent connectors test (model-run). About 140 packets were lost after a leg returned by a longer route,
and 7 to 10 in three restarts of the encoder with a new SSRC.

**Cause.** The 500 ms ran on the output's timeline. That is earlier than the waiting leg's delivery if the original leg has
failed, or if `SourceSelector` has held the packet.

**Fix.** They run from the waiting leg's delivery, up to half the delay on the output's timeline. `RtpMergerTest` keeps the bound of 500 ms
on that timeline, and adds the skew only during the one outage of the early leg. No lossless merger can meet it there: it cannot know whether a silent leg is about to return as the later one.

**Test.** `RtpMerger.RepairsFrom*`.

**Cost.** While only the later leg works, the packets behind its losses wait up to the skew longer.
