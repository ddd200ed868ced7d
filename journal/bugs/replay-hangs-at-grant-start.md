# Replay hung if the grant started in a backlog

**Found by** the independent storage test (model-run).

**How it showed.** A holder whose grant began during a venue's outage got no packet and no event in 45 s, with `--timeout 5`.

**Cause.** The range began at the hole's start. Once the hole was filled, archives listed the packets before the grant as held and did not
return them. Each such reply restarted the timeout, and each listing made the client ask again.

**Fix.** A fetch reply names the end of the packets that are before the grant, and the client skips them. Packets that an archive lists and fails to
return restart the timeout only once.

**Test.** `ReplayCompleteness.AReplayEndsIfTheGrantStartsInAHoleThatIsFilledMeanwhile`.
