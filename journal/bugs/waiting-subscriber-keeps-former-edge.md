# A waiting subscriber's records kept its former edge

**Found by** the independent test of the clients (model-run).

**How it showed.** A subscriber changed edges in a break. Its own access cut at the next match was billed to the network, because the former edge was down, and a crash of
the current edge was billed to the holder.

**Cause.** A wait for a feed that is off air is a `network` span. A gap keeps the edge at which it began, and the next gap inherits it.

**Fix.** Such a span ends once no packet can be due from its edge, a delay and a second after the move.

**Test.** `AWaitFollowsAChangeOfEdgeSoThatALaterFaultNamesTheCurrentOne`.

**The fix's own bug** (found by the independent check, model-run). A blackout's packets are counted in its last span, so the first one looked empty, and 1.5 s of
encoder silence in it billed 6.5 s to the venue. A span now has missed packets if a later one counts packets that were due in it
(`ASilentEncoderTakesOnlyItsOwnSlotsFromAGapOfSeveralSpans`).
