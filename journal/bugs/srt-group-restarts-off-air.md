# An SRT group missed the match after a rolling restart

**Found by** a model-run tester.

**Symptom.** After both edges had restarted off air, 7 of 10 connected groups got no packet of the next match.

**Cause.** A member advertised only the anchors that its own packets had used. The second new member knew none, and began at the initial sequence number again.

**Fix.** A member inherits the anchors and the end of a silent member that got further, and so passes them on.

**Test.** `SrtGroupTest.NumbersContinueAfterBothEdgesHaveRestartedOffAir`.

**Cost.** None. The messages are unchanged.
