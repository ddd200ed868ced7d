# A holder's second window was billed at a quarter

**Found by** a model-run tester.

**How it showed.** 764 of 2,863 packets were billed, after a decoder had been switched off in the first window.

**Cause.** The next window's reporter deducted the outputs' unwritten packets since the start of the process.

**Fix.** It deducts only those since its own start.

**Test.** `ASuccessorDeductsOnlyItsOwnUnwrittenPackets`.

**Cost.** None.
