# The end of a cut on a narrow uplink can cost packets (open)

**Found by** simulations of one venue uplink with 1.35 to 1.6 times the feed's rate (model-run).

**Symptom.** After a cut of 1 to 4 s, 3 of 40 scenarios missed 8 to 86 packets. The two that were examined have a queue of 30 or 50 ms, and miss packets stamped within half a second before the cut ended.

**Cause.** Not traced. Crashes of an ingest or a gateway, and interruptions of up to a fifth of the delay, cost nothing in 120 scenarios since
[another fix](bug-publisher-sends-to-dead-ingest.md).

**Test.** `scenarios.expected_failures/cut-ends-on-narrow-uplink`.
