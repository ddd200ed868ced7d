# SIGKILL in a publisher's first second lost the input that it held

**Found by** the independent venue test (model-run), as the rest of [bug-waiting-input-lost-at-sigkill.md](waiting-input-lost-at-sigkill.md).

**Symptom.** A publisher without a reachable node was killed after 0.3 s and after 0.75 s of input. Replay had 0 of 113 and 225 of 282 packets. It now has 112 and 280.

**Cause.** Input that waited for its RTP numbering or for a handover had no epoch yet. Held input was not written ahead while the clock was unconfirmed.

**Fix.** Waiting input goes into a [tentative epoch](slow-clock-discards-granted-input.md), which is discarded when the wait ends, so that only a later
publisher saves it. Removed packets can reappear after a restart, so it counts only while `epochs.v1` lists it. Held input is written ahead under an unconfirmed
clock too, and the timestamps become final only after a correction that waits for it.

**Tests.** `TentativeInputTest`, `TentativeEpochsTest.OnlyTheNextPublisherSavesInputThatWaits` and `DiscardedInputDoesNotReturnFromASegmentThatIsKept`.

**Cost.** Up to two more small synced writes at the start. The waiting input is safe only after the first. A kill before the second saves it twice, and replay merges the copies.
