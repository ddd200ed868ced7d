# After a stall of all edges, subscribers did not fail over

**Found by** fresh seeds of the `failed-edges` family (model-run). It was a regression of [the fix for collapses](collapse.md).

**How it showed.** All edges paused for 2 s. Two seconds later, 4 of 12 failed, and subscribers missed 704 packets beside 8 healthy edges.

**Cause.** Edges that resume read their input late, and report an overload. That paused the subscriber's search for up to two delays. The pause was to end
when the reports stopped, but an idle standby's last report stays in force. A paused subscriber waits four failure timeouts for each edge, and dials no other.

**Fix.** The pause ends once an edge without overload has restored a quarter of the delay.

**Tests.** `SearchPauseTest.APauseEndsOnceAnEdgeWithoutOverloadHasRestoredTheMargin`, and the regression `edges-fail-after-a-common-stall`, which failed 17 of 24 seeds and now none.
