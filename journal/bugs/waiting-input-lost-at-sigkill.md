# SIGKILL lost the input that waited in the publisher

**Found by** the independent venue test (model-run), twice. A publisher lost up to 500 ms that it held behind a PAT. A standby with earlier input lost
its whole lead, which was a regression of [pacing it](earlier-standby-burst.md).

**Cause.** A packet reached the spool only when it was published.

**Fix.** A packet that waits gets its sequence number and timestamp at once, and is written ahead to the spool. It is not offered to the archives
until it is published, or until the next publisher finds it. Those two values are binding: an epoch that continues in another one ends only when
its packets are stamped, and a change of encoder follows the reserved packets.

The log cannot replace a packet, so a PAT whose keyframe flag is undecided goes to a second stream. Recovery uses that copy only if the final one is missing.

| Rejected | Why |
|---|---|
| Saving the packets at once | The saver would take the wait for a slow live path, and upload them twice more over the venue's uplink |
| All waiting packets in the second stream | It halves the spool's capacity for a stream whose PATs are not aligned |

**Test.** `WriteAheadTest`, `EarlyInputTest.TheLeadIsWrittenAheadWhileItWaits`, `AClockStepChangesNoPacketThatIsWrittenAhead`,
`InputSwitcherTest.AirsEveryReservedPacketThroughFailuresAndCommands`, `test_sigkill_loses_no_input_that_is_held_behind_a_pat`.

**Cost.** A step of the clock waits for the packets that are written ahead. A recovered PAT may lack its keyframe flag.

A publisher's first second: [bug-first-second-lost-at-sigkill.md](first-second-lost-at-sigkill.md).

**Still open.** The input that waits for a due change of encoder, or for the later leg of a merge, is not written ahead
(`InputSwitcherTest.ReservesThePacketsThatWaitForASwitch` is expected to fail). Neither has a sequence number yet, so it could only go into a tentative epoch. That design was not built.
Each such epoch costs a synced write of the epoch records, and a merge of lossy legs starts a wait many times a second. One lasting epoch would bring decided packets back after a SIGKILL, and those
of a backup encoder would be `pending` alternates, with status 4. The loss is at most 0.5 s, directly before the publisher's downtime.

The lead is lost if the standby's spool is lost with it.
