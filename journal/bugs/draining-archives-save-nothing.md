# Open: two draining archives save nothing while all others are down

**Found by** the independent storage test (model-run). It is a cost of [waiting for an archive that remains](drain-with-unreachable-successors.md).

**Symptom.** 236 of 1,509 packets were saved, none after the fault. The rest stay in the spool.

**Tried, and undone** (`911ede2`). Draining archives saved alone after 2 s without another one, and the others were not caught up until they held those packets. All were saved within 2.8 s.
But the independent check of it (model-run) cut off the new archives after the guide's check had passed, and then removed the draining ones. That lost about 490 saved packets.

The guide permits that removal at any time after its check, so copies on draining archives alone cannot count as saved. Late saving is the lesser fault.

**Test.** `CatchUp.DrainingArchivesSaveWhileAllOthersAreDown` is expected to fail.
