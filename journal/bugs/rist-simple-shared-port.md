# A second publisher on a simple-profile RIST port took the first feed's stream

**Found by** the independent clients test (model-run).

**Cause.** librist binds with `SO_REUSEADDR`, and Linux gives unicast datagrams to the last socket bound. Only a wildcard address
and the main profile had an exclusive socket.

**Fix.** The input's proxy binds both ports exclusively. A second publisher exits with 2.

**Test.** `RistInput.DoesNotShareThePortsOfTheSimpleProfile`.

**Cost.** Two descriptors.
