# Separate machines' failures on one machine

## Problem

The runs on about 256 machines missed 4.2% and 2.9%, and each cost hundreds of core-hours. Loopback showed none of their failures.

## Options

| Need | Option | Verdict |
|---|---|---|
| Delay | `netem` | Not in this kernel |
| | The lab's emulator | Shares code with the product |
| | 90 lines of C++ on a TUN device (chosen) | About a fifth of a core for 110 Mbit/s across one ocean |
| CPU limit | Affinity | Whole cores only |
| | A control group's quota (chosen) | Real-time threads escape it, so limited hosts lose that priority. A period of 100 ms would make every release late; it is 8 ms |
| Archives | Directories of one disk | Count as one copy, so nothing was saved. Each has a `tmpfs` |

## What it found

| Finding | Cause | Outcome |
|---|---|---|
| False `uplink_saturated` with six of seven sites policed: 41 on 7e57dec, 49 on the new protocol | [The uplink experiment](uplink-experiment.md) | Fixed there |
| `signal_lost` up to 1.1 s after the first empty slot | A publisher that was short of CPU time, but never stalled for 500 ms, let its heartbeat pass unread input | Fixed: it asks the socket |
| Clients on 1.3 times their feeds' rate miss owed packets after an outage of 1.7 s | See below | Rarer |
| A gateway that sends more than its load during a catch-up sheds all of it | See below | Partly fixed |

### The catch-up on a narrow last mile

The outage leaves a margin of 0.45 s, and the link adds 0.25 s per second. The senders fill its queue at 2.5 times the rate, so a repair
round takes longer than the margin, and single packets expire. They are not owed, but they set off two reactions that cost hundreds that are:

- The subscriber blames its edge for the late repairs, and moves. The next edge lacks the feed.
- The sender sees no margin for an eighth of the delay, and skips to half a delay ahead. That rule assumes that the outage has only just ended.

Single real runs of eight feeds, with queues of 500 and 3,000 ms. The host was near its CPU limit, so they only guided the work:

| Each row adds to those above it | Runs with misses | Edge changes per run |
|---|---|---|
| Before | 7 of 8 | 3 to 8 |
| Credit starts at a shorter queue while the feed lags | 4 of 8 | 0 to 8 |
| An outage further upstream counts as a resumption | 6 of 8 | 0 to 8 |
| The skip is anchored at the start of the lag | 4 of 8 | 2 to 10 |
| No move for a queue that the spare edge has too | 2 of 8, both with the host's CPUs saturated | 0 to 5 |

I should have started in the simulator: one subscription on its own narrow link has the same dynamics, and 240 scenarios take 25 s.
On 240 fresh ones, with 1.27 to 1.5 times the feed's rate, 14 failed with 2,236 missed packets before, and 9 with 982 after. Without the anchored skip it was 12 with 1,367.

### Shedding during a catch-up

Slack is measured at the fresh packets. While a gateway repairs an outage, they wait, and the slack falls by a second per second at any
send rate. With input that had waited for 150 ms, one rule took that loss rate for the capacity: "from 540 to 0 Mbit/s". Slack that went to repairs no longer counts as
lag. The rule can still fire when links with older packets become the median. Exempting a worker that exceeds its load in both directions failed 6 of 8 seeds of
`all-gateways-short-of-cpu`, against none, and was removed.

My first guess was a busy loop. `perf` showed none: the gateway used a fifth of a core. Six relays on one core still shed during a catch-up, because
each takes the others' time. With a quota of 0.22 cores each, they do not, before or after the change.

## The question for separate machines

Does the `tournament` plan, which is clean in namespaces, stay clean on separate machines? One machine cannot tell. There a sender's CPU runs the receiver's
network stack, all hosts share one clock and stall together, and a packet costs the same in any batch. The earlier failures came from hosts whose own
receive path slowed down as repairs rose, and from stalls of single hosts.

The plan has 29 hosts, and the time reference makes 30. A gateway and an edge of each tier can fail, and a region has the six sites that an uplink experiment needs.
The plan takes about 10 cores in namespaces. But each machine sends through a tunnel that needs about a core per few hundred Mbit/s at a 1,500-byte MTU, and a client
takes 220 Mbit/s. So the venue gets four cores, gateways, edges and clients three, ingests and archives two: 84 in all, for two seeds of about two minutes.

## The answer

Nearly: [docs/verification.md](measurements-before-0.3.0.md#separate-machines) has the figures. The run took 6.6 minutes of 84 cores. Nobody stayed behind, with clients at up to 91% of their three cores.
It found one defect that namespaces had not shown with the same plan: a false `uplink_saturated` on one of six edges, in one of two seeds. All three edges of the
region lowered their output together, 7 s after the policers began. I did not return, because I had no fix.

## Builds

The draft that ran on the machines differs from the final change in two rules. It had the exemption above. And it anchored every skip, not only one whose margin ran out during the catch-up,
which cost a packet in `ABlackoutIsNoShortageOfTheSite`.

## Changes of the checker after seeing its reports

- If the source was preempted while it sent each packet of a run, the shortest such time is subtracted. That had applied only to runs of one packet, and pairs were reported up to 9 ms late on all clients at once.
- `signal_loss_late` excuses a client that the schedule starves of CPU time, as it does a frozen one.
