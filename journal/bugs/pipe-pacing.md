# Files and pipes were paced wrongly after a change of their source

## Found by

The independent connector and client tests (model-run).

## Symptom

A file whose PCR moved to another PID took 3 minutes instead of 9 s. After a stall of 4 s, a pipe stayed 2 s behind for good.
After a source outage of 1.8 s, `publish` stopped reading for as long again, and the writer lost 3,167 datagrams.

## Cause

Other PIDs were ignored for 64 MB. The lag that could be recovered was limited to 2 s. The outage's PCR step was scheduled from
the present, although that time had passed.

## Fix

Another PID's clock takes over when it has advanced 200 ms alone. The lag has no limit. Late data in a long PCR interval with few
bytes catches up by its bytes.

## Test

`StreamPacerTest.FollowsThePcrToAnotherPid`, `CatchesUpCompletelyAfterALongStall` and `DoesNotRepeatTheOutageOfALiveSource`.

## Cost

None.
