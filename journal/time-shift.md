# Following a recording

## Problem

A replay fixes its listing at its start, and plans the whole output from it. `--follow` needs an output without an end, at a
constant distance, while the newest part of the recording is still incomplete.

| Option | Verdict |
|---|---|
| One replay for each second of timestamps | Not built. Within 30 s of a side range, each reads up to 32,768 packets of context on both sides: about 25 times the feed's rate at 27.5 Mbit/s (computed), on the very lines that need a longer delay. A packet that is saved late, or stamped by a clock that is behind, falls into a finished interval without a trace |
| A subscription with a longer delay | Not built. Edges keep packets only until their slots |
| **Follow the chain by sequence number** | Chosen. Each packet of the chain is delivered or reported as a gap. It is what subscribers got, so nothing needs comparing. Side ranges are named, and an ordinary replay merges them |

## Holes

An ordinary replay waits 15 s for a hole, which would stop a decoder for longer than most distances. The follower waits until 0.5 s
before the packet behind the hole is due. A venue's outage that is shorter than the distance therefore costs nothing.

Packets that are saved but arrive late are not dropped. They are delivered late, and a network output catches up at 1.25 times
real time. A hole without a packet behind it is never given up while the archives lack a quorum, because a cut of the holder's own
line looks the same.

## The distance

`--from now-30s` is a distance, and holds even for a feed that starts later. An absolute time is a position, and plays at once.
Archives serve no packet before its slot, so each listing carries that embargo, and the distance is at least 1.5 s more.

**Tests.** `Follower` in `tests/archive/replay/`, and `tests/e2e/test_follow.py`.
