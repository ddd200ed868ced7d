# One waiting SRT player wrote up to 90 log lines a second

**Found by** a model-run tester. It reconnected before its grant had started.

**Cause.** Only refusals before admission had a rate limit.

**Fix.** `log_limited` allows each format a burst of 20 lines and then one a second. The messages about SRT connections,
accepted publishers and unsigned deletions use it.

**Test.** `AFloodOfOneFormatIsLimitedAndHidesNoOtherFormat`.

**Cost.** When hundreds of callers leave together, most of their lines have the debug level.
