# A short outage of the edges is blamed on the holder

**Found by** the independent test of the replay and records fixes (model-run).

**How it shows.** When both edges lose connectivity for 2.3 s, 6 of 8 gaps are `last_mile`. At 3.5 s all are `network`.

**Cause.** A cut that costs packets can be shorter than the 3 s after which a node counts as unreachable. For the same reason, the live view blamed
a dead edge on its subscribers and a dead venue on the network for up to 3 s (a known issue), and nothing showed that an edge was lossy unless two
holders failed on it.

**Fix.** Edges send four heartbeats a second. An edge or venue is unreachable after 1.5 s while its gateway hears other nodes. A shorter silence of
an edge is recorded if a subscriber lost its link to it then, and frequent ones show a lossy edge.

**Test.** `FaultScheduleTest`, `AnInterruptionOfAnEdgeBelowItsTimeoutExplainsAGap`, `ALossyEdgeIsNotBlamedOnItsOnlyHolder`,
`ADeadEdgeIsNeverShownAsItsSubscribersFault`, `ADeadVenueIsNeverShownAsTheNetworksFault`.

**Cost.** Three more datagrams a second from each edge to each gateway of its region.

**Short delays.** Below 2 s, a subscriber reports before the 1.5 s have passed, and the live view named the wrong party. It now says `unknown` until the
events can have arrived (`ADeadVenueIsNeverShownAsTheNetworksFaultAtAShortDelay`, `AHolderIsNamedOnlyAfterItsEdgesTimeoutAtAShortDelay`).

**No fix is possible** for an edge that loses packets only towards a single holder. Whether the edge's side or the holder's side of that route drops a
datagram, every process sends and receives the same bytes. `AnEdgeThatIsLossyOnlyTowardsItsOnlyHolderIsNotBlamedOnIt` is an expected failure.

**Later.** `last_mile` now needs failed links to two edges, and one is `unknown`: `AFailedLinkToOneEdgeHasAnUnknownCause`.
