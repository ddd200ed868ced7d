# Gaps had the wrong length or cause

**Found by** the independent records test (model-run). A half-time break was billed as a network gap; an outage at a feed's start was off air; a
backbone cut after an encoder's pause was the venue's; dead edges were the holder's last mile; a dead subscriber was affected again in the next match;
alternating causes made over 100 gaps of one; a new region or a lower delay changed past reports.

**Cause.** Events explained spans through generous windows, which used today's configuration. A restarted gateway dated failures from its own start.

**Fix.** Off-air windows end at the first slot unless the subscriber recovered in time, and apply to spans with missed packets too. A venue's event
explains only gaps that began before the slots of its end. Each region's leader records its activity and the delay, from which reports take the
regions and the delay of that time, and from which a new leader dates dead edges.

**Test.** `tests/monitoring/gap_attribution_test.cpp`, `ASubscriberThatDiedInOneMatchIsNotAffectedInTheNext`.

**Cost.** One checkpoint per region every 2 s. Reports of older files change only where they showed one of these errors.
