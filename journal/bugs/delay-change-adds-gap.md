# A change of the delay near a feed's start or end billed a gap

**Found by** the independent test of the clients (model-run).

**How it showed.** With no fault, a reload from 6,000 to 2,500 ms three seconds before a match gave a `network` gap of 2.45 s without packets.

**Cause.** The report applied a new delay at once. Subscribers approach it at 0.2 s per second.

**Fix.** The boundaries of a break tolerate every delay that a subscriber can have reached. That applies only to spans without missed packets.

**Test.** `ADelayThatIsLoweredJustBeforeAMatchAddsNoGap`, `ADelayThatIsRaisedJustBeforeTheEndAddsNoGap`.
