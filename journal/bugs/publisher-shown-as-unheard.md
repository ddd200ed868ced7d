# Other regions showed a connected publisher as not heard

**Found by** a model-run tester.

**How it showed.** `publisher_heard_at` was up to a minute old, under the words "no publisher heard since".

**Cause.** The contact was published with the usual checkpoint of 60 s.

**Fix.** That of a publisher without input is published every 5 s. A feed that is on air without a failure implies a contact within two timeouts. The text says when it was last heard.

**Test.** `OtherRegionsKnowThatAPublisherIsHeard`.

**Cost.** One record in 5 s for each idle publisher.
