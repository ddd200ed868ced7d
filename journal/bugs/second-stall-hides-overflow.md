# A second stall of `publish` hid the input that the first had lost

**Found by** `SrtInput.MarksAnOverflowIfItsConnectionBreaksAroundAStall`, which failed once under ThreadSanitizer on a busy host. That this caused the failure is inferred from the code.

**Cause.** `ReleaseStamper` compared the last packet with the latest stall only. If the process stalled again before the next packet, the loss started no epoch.

**Fix.** It remembers, until the next packet, that the last one preceded a stall.

**Test.** `ReleaseStamper.ASecondStallDoesNotHideTheLossOfTheFirst`.
