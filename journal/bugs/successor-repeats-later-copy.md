# A successor with a later copy repeated payloads live

**Found by** the independent test of the publisher fixes (model-run).

**Symptom.** Without a standby, and with a copy that was 1 s later, a subscriber got packets 0 to 5019, and then 4029 to 10999.

**Cause.** The successor knew only the predecessor's last payload, and could wait for it for a tenth of the delay. A longer wait would take the time for repair from every handover.

**Fix.** It waits for as long as its input is known to be a repeat, which costs no slot. Its requests carry a fingerprint of its input. The ingest looks for
that among the predecessor's packets, and answers how far it is from their end. A match holds until a probe fails, or for good after three. An input that begins
with an earlier epoch's first payload is a file that is published again, and a stream whose last position recurs is a loop. Neither matches.

The independent check of this fix (model-run) found a regression. After a pause the ingest held less than one period of a 2 s loop, so a restarted publisher
discarded the rest of a pass. A match now counts only if the held packets span its lag. It also found that a returning predecessor repeated a copy that was over
1 s later, so the successor now dates its first packet back by the lag (`AReplacedPublisherEndsBeforeTheFirstPayloadOfALaterCopy`).

Comparing the predecessor's checkpoints was rejected: they are 250 ms apart, so every restart would wait that long.

The next check (model-run) found that this rule let copies repeat that were 1.4 to 2 s later. The ingest's packets cannot rule out such a loop, but the
predecessor can: it compares each fingerprint with samples of its last 30 s (`LoopDetector`), and sends the shortest possible period with its requests.
A request also carries the newest probe beside the first, whose packet may have expired by the acceptance.

An overlap of one to four payloads has no fingerprint, and was repeated. The ingest now also looks for the input's first payload among its last four
packets, if that payload is unique in at least 0.5 s. The successor then still has to find the predecessor's last payload in its input.

**Tests.** `ShortOverlapTest`, `LoopDetectorTest`, `LaterCopyHandoverTest`, `HandoverTest.ASuccessorWithAMuchLaterCopyRepeatsNoPayload` and `HandoverTest.*IsNoLaterCopy`.

**Cost.** A successor that is accepted within one delay waits for one more round trip, at most a tenth of the delay. The ingest decrypts up to 8,400 packets once.

**Still open.** A copy that is later by about the delay or more: `ASuccessorWhoseCopyIsLaterThanTheDelayRepeatsNoPayload` is expected
to fail. That needs fingerprints of every packet beyond its slot, and so a decryption of all feeds at all times. A standby recognizes such a copy.

**Fixed since** by [anchor lists](../anchor-lists.md), up to a lag of 30 s. "That needs a decryption of all feeds" was wrong: the publisher has the plaintext, and can list digests.
