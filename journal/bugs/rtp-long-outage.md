# An RTP outage of over 3,000 packets was not counted

## Found by

The independent connector test (model-run).

## Symptom

One second lost at 35 Mbit/s gave no `input_packets_lost`.

## Cause

Every longer step was taken for a restart of the sequence numbers. A RIST input had the opposite fault: it counted any step up to
32,767, and none above.

## Fix

`OutageEstimator` counts a step if the arrival time and the timestamp have advanced as that many packets did before, also across
wraps. RTP inputs, merged legs and RIST inputs use it.

## Test

`RtpReorderBuffer.CountsAnOutageOfAnyLengthAndNoRestartOrPause`.

## Cost

None. With constant timestamps, the arrival time alone decides (`OutageEstimator.CountsByTheArrivalTimes…`). An outage of over 65,535
packets is then undercounted, because nothing tells a wrap from a restart.
