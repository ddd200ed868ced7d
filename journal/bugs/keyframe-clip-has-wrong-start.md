# `--keyframe` started at the wrong packet, or omitted a fill

**Found by** a model-run tester.

**Symptom.** It started inside a keyframe interval after a handover or a takeover by a later copy, omitted a fill between the keyframe and `--from`, and started 12 s
early while a backlog was being saved. All had status 0.

**Cause.** The listing combined each epoch's last held keyframe by rules of its own, which knew neither links nor fills nor unsaved packets.

**Fix.** `KeyframeSearch` reads the output that precedes the start, and waits for its holes. See [chain-selection.md](../chain-selection.md).

**Test.** `SelectionModelTest`, `SelectionEnds.TheKeyframeMayLieInABacklogThatIsBeingSaved`.

**Cost.** One keyframe interval is read twice.
