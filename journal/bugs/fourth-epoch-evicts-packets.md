# A third restart or takeover within one delay discarded packets that had arrived

**Found by** the independent live-delivery and venue tests (model-run).

**Symptom.** With a delay of 10 s, three restarts 1 s apart dropped 5.4 s of the feed without a gap. Three takeovers did the same, with a gap.

**Cause.** A feed held three epochs, because a message can describe no more, and evicted the oldest: the one being released.

**Fix.** The two limits are separate. A feed holds 8 epochs and 4 more per second of delay, up to 256. A progress message describes the
newest epoch, the oldest that the peer has not completed, and a random one (`EpochAnnouncer`), and the request answers for the same three. At the limit, the epoch
with the fewest packets is evicted into the history, so that subscribers report it. The rings' indexes have one budget per feed,
so more epochs give a publisher that jumps its sequence numbers hardly more memory.

**Tests.** `ReleaseModelTest`, `EpochAnnouncerTest.RepairsEveryEpochThatStartedDuringACut`, and the two `FeedTest.Bounds` tests.

**Cost.** While a feed has more than three epochs, each progress message is answered.
