# A match that had ended kept its share of a relay's uplink

**Found by** the independent test of admission (model-run).

**How it showed.** Ingests had suspended half of their feeds. The others' matches ended, their subscribers waited for the next match, and nothing resumed.

**Cause.** The feed shedder and the uplink's demand counted each requested feed with its declared bitrate.

**Fix.** At gateways and ingests, a feed that has been silent for half of its arrival margin costs nothing. When it returns, it has its rank, and the last feeds are shed again.
A feed that is shed, or that falls silent while the node lags, still counts, because the node cannot see whether it is on the air.

**Tried.** Waiting until the last packet's slot had passed ended the suspensions 0.3 s after the two delays that are promised.

**Tests.** `FeedShedderTest.AFeedThatIsOffTheAirLeavesItsShareUntilItReturns`, and the scenario `matches-end-on-a-full-ingest`, for which the checker no longer counts an ended match as a relay's load.
Of 19 seeds, one missed one packet. With a rate of 10.5 Mbit/s, one feed in nine seeds resumed 0.8 s too late, which was not traced.

**Cost.** An upstream outage of over a second looks the same, so shed feeds resume for its duration.

**Still open.** An edge counts its subscriptions by their declared bitrates, on the air or not.

**Still open.** Seed 1000001 of that scenario is an expected failure since the wire's timing changed: the first feed misses 12 packets stamped 2.8 s after the second ingest's crash, long before any match ends.
That is the loss of the kept feeds while a relay that is only just too slow begins to shed.
