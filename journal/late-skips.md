# Skips after the end of a shortage

**The problem.** `test_policed_clients_cause_no_lasting_lag_and_no_false_alarm` failed once in CI. A client with four `subscribe` processes, on a link of 1.24 times
their rate with a queue of 3 s, missed 0.8 s of one feed just after its policer had ended. The run's logs were not kept, and five real runs with six such clients each did not fail.

The simulator had neither a policer nor separate processes behind one link. With `policer_mbps` and `process_per_feed`, the same shape with six narrow sites missed packets in 5 of 150 seeds.

## The cause

Every traced miss was a skip of the sender, 1.0 to 2.2 s after the policer's end. A skip abandons the packets that have less than two fifths of the delay left.
That costs no packet with a healthy path only within two fifths of a delay after the shortage. The sender did not check that. Its evidence was that the peer had no margin, and:

- The packets that one skip abandons leave the peer without margin for another second.
- During the catch-up, credit holds single links below their feeds' rate for up to a second.
- An [uplink experiment](uplink-experiment.md) that began just before the policer's end paused links for 0.7 s and more after it.
- A policed link that repairs its oldest packets first can hover at a margin of 0.1 s without ever skipping, and then starts its catch-up with no margin.

## Options

Simulations of seven sites, 150 seeds each:

| Option | Failed |
|---|---|
| Before | 5 |
| Abandoned packets are no evidence for another skip | 20. The links then ended the shortage with less margin |
| A repeated skip needs a margin below 0.3 s | 19, for the same reason |
| The same, and it continues at 0.6 s | 21 |
| Skip throughout a shortage, and never after it. The link is short while it delivers less than 90% of its feeds' rate | 4. Credit and the experiment's pauses passed for a shortage |
| **The same with 70%, and a smaller skip after the shortage. No experiment pauses a link** | 0 |

With three sites no experiment starts, and no seed of 100 failed in either version. There the number of streams that lost a packet stamped in the policer's last 1.3 s fell from 77 to 11 of 1,162.
The chosen rule replaces the one that anchored a skip at the start of the lag.

A link that has not delivered yet counts as short. Assuming the opposite would protect a move to another edge during the catch-up. It gained nothing in 150 cuts of narrow links.

## Tried on the credit, and not kept

Shortages of 4 to 7 s at three sites, which often end just as the margin does, 150 seeds each:

| Option | Failed |
|---|---|
| The rule with 90% | 11 |
| Credit starts at three targets of queue in place of two, the sender aims at a shorter queue, and a link that is catching up gets a report for every batch | 5 |
| And credit never limits a link below its feeds' rate while the queue is short | 5 |

The first change would add reports when receivers are late, which is when hosts are short of CPU time. It also did not shorten the tail of the longer shortage.

## Open

- In real runs with six narrow clients each, on four cores beside a build, one of 120 clients missed 108 packets, 3.5 s after its policer. Its feed had regained no margin. The logs do not show why.
- A shortage that ends just as the margin does leaves no time for a pause in the catch-up, and a move to another edge then skips.
- After a cut, separate processes behind one narrow link hedge, which fills its queue. With links of 1.27 to 1.5 times the feeds' rate, 29 of 150 such simulations miss packets, against 36 before.
- The emulator keeps the old rate's delay for what is already in a queue. So it cannot show the end of a rate limit behind a queue of seconds.
