# A hung spool disk withheld an epoch that had begun offline

**Found by** the second independent test of the core (model-run).

**How it showed.** A publisher started during a cut, its disk hung, and its link returned. 454 packets stayed unsaved, and a replay was `complete` without them.

**Cause.** An epoch is offered only once its confirmed clock is on disk, so that a later publisher gives its packets the same timestamps. That write hung. Meanwhile the next
epoch's offer told the archives that the spool had nothing else.

**Fix.** A disk that has stalled for 2 s is not waited for. While an epoch is withheld, the running one does not count as offered, so a replay states the doubt.

**Test.** `ProvisionalTime.AnEpochIsSavedAlthoughItsFinalClockCannotBeWrittenToAHungDisk`.

**Cost.** If the publisher then dies, its successor corrects the rest of that epoch by its own measurement, which can differ.
