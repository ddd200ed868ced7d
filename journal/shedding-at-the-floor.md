# Shedding only the deficit

## Problem

`cpu-shortage` takes a fifth of every edge's CPU time. With the [slack scheduler](slack-scheduler.md) it suspended 63 to 69% of the subscriptions, some too early, and 7e57dec 16 to 46%.

Each edge logged its counters and the quartiles of its links' slack at every review. These are the means of the six edges at full size, per second, before the fix:

| Phase | Slack above the floor, ms | Packets sent | Batches | Sends of copies or parity alone | Datagrams received | Shed, of 300 |
|---|---|---|---|---|---|---|
| Before the shortage | 1,650 | 700,000 | 3,450 | 0 | 34,000 | 0 |
| Spending the delay | 1,180 | 548,000 | 1,680 | 2 | 25,000 | 91 |
| Near the floor | 365 | 448,000 | 2,060 | 628 | 22,000 | 151 |
| After the cut | 230 | 369,000 | 1,810 | 1,153 | 36,000 | 196 |
| 13 s later | 1,620 | 498,000 | 2,530 | 0 | 31,000 | 88 |

So the first estimate was right, and so was the last. The excess arose in the two seconds around the floor.

## Causes

| Invariant | How it was broken | Fix |
|---|---|---|
| All links spend their slack together | A paced link goes four ticks earlier, and on a late worker every link with a large margin is paced. The quartiles were 410 ms apart, so the slowest links starved when the median reached the floor | A late worker goes by deadline alone. The quartiles are about 100 ms apart |
| A brief deficit is shared | Rank order began at the floor. It puts a deficit of 15% for 0.2 s on 15% of the links, which lose 0.2 s each and count as starved | It begins at two thirds of the floor, the *critical margin* |
| A cut is as large as the deficit | One starved link shed every rank behind it. A burst of input lets any link wait for half a tick, and successive reviews cut up to 90% | As many of the last ranks are shed as links get no turn for a tick |
| The work per packet does not rise | A late worker halved its margins, so copies began at 1,120 ms and parity at 440 ms. But a repair has the earliest deadline, and does not wait for a turn | The true margin counts |
| The same | Batches shrank to one tick from 345 ms above the floor | Their length is the margin divided by the rounds that the loss of messages calls for: five at 1% loss, seven at 3% |
| Nobody is suspended while there is slack | An edge extrapolated the wait of its input up to ninefold, as a gateway has to, and cut with most of its slack left | An edge's backlog waits at the gateway, so its wait is not extrapolated |

## Measurements

`cpu-shortage` on 32 cores, shortened to 42 s, with 161 million packets a run. Each figure is one run.

| Version | Most suspended, % | Missed |
|---|---|---|
| Before | 68.8 | 0 |
| Only the critical margin | 71.9 | 4,174 |
| Only the true margin, and no parity | 66.4 | 7 |
| Both | 51.5; 48.4 | 0; 0 |
| The critical margin, and no copies at all | 53.8 | 694 |
| Both with parity, deadline order, the counted cut, and six rounds | 42.6; 48.7; 40.9 | 0; 0; 0 |
| The same with a feed cost of 12.6 in place of 7 | 50.2; 42.6 | 0; 0 |
| The same with five rounds | 34.8 | 0 |

Without deadline order, the other changes made 3 of 20 seeds of `small-cpu-shortage` miss packets, against 1 before. With it none did, and 30 to 36% were suspended in place of 30 to 46%.

49e4112d passed the whole scenario in four runs of four, with 45.8, 42.4, 41.5 and 47.1% suspended, and 0 of 245 million packets missed in each. The margin to the limit of 50% is small.

These simulations use seeds from 7000, which guided no change. The newer commit also has unrelated changes.

| Scenario | 73aa9f17 | 49e4112d |
|---|---|---|
| `cpu-shortages`, edges: failed; packets missed of 27.4 million | 29 of 94; 21,398 | 17 of 94; 11,002 |
| The same with an edge's crash, of 8.1 million | 11 of 21; 22,290 | 13 of 21; 20,259 |
| `cpu-shortages`, gateways, of 12.2 million | 2 of 35; 1,848 | 1 of 35; 1,845 |
| `small-edge-deficit`, of 20.7 million | 5 of 36; 3,288 | 0 of 36; 0 |
| `small-cpu-shortage`, most suspended in 12 seeds | 33 to 40% | 30 to 33% |

## Why a fifth of the CPU time costs over a third of the subscriptions

An edge still receives all of its feeds, because the oldest subscriptions cover them. Fitting the counters gives a cost of 6 to 15 sent packets for a received one, and of 30 to 200 for a batch
with its report. Input is then a fifth to a third of the work, so a deficit of 22% is 28 to 33% of the output. The rest lets the served links leave the floor.

## Wrong guesses

- That the shed subscribers' messages were the cost after the cut. Control datagrams did not rise. What rises is the input, which has been held at four fifths of its rate until then.
- That copies were the main cause. Without any, the edges still shed 54%.
- That a busy period must not end while the edge holds its input back. One idle poll does reset the measurement, but preventing that failed 15 of 69 seeds of `cpu-shortages` against 14.
- That copies could keep their expiry once the margin was no longer halved. They then left up to 32 ms after their slots in `small-slow-hosts`.

## Not solved

- Nobody resumes until the served links have regained their slack, which takes 5 s. Resuming at the floor cost packets in `slack-scheduler.md`.
- With a delay of 1.5 s, an edge whose input is over half of its work can shed everybody for 2 s. Its subscribers then resume at a keyframe, which can be later than two delays after the shortage.
- The crash of an edge during a shortage costs packets in 13 of 21 simulations.
