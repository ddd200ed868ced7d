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

The remaining drops are all from the start; there are none in the next 8 s. A slower start would avoid some, but a 30 s
replay would then spend most of its time ramping up. Where the queue is only 3 ms long, loss is the only signal, and 12% of
the packets overflow it: such a path is a poor one to share with a rebuild.
