# `signal_lost` was false, late or missing

**Found by** the independent live-delivery and venue tests (model-run), and by the simulator's seed 601881.

| Symptom | Cause |
|---|---|
| After a restart or takeover with a silent encoder, the signal stayed lost | An epoch was entered only at a packet, and only the current epoch's heartbeat counted |
| `signal_lost` when the encoder resumed after a gap | Only a release ended the state "in a gap", so the first packet's wait for its slot counted as a loss |
| No `signal_lost` in a blackout before the first packet | The signal was not evaluated before the start |
| `signal_lost` 1.5 s after the first empty slot | A gap was followed by a pause of the encoder and then a blackout. The pause counted as a signal, although the heartbeats had stopped |

**Fix.** `SignalMonitor` has one rule: a slot has a signal if a packet is released at it, or if a heartbeat or the next packet proves
that the publisher ran and had none for it. It applies before the start too. After a gap, a pause counts only while heartbeats still arrive. Heartbeats carry the epoch's age,
and the release buffer enters an epoch at its first slot, with or without a packet.

**Tests.** `ReleaseModelTest.ReleasesEveryPacketAndFollowsTheHeartbeatsAcrossRestarts`, and one `ReleaseBufferTest` for each row.

**Cost.** `epoch_changed` can now precede an epoch's first packet by any time.
