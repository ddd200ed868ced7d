# A standby with a dropout took over, and its cut retracted aired packets

**Found by** the independent core test (model-run).

**Symptom.** The standby and one ingest lost the encoder and the network for 1.5 s, and all subscribers lost that time without a gap. So they did with 0.7 s
if the standby's input dropped during a tolerable cut of the active publisher.

**Cause.** A cut promises that the successor replaces what follows it. The standby cut before a pause of its own input, in which the active publisher had gone on.

**Fix.** It does not take over during a pause that began with the silence or covers the newest checkpoint, nor for as long again, at most 1.5 s. A stall
does not count directly after a pause. If the safe checkpoint lies in a pause of a whole timeout, the standby cuts there, at a keyframe.

**Tests.** `StandbyDropoutTest`, `StandbyPartitionTest`.

**Cost.** See [bug-crash-before-encoder-pause.md](crash-before-encoder-pause.md).

For an input that returns before the network by more than that wait, see [bug-partitioned-standby-retracts-packets.md](partitioned-standby-retracts-packets.md).
