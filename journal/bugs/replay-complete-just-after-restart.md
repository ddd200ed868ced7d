# A replay of the present was `complete` directly after a publisher's restart

**Found by** the independent test of replay on real processes (model-run). Release `7e57dec` has it too.

**Symptom.** With the venue's gateway or both ingests down, a publisher was killed and restarted on its spool. A replay up to 0.35 s after the restart exited with 0, and lacked 123 packets that were saved later.

**Cause.** An epoch's end tells a replay that its host has nothing later, unless an offer names a later epoch. The new process reported the old epoch's end while its own input still waited for an ingest's answer.

**Fix.** A running publisher reports a leftover epoch's end only together with its own epoch, or once it has had no input for 2 s, or when it exits. Offering an empty epoch at once would leave one behind for every start without input.

**Test.** `StoredLinks.ARestartEndsTheEarlierEpochOnlyOnceItHasOfferedItsFirstInputOrHasNone`.

**Cost.** After a restart without input, a replay of the old epoch's end waits up to 2 s longer.
