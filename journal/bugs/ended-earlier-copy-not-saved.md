# An earlier copy whose input had ended was not saved

**Found by** a model-run tester, on real processes.

**Symptom.** A restarted publisher became a standby whose copy was 6 s earlier. Its input ended, and the active publisher got SIGTERM before it had reached that copy.
The last 5 s of the stream were in no recording.

**Cause.** Only a takeover recorded input that matched nothing, and a standby without further input never takes over. At its exit it took unmatched probes for another stream, although probes find only later copies.

**Fix.** Once the active publisher has finished and its own input has ended, the standby records what a takeover would have recorded.

**Test.** `StandbyOffsetTest.AnEarlierCopyThatHasEndedIsSavedIfTheActivePublisherFinishesBeforeIt`.

**Cost.** A backup encoder that began separately and has run for under 30 s uploads that input at the end of the feed.

## The replay lacked the lead, with status 0

**Cause.** Without a common payload, a side range was placed by its timestamps alone. Those of an earlier copy overlap the chain, so it counted as another encoder.

**Fix.** Two facts give the offset without a common payload. A replaced publisher becomes the standby, so its recordings are as much earlier as its successor's exact link
was later. And in MPEG-TS, the first PCR of such a copy follows the chain's last one, by a step that implies a lead of up to 30 s. The standby also saves a possible lead once the
active publisher has no input, and not only once it has finished.

The case that showed it lacked 448 of 1,500 payloads, and now lacks the 44 that arrived while neither publisher ran.

**Rejected.** The spool's previous epoch as the evidence: an orderly exit removes it from the spool. Returning every unmatched recording: it would repeat up to 30 s at each takeover by a backup encoder that has just started.

**Tests.** `ReplayAssembler.ReturnsTheLeadOfAReplacedPublisherThatItsSuccessorHasNotReached`, `ReturnsAStandbysLeadWhosePcrFollowsTheChains`, `StandbyTest.AnEarlierCopyIsSavedIfBothInputsEndBeforeTheyMatch`.
`ExactJoin.TheLagOfTheSuccessorIsNoBreakToFill` had expected such a lead to be absent. It now expects it after the chain.

**Cost.** If the standby after such a takeover has another encoder, a break next to its recording can get as many seconds of it too many, with a `discontinuity`.

**Still open.** The lead does not air. Without either fact it is an `alternate`: the same recordings come from a backup encoder. It is not saved if both inputs began together and the standby's has ended.
