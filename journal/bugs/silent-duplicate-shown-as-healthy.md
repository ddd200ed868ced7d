# The dashboard was green while one of a holder's two subscribers was cut off

**Found by** a model-run tester.

**How it showed.** "Everything on air, 7 of 7" for 53 s of a cut of 60 s, with 8 subscriptions.

**Cause.** A silent subscription counted as ended after 8 s if its host reported another one of the feed. A frozen process, or one with another route, lacks packets all the same. Before that it was in no count.

**Fix.** That rule remains only for the connections of one SRT receiver. A subscription stays in the total as silent, and the state is `at_risk`.

**Test.** `ASilentDuplicateOnAHostThatStillReportsStaysInTheTotal`, which replaces the test of the old rule, and `test_a_silent_subscriber_stays_counted_while_its_holder_has_another` in Chromium.

**Cost.** A killed duplicate that is not restarted raises a warning for up to an hour.
