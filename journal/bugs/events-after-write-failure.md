# One failed write ended the events file for good

## Found by

The independent connector test (model-run).

## Symptom

After the disk was full for 3 s, no further event was written, and the file ended within a line. An output without a receiver also
wrote no `delivery_record`.

## Cause

The writer's thread returned at its first error. The record's timer started at the first write.

## Fix

Events stay queued, and the write is repeated every 100 ms. A file that ends within a line gets a newline before the first event. The
timer starts at the first poll.

## Test

`EventWriter.*` and `DeliveryTest.WritesARecordEachMinuteWithoutAReceiver`.

## Cost

None.
