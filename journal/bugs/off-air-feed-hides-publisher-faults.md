# Before a match, the alerts hid the active publisher's faults and fired for its standby

**Found by** the independent test of the operator's tools (model-run).

**Symptom.** With a read-only spool at the active publisher, the only alert was `FeedrelayUnhealthy` for the intact standby.

**Cause.** An off-air feed excused any number of a publisher's problems. A standby exported no metric with its feed's name, so nothing excused it.

**Fix.** Each publisher exports `feedrelay_input_feed_idle_problems`, and the rule excuses only that many.

**Test.** "A feed that is off air hides no other problem of its publisher" in `alerts_test.yml`.
