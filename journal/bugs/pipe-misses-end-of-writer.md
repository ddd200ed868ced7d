# A named pipe input could miss the end of a writer

**Found by** `PipeInput.TakesTheNextWriterIfItMayRestart`, which failed once under ThreadSanitizer on a busy host.

**Cause.** The input opens the pipe again for each writer. Linux reports no `POLLHUP` for a writer that had left before that, although its data is still readable.

**Fix.** After 100 ms without data, the input reads a reopened pipe anyway. That returns 0 if it has no writer.

**Test.** `PipeInput.ReportsTheEndOfAWriterThatLeftBeforeThePipeWasReopened`.
