# Taking a 2 MB burst under a small socket buffer limit

With `net.core.rmem_max` at 212,992 and no privileges, one socket queues under 200 datagrams of 1,316 bytes. A 2 MB keyframe
has 1,520, and a local encoder can send them within one scheduler time slice.

| Option | Verdict |
|---|---|
| `SO_RCVBUFFORCE` | Used where allowed; needs `CAP_NET_ADMIN` |
| A thread that only reads | Not built. It must be scheduled within a millisecond, which a busy two-core host does not promise |
| Several sockets on the port, and a BPF program that picks one at random | Chosen. The limit is per socket, so 20 of them queue 8 MiB while the publisher is not running at all |

Kernel receive timestamps restore the order. A datagram is passed on only after one more pass over all sockets, which
finds any datagram that was queued before it. In the unit test, 1,600 datagrams sent before the first read all arrive, in
order.

The first version failed that test: datagram 553 came first. The kernel turns timestamps on from a work queue, and until
then stamps a datagram when it is read. The input now waits 50 ms after binding and discards what came before.

Multicast is delivered to every socket of a group, so this does not help there.
