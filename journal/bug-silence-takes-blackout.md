# A short silence of the encoder billed a network blackout to the venue

**Found by** the independent check of the fixes (model-run).

**How it showed.** The encoder paused for 1.5 s in a blackout, and the subscriber exited before its end. The venue was charged 11 s.

**Cause.** A silence explained a whole span around it unless missed packets had been counted, which happens only when a blackout ends.

**Fix.** A silence explains only its own slots of a `network` span that began over 3 s before them. One that starts sooner in a blackout still takes up to 5 s after its slots.

**Test.** `ASilentEncoderTakesOnlyItsOwnSlotsFromABlackoutThatTheSubscriberLeaves`. `ASilentEncoderTakesOnlyItsOwnSlotsFromTheStartOfABlackout` is expected to fail.
