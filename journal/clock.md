# The publisher's clock

## Choice

The midpoint of the best recent sample moves by 50 ms when one direction gains 100 ms. So the shortest round trip that a
path has ever had counts as symmetric, and later samples only bound the offset. While both bounds are loose, drift is
followed through changes that leave the round trip equal. In the unit test, an hour at 100 ppm with 100 ms of asymmetry
stays within 5 ms.

## Releases up to 343 ms early after blackouts

The check on separate machines found this three times; the simulator had not.

1. First guess: the first sample of a new connection waited in a queue. Each offset now travels with the round trip
   over which it was measured, and stays continuous unless that proves it wrong. The error remained, and a faster slew
   for large errors made it worse: 343 ms in place of 48.
2. Second guess: a jump of an uncertain measurement was followed as drift. That hole was real, but not the cause.
3. The cause, from logs on the machines: in a blackout two gateways pull the feed from each other, and each takes the
   offset from the other. Their estimates of the link between them differ by about 0.2 ms, which was added on every
   exchange, 4 to 8 ms per second. The simulator has no jitter between siblings. The offset is now taken only from a
   message with a newer heartbeat, which cannot go round a loop.

## Aiming early

A host wakes late, never early, so releases aim 1.5 ms before the slot. 5 to 8 ms would absorb about half of the host
stalls that cost packets on busy machines, but would miss the target of 99.99% within 5 ms.

## A queue that changes direction

On an overloaded host, some subscribers of one feed released 130 ms early. The run was not traced, but reading the estimator
showed one way to that error: it took any change of asymmetry between two windows with equal round trips for drift. A unit test in
which 130 ms of queue moves to the other direction covers it. A shift above 1,500 ppm is now ignored.

## A direction that gets shorter, and a queue from the start

When 75 + 75 ms became 75 + 25 ms, releases stayed 23 ms off, because the shortest round trip counts as symmetric. A standing
queue that drains gives the same samples and needs the opposite reaction, so only other evidence helps.

| Option | Verdict |
|---|---|
| Trust the wall clocks whenever the round trip allows their offset | Not built. With clocks wrong by up to 2 s and a 180 ms chain, 4.5% of the subscribers would be off by up to 90 ms (computed) |
| Keep an offset that another path confirms | Built. Needs no clock, but does not cover one path, or a change of all |
| Keep an offset that agrees with the wall clocks within 3 ms | Built. A wrong clock is rarely that close [for 5 s](bugs/wall-clock-holds-a-passing-estimate.md) |
| Clamp to the kernels' error bounds | Built. The only one that corrects a first estimate. A time service that understates its error is believed, up to half a round trip |

The scenario now has a largest error of 1.7 ms in three seeds. The clamp has run only in the simulator and in unit tests: the
development machine's kernel is unsynchronized.

The `route-change` family shortens one direction of every path, with wall clocks that are wrong. None of the above covers that, and 3 of 20
seeds released up to 29 ms early. A queue that bursts of media pass through varies in length, or overflows. A round trip that was steady for
3 s without loss is therefore taken to be a route, and its shortening leaves the offset alone: 0 of 20 fail. The price is that a queue of
constant length without loss, present from the start, leaves half of its length as an error after it has drained.

Such a queue and a shorter direction give identical samples, so no test of the samples alone can require both reactions. The wall clocks now
choose: if they agree within 3 ms with the midpoint of the shorter round trip, it was a queue. They need not claim to be synchronized, since
a wrong clock rarely hits one of two given values. The unit test has the constant queue again, with wall clocks that are right.

## Messages that wait in a socket

One run of `many-feeds.toml` on a saturated host released packets 31 ms early. A sample used the time at which a worker read a message, so an upstream's backlog
looked like a longer way towards it. [The bug's entry](bugs/socket-wait-shifts-releases.md) has the fix and the figures.

| Option | Verdict |
|---|---|
| Echo the arrival time in place of the read time | Not built. It needs no new field, but the round trip that schedules repairs would no longer include the upstream's backlog |
| Ignore the samples of an overloaded upstream | Not built. A new link then has no offset at all |
| Send the wait beside the echo, and subtract both ends' waits from the clock's samples only | Chosen |

## Large corrections

A subscriber on a stalling machine released 93 packets 141 to 151 ms late. One way to that: a first estimate through a 300 ms queue, whose
correction was slewed at 0.2 s per second, so that releases were knowingly late for 650 ms. An error above 10 ms is now removed in one step,
which costs a gap of its length. The run was not traced, and 93 packets are only 40 ms of the feed. A stall of the virtual CPU inside one
write fits those figures too.

Withholding releases until the estimate is certain was rejected. Without synchronized clocks its error is bounded only by half the round trip,
so a subscriber on a long, lossy or jittery path would never start.

## Changing the delay

A shorter delay made a second of packets late at once. A longer one gives expired packets a future slot, so that they seem
missing at every hop. Both directions therefore slew, at every node. With real processes, 2,500 to 500 ms took 12 s and 500 to
2,000 ms took 6 s, and 12,000 of 12,000 packets were released.
