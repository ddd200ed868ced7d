# Open: a replay repeats an overlap of padding, or of under 16 bytes

**Found by** reading; the manual lists it.

**Symptom.** Two publishers split one stream into different datagrams, no exact link joins them, and their recordings overlap only in padding or by a few bytes. The replay has those bytes twice, and a `discontinuity`.

**Why no rule decides it.** The recordings `abcd` and `defg` come from the stream `abcdefg`, and equally from `abcddefg`. Padding matches at every offset. Removing the overlap would drop saved bytes of the second
stream without a trace, whereas a repetition has an event. Longer overlaps are removed, see [standby-runs.md](../standby-runs.md#other-answers-of-the-same-kind).

**Test.** `ReplayAssembler.AnOverlapOfAFewBytesIsReturnedOnce` is expected to fail.
