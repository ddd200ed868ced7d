# A deletion just before a takeover erased nothing that a replay returns

**Found by** a model-run tester.

**Symptom.** With copies 2 s apart, all 262 payloads came from the successor, with status 0.

**Cause.** The selected packets lay behind the cut. The search erased copies of selected packets, but not their originals.

**Fix.** A packet that the replaced publisher stamped before the takeover takes its original with it. See [chain-selection.md](../chain-selection.md).

`--resume` does the same for such packets that a spool saves later.

**Test.** `SelectionModelTest`, `DeletionOfSpooledCopies.ErasesTheSuccessorsCopiesOfPacketsFromBeforeTheTakeover`.

**Cost.** None.
