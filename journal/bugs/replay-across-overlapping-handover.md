# Replay repeated or reordered payloads at a handover

**Found by** the independent venue test (model-run), and reproduced on real processes with a second publisher that starts 0 to 0.2 s before the first one's SIGTERM.

| The successor's copy | Replay | Cause | Fix |
|---|---|---|---|
| 0.5 s later | `0-1193 1006-4499` | Epochs that did not overlap in time were never compared | An epoch of another host is compared with the last 2 s before it. A match that begins where the earlier epoch began is a second publication of a file, and is returned twice |
| 0.5 s earlier | `0-1023 1211-4499 1024` | The order of three lanes was not transitive. The successor's first epoch, which never aired, preceded the predecessor's last packet, and led to the successor, which then counted as the running stream | A running stream that aired yields only to a packet that precedes it directly. It also displaces unaired packets that rejoin a third epoch |

**Tests.** `ReplayCompleteness.ASuccessorThatBeginsWithALateCopyOfThePreviousEndRepeatsNoPayload`, `AShortStreamThatTwoHostsPublishInTurnIsReplayedTwice`, and
`StreamMerger.FinishesAnAiredEpochBeforeASuccessorThatAnUnairedOneLeadsTo`.

**Cost.** A replay hashes 10 s of packets on each side of such a handover.
