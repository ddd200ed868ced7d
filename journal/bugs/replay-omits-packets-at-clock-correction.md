# Replay omitted saved packets where a wrong clock was first corrected

**Found by** the independent venue test (model-run).

**Symptom.** A publisher with a wrong clock recorded reordered RTP input before it reached a node. Replay returned 2,248 of 2,250 saved packets, with status 0.

**Cause.** An epoch that never aired is left out while another one is on air. Its last packets had the timestamp of the next epoch's first packet, so that epoch counted as a rival. So did a predecessor on the same host whose air time extended past its last packet.

**Fix.** `EpochTimeline::get_rival_air_time` excludes air time that starts at the epoch's last timestamp, and that of its predecessor.

**Test.** `EpochTimelineTest.AnEpochThatStartsAtTheLastTimestampIsNoRival` and `APredecessorThatWasAcceptedAfterItsLastPacketIsNoRival`.
