# A blocked recording stalled the other outputs of its feed

## Found by

The independent connector test (model-run).

## Symptom

A UDP output missed 114 packets when a recording of the same feed had been blocked for 10 s.

## Cause

The queue was one `std::vector`, which the release thread reallocated and copied at 43 MB.

## Fix

The queue is a list of chunks of 256 KiB.

## Test

`BackgroundWriter.AnAppendNeverCopiesTheWholeQueue`.

## Cost

None.
