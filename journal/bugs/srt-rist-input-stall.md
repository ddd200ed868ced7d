# A stall of `publish` with an SRT or RIST input was blamed on the encoder

## Found by

The independent client test (model-run). The missing overflow was known from the standby publisher's tests.

## Symptom

A stop of 700 ms gave `source_silent`, `pat_error` and a burst. After a longer one, lost input started no epoch.

## Cause

Packets were stamped when the library released them, and only UDP inputs marked an overflow.

## Fix

`ReleaseStamper` notices a stall of the process, dates packets back to when they were due, and marks a loss that overlaps the
stall as an overflow.

## Test

`ReleaseStamperTest`.

## Cost

None.
