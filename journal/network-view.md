# A view of the whole network from one gateway

## Problem

The dashboard must show 1,000 nodes, but admin ports listen on loopback, monitoring must not touch the data path, and backbone bytes are counted.

## Options

Only the last was built.

| Option | Drawback |
|---|---|
| The browser or the gateway fetches every node's `/status` | Needs 1,000 unauthenticated TCP ports open between regions |
| Every node reports all the time | Permanent backbone traffic and wake-ups for a page that is rarely open |
| The watched gateway polls over the existing connections | The first view takes a round trip, and there is no history from before the page was opened |

## Choice

Polling needs no subscription state: when the page closes, the traffic stops. Summaries are split into parts that are each usable alone, so there is no reassembly or retransmission, and a lost datagram only makes some values a second older. Edges report load but not their feeds or links, which keeps a refresh of 1,002 nodes and 64 feeds at 37 kB of messages on the backbone (`TelemetryTest`, in virtual time). One gateway per region answers for it, and the viewer moves to the next when that one misses a request.

Workers copy their status out every 250 ms instead of answering requests. An HTTP client then cannot add work to a forwarding thread, and a stalled worker shows as an old snapshot instead of a hanging health check. It costs four wake-ups a second per worker. An idle one-worker edge, with its links to one gateway, used 0.1% of a core, 4 threads and 2.6 MB of anonymous memory.

Health compares byte counters over two seconds and does not trust the signal flag alone, because a publisher's heartbeats go on when its encoder is silent.
