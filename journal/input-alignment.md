# Input alignment of a standby

**Problem.** A standby used one number for its lag and one for its lead, and both were zero until measured, and again whenever no checkpoint matched for 3.75 s.
It trimmed its history, chose its cut and named its join by those zeros. A model-run tester found four ways to lose or repeat seconds of a feed with that.

**Decision.** `InputAligner` has three states: aligned, another stream, and unknown. Unknown means any offset within 30 s. Only evidence changes the state.

| Question | Rule |
|---|---|
| What may be discarded? | Input from 1.5 delays before a position that the feed has, or that is saved. Without one, only what is over 32 s old |
| How does a later copy align before it reaches the first checkpoint? | It sends its last 32 distinct payloads as probes, and the ingests search the [anchors](anchor-lists.md). Two matches with one lag count. The messages already had the fields |
| What ends an alignment? | 32 unmatched checkpoints whose copies were due while the input had content. A time without checkpoints is no evidence |
| When is the join `new_stream`? | If anchors without a break in the last 30 s match no probe, or 30 s of checkpoints match no input |
| What is saved? | `DropoutDetector` counts both inputs between matching checkpoints. The standby records where the feed has 0.1 s less, and what a takeover at a keyframe or an exit would skip |

| Tried or considered | Result |
|---|---|
| Air an unmatched history from its start, in case it is an earlier copy | Not built. A backup encoder would then rewind the feed by up to 30 s. Equal clock references prove nothing, because encoders that start together have them |
| Record the whole unmatched history at every takeover at a keyframe | The replay of a plain backup encoder then had that one's packets before its keyframe. Inputs that began together record only the time that the feed covers |
| Let a later copy wait for the newest safe checkpoint, instead of cutting up to one delay earlier | At a lag of 4 s the cut reached the subscriber after the slot of a packet that was announced and not sent. The early cut stays, and a clock step waits for the end of its overlap |
| Record every lost datagram | Not built. Two lossy inputs would double the venue's upload for the whole match |
| Keep 32 s for a backup encoder forever | Not built. It searches and holds 160 MB at 35 Mbit/s for nothing. After 30 s without a match it keeps 1.5 delays, until either input restarts |

**Model.** `OffsetStandbyModelTest` draws an offset from -30 to 30 s and up to three kills, stops, cuts, dropouts and clock steps of either publisher. Beyond the reported bugs it found
the repeat at a clock step, the unsaved copies of dropouts and downtimes, and joins that claimed `new_stream` inside a skipped part of the stream.

**Still open.** A restarted later copy that is inside a part which the feed has skipped matches nothing. If the active publisher fails just then, the copy takes over
as `estimated`, and repeats what followed that part. Within 0.4 s of its start or exit, a standby cannot tell a dropout from the interval between two matches.

**Cost.** Up to 32 s more of input in memory, in a standby and in a cut-off publisher that has one. About 300 bytes of probes per request while no checkpoint matches.
A takeover at a keyframe waits 0.2 s after the start of the standby's input. An ingest of 0.3.0 ignores a standby's probes, so such a takeover is `estimated` in the standby's first 30 s.
