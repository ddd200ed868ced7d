# A deletion misses spooled copies of recurring payloads

**Found by** the independent storage test (model-run).

**Symptom.** The standby's input was 0.3 s later, and the selection's first second recurred in it. After the replaced publisher had saved its spool, replay returned 113 deleted payloads.

**Cause.** The fix in `bug-deletion-misses-spooled-copies.md` starts the order by sequence numbers later, and covers the time before by digests. Recurring payloads had none.

**Tried, and undone.** A further order covered that time, by the sequence numbers from the cut and the digests of the recurring payloads. The independent check of it (model-run) found that it erased the only copies
of 200 packets before `--from` if the standby had dropped a backlog there. That loss is worse than a copy that remains.

A digest of several consecutive payloads does not help either: a repeated clip is longer than any such window. `delete` now warns in this case, and does not print "deleted".

**Test.** `DeletionOfCopies.ErasesSpooledPayloadsThatRecurWithinTheSelection`, as an expected failure.

**Fixed** by [deletion-holds.md](../deletion-holds.md): the copy is withheld, and `--resume` erases it as one range between two located times.
