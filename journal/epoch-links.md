# Epoch links

**Problem.** A handover without a standby decided where the stream continued, and did not store that. Replay inferred it again from content and clocks,
by other rules. In model-run tests on real processes, a restart with a copy that was 0.6 s later repeated nothing live, and 138 to 145 of 2,000 payloads in the replay.
A backup encoder could not record an outage, because nothing stored told its epoch from one that had aired: 7.5 s were missing from a `complete` replay.

**Decision.** The deciding publisher writes one immutable link per epoch, and a role for the others (`EpochLinker`).

| Option | Result |
|---|---|
| A fenced log of what aired | Needs a quorum. The feed has to air through one ingest and one gateway |
| Link when the epoch is accepted | An epoch that waits for its handover is accepted before its position is known, and restarts without input would chain empty epochs that no archive sees. The link is written with the first packet that may air |
| Send the link on the live path | About 60 bytes in progress messages that are full with three epochs, and it needs its own acknowledgement, because the link can follow the epoch's announcement. Subscribers need only the join, which takes one byte |
| Raise the term above the spool's last one | Not built. It would let a restarted publisher displace one that is on the air after a restart of the ingests, and replay needs only the order that the live path used |
| Link the epoch that a queued publisher stamps before its acceptance | Not built. It would prove those duplicates in a loop too, but needs a map from the history to its sequence numbers. Replay proves them by anchors |

**Waiting for a gateway.** The first design let every standby wait until its ingests had a gateway. That takes 0.4 s from every takeover in an outage of the gateways, and `GatewayWaitTest`
has a case in which that costs 8 packets. A late cut is harmless if the standby has the same packets no earlier, so only the other takeovers wait.

**Recording.** Three rules decided when a standby recorded, and two of them needed the same stream. One remains: it has heard no active publisher for a delay.

**Random outages** (`StandbyModelTest`, 1,500 seeds, model-run). In 15, a restarted publisher took over at a keyframe, and up to 2 s that only the standby had were never
saved. The standby now records at any change of publishers that is not seamless. In 10, both took over in a partition, and subscribers repeated payloads at its end, under the flags
of a join that they had not followed. They now report `estimated`. Letting every standby wait for a gateway would have prevented those 10.

**Checks.** `bench/scenario_families.py takeovers --first 8000 --count 300` missed 0 of 2,559,553 packets.
