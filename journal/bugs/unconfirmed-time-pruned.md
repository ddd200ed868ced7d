# A routine deletion erased a recording whose time nobody could confirm

**Found by** reading; [publisher-time.md](../publisher-time.md) left it unsolved.

**How it showed.** A publisher that is cut off and 40 days behind spools a match. Its host reboots with the right time, the spool is saved, and `prune --keep-days 30` deletes it.

**Cause.** After a reboot nothing tells a clock that was behind from a host that was off for as long, so the timestamps stay. Deletion trusted them.

**Fix.** The next publisher marks such an epoch with the time at which it first knew the network's time, before which the epoch must have ended. Archives sync that mark before they
confirm a packet. `prune` and `delete --to` keep the epoch until their limit passes the mark, unless `--epoch` names it. Moving the timestamps instead would have misdated recordings whose clock was right.

At first only epochs over an hour back were marked, so a retention of minutes still erased the others. All are marked now, and the spool stores the mark before it forgets that the
clock was unconfirmed. Only a deletion with both times trusts timestamps of the last hour.

**Tests.** `ProvisionalTime.ThatNoClockCanCorrectDoesNotExposeANewRecordingToARoutineDeletion` and `ThatIsSlightlyBehindDoesNotExposeANewRecordingToAShortRetention`.

**Cost.** Such an epoch is kept for longer if its time was right.

**Not fixed.** A wrong time stays wrong in listings and in replay by time. No fix is possible: a host that recorded 40 days ago with a right clock and was then off leaves the same
spool, and no node has heard either. `ProvisionalTime.IsCorrectedAfterARebootWithARightClock` is expected to fail.

**The signal.** The argument holds, so listings mark such an epoch `time_unconfirmed`, for every time range between its stamps and its latest possible end.
`ThatNoClockCanCorrectIsReportedForAllTimesThatMayBeTheTrueOne` replaces the expected failure.
