# A deletion missed spooled copies of recurring payloads

**Found by** the independent storage test (model-run).

**Symptom.** The standby's input was 0.3 s later, and the selection's first second recurred in it. After the replaced publisher had saved its spool, replay returned 113 deleted payloads.

**Cause.** The fix in `bug-deletion-misses-spooled-copies.md` starts the order by sequence numbers later, and covers the time before by digests. Recurring payloads had none.

**Fix.** A further order covers that time. It needs both the sequence numbers from the cut and the digest of a selected, recurring payload.

**Test.** `DeletionOfCopies.ErasesSpooledPayloadsThatRecurWithinTheSelection`.
