# Replay repeats payloads after a restart on the same spool with a later copy

**Found by** the independent test of the record and restart fixes (model-run).

**Symptom.** A publisher was killed, and restarted at once with a copy that was 0.3 to 1.5 s later. In 8 of 8 runs, replay repeated payloads with status 0,
for example 0-599, 505-571, 598-1102. Nothing repeated live.

**Cause.** `is_handover` assumes that the epochs of one spool have the same input, so `StreamMerger` does not compare them with their predecessor. That leaves two repetitions.
The new process records 505-571 in an epoch that never airs, while it waits for its acceptance. It then airs from the last packet that the ingests have, and the killed one had also spooled 598-599.

**Attempt.** Comparing an epoch that never aired with its predecessor removed the first repetition, but not the second. It was rejected because it omits saved payloads: a file that is
[rewound at a restart](replay-omits-rewound-file.md) while no ingest is reachable was replayed as 0-399, in place of 0-199 and 100-399.
A fix needs a stored mark that the successor has recognized its input as a copy.

**Test.** `ReplayCompleteness.ARestartOnTheSameSpoolWithALaterCopyRepeatsNoPayload` is expected to fail. It shows the first repetition.

**Since [the chain](../replay-chain.md) replaced the merger.** The unaired epoch has no link, so it is a side range, whichever spool it is from. `test_replay_overlaps.py` has it on real processes.
