# Deleted payloads came back from the replaced epoch

**Found by** the independent venue test (model-run). It was a regression of [saving a replaced publisher's whole backlog](replaced-backlog-declined.md).

**How it showed.** A standby with a copy 300 ms later had taken over. After `delete --from --to`, a replay returned the first 113 of the 1,500 payloads that had aired in that range.

**Cause.** Each epoch was deleted by its own timestamps. The replaced publisher had stamped those payloads before `--from`, and replay fills one epoch's holes from the other.

**Fix.** Before it signs, `delete` runs replay's merger over the digests of the packets around both times, and adds every copy of a selected packet that the merge returns. A copy is never in a whole
replay, so nothing outside the selection is lost. Copies that are still in a spool get a scoped order, with the sequence numbers that the seamless cut gives, from the selection's start
plus the cut's offset on. That start first had a margin of 250 ms for jitter. The independent storage test (model-run) showed that it erased the only copies of payloads in a dropout of the
successor's input (`DeletionOfSpooledCopies.KeepsEarlierPayloadsThatTheSuccessorLacks`).

| Option | Problem |
|---|---|
| Shift the times by the cut's offset | Jitter moves a keyframe's packets across the boundary, and the offset of an earlier input changes while it plays faster |
| Hide the copies in replay | They stay on disk, and `--epoch` serves them |
| Delete a payload if any of its timestamps is selected | Erases packets that aired outside the range |

**Tests.** `DeletionOfCopies.*`. Two of them check the reverse: an epoch that was saved by digests has its own payloads, and outlasts its successor. `ReplayModelTest` now
expects exactly the payloads with selected timestamps to go, and passed with 400 seeds.

**Cost.** Where epochs overlap near a time, `delete` has the archives read up to 65,536 packets of each, and waits for the slots of the newest ones.

A loss in one input is in [bug-deletion-misses-spooled-copies.md](deletion-misses-spooled-copies.md).
