# Replay was complete without the downtime of a restarted successor

**Found by** the independent network test (model-run).

**Symptom.** The active publisher was cut off. Its standby took over, and then restarted. A replay across that restart, or across a later dropout, exited with 0 and lacked 94 to 322 packets that were still in the first spool.

**Cause.** The [check for pauses](replay-complete-in-pause-of-successor.md) covered only the epoch that made the cut, up to its last packet.

**Fix.** The check covers the selection. Replay takes the times at which any replaced epoch may have unsaved packets, and subtracts those at which an aired epoch has packets. A remainder of over 0.5 s is a doubt.

**Tests.** `ReplayCompleteness.TheDowntimeAndLaterPausesOfARestartedSuccessorMayStillBeInTheReplacedSpool` and `AReplacedHostThatNeverReturnsRaisesNoDoubtAboutALaterEvent`.

**Cost.** While the replaced host is down, a replay that includes a later restart, or whose `--to` is over 0.5 s after the last packet, is `incomplete`.

**Limit.** Archives cannot tell a destroyed host from one that is cut off and recording. The doubt ends after an hour without any epoch, so that it does not extend to all later events.
`TheTimeAfterAnHourWithoutAnEpochMayStillBeInTheReplacedSpool` is expected to fail.

## Status 4 before a later match is right

In the independent check of the fixes (model-run), the replaced publisher crashed and returned with an empty spool, or never. A replay from 2 s before
the next match, within that hour, returned every packet and exited with 4.

Suppose instead that this publisher is only cut off, and that the encoder starts 2 s before the next publisher. The absent spool then has the only copy of those 2 s.
The archives have the same data in both cases, so status 0 would be wrong in the second. A publisher with an empty spool proves nothing about the old one.
The status is 0 once the old spool has returned, or if `--from` is at most 0.5 s before the first packet.

`ReplacedHostCompleteness.TheTimeBeforeALaterEventIsIncompleteUntilTheReplacedSpoolReturns` runs both cases, and gets 200 more packets in the second.

**Since [the chain](../replay-chain.md) replaced the merger.** The timeout of one hour is gone: an epoch is open until its spool or an operator ends it. `ReplayCompleteness.TheTimeAfterAnHourWithoutAnEpochMayStillBeInTheReplacedSpool`.
