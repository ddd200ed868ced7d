# Anchor lists

**Problem.** A successor without a standby has to find out whether its input is a later copy. The pulled ingest decrypted up to 8,400 of the predecessor's
packets and compared fingerprints of four payloads. That repeated the overlap live in five unit tests: the packets had expired (two), the ingest had failed, or the overlap
was mostly padding (two).

**Decision.** The active publisher lists digests of payloads that have not recurred, at every ingest. A successor probes with single digests to learn its lag, and
finds the position in its own input by the predecessor's last 12 runs of payloads. All five tests pass.

| Option | Result |
|---|---|
| List every payload | 30 kB/s per ingest at 35 Mbit/s, and more than a request holds |
| List each datagram with a PCR, or one per 20 ms | A successor does not know which were listed, so it must probe a whole interval: 66 payloads at 35 Mbit/s, and 1,600 if the predecessor's input came in batches of 0.5 s. One in 16 by count makes any 32 probes sufficient, and needs no MPEG-TS parser. About 1.9 kB/s |
| No retractions | A table that is listed in the first second matches any later restart, with a lag of the predecessor's whole run. That would discard up to 30 s |
| Sample without a set of all hashes | Each pass of a loop then yields new anchors. The set takes about 1.3 MB at 35 Mbit/s |
| Only the list, without decryption | A killed publisher's last 250 ms are not listed. The ingest or gateway still decrypts its last 12 runs, at most 512 packets |
| Stop waiting after 32 unmatched probes | The keyframe of a still picture can have more recurring datagrams than that. The wait is a tenth of the delay |

**Wrong guess.** The rule "an input that begins with the predecessor's first payload is a file that is published again" seemed necessary. It broke every padded
overlap that began with a null datagram. Such a file is later by at least the span of the anchors, which the rule for loops already rejects, so it is gone.

**Random handovers** (`HandoverModelTest`, 3,000 seeds, model-run) found four faults that no written test had:

| Seeds | Fault | Fix |
|---|---|---|
| 11 | A queued successor's second list of probes was short and had no listed anchor, which refuted a true match. The whole lag aired again | A refutation needs 32 unmatched probes |
| 6 | With 2% loss in both inputs of a padded stream, too few anchors of the tail agreed | One suffices if its lag is the one that the probes measured. Three seeds remained, all reported as `estimated` |
| 4 | A killed publisher's tail ended at a packet that the ingest lacked | Such a packet matches any payload |
| 4 | Unequal round trips dated the predecessor's end after the successor's first input, which was skipped | Input that begins within 100 ms of that end, and has none of its anchors, airs whole |

**Loops.** `LoopDetector` is replaced by the balance of retractions and anchors. A loop shorter than about 200 ms is not recognized as one, but it has no anchors either, so its joins are `estimated`.

Two of the further seeds 10,000 to 11,999 fail, as with 0.3.0, and are not traced. In 11887 both inputs lose 2%, and a `new_stream` join repeats payloads. In 10613 a packet is published
with another header than it was written ahead with.

**Without an answer.** A successor used to start after a third of the delay, and repeated its lag if it was cut off just then. Nothing airs while no ingest answers, so it now waits
for one delay, at most 3 s (`UnansweredProbesTest`). A longer wait would keep its input from the archives for over 5 s. After it, the join is `estimated` and may repeat payloads.

**A rewound input** has the same payloads at the same times as a later copy, so no comparison can tell them apart. Airing it would repeat every later copy, and its content has aired
and is saved. `HandoverTest.AnInputThatIsRewoundAirsItsRepeatedPart` is expected to fail.

**Cost.** A publisher that starts within 30 s of its predecessor's last packet holds its first input for a tenth of the delay. Before, it waited for one round trip, and only within one delay.
