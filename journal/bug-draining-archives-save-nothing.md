# Two draining archives saved nothing while all others were down

**Found by** the independent storage test (model-run). It was a regression of [waiting for an archive that remains](bug-drain-with-unreachable-successors.md).

**Symptom.** 236 of 1,509 packets were saved, none after the fault. Now all are, within 2.8 s.

**Cause.** The wait had no end. Its purpose is that the guide's check never passes while only draining archives hold a saved packet, and that check fails anyway while the others are down.

**Fix.** Draining archives wait only while one that remains has answered with a working disk in the last 2 s. Otherwise they say so in their inventories. An archive that remains is not caught up
while such a peer says so or is silent for 2 s, and afterwards until it has fetched what it lacks.

**Test.** `DrainWithoutRemainingArchives`.

**Cost.** If all remaining archives fail between the check and the removal, the operator has to repeat the check. While several archives drain, 2 s of silence from one fails the others' `/health`.
