# A deletion left the copies in a standby's recording

**Found by** a model-run tester.

**Symptom.** At 35 Mbit/s with copies 12 s apart, `delete` exited with 0, and a replay returned all 5,135 payloads.

**Cause.** The search for copies read at most 32,768 packets on each side of a time, by the epoch's mean rate.

**Fix.** It reads until the timestamps cover 31 s and the clocks' difference, and its window has no limit in packets.

**Test.** `DeletionOfDistantCopies.ErasesThemAtAnyPacketRate`.

**Cost.** About 450 MB of memory for two recordings of 35 Mbit/s (computed).
