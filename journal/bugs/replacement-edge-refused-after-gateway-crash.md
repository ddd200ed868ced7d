# The replacement of a crashed edge exited with a false "exhausted"

**Found by** a model-run tester. A gateway had crashed together with the edge.

**Cause.** The dead gateway's roster listed the edge as running for 5 s, and a newcomer gave up after 4 s.

**Fix.** While a sibling's roster is overdue, a conflict is answered as pending. The edge's timeout now covers the
silence of an edge followed by that of a gateway.

**Test.** `TheReplacementOfACrashedEdgeEnrollsWheneverAGatewayCrashesToo`.

**Cost.** A true refusal for the count, an address or a key takes 5.5 s, where it took 4 s.
