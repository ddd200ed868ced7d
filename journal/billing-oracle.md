# Checking `report` against simulated runs

**Problem.** Wrong totals and causes were found one example at a time. The record tests drove real record keepers with invented subscribers and edges, and the simulator ran real relays and subscribers without any record keeper.

**Choice.** With `--billing`, each simulated node runs a real `RecordKeeper` on its relay's telemetry messages, and `check_billing` builds real reports from the ledgers of the nodes that can answer. [The lab's page](../docs/lab.md#delivery-records) lists the checks.
It is off by default, because the messages would redraw every fixed seed. Ordinary random scenarios rarely have a gap, so each seed gets one to three further blackouts. A seed takes about 1.3 s of CPU time.

**What it does not check.**
- `RecordService` has threads and files, so `RecordHost` stands in for it. Spools and archive files never lose a record, and no checkpoint is requested.
- Simulated publishers never end a feed, no grant has a window, and no subscriber is killed unless it is stalled at its end.
- A cause passes if any fault of that party overlaps the gap, also one that leaves a healthy path. So it does not show the causes that are decided by time, such as an outage that explains a gap 5 s later.
- Where a publisher dies or starts, 1 to 63 ms of a gap were billed to the network (2 of 60 seeds). That is not fixed, and gaps under 100 ms are not checked for their cause.

**Results.** The first version failed 8 of 60 seeds. It found [five ways in which final totals changed](bugs/late-evidence-changes-final-totals.md), and [a lost final report](bugs/final-report-lost-in-a-burst.md).
After those fixes, 4 of 150 fresh seeds (1000 to 1149) failed. Three showed two further bugs, which are fixed: the counts of a blackout with several epochs, and [a freeze during an outage](bugs/freeze-in-an-outage-billed-to-network.md).
In seed 1070 a venue's cut follows an outage of the edges, and 0.5 s of it is billed as `last_mile`, because the subscriber keeps a cause for a delay and a second. That stays open.
No seed had a wrong count of gap packets, so the difference of 3,208 and 3,228 packets that was seen once stays untraced.

One failure is a limit: a subscriber's only gateway and its edge are both killed within a second of its exit. Its totals are then short, and `provisional`.
