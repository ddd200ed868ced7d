# Packets that an output missed were billed as delivered

**Found by** the independent records test (model-run). The connectors test (model-run) found the first case too: a failed output's counters froze. A
second output's gap was invisible below the first one's lifetime total, and an outage in a subscription's first 10 s counted as nothing.

**Cause.** The reporter took the maximum of cumulative counters over the outputs that still worked, and the state `starting` lasted for the delay plus
7.5 s whatever happened.

**Fix.** A failed output loses every later packet. `OutputLossCounter` takes the worst output of each episode. A subscription that lacks the feed 2 s
after its acceptance is in a gap.

**Test.** `OutputLossCounter.CountsTheWorstOutputOfEachEpisode`, `AnOutageRightAfterTheAcceptanceIsAGap`, `test_a_failed_output_is_an_ongoing_gap`.

**Cost.** When outputs fail at different times, the released total is below that of each one.
