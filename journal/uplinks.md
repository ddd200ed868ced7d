# Bonding a client's uplinks

With two uplinks, losing the first cost 4,500 packets while the status said healthy.

## Two faults in finding paths

A sender learns a path from the receiver's reports, and the receiver from the sender's progress messages.

- An ingest began with one path, so neither end ever used the publisher's second. It now takes the count from the connection.
- Reports went to all paths only on the keepalive timer, and renewals in answer to progress kept that timer from firing. A path
  that was dead or slow during the first second stayed unknown, on any link. A trace showed a publisher losing 30% on two of its
  four uplinks, with the others idle. A renewal now also reports on each silent path.

## Selecting the interface

| Option | Verdict |
|---|---|
| Bind the interface's address | Linux still routes by destination, so it needs a rule for each uplink |
| `SO_BINDTODEVICE` | Changing it needs `CAP_NET_RAW`, and a modem that is plugged in again has a new index |
| `IP_UNICAST_IF`, set again every 500 ms | Chosen: no rule and no privilege, and replies may arrive on any interface |

## Uplinks that add up

Simulated: one feed of 3, 8 or 20 Mbit/s for 20 s, over two to four uplinks at the publisher and at each of two subscribers, each
too slow alone, with round trips of 5 to 100 ms, queues of 30 to 600 ms, up to 1% loss, and archives in a third of the cases.
[The measurements](measurements-before-0.3.0.md#bonded-uplinks) have the results. In the failures that we traced, packets were missed for three reasons:

- The first second or two, while each path's capacity is found by overloading it.
- The lag makes a second gateway pull from the other ingest, through the same uplinks.
- The lag makes the archives fetch the overdue packets, which prolongs it.

| Tried, on totals of 1.3 to 1.8 times the feed | Failed scenarios | Packets missed | Verdict |
|---|---|---|---|
| Once one path is full, measure all others together | 83 to 82 of 500 | 45,626 to 44,345 | No gain |
| No copies or parity while the paths cannot carry them | 36 to 40 of 300 | 34,594 to 30,476 | No gain |
| Wait half the slack, not an eighth, for a slow path before a repair | 38 to 45 of 300 | 24,634 to 31,686 | Worse |
| Archives fetch after 3 s, not 1.5 s | 82 to 79 of 500 | 55,921 to 40,790 | Helps, but leaves 2 s to save without the live path. It should apply only while the live link lags |

## Probing a path

The family `slow-uplinks` failed 83 of 300 seeds. A trace showed the cause. Each unmeasured path in turn got the whole backlog at up to
2.5 times the feed's rate, and lost or queued it while the measured ones idled. Batches of 29 packets were 320 ms of a 1 Mbit/s path.

| Tried | Failed seeds | Verdict |
|---|---|---|
| Batches sized by the path's rate | 37 to 33 of 150 alone; 35 to 11 of 300 beside a probing rate | Kept |
| Unmeasured paths get half the demand once one path is full | 37 to 20 of 150 | Too late for the first path |
| Every unproven path gets 1.2 times the demand, with the batches | 14 of 500 | Each path is still overloaded in turn |
| **It gets what the slower paths leave of that** | 2 of 500 | Kept |
| The same, divided evenly among the unproven paths | 0 of 500 | It would spread every link's start over all paths, bad ones too |
| A faster filter for the queue delay | 4 to 0 of 300 | `one-chain-grey` missed 17,198 packets instead of 1,721 |
| An idle path keeps its delivery rate; a floor of a tenth of the demand; lossy paths take load sooner | Within noise | Dropped |

With relays that hedge a late feed, 27 of 300 failed again, because a hedge through the second ingest crosses the same uplinks. A
publisher whose uplinks are full now sets `is_busy` in its offer (3 of 300), and the first gateway passes that on (26 to 19 of 300 at a
delay of 1.5 s). On five backbone families, the probing rate changed 9 failures of 350 to 7; `narrow-paths` stayed at 2 of 70, so its
cause is another one. The remaining failures begin with a move to the other ingest, whose link measures the same uplinks again. Sharing
the measurements between a client's links is not built.
