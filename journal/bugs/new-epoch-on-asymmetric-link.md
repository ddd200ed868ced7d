# A new epoch that starts on an asymmetric link is released late

Open. In sweep seed 9200764, one ingest receives everything 200 ms late when the publisher is killed and a new epoch starts. Subscribers
that get the epoch through this ingest release it 98 ms late for about 4 s, and have gaps when the offset is corrected.

An epoch's clock offset is measured along the chain that delivers it, and is wrong by half of that chain's asymmetry. The other
ingests have a better measurement, which nobody asks for. The hosts' clocks are unsynchronized, so they give no bound.

We suspected the new use of socket wait times, or receiver credit. The reduced scenario has late or early releases in 5 of seeds 1 to 40,
both before and after those changes.

Not tried: starting a new epoch from the previous one's offset, as far as the new measurement's round trip allows.
