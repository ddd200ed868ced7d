# Some sweep seeds miss packets beside a healthy path (open)

**Found by** `feedrelay-lab sweep` (model-run). Each scenario of `generate SEED --reduce` also ran with seeds from 1000000 on. The causes differ, and no fix was tried.

| Seed | Further seeds that fail | Cause | Test in `scenarios.expected_failures/` |
|---|---|---|---|
| 1000337 | 5 of 60; 1 of 60 with 0.2.0 | A takeover and a choked ingest use up most of the margin. The lossy access link of 6 Mbit/s then does not repair one packet in time | `takeover-backlog-on-narrow-access-link` |
| 5001622 | 0 of 16 | A join over two ocean hops is still catching up when all paths are cut for 0.6 s. The join's margin of 1.4 s does not cover both | `join-before-cut` has the same order of faults |
| 5000763 | 0 of 16 | After a cut, a throttled edge offers a penalty of 0 until its subscriber has 39 ms left. A subscriber does not hedge without a known fault | None: only this seed is known to fail |
| 7001302 | 4 of 16 | From reading: after a pause as long as the delay, `StandbyMonitor::add_checkpoint` discards the last checkpoint that the gateways cover. A takeover then cuts after packets that they lack | None: [fixed](takeover-after-encoder-pause.md) |
| 7000393 | 5 of 16; 7 without any event | Not traced. On its slow feeds, a loss burst of 8 datagrams can last for much of the delay of 400 ms | `loss-bursts-on-slow-feeds` |

Seeds 7000887, 8000432, 8000724, 8001256, 8001504 and 8001904 fail too. They are not traced, and have no test.
