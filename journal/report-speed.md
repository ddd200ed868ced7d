# The time of `report` with 50,000 subscriptions

## Problem

`feedrelay report` took 12 to 20 s, and the target is 2 s. Each of 24 gateways sent the 150,000 records of all regions, which both archives sent too. **The target is not met.**

## Options

| Option | Verdict |
|---|---|
| Compare digests of groups of records, and fetch the groups that differ | Not built. A third of the records are open and change all the time, so nearly every group would differ |
| Ask one gateway per region | Not built. One that has just restarted may lack what its siblings have |
| Each gateway sends its own region's records, and all of them only if the report would be incomplete | Chosen |

Other regions' events still come from every gateway, so that a loss which only one of them knows fails the report. Their evidence does not, so that no gateway vouches for records which it has not sent.
Without archives, the gateways' copies decide completeness, so they send everything.

## Results

The network of `bench/status_latency.py` ran with one edge per region and six venues. Its 44 nodes and the command shared three cores of a busy guest. The old and new commands
ran alternately with `--format csv`, and their counts and times were equal.

| | Before | After |
|---|---|---|
| Wall time, s | 17.5 / 15.7 / 9.9 | 7.4 / 4.9 / 9.8 |
| CPU time of the command, s | 4.8 / 4.8 / 4.8 | 2.2 / 2.2 / 2.6 |

That includes a CSV writer that no longer copies its rows, whose gain was not isolated.

## What is left

The command's own CPU time exceeds the target. In a profile, much of it was the allocation and destruction of a JSON tree with 50,000 rows, and the rest the ledger's four indexes, of which a report needs one.
An archive also sends its recent records twice, from its files and from memory. A report that is incomplete takes longer than before, because it makes both requests.
