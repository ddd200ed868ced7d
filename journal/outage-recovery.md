# The end of an outage

## Problem

An interruption of a fifth of the delay leaves a path healthy, so the packets stamped that long before the end of any
outage are owed. The check on separate machines found them missing. The lab had not, because `gaps_allowed` excuses
everything until the event is undone. Splitting an outage into an excused event and a plain one of a fifth of the delay
reproduces it: with cuts, a small MTU and 90% loss on each kind of link, for 5 and 18 s, 46 of 132 runs failed. Now none
does (2,103,354 packets).

## Causes

| Cause | Change |
|---|---|
| A peer below the feed rate got the newest packets first, so the owed ones came last | The backlog is split once. The newer part goes in order, with its repairs |
| Cycles of pulls added their delay to the feed's reserve at every report, until it equalled the delay. Every packet then seemed to be in its last round and got parity | Standby pulls and stalled gateways report no reserve |
| Copies and parity filled a narrow link, which kept the margin low, which called for copies | None while a limited path overflows or has a backlog |
| The margin stayed at zero until the old packets had expired, so every node kept changing upstreams | The monitor starts again at half the delay when packets flow |
| Links forgot their shares of a narrow path, and all resumed at its whole rate | The shares stay. An outage does not count as unused capacity |
| After 15 s, connections had to be dialled again, with up to 400 ms between attempts | Relays and publishers keep theirs for 2 minutes, and retransmit sooner |

Measured one after another:

| Change | Scenarios | Failed before | After |
|---|---|---|---|
| Reserve of standby pulls, and a loss estimate that forgets an ended fault | Small MTU on five kinds of link, 20 runs | 16 | 1 |
| Splitting the backlog by its size, repairs included, and no copies of its old part | 30 outages, 360 runs | 13 | 1 |
| Shares of narrow paths | Paths of 1.5 times the load, 8 runs | 8 | 0 |
| Reserve of stalled gateways | Narrow links and choked gateways, 192 runs | 13 | 0 |
| Idle timeout and retransmissions | Random scenarios with such an outage added | 11 of 300 | 11 of 1,000 |

Most of those last eleven have another fault within a delay of the outage's end, or a delay below 0.5 s.

## What failed

- **Splitting only when the first unsent packet was old.** After heavy loss the backlog consists of repairs, and the link
  kept working on those at the edge of their slots.
- **A later split on links that seem fast.** Whether a link is narrow is unknown until it has overflowed. One split at two
  fifths of the delay serves both, and gives up some packets that were not owed.
- **Splitting as soon as the peer's margin was near zero.** A subscriber that has just joined gets there after one brief
  cut, and then lost 0.76 s of packets that would have arrived. The peer must also have lacked an ample margin for a third of
  the delay.
- **Treating the symptoms of the inflated reserve.** Limits on bursts and a wait for the sibling made one set of scenarios
  worse, 25 of 216 runs failing. The trace showed a sender that skipped packets with 0.9 s to spare, which led to the reserve.

## A clock error found on the way

Releases were up to 73 ms early when a cut interrupted a handshake. The acceptor keeps reports that overtake the last
flight, and echoed the time at which it processed them, up to 300 ms after their arrival. It now echoes the arrival time.
With that, and with links left out of the link state until they have answered, 0 of 30 seeds of
`join-behind-restarted-gateway.toml` fail, against 5 of 14.
