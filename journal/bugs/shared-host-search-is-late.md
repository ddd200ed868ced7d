# On a shared host, subscribers searched too late

**Found by** a model-run tester. Both cases are regressions of [the bounded search](handshakes-sustain-a-collapse.md), and need about 200 edges in `network.toml`, slow feeds, and edges that wait for their cores.

**How it showed.**

1. A subscriber's edge and its standby lost their gateways. It stayed on them for 0.8 to 5.8 s beside healthy edges, in 5 of 5 runs on busy cores.
2. With a round trip of 80 ms, edge crashes 4 s apart cost gaps of up to 1.3 s, in 4 of 4 runs of 12 to 14 crashes.

**Cause.** An edge that was heard counted as one that may deliver until a third of the delay was left, which is too late for an edge that must first fetch the feed.
In case 2 the next standby is dialled after up to 10 s, and the first probe after the second crash left with 560 to 910 ms of margin. Why it left that late is not traced.

**Fix, of case 1.** Below half of the delay, the wait goes on only while the first missing slot advances. Edges that catch up after a stall do that, and isolated ones do not.

**Test.** `SharedHostTest.EdgesThatAnswerAndDeliverNothingAreReplacedWithHalfOfTheDelayLeft`. The tester's script missed nothing in two runs with the fix, but neither did one run without it
on the same, less busy cores, so the real case is not confirmed.

**Still open.** Case 2. A simulation of 200 edges, of which a tenth crash twice, missed nothing, so only `open_bugs/shared_host_search_misses_packets.py` shows it, and only on busy cores.
An isolated edge that also reports an overload still holds the search for one delay, and the pause at a margin of zero can close a healthy edge that has just connected.
