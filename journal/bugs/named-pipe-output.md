# A named-pipe output mishandled a reader's restart

## Found by

The independent connector test (model-run).

## Symptom

A removed pipe was replaced with a regular file that grew without limit. A reader that was replaced between two writes got 5 s old
data and no event.

## Cause

The pipe was reopened with `O_CREAT`. A departure was noticed only by `EPIPE`, and a pipe keeps its bytes while any end is open.

## Fix

Only an existing pipe is opened. A thread waits for `POLLERR` and closes the pipe at once. A reader that returns before that
thread has run still looks like one reader, because Linux keeps no record of the absence.

## Test

`PipeOutput.CreatesNoFileInPlaceOfARemovedPipe` and `PipeOutput.DiscardsUnreadBytesWhenItsReaderLeavesBetweenWrites`.

## Cost

One sleeping thread per named-pipe output.
