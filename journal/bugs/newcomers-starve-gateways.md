# Newcomers that were never admitted cost existing subscribers their feeds

**Found by** counting the messages of `thousand-nodes.toml` on 22 cores, where delivery collapsed during the surge, before any fault.

**Cause.** Half of a late gateway's input came from subscribers that waited for it.

- A newcomer dialled every gateway on every path, and retransmitted on all of them: about 100 datagrams in its first second, against 9 for a healthy join.
- A queued request and its reply were repeated on every path.
- On a host with hundreds of edges, the idle ones did not measure the host, so they took the newcomers that the others had refused.

**Fix.** After two retransmissions, or a busy cookie, a dial of a gateway takes one path at a time. A newcomer that has met a busy node pauses for at least 2 s after two dials.
A queued request is repeated and answered on one path, and on all paths only after a loss. An idle edge counts as one with a feed.

**Tried.** Extrapolating the host's load by its rise changed nothing in five runs. Nor did fewer edge reports while the queue waits for CPU time.

**Found by the independent network test (model-run) in the first version.**

- The rotation of paths and the alternation of sizes were in step, so a subscriber with a small MTU and a dead gateway address never joined.
- Every queued request paused after two dead gateways, and reported `gateway_unreachable`. Now only one that has met a busy node pauses, and it reports `cpu_saturated`.
- The reply took the path of the request's first copy, although that path was cut in the other direction.

**Tests.** The regression `joins-on-slow-gateways`, `HostLoadMeter.ReportsTheHostToAnIdleThread…`, `HandshakeTest.RotatingDial…`, `RefusalReason.QueuedRequestsFind…` and `SilenceAfterABusyAnswer…`, and `RelayTest.AnswersAQueuedRequest…`.

**Cost.** A join during a gateway's stall can be admitted up to 4 s later.
