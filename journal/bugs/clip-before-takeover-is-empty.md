# A clip just before a takeover was empty and complete

**Found by** a model-run tester.

**Symptom.** With copies 2 s apart it had `saved: 262`, `duplicates: 262` and no packet.

**Cause.** The packets lay behind the cut, and counted as duplicates although their originals were only context.

**Fix.** The replaced publisher's timestamps select the successor's copies until the takeover. A packet is a duplicate only if its original is returned. See
[chain-selection.md](../chain-selection.md).

**Test.** `SelectionModelTest`.

**Cost.** Such a clip can be longer than its range by the lag.
