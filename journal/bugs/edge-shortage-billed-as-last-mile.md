# Gaps in an edge's shortage were billed as `last_mile`

**Found by** a model-run tester of the dashboard: 2 of 47 gaps in one run, in which all edges of a region lacked bandwidth.

**Cause**, from reading the code. Two failed links confirmed `last_mile`. The edges' own reports of a shortage, which the manual ranks higher, were consulted only if the subscriber had named the network.

**Fix.** A gateway records such a span as the network's if its edge has reported a lack of capacity at its start and at its end. Of two otherwise equal versions of a record, that one prevails, so that all nodes agree.

**Test.** `FailedLinksAreTheNetworksUnlessTheyOutlastTheShortageOfTheirEdge`. The tester's scenario was not run again.

**Cost.** A holder's own outage that lies within such a shortage is the network's. Gateways of 0.3.0 may keep the other version.
