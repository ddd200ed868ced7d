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

## Input that waits for a change of encoder, or for the later leg of a merge

**Cause.** It has no sequence number, and may never get one. A tentative epoch for each wait would cost a synced write of the epoch records, and a merge of lossy legs starts a wait many times a second.

**Fix.** The combiner lists what it would output if the wait ended now, and the spool writes that to a stream of its own. No decision has to be recorded: a packet is decided once the publisher's
epoch has a later timestamp, and the next publisher finds both in the log. It saves the rest as a tentative epoch, which a replay inserts into the break.

**Rejected.** Appending the packets to the killed publisher's epoch. Its last packets can have aired without being spooled, so a sequence number would get two payloads.

**Tests.** `UndecidedInputTest`, `InputSwitcherTest.ListsThePacketsThatWait*`, `RtpMerger.ListsEachPacketThatWaitsForTheLaterLegOnce`, `test_sigkill_loses_no_input_that_waits_for_the_later_leg_of_a_merge`.
The first of the switcher's tests replaces the expected failure, which asked for a reservation. A reservation binds the switcher, so none is possible before the timeout.

**Cost.** While a leg with losses is earlier than the other one, each packet is written to the page cache twice. A backlog loses at most 3% of the spool to that. There is no further sync.
A replay reports a `discontinuity` before the recovered packets. If a standby with a third encoder has taken over, they are a `pending` alternate.

**Still open.** Undecided input is not written before a node has confirmed the clock, because a correction would need a record. Neither is it while a sixteenth of the spool is in use.

The lead is lost if the standby's spool is lost with it.
