# The messages of slow feeds exceeded the reserve

**Found by** the independent core test (model-run).

**How it showed.** Twenty subscriptions of 64 kbit/s filled 79% of an edge. After the other edge's crash it sent 123% of its uplink, and all had gaps.

**Cause.** Each subscription needs 25 to 30 kbit/s for progress messages and probes, which no budget counted.

**Fix.** The load with its headers and 30 kbit/s per subscription must fit in 97.5% of the surviving uplinks.

**Test.** `Headers.ReserveCoversTheMessagesOfSlowFeeds`.

**Cost.** A region refuses feeds below about 0.2 Mbit/s before its budget is full: 16 of those 20 are admitted. Why the overloaded edge suspended nobody was not traced.
