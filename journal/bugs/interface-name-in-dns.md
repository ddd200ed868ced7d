# A multicast output looked its interface's name up in DNS

**Found by** a model-run tester.

**Symptom.** Without an answer from the name server, each such output held the site back for 10 s.

**Cause.** `localaddr` was resolved as a host before it was tried as an interface.

**Fix.** An interface of that name comes first.

**Test.** `DualStackTest.AMulticastOutputDoesNotResolveTheNameOfItsInterface`.

**Cost.** None.
