# The wall clock of timestamps

Every process read the wall clock once. A publisher that started 40 days behind stamped a live match 40 days old, and a routine
`delete --to` erased it. Expiry only needed a fresh reading. Timestamps are harder, because they also define the slots, and
must not decrease within an epoch.

| Option | Problem |
|---|---|
| Stamp with the current wall clock | A step moves every slot: a step of -5 s lost the feed in `feedrelay-lab run` |
| Slew towards it | 40 days at 0.2% take 55 years |
| Keep the live timestamps, and let archives add a correction | Two archives learn of a change at different packets, so their copies differ |
| Restart the publisher | The ingest drops the old connection, and with it the repairs of the last delay |
| **A new epoch on the same connections** | Chosen. The ingest permits two epochs. The end-to-end test misses no packet through steps of +4 s and -2 s (900 sent in each) |

That still misdates everything before the correction, which may never come. So ingests and archives send their time, and the
largest group that agrees wins. One node is not enough: relays with wrong clocks are a normal fault. The tolerance of 10 s
leaves ordinary errors to the host's clock, which is the more exact one.

A publisher that starts cut off has no votes. Its timestamps are provisional until it has some, and no packet leaves before
that. The correction is applied when the spool is read, and is synced before the first offer. Rewriting the spool instead would
have needed twice its space, and a protocol for a crash in the middle.

A publisher that exits before it has any vote left a spool that looked 40 days old, and `delete --to now-720h` erased all 1,000
packets of a test as soon as its successor had saved them. The spool now records the unconfirmed clock as an offset from the
monotonic clock, which a successor in the same boot shares. A suspension stops that clock and would pass for a step, so it counts as
a reboot. After a reboot only a wall clock that is still behind is evidence. One that is ahead is not used: a wrong guess would age
the packets, which is the fault itself. A spool with the wrong time on a host that has rebooted with the right one remains unsolved.
