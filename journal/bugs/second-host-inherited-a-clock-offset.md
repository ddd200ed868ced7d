# A publisher inherited the clock offset of another host

**Found by** a model-run tester, in the fix of [a new epoch on an asymmetric link](new-epoch-on-asymmetric-link.md). No release had it.

**How it showed.** Two hosts shared an IP address, and had booted 60 ms apart. The second one's publisher had a round trip of 180 ms, and the first one's 10 ms. Its whole epoch was released 60 ms late.

**Cause.** The address stood for the host. A sample refutes an inherited offset only beyond half of its round trip, and a longer route never gives a better sample.

**Fix.** Both publishers must also have the same boot time within 5 ms. It is the difference of the two clocks in the request's first checkpoint, so no message changes.

**Test.** `OnlyAPublisherOnTheSameHostInheritsAnEstimateAtOneAddress`.

**Cost.** A restarted publisher inherits nothing if its wall clock was stepped during its last epoch, and may inherit nothing if the nodes outvote that clock.
