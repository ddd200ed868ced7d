# `pid_error` was reported for a program that had left the PAT

**Found by** a model-run tester.

**Symptom.** After a change of the service ID and its PIDs, a flawless stream had one every 5 s.

**Cause.** The checker kept a PMT PID's streams for every program that it had carried.

**Fix.** Only the programs of the current PAT count.

**Test.** `TsCheckerTest.TheStreamsOfAProgramThatHasLeftThePatAreNotMissed`.

**Cost.** None.
