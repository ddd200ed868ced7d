# The first keyframe, and a repair that is just late

## A first keyframe without repairs

One run of `overload.toml` missed 4 of 163,794,321 packets: 1% of one subscription's first keyframe, which is the loss of its link.
Packets before a subscription's first slot are not repaired, and the release buffer started at any keyframe from that slot on. A correction
of the clock could move a keyframe across that boundary too late for a repair.

A simulation of 1,500 joins with a keyframe every 100 ms, 4 ms of jitter and 5% loss failed 3 of 32 seeds, each in a first keyframe.
With the start 12 ms after the first slot, none fails.

## A repair that is just late

Two runs of `low-delay.toml` each missed 1 of 31,009,140 packets. Both were at `feedrelay subscribe` processes, whose links cross the emulator,
and that lagged by up to 18 ms. The cause is inferred: a hole was given up 1.5 ms before the next packet's slot, although a release may be 20 ms late.

The subscriber now waits until 8 ms after that slot. That leaves 12 ms for clock errors and a late host. For a second after a gap it does
not wait, because on a link that cannot carry the feed every frame would be late.
