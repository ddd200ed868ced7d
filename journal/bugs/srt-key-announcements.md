# Key announcements disconnected gosrt and a later libsrt

**Found by** a model-run tester.

**Symptom.** MediaMTX 1.17.1 was disconnected every 10 s. libsrt 562958a9 disconnected after 3 s.

**Cause.** gosrt before 0.17 ignores an announcement with the same key index as the last one, also a repetition, and all probes had the even index. The edge did not answer the receiver's own announcement.

**Fix.** Each round announces both indexes, the current key first, so a lost answer is repaired too. The receiver's announcement is confirmed.

**Test.** `SrtSenderTest.AReceiverThatRequiresAlternatingKeysConfirmsEachRefreshThroughLoss`, `TheReceiversOwnKeyAnnouncementIsConfirmed`.

**Cost.** One more control packet per round.
