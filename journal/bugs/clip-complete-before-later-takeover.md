# A short clip was complete while the replaced publisher was cut off

**Found by** a model-run check with random faults on real processes, in 3 of 21 seeds with long lags.

**Symptom.** The active publisher is cut off, and a standby whose copy is 6 s later takes over. A clip that ended between the cut and the takeover lacked its last 552 payloads, with status 0.
The same command returned them once the spool was saved.

**Cause.** Until the takeover, the replaced publisher's timestamps select the successor's copies, and its last ones were unknown. The check for a pause at the end compared `--to` with the
successor's timestamps, which are later by the lag.

**Fix.** An open epoch makes the replay incomplete if its unknown packets could extend the selection by more than the 0.5 s that count as a pause.

**Rejected.** Selecting the copies by the link's offset. Archives locate only `--to` itself, and a publisher that died has stamped nothing, so the clip would shrink later.

**Test.** `SelectionEnds.AClipThatEndsBeforeTheTakeoverOfALaterCopyNeedsTheReplacedPublisher`.

**Cost.** If that publisher's spool never returns, such a clip exits with 4 until the operator ends the epoch.

## The other failures of that check

10 of those 21 seeds passed. The other violations are the documented rules: adjacent ranges overlap where a clock steps back or a fill has two times, a deletion erases less than a replay of the
same times returns there, and a publisher whose clock is ahead stamps its last packets after the check's `--to`. One was [a further bug](deletion-leaves-backup-encoder.md).
