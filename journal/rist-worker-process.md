# librist in a child process

**Problem.** librist 0.2.7 trusts lengths in its packets. Three single datagrams crashed or hung the whole `publish` or `subscribe`, and random damage gave four
more crashes ([the bug](bugs/librist-ends-process.md)). A site lost all of its outputs with one of them.

| Option | Verdict |
|---|---|
| Only validate | Done too, but it covers what one reading of the source has found. librist also frees buffers that its output thread may read |
| Catch SIGSEGV, abandon a thread | A corrupted heap is shared, and a spinning thread cannot be stopped |
| A process per librist context | A stranger could start 32 processes, each start would block a proxy, and a suspension of the parent would stop the proxies while librist's timeouts ran |
| **A process per URL**, with its proxies | Chosen. Their code and timing stay as they were, and their parsers are isolated too |

## Design

- `RistSupervisor` runs `/proc/self/exe rist-worker`. That is the file that the parent was started from, also after an upgrade has replaced it, so messages are plain structures
  on a `SOCK_SEQPACKET` pair. The options, with the secret, are the first message. The systemd units restrict nothing of this.
- The worker blocks the stop signals, which a terminal and systemd send to both processes: the parent still has to drain it.
- The kernel kills the worker when a pipe from the parent closes (`F_SETSIG`). `PR_SET_PDEATHSIG` follows a thread, and a hung worker reads no end of file.
- An input's packets are stamped in the worker. It queues 16 MiB for a suspended parent, and counts what exceeds that.
- An output's workers share the flow ID and the sequence numbers. What a failed worker has not confirmed as sent counts in `dropped_packets` and `possible_drops`. That is up
  to about 50 ms too much, or up to one `keepalive-interval` for a slow feed.

A thread of librist can hang while the rest of the worker runs, so there are four checks:

| Sign | Timeout |
|---|---|
| The parent gets no heartbeat. This covers a join of a hung thread | 2 s |
| A context that calls sends nothing, not even RTCP | `keepalive-interval` plus 2 s |
| An input gets data and releases none | Twice `buffer` plus 2 s |
| A listening input gets source descriptions and sends no RTCP | `keepalive-interval` plus 2 s |

The last two count over all senders, so a stranger cannot restart an input that delivers. No timeout counts a suspension. The last one first watched librist's
statistics, as a comment suggested. They begin only with a flow's data, so an idle encoder restarted the input every 4 s.

## Validation

librist gets only RTP and RTCP whose lengths and counts are consistent after decryption (`is_valid_rist_packet`). A calling output had no proxy, and now has one. A context that
calls has a wildcard socket, and parses a datagram before it looks at the source, so a proxy alone would not help against a port scan. librist does not reveal that descriptor.
The worker finds it by its port, and attaches a socket filter that admits only the proxy.

RIST has no integrity check, so a wrong sequence number, timestamp or payload still passes, and can look like a restart of the sender.

## Cost

`time_protocol("rist", 35)` of `bench/media/time_endpoints.py`: encrypted, 35 Mbit/s, a listening input and a calling output, all on two cores. Three alternating runs, each with
0 of 23,272 packets missed. The CPU time includes the workers.

| | 0.3.0 | With workers |
|---|---|---|
| `publish`, percent of a core | 22.6, 26.5, 24.9 | 31.1, 29.7, 28.5 |
| `subscribe` | 6.9, 7.6, 7.5 | 13.0, 12.5, 12.0 |
| Median delay over both, ms | 2,739.30, .35, .31 | 2,739.53, .46, .44 |
| Spread of 99%, ms | 4.2, 4.3, 4.3 | 4.6, 4.4, 4.3 |

A worker starts in 12 ms. It has 22 MB resident, including shared libraries.
