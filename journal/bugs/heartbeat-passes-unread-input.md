# Subscribers reported a silent source when a paused publisher resumed

**Found by** the independent test of the core (model-run).

**How it showed.** After about 1 in 10 pauses of the publisher's process that were longer than the delay, subscribers wrote `source_silent`. The encoder had never paused.

**Cause.** The first heartbeat after the pause could leave before the input was read. It had the current time and the old sequence number, which means a silent encoder.

**Fix.** For 100 ms after a stall of more than 500 ms, the heartbeat advances only to the last packet that has been read.

**Test.** `SourceEpoch.TheHeartbeatDoesNotPassUnreadInputAfterAStall`.

**Without a stall.** A publisher that was only short of CPU time did the same, and `signal_lost` came late. UDP and RTP inputs now tell the heartbeat while their sockets hold
packets. SRT and RIST inputs do not. Test: `TheHeartbeatOfASlowProcessDoesNotPassUnreadInput`.
