# Replay was complete without the time before a late takeover

**Found by** the independent core test (model-run).

**Symptom.** The active publisher was cut off while its standby had no input for 10 s. Replay returned 512 packets with status 0, and 1,432 once the spool was saved.

**Cause.** The time from a cut to the successor's first packet counted as supplied by the successor, however long it was.

**Fix.** If that packet is late by over 0.5 s, or starts another stream, the time is an interruption. The replaced epoch may have further packets there,
and those that are known and missing are a gap. A wait of up to 3 s for a keyframe was exempt at first, although a replay returns those packets once they are saved.

**Tests.** `LateTakeoverCompleteness`, `ReplayCompleteness.TheTimeBeforeTheKeyframeOfAnotherStreamMayStillBeInTheReplacedSpool`.

**Cost.** Such a range stays `incomplete` until the replaced publisher's spool is saved, as after a crash without a standby.
