# One datagram that looked like MPEG-TS left a feed without content for good

**Found by** a model-run tester.

**Symptom.** A feed of other data counted as `has no content` until a restart, and its standby never took over.

**Cause.** The count of intact TS packets began at its threshold, so that MPEG-TS is judged from its first datagram. That also made the format final.

**Fix.** The format is final only after 32 intact packets. Until then, the first other datagram ends the assumption.

**Test.** `InputHealth.TakesOtherDataForContentAfterAFirstDatagramThatLooksLikeMpegTs`.

**Cost.** None.
