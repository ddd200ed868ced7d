# Backpressure from the kernel

## Problem

A review compared the runtime's assumptions with Linux. Behind `tbf`, 200 of 200 GSO sends succeeded while the queueing
discipline dropped 184 of them: without `IP_RECVERR`, UDP hides `ENOBUFS`. `EAGAIN` dropped a batch too. Loopback shows
neither, because it releases the send buffer at once. A full local queue therefore looked like loss on the path, and was
answered with repairs.

## Options

| Option | Result |
|---|---|
| `Network::send` returns a count, and the caller keeps the rest | Not built. A connection has by then bundled, split and tagged the datagrams and used their nonces, so every layer would need an undo |
| The host holds the rest, and reports the route as blocked (chosen) | One check in the scheduler. Only refused datagrams are copied |
| One queue per socket | Not built: one destination behind a shaping class of its own would block all others |

`EPOLLOUT` covers the send buffer only. Nothing signals room in a queueing discipline, so that case is retried every
millisecond, with at most four refusals per round. Held datagrams expire after 100 ms, because they may have a slot.

`tests/runtime/kernel_feedback_test.cpp` sends 2,000 datagrams over veth through `tbf` at 50 Mbit/s, once with a queue of
128 kB and once with a send buffer of 64 kB. Each datagram arrives or is counted as failed.

## Side effects

- `IP_RECVERR` also turns an ICMP error about one peer into a failure of the next send to any peer, and of the next read.
  A failed send is therefore repeated after the error queue is drained.
- `ENOBUFS` also means that a device or filter has dropped the datagram, and holding that one would block its route. A
  datagram is held only if the socket has others in flight (`SIOCOUTQ`).
- With `IP_PMTUDISC_PROBE`, a datagram above the interface's MTU fails instead of being fragmented. MTU probes do so
  forever, so these have their own counter and raise no alert. A run on a loopback interface with an MTU of 1,280
  delivered all 15,468 packets, in parts.
- `SO_TIMESTAMPNS` uses the wall clock. Waits are reported as zero from a step until the socket is next empty. The lab's
  preloaded library had left these timestamps true, so a node with a clock offset had misjudged its input's age by that offset.

## Still hidden

`fq_codel` reports a drop from another flow, or from the head of the queue, as success. So does `tbf` when it has split a
batch and keeps a part. Those drops still look like path loss.

## Quotas

`CpuQuota` reads cgroup v1 and v2. It bounds the number of workers, and an edge reports the used share of the quota as its
host's load. Its tests use copies of the kernel's files, not a real control group.

## Whole networks over veth

`tests/independent/test_namespaces.py` polices client hosts to 40% of their feeds for 10 s. With two of five hosts policed, the code
before and after receiver credit both pass, with about 124,000 packets on time. With six of seven, both fail: single runs had 45 and 51 false
`uplink_saturated` events, and missed 1,077 and 2,603 packets. Of the latter, 2,084 were the healthy host's. The uplink meter takes
loss at most of its sites for its own. False warnings of a small MTU did not occur in either.
