# A successor repeated a short overlap of a padded stream live

**Found by** the independent final test (model-run).

**Symptom.** A successor's copy of ffmpeg's CBR output was 0.6 s later, and began 9 to 12 datagrams before its predecessor's end. Those aired twice, in 6 of 6 runs. Replay was right.

**Cause,** from a trace of two runs. The successor sent no probe. A probe needs five runs of identical payloads, and it had got one and four. Then its input delivered nothing for 250 ms,
presumably because `KeyframeMarker` held a PAT. `CopyDetector::is_pending` ends after a tenth of the delay, so all input aired.

An earlier probe does not match either, because its fingerprint lies beyond the predecessor's end. `PredecessorIndex::find_tail_timestamp` then needs a first payload that is
unique, which padding is not, and that is among the last four packets.

**Not tried.** A search in the last four runs would not help without a probe. A longer wait takes time for repair from every handover of such a stream.
A match by padding alone can discard new payloads ([bug-padding-taken-for-later-copy.md](padding-taken-for-later-copy.md)).

**Tests.** `RepeatedOverlapTest.AnOverlapAirsOnceIfPaddingDelaysTheFirstProbe` and `RepeatedOverlapTest.AnOverlapThatBeginsWithPaddingAirsOnce` are expected to fail.

**Fixed since** by [anchor lists](../anchor-lists.md): a probe is a single payload, so one datagram with a PCR in the overlap suffices. An overlap of only padding
still airs twice, as an `estimated` join. A second cause was the rule for a file that is published again: both inputs began with a null datagram.
