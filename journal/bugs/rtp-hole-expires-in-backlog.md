# After a stall, an RTP input gave up holes that its socket could fill

**Found by** a model-run tester.

**Symptom.** Reordered packets were lost after stalls of `publish`, without a drop of the kernel.

**Cause.** Between two reads of the backlog, a timer expired holes by the clock. The timer of a takeover did the same.

**Fix.** Both use the time up to which the socket has been read.

**Test.** `RtpInput.GivesUpNoHoleWhileItReadsTheBacklogOfAStall`.

**Cost.** One `poll` call per expiry.
