# A restarted encoder on a named pipe never returned

## Found by

The independent client test (model-run).

## Symptom

With a backup input, the new writer of the main input's pipe blocked for good.

## Cause

The reading thread ended at the first end of file, while the process went on.

## Fix

With two inputs, a named pipe is opened again after each end.

## Test

`PipeInput.TakesTheNextWriterIfItMayRestart`.

## Cost

None.
