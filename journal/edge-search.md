# A subscriber's search for an edge

## Problem

The paced search of `cpu-shortage.md` stopped the redial storms, but `two-edges-fail-after-cut.toml` then missed packets
in 8 of 12 seeds, and three limits in `failover_test.cpp` had been loosened for it: 220 to 260 ms, 900 to 1,300 ms and
5,400 to 5,600 ms. It counted dials, and a cut used them up although they had cost no edge anything. After the cut it
dialled one edge a second, often a dead one.

## Steps

The measure is a generated family of simulations: 2 to 20 edges, delays of 1 to 4 s, 0.5 to 35 Mbit/s, access round trips
of 5 to 120 ms with up to 5% loss. Most begin with a cut of up to 24 s or a stall of all edges. Up to all edges but one then
fail within one delay. Each row adds to those above it. The changes within a row were not measured one by one, and other
parts of the protocol changed meanwhile.

| Change | Failed of 400 |
|---|---|
| None | 62 |
| A dial stops at its cookie. Several such probes run at once, and only handshakes are rate limited. The standby's replies refresh the candidates | 41 |
| The next edge goes live at once, and is not asked for the remainder of a blackout. An outage is no round trip sample. A probe that times out is replaced at once | 24 |
| Directories name no edge whose report is overdue. After a late answer of the standby, the primary gets 60 ms more | 17 |
| An edge that failed earlier gets no new timeout. A link is restarted when its edge answers a claim. An edge that the directory names is probed anew | 13 |

The remainder of a blackout was the surprise. Its expired packets made the margin in the pull zero, so the second edge split
the backlog again, at a later point, and deferred packets that were owed.

| Variants not used for tuning | Failed at `939a1ac` | Failed now | Missed now, of packets checked |
|---|---|---|---|
| 600 of that family | 93 | 30 | 11,755 of 63,602,412 (166,778 before) |
| 150 in which all edges are down and one returns | 84 | 3 | 659 of 15,452,338 (116,264 before) |

The original scenario passes seeds 1 to 40, and the three limits are restored. The first needed the standby to be asked a
round trip before the primary's timeout.

## Cost in a storm

2,000 simulated subscriptions at 3% access loss, in the 8 s from the fault on; one run each, from `939a1ac` to now. Datagrams
are the control and handshake datagrams to and from subscribers.

| Fault | TLS handshakes | Datagrams | In the busiest second |
|---|---|---|---|
| None | 0 to 0 | 286,384 to 286,382 | 37,078 to 37,092 |
| All edges pause for 250 ms | 0 to 0 | 295,837 to 297,584 | 44,174 to 45,947 |
| For 480 ms | 1,446 to 500 | 345,324 to 330,055 | 85,048 to 78,311 |
| For 800 ms | 5,595 to 480 | 447,276 to 387,160 | 184,183 to 119,960 |
| For 3 s | 13,320 to 4,128 | 920,163 to 726,173 | 263,254 to 198,794 |
| Five times for 900 ms | 22,094 to 3,831 | 1,057,436 to 1,042,553 | 267,604 to 201,428 |
| 1 of 6 edges is killed | 697 to 699 | 307,309 to 307,490 | 42,661 to 42,321 |
| 15 of 60 | 1,082 to 1,045 | 320,377 to 318,456 | 48,243 to 47,458 |
| 3 of 6 | 2,210 to 2,035 | 358,149 to 349,644 | 63,570 to 59,599 |

## What failed

- **Renewing the pulls at every claim reply on an unhealthy link,** together with a round trip estimate that stalls no
  longer inflate, raised the control datagrams of the five pauses from 733,000 to 867,000. The inflated estimate had been an
  accidental backoff. Claims now back off sooner, and only a long silence restarts a link.
- **Dropping the failed edge without a penalty.** At short delays it stayed the standby, and 32 of 100 seeds of
  `failed-edge-as-standby.toml` failed. With the penalty, none does.
- **An edge that does not hear the subscriber looked healthy** once its pull was dropped, because an idle link has a longer
  echo timeout. Keeping it failed took `third-edge.toml` from 11 to 4 of 300 seeds (16 at `939a1ac`). Also ignoring
  penalized edges as alternatives gained nothing, and was not kept.

## Still failing

- 26 of the 30 have an access round trip of 80 or 120 ms, and 29 follow a blackout. Senders resume with two fifths of the
  delay as margin and regain it slowly, while a double failure takes a failure timeout, a response timeout and three round
  trips. A later split of the backlog was not tried.
- In a long outage three edges are probed at a time, and gateways that are silent too are dialled only every 4 to 8 s. If
  just those three are down when a cut ends, the search takes another second or more.
- At a delay of 1 s, the only returning edge of 12 or 20 can be found too late.

## A revoked subscriber never gave up

An edge that refuses a certificate still answers probes, so the search kept waiting for its next handshake and never asked the
gateways, whose refusal alone is final. An edge's refusal now starts a directory request.
