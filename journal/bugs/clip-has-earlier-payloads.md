# A clip had the earlier payloads of a standby that began to save

**Found by** a model-run tester.

**Symptom.** With a standby whose copy is 6 s later, a clip of the payloads 900 to 1,098 returned 300 to 1,098.

**Cause.** The plan read the chain around `--from` only if the archives held packets of a side range there. It also waits for those that are still in a spool. They then arrived without the
chain's earlier packets to compare with, and were taken for a fill before the clip's first packet.

**Fix.** The packets that a spool may still supply count too.

**Test.** `SelectionEnds.AClipHasNoEarlierPayloadsOfAStandbyThatBeginsToSave`.

**Cost.** A clip near an unsaved side range reads up to 30 s of context.
