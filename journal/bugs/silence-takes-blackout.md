# A short silence of the encoder billed a network blackout to the venue

**Found by** the independent check of the fixes (model-run).

**How it showed.** The encoder paused for 1.5 s in a blackout, and the subscriber exited before its end. The venue was charged 11 s.

**Cause.** A silence explained a whole span around it unless missed packets had been counted, which happens only when a blackout ends.

**Fix.** A silence explains only its own slots of a `network` span that began over 3 s before them. The same holds if the span goes on for over 2 s after them, and the same publisher
resumed without another failure: that needs no recovery time.

**Test.** `ASilentEncoderTakesOnlyItsOwnSlotsFromABlackoutThatTheSubscriberLeaves`, `ASilentEncoderTakesOnlyItsOwnSlotsFromTheStartOfABlackout`, `TheRecoveryAfterAPublisherRestartWithinASilenceIsTheVenues`.

**Limit.** A span without missed packets that lies within both margins is still the venue's, up to 5 s too much. The margins are the error of the times, so smaller ones would bill true silences to the network.
`ASilentEncoderTakesOnlyItsOwnSlotsFromABlackoutThatEndsWithThem` is expected to fail. Beside a publisher's start, end or loss, the excess can still be 8 s.

**Later.** [Causes on evidence](../evidence-for-causes.md) replaced the margins with the publisher's own segments. The venue has exactly its silence, and the test passes.
