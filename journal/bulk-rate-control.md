# Rate control of bulk transfers

## Problem

Replay and rebuild must run at ten times real time through 3 to 5% random loss at 150 ms, and must not fill the 50 ms queue
of a path that live traffic shares. Loss cannot be the main signal, so queueing delay is.

All figures are from `BulkChannelTest`, in virtual time: 80 Mbit/s, 150 ms, a 50 ms queue, over the first 8 s. Utilization
counts message bytes, so 0.93 is the most that a lossless path allows.

| Version | Mean queue at 5% loss | Queue drops in about 50,000 packets | Utilization with 30 ms of jitter |
|---|---|---|---|
| Fixed 12 ms threshold; 15% growth per round, 120% after 8 calm rounds; new base after 4 delayed rounds | 18.4 ms | 5,141 | 0.005 |
| Remember the delivered rate and pass it slowly; hold until the queue drains; new base if the delay stays flat | 18.5 ms | 3,580 | 0.005 |
| Deeper first reduction, loss checked while draining, slower probing; threshold rises with noise | 9.7 ms | 1,235 | 0.90 |
| The same, starting at 12 instead of 4 Mbit/s | 8.9 ms | 1,216 | 0.91 |

## Wrong guesses

- **A flat delay is not a queue.** A full tail-drop queue is flat too. The second version took it for a longer route, made
  it the base and kept it full. Loss tells the two apart.
- **The least delay of an interval filters out jitter.** With order-preserving jitter, each packet waits for those before
  it, so the least delay rises with the send rate just as a queue's does. The rate collapsed to its floor. The second
  difference of the delay separates them: a queue changes smoothly.
- **Halving is enough after the start.** Feedback is a round late, so the rate had reached 2.6 times the capacity.

The remaining drops are all from the start; there are none in the next 8 s. Where the queue is only 3 ms long, loss is the
only signal, and 8% of the packets overflow it: such a path is a poor one to share with a rebuild.

## Many channels on one path

All of the above was tuned with one channel. After an outage there are two per feed, on up to four paths each, and the first
release failed in two ways:

- **Live packets were lost.** In `backlog-on-narrow-venue-links.toml` only the archives are down, yet their return cost
  11,132 live packets, which then joined the backlog. Every path started at 12 Mbit/s, never went below 0.4, and took the
  other channels' queue for a longer route, because its own reduction did not change it.
- **Saving stopped for good.** With 64 feeds on 16 cores, the channels saturated the lab's emulator, whose queue has no
  limit. Reports came later than their lifetime of 3 s, and offers waited behind urgent replies of the same priority. After a
  7 s blackout, 2,388,149 of 2,500,408 packets were never saved. Two of five runs without any fault ended the same way.

Live packets missed after a 7 s blackout of 16 to 24 feeds, in the simulator, on links with little spare capacity:

| Version | Narrow paths | Narrower paths, which were cut | Narrow venue links | 5 s queue |
|---|---|---|---|---|
| First release | 8,385 | 22,250 | 81,337 | 5,790 |
| Start at a fraction of the feed's rate; floor of 60 kbit/s; halve while the queue stays; base delay kept across redials; unpaced control messages | 52 | 1,058 | 881 | 363 |
| The same with a threshold of ten times the noise, at most 40 ms | 91 | 1,028 | 1,868 | 399 |
| **The second row, and a flat delay within 14 times the noise is jitter** | 17 | 1,030 | 988 | 227 |

The parts of the second row were not measured apart. What remained was the live path's own catch-up, which missed packets
without any archive too; with that fixed, all four miss none. The second row alone used 0.16 of a path with 30 ms of jitter,
and the last uses 0.91. A longer route now costs about 7 s of low rate, and the backlog on the narrow paths takes 13 s instead
of 11.

Slow channels then sent single packets, so the emulator stayed saturated at 25,000 packets a second and 1,250,000 packets of
backlog took over a minute. With batches of up to eight frames it takes 25 s.

Starting slowly delays saving where the spool is the only path: at 300 ms, from at most 3.8 s to 4.3 s with a sixteenth of
the feed's rate per path, and to 4.0 s with a fifth over all paths.

## Recovery from the lowest rate

`saving-beside-replay-and-rebuild.toml` failed again after the changes in [short-queues.md](short-queues.md). The trace showed saving
channels at the lowest rate of 0.06 Mbit/s, from which 1.3 per round took over 3 s to reach the feed's rate.

| Growth of 1.6 per round below | Seeds with a packet saved late, of 300 |
|---|---|
| Never, before those changes | 7 |
| Never | 16 |
| A third of the required rate | 5 |
| **Half of it** | 2 |
| All of it | 2. Not chosen, because it would overshoot further on a path that cannot carry the required rate |

## Jitter after a longer route

MTU probes changed the random draws of the jitter test, which then failed. Of 60 seeds, 10 had failed before, 4 of them with less
than 5% of the path's rate. At the low rate that a route change leaves, an interval holds one batch, and a single late one ended the
fast start. A slow flow now needs two late intervals in a row. The worst seed reaches 27%, and 7 still stay below the test's 40%.
