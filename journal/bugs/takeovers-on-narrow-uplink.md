# Delivery collapsed on a narrow uplink that both publishers share

**Found by** the independent core test (model-run). Reproduced with a 3 Mbit/s feed on a 4.5 Mbit/s uplink: after one gateway had lost the ingest in
use, the publishers replaced each other every 2.7 s, and subscribers missed 1,339 packets in 10 s.

**Cause.** The move to the other ingest made the feed late. Relays then requested it through both ingests, which filled the uplink. The standby took
that for `delivery_stalled`, and each takeover added a backlog that stalled its own epoch.

**Fix.** A publisher with one uplink refuses such duplicates once its links to both ingests are full, as one with several uplinks already did. A standby
ignores a stall while the queue on its own way to every ingest has grown with it.

**Test.** `StandbyMonitorTest.IgnoresAStallThatCongestsItsOwnUplinkButNotAFailure`.

**Cost.** A standby whose own uplink was congested does not answer a stall for two delays.

Changes of ingest on such an uplink had [a second cause](ingest-pulls-for-lost-gateway.md).
