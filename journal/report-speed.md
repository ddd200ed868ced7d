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

## The command's own time

In a profile, the ledger's indexes and the JSON tree took most of it, on one thread. The command now merges into a `RecordSet`, which has one hash index, and decodes each answer on the thread that has fetched it.
Rows are built without initializer lists and without a copy. These changes were timed together, alternately with the old command on one running network: the one above with six declared feeds, on two cores of an overloaded guest.

| | Before | After |
|---|---|---|
| CPU time of the command, s | 2.79 / 2.65 / 2.97 | 1.20 / 1.57 / 1.14 |
| Its peak memory, MB | 372 / 399 / 383 | 304 / 297 / 317 |
| Wall time, s | 24.8 / 8.9 / 11.7 | 8.2 / 6.6 / 5.1 |

The gateways' background work alone filled those cores, and the first run also waited for their records, so the wall times say little.

## What is left

The command still receives about eight copies of each record: an archive sends its recent ones from its files and from memory, and each gateway those of its region. A report that is incomplete makes two requests.
