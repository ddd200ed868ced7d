# Bonded uplinks spent a quarter of their rate on needless repairs

**Found by** fresh seeds of the `slow-uplinks` family (model-run).

**How it showed.** Four uplinks had 1.3 times a feed's rate together, and no fault. The margin fell steadily, and from 11 s on subscribers missed packets.

**Cause.** A packet counts as lost once it is an eighth of the slack behind a message on another path. Two uplinks had queues of 600 ms, so their packets
were all sent twice. The copies kept the queues full.

**Fix.** The sender remembers the path of each batch. While its paths are full, it repairs no packet that can still be in its path's queue.

| Variant, on 200 seeds each at delays of 2.5 and 1.5 s | Failed | Packets missed |
|---|---|---|
| Before | 7 | 6,149 |
| A longer wait for all paths, which delays the repairs of real loss | 9 | 1,969 |
| **A wait by path** | 4 | 268 |

**Test.** The regression `slow-uplinks-with-long-queues`, which failed 6 of 24 seeds and now none.
