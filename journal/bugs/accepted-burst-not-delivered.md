# A burst that `publish` accepted was not delivered

**Found by** a model-run tester. After an encoder's stall of 12 s, half of its 5,400 queued packets were gaps on idle links.

**Cause.** Every hop paces at a small multiple of the epoch's wire rate, which it measured from its own arrivals, a second late. A burst reaches a hop only as fast as the hop before it paces.

**Fix.** The wire rate is at least what carries the packets that the publisher's heartbeats count within one delay. Every hop learns that at once. The tester's script then missed nothing.

**Cost.** For one delay, such a feed asks its links and edges for the rate of its burst.

**Test.** `PacesABurstSoThatItFitsIntoTheDelay`.
