# A past period's bytes differed between two reports

**Found by** the independent test of an upgrade (model-run), which saw 0.016%.

**Wrong guess.** The upgrade. Five reports of one past period of 10 s, 5 s apart and all by commit `7e57dec`, gave 2,632,085 to 2,632,499 bytes: the same 0.016%.

**Cause.** A period that cuts a span gets its share by time, and the span of a running subscription grows for 15 minutes. Also, two gateways date a finished span
a few milliseconds apart, and neither version replaced the other.

**Fix.** The earlier date prevails everywhere, so finished spans give equal totals at every node. A report whose period cuts a growing span says `provisional`.

**Not done.** Equal totals before the span ends. Totals for each minute in every record would make the files 2.5 times as large, by estimate, and leave the last minute open. Closing
all spans for each report would let a polling script fill the ledger.

**Test.** `TheShareOfASpanIsProvisionalUntilItEndsAndThenEqualAtEveryNode`.
