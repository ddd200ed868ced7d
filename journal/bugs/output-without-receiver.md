# An output without a receiver counted as delivered

**Found by** a rehearsal as a rights-holder (model-run). An SRT decoder disconnected, `/health` stayed healthy, and the availability was 100%.

**Fix.** Packets that an output has no receiver for are a gap with the cause `output` and the reason `no_receiver`, for SRT, RIST, named pipes and unresolved names alike.
An output that has never had a receiver counts only while no other output of the feed has had one. Otherwise a spare listener would be a permanent outage, and
without that case a restart would hide a dead decoder.

**Cost.** Those packets are no longer in `released_bytes`. Of several decoders on one listener, only the last one's departure counts.

**Test.** `test_an_output_whose_receiver_leaves_is_an_outage`.
