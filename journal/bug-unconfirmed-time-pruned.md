# A routine deletion erased a recording whose time nobody could confirm

**Found by** reading; [publisher-time.md](publisher-time.md) left it unsolved.

**How it showed.** A publisher that is cut off and 40 days behind spools a match. Its host reboots with the right time, the spool is saved, and `prune --keep-days 30` deletes it.

**Cause.** After a reboot nothing tells a clock that was behind from a host that was off for as long, so the timestamps stay. Deletion trusted them.

**Fix.** The next publisher marks such an epoch with the time at which it first knew the network's time, before which the epoch must have ended. Archives sync that mark before they
confirm a packet. `prune` and `delete --to` keep the epoch until their limit passes the mark, unless `--epoch` names it. Moving the timestamps instead would have misdated recordings whose clock was right.

**Test.** `ProvisionalTime.ThatNoClockCanCorrectDoesNotExposeANewRecordingToARoutineDeletion`.

**Cost.** Such an epoch is kept for longer if its time was right. A wrong time still stays wrong in listings and in replay by time.
