# A power loss after a SIGKILL loses input that the spool had not synced

**Found by** `feedrelay-lab sweep`, seed 5001386.

**Symptom.** `unsaved`: 39 packets of the last 0.8 s before a publisher's SIGKILL. Its host loses power 9.5 s later.

**Cause.** The spool is synced once a packet has not reached two archives for 2 s. These packets were younger at the SIGKILL, and the next publisher is paused from its start until the power loss. The seed passes if that pause is shorter, or without the power loss. Version 0.2.0 loses as much, but its checker excused 5 s before every SIGKILL.

A restarted publisher syncs every segment that it finds before it uses it (`Saving.ARestartedPublisherSyncsTheSpoolThatItFinds`). In this seed no process runs between the two faults.

**Not fixed.** The loss is within the documented 3 s of a power loss. Only continuous syncs would prevent it, and they take disk bandwidth from saving. Even they would lose the input of one sync. The checker is unchanged.

**Test.** `Saving.APowerLossJustAfterACutKeepsTheInput` is the expected failure for unsynced input.

**Fixed later** for input that only the spool has. The spool is synced every 50 ms once no archive's live end has advanced for 0.5 s. The publisher's own verdict on its ingests takes
2.5 s, which is too late. A limit on the packets' age would make all spools sync whenever a host is overloaded, which [save-lag.md](../save-lag.md) found to slow the archives; a late path still advances.
The test passes, also with a cut of the live path alone. The first 0.6 s after a cut, and input before a SIGKILL that no process syncs, can still be lost in a power loss.

**Fixed later** for a late live path. A packet that no archive has after 0.5 s causes a sync at most every 0.5 s, so a power loss costs 0.6 s instead of up to 3 s
(`SpoolFiles.APowerLossWhileTheLivePathIsLateCostsAtMost600Milliseconds`). The cost is two syncs a second, and a write of the whole feed, while the path is that late.
The new timing changed seed 0 of `RandomFaults.SavedPacketsAreLostWithoutSyncs`, whose archives ignore syncs. It then reported the gaps of epochs that all archives had lost in another order,
as seeds 33 and 34 did before. Nothing is stored that could order those, so that control no longer checks the order of gaps.

**Undone.** Those syncs [slowed saving on a busy host](late-path-syncs-slow-saving.md), so the test is an expected failure again.
They are back for a spool whose disk no archive uses.
