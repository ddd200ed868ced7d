# Replay omitted the start of a file that was rewound at a restart

**Found by** the independent test of clients (model-run).

**Symptom.** A publisher restarted within 0.3 s, and its input repeated the previous 1.3 s. Both passes aired and were saved. Replay returned 193 of those payloads only once, with status 0.

**Cause.** After a SIGKILL, the new process records one epoch while it waits for the ingest, and airs in a second one. Only the first had the spool's last epoch as its predecessor,
so the second counted as a handover to a host with a later copy.

**Fix.** Every epoch that continues no other one of its process has that predecessor.

**Test.** `ReplayCompleteness.AFileThatIsRewoundAtARestartOnTheSameSpoolIsReplayedTwice`.

**No fix is possible** if the successor has another spool directory, as it does while its predecessor is still exiting. An input that is rewound by under 2 s
then has the same payloads at the same times as a [later copy](replay-across-overlapping-handover.md). `--epoch` returns both passes.

## Omissions under CPU overload

An earlier independent test (model-run) saw replays lack up to 351 payloads at a handover on an overloaded host. With 30 busy processes on three cores, 5 of 27 handovers lacked some.
Each hole ended where the successor bound its input port, so no publisher had received those payloads.

**Since [the chain](../replay-chain.md) replaced the merger.** Content removes no packet of the chain, so the replay equals what aired. `ReplayCompleteness.AnInputThatIsRewoundAtAHandoverIsReplayedAsItAired`.

**The live feed** has the same limit up to 30 s: the successor's input and the ingests' anchors are the same for a rewound input and for a later copy, so the repeated part does not air.
