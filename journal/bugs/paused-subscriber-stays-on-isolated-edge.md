# A subscriber stayed for seconds on an edge that had lost its gateways

**Found by** the independent network test (model-run).

**How it showed.** All six edges stalled for 300 ms in every 1.8 s. The subscriber's edge crashed, and 3.1 s later its next edge was cut off from the gateways. 4 of 30 runs missed about 3 s of packets.

**Cause.** In a busy region, a subscriber replaces its standby only after up to 10 s, and edges that have just been late start almost no handshakes. Once three quarters of the margin are gone, the search pauses,
and a paused subscriber pulls only from its primary edge. These rules keep a busy region from [collapsing](collapse.md).

**Still open.** `EdgeFailoverTest.TwoFaultsOnEdgesThatAreOftenLateCostNoPacket` is expected to fail. Two attempts were not kept:

- A paused subscriber changed to its standby if only the primary edge said that it reached no gateway. The test's failures fell from 4 of 150 seeds to none. But the finder's case still failed in 8 of 48 runs,
  and handshakes during a shortage of the gateways exceeded the bound of `CollapseTest`.
- The wait for a new standby continued across pauses instead of restarting. That changed nothing.

Later traces of two related cases, without an attempt:

- An edge that receives a tenth of its input beside late gateways offers a failing link at once, but also reports the gateways' shortage, which pauses its subscriber.
  Letting that offer override the report was not tried: one lost probe during a real shortage gives the same offer, and would start every subscriber's search.
- If both edges of a subscriber lack CPU time, it takes the whole region for short, and never searches. Only edges with double ticks answer probes as busy, so a probe cannot tell the two cases apart.
  With half of the edges impaired, 2 of 40 generated scenarios missed packets.
  The test is `scenarios.expected_failures/edge-and-standby-lack-cpu`.
