# A relay's shed feeds made its served feeds miss packets

**Found by** the independent test of admission (model-run).

**How it showed.** When gateways or ingests suspended feeds for bandwidth, the feeds that they kept missed up to 3 s.

**Cause.** A suspension stops only the feed's input. With a full uplink, the backlog is already in the node, and a link sends the earliest slot first.
So the suspended feeds' backlog took the uplink until it had expired, and the served feeds fell as far behind.

**Fix.** A shed feed's packets count as no more urgent than the critical margin (`SendStream::find_next_slot`).

**Tried.** The floor in place of that margin also missed nothing, but the node then never reached the floor, and kept pulling the shed feeds.

**Test.** `last-gateway-sheds-feeds`. It missed 880 to 978 packets in each of 3 seeds, and now none in 19. With one of two nodes left and eight feeds, nine seeds each:

| The node that remains | Missed before | After |
|---|---|---|
| Gateway of the venue's region, 12 Mbit/s | 7,938 | 0 |
| Gateway of the subscribers' region, 12 Mbit/s | 3,647 | 0 |
| Ingest, 10.5 Mbit/s | 6,795 | 100, in one seed |

**Cost.** Up to 7% more packets fall into suspensions.

**Still open.** In that one seed, the first cut kept five feeds that need 103% of the uplink, and the second came after the floor. With three gateways of 7.5 Mbit/s,
shed feeds move from one full sibling to the next, and the fix does not help: 3,685 missed before, and 3,661 after, in nine seeds. Admission no longer accepts that load, but a reload or a failure can cause it.
