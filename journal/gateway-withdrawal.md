# An impaired gateway on narrow paths

[ranges.md](ranges.md) describes the design that has replaced this one.

## Problem

A gateway that was impaired but alive cost packets in 76 of 256 scenarios: those among seeds 0 to 479 of the `narrow-paths`
family that have a link fault. All have a healthy path. Three paths carry at least 28.8 Mbit/s for a load of 21.1 (1.37 times), the
cut takes 400 of the permitted 500 ms, and six round trips take at most 1.5 of the other 2.1 s.

Each feed searched for itself at each node. The trials, and the impaired gateway's own pulls, filled the paths. Better rules per
feed had gained little ([failover.md](failover.md)).

The deciding experiment added an event that kills the gateway 350 ms after its fault begins. Only 1 of the 256 then failed. So
the network needed one early decision about the node. Splitting the sequence range between two upstreams was not built: it
would not stop the impaired gateway's own copies.

## Steps

Each row adds to those above it. 55,470,235 packets were checked in each. Differences of three or four scenarios are noise.

| Change | Failed | Packets missed | Mean backbone overhead |
|---|---|---|---|
| None | 76 | 297,164 | 1.528 |
| A gateway with no flawless inbound link withdraws | 17 | 9,550 | 1.351 |
| So does one whose live links are all flawed, since a rate limit spares idle links | 8 | 3,055 | 1.330 |
| No stale keys in path vectors; the first candidate is always on standby | 6 | 2,717 | 1.326 |
| No move from degraded narrow paths to a narrow detour | 6 | 2,154 | 1.324 |
| A withdrawal holds for 1 s and leaves a damping penalty, in place of 4 s or more | 3 | 489 | 1.328 |
| One of the flawed links must come from an ingest | 3 | 279 | 1.330 |
| A withdrawn gateway no longer stops its own pulls from other regions | 8 | 28,925 | 1.375 |

The rule on detours is within the noise. It stays because in seed 434 three feeds moved to paths that had room for one.

## What failed

- **A sibling's link as evidence.** In a region without ingests, a dead or impaired sibling and ordinary loss on the paths made the
  healthy gateway withdraw. `dead-gateway-on-narrow-path.toml` failed with 55 of 100 seeds, against 0 before and 0 with the last row.
  The family did not show it, because all of its regions have venues. Of 133 variants, half with one venue and two thirds with a
  fault in one direction, 13 failed at first (63,423 packets of 21,639,624), 9 with this rule (51,099) and 4 without it (4,835).
- **Stopping the withdrawn gateway's own pulls.** That frees the paths even if no `Withdrawal` arrives. But in random seed 1456 a
  healthy gateway withdrew, probably because reordering on its only venue link looked like loss. It then starved the edges, which
  had no other working gateway: 33 of 101 variants failed, against 0 without this rule. Now only the receivers act, each on its own view
  of the substitute. False withdrawals remain, and raise that scenario's overhead from 3.9 to 4.5. The rule could return with a
  stricter test of the ingest's link.
- **Withdrawing after 50 ms in place of 100:** 5 failures against 3. **Holding it for 2 s:** 7.

## Not covered

- A gateway in a region without ingests never withdraws, nor does one whose outbound direction alone is impaired. Its links to
  the edges could be the evidence for both, but other workers serve them.
- A gateway that is short of CPU time does not withdraw. Duplicates under CPU shortage were not examined.
