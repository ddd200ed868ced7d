# Receiver credit, and the order of a site's feeds

**The problem.** On separate machines, receivers that fell behind stayed behind. A link could always send 1.15 times its
feeds' rate, so a queue of seconds never drained, and every feed of a site was late. `site-stays-behind.toml` showed it in the
simulator: after a shortage of 5 s, the site missed packets for 20 s and more.

All figures are from the simulator unless they say otherwise: one site, eight feeds of 3 Mbit/s on four edges, 1% loss, a delay of 2.5 s.

## The limit

| Option | Result |
|---|---|
| A window of the drain rate times (round trip + a fifth of the delay) in every report | Not built. It leaves a queue of 0.5 s, so three repair rounds take the whole delay. It also needs three times the reports, and stops media when only the reports are cut |
| One pause that drains the queue, then no limit | 8 of 8 seeds failed. The links of a site pause at different times. Each took what the others had queued for a longer route, and the queue rose to 1 s |
| A limit while the queue stands, with a probe in every period | The queue stayed below 0.3 s. But a link in a probe starved beside one that was not, and margins swung by 400 ms once per period |
| **The same, with a probe only at the start or if the queue stays long** | Chosen. A probe that drains most of the queue changes no estimate |

Two wrong guesses:

- That a batch may overdraw the credit, as with a token bucket. Each report forgave the overdraft, so a link sent one batch per report, which is about its full rate.
- That a relay's own socket should count as the queue. A gateway that was busy with handshakes throttled its feeds, which were not its load:
  `joins-on-slow-gateways` failed 4 of 8 seeds, and 0 of 8 without that. Only subscribers count it.

## The site

Credit alone left 8 of 8 seeds failing. Every feed took the shortage for its edge's fault. With 7 Mbit/s of capacity, the trains and
probes of their searches filled the queue by themselves, and the site received nothing.

| Option | Result |
|---|---|
| Stop searching as soon as feeds lag on several edges | The best for a true shortage: `site-stays-behind` suspended nothing in 8 of 8 seeds. But with three of four edges choked, 9 of 16 runs missed packets, and none had before |
| Search for half a delay first | 0 of 16 with choked edges. `site-stays-behind` then suspended three or four feeds in every seed |
| **The same, unless a queue delays the spare edges too** | Chosen. 0 of 16, and `site-stays-behind` suspends in about half of the seeds |
| Limit every feed to 1.12 times what it receives, to reduce the loss at a short queue | The limits fed on themselves, and six feeds were suspended in place of one |
| **Limit only the feeds that are ahead of the median** | Chosen |
| Suspend until the others have 3% of headroom | At 93% it suspended two feeds, and resumed one of them. The measurement is not that exact |
| Multiply the size of a trial after 0.3 s without lag | The trial feed had not begun to lag yet, so five feeds were resumed on a link for two |
| Suspend at a quarter of the delay, or at a fifth | `site-stays-behind` suspended feeds just as its shortage ended, and 2 of 16 seeds failed. With a sixth, 0 of 24 did |
| Leave a feed that falls behind alone to its own link's credit | Other links kept the queue, and it starved: 2 of 20 seeds at 93% missed 4,932 packets. With a guaranteed rate, one missed 14 |

## Results

Seeds 6000 to 6019, which guided no fix:

| Shortage | Failed seeds | Missed | On time |
|---|---|---|---|
| `site-stays-behind` | 0 | 0 | 6,866,528 |
| 93% for 26 s, behind a queue of 3 s | 0 | 0 | 7,532,755 |
| The same behind 50 ms | 0 | 0 | 7,500,140 |
| 60% for 10 s, behind 3 s | 0 | 0 | 3,600,759 |
| The same behind 50 ms | 4 | 1,332 | 3,495,439 |

Seeds 5000 to 5019 failed once in each row but the third, which they did not run, just before the last change.

A real `subscribe` behind `tbf`, in one run each: at 93% for 35 s, seven feeds had all 12,880 packets each. At 60% for 12 s, four had all 6,440.

## What it does not replace

| Mechanism | Without it |
|---|---|
| `CatchUpPacer` | `edge-cut-on-narrow-access-link` failed 6 of 50 seeds in place of 1. Seven other scenarios did not get worse. It acts before the first report, and on queues too short for credit |
| `EdgeFallback` | No change in four seeds of `lossy-sites-spread-over-edges`. It stays, because it also returns healthy subscribers to their edges ([fan-out](fan-out.md#moves-that-were-never-undone)), which credit does not, and which only a large run can check |

The rules of the site have since been [replaced](site-slack.md).
