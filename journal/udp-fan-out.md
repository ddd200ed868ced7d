# Sending a fan-out over UDP

## Problem

An edge sends the same packets to many subscribers, and only the 16-byte tags differ. The upper bound is a loop that sends one unchanged 47-segment GSO buffer to 1,000 sockets with `sendmmsg`. The target for `UdpNetwork` was 70% of it.

## Options

`fan_out_bench --seconds 2`, alternating with that loop, on a shared 32-core AMD EPYC virtual machine over loopback with a load average near 8. The unit is 27.5 Mbit/s subscriptions per sending core. Tags are not computed here. The receivers compared all 73.4 million datagrams of the nine `fan_out_bench` runs with what was sent; none was lost or altered.

| Method | Run 1 | Run 2 | Run 3 | Median against the bound |
|---|---|---|---|---|
| Upper bound | 1,607 | 1,741 | 1,706 | |
| Stage once, rewrite the tags (chosen) | 1,605 | 1,649 | 1,627 | 95% |
| The same, with 2 of 47 packets repairs that differ per peer (`--repairs 2`) | 1,663 | 1,540 | 1,477 | 90% |
| Copy every packet for every peer (`--copy`) | 1,554 | 1,433 | 1,455 | 85% |

Staging gains about 12% over copying. That is less than expected: the packets are in the L2 cache, and the kernel's own copy and page allocation dominate. With 5% left to the bound, collecting several peers into one `sendmmsg` was not tried, and neither was an iovec per body and tag. What remains to be gained is in keeping the runs long, which is the scheduler's job.

## Details

- Staged packets are recognized by digest. The packet allocator reuses addresses, so a pointer comparison would send an old body with a new tag. Holding references would pin memory chunks on an idle worker.
- A packet that is not staged is appended, and costs one more iovec. A run in more than eight fragments is copied again in one piece.
- A GSO refusal is not remembered. It depends on the route (MTU, checksum offload, IPsec), so a flag per socket would let one peer turn GSO off for all. A host that refuses every batch pays one failed call per batch.
- The kernel steers a GRO batch to a worker by its first datagram, but a network card may merge datagrams for different workers when they come from one peer. A worker copies those to their owner. Loopback does not merge, so the test sends a mixed GSO batch.
- `SO_REUSEPORT` would let a second relay on the same port start without an error. The first socket therefore binds without it and sets it afterwards.
