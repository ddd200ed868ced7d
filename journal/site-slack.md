# Dividing a short site's rate by slack

**The problem.** The [first site budget](receiver-credit.md#the-site) estimated when to suspend, and how many feeds to try. Its feeds kept
sending 1.15 times their rate into the full link, so it had to suspend early to leave time for repairs under heavy loss. Of 100 random shortages
(2 to 8 feeds, 30 to 93% of their rate for 3 to 12 s, queues of 20 to 300 ms, delays of 1.5 to 4 s), 29 failed. A host that was short of CPU time
suspended nothing.

All figures are from the simulator unless they say otherwise.

## The link

The site now grants each feed a rate, from one total. Each row adds to the one before it, on the same 100 shortages.

| Step | Failed | Missed | What we learnt |
|---|---|---|---|
| Before | 29 | 104,780 | |
| Equal slack, and rank at the floor. The total grows as a cubic until loss shows | 20 | 96,834 | Feedback takes 0.3 s, so the total reached three times the capacity, and feeds at the floor lost their repairs |
| At most 1.15 times the capacity until more arrives. Decide by the measured capacity. A floor of seven rounds in place of five | 51 | 1,359,889 | Senders used only 85% of a granted rate, so the site never saw a recovery |
| A report keeps the credit that was too small for a batch | 5 | 25,304 | That loss is probably why limits "fed on themselves" in the first attempt too |
| The granted rate is a window behind a queue | 8 | 37,048 | Sites with 20 to 30% random loss or 150 ms of jitter collapsed: 325,307 missed in 40 such runs, against 20,182 before |
| Loss that lasts through two cycles counts as random | 13 | 89,695 | The loss before the first limit was taken as random |
| It starts from zero. The sender follows the credit's rate. Trials by the granted rate | 3 | 35,057 | The sender's own estimate had hidden recoveries |
| Probe for a longer route. Exempt a feed with a slow edge. No duplicates for four delays | 5 | 16,692 | With a round trip of 380 ms, the site had taken the route for its queue, and an edge's loss for its own |

On 150 fresh shortages, which include queues of 3 s and links of 1.4 times the feeds' rate:

| | Failed | Missed | Suspended | Suspended although the deficit was under 62% of the delay |
|---|---|---|---|---|
| Before | 40 | 128,570 | 3,368,490 | 8 runs |
| After | 9 | 22,918 | 2,994,876 | 6 runs |
| With the fixes below | 7 | 15,174 | 2,966,256 | 5 runs |

`site-stays-behind` passes 20 fresh seeds without a suspension. With up to three of four edges choked, 60 runs miss nothing, as before.

Two regressions showed only in further runs:

| Case | Before | At first | Fixed |
|---|---|---|---|
| 100 sites with random loss of 10 to 30%, 150 ms of jitter or a longer route. A queue now has to stand for 125 ms | 10 failed, 106,843 missed | 11, 152,456 | 10, 106,035 |
| `bonded-site-shortage`. Each path had got the whole granted rate | 0 of 8 failed | 8 of 8 | 0 of 8 |

## The host

A late release cannot be repaired, so the signal is the lateness of the feeds' threads. `site-short-of-cpu` missed 22,119 to 32,729 packets before.

| Option | Result |
|---|---|
| Every stall of 8 ms lowers the limit by a quarter | 449 to 1,288 missed, but 2 of 12 seeds suspended over 75% |
| **A stall that costs no packet only takes back an increase** | 374 to 1,546 missed in 24 seeds, and at most 75% suspended |
| Read the cgroup's throttled time or the run queue | Not built. Neither sees SIGSTOP or a hypervisor. The lateness that remains with one feed tells the site's load from others' |

A real `subscribe` with six feeds of 5.3 Mbit/s was held to a share of its usual CPU time for 12 s with SIGSTOP, in one run each:

| Share, and period of the quota | Missing of the first feed's 16,004 packets |
|---|---|
| 65%, 100 ms, before | 1,889, and as many of each other feed |
| 65%, 100 ms | 205, half of them in the first second. Two feeds played throughout |
| 50%, 10 ms | 254. One feed played throughout |

The load generator's threads serve many sites, so `feedrelay-lab run` does not use this limit.

### The start of a large site

On a loaded host, a site of 140 feeds suspended 131 of them as it started. A feed does its first handshakes on a thread of normal priority, and reported that thread's
lateness. No release was due, so no packet was at stake. Only feeds that are being released now report stalls. `site-starts-on-loaded-host.toml` failed 3 of 3 seeds before, and none of 4 after.

The record named the last mile, because a feed blamed its host only after a stall of its own, of a fifth of the delay. The site's decision now carries its cause.

## Open

- Stalls of a hypervisor that vary in length still limit a site. On machines with 6 to 35% of steal, suspensions cost about eight times as many packets as the stalls did.
- Each trial of one more feed can cost the first ones a stall. A longer interval would resume them later than a delay after the shortage.
- Until its feeds have searched for half a delay, a site behind a short queue grants no rates. Most remaining failures start there.
- With 30% random loss the site still lowers its rate too far.
