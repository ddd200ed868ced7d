# `delete` skipped the unsaved packets of a spool of release 0.2.0

**Found by** the independent test of the operator's tools (model-run).

**How it showed.** `delete --all`, `--to` or `--epoch` erased an epoch's 300 saved packets. The next publisher then saved its other 300, and replay served them.

**Cause.** That spool has no record of its clock, so its epoch was taken to be possibly later than the order.

**Fix.** An epoch in the order's ranges began before the order. The order applies to it up to the archives' time of the command.

**Test.** `DeletionClocks.ADeletionOfAllAppliesToTheSpoolOfAKnownEpochAfterAReboot`.

**Cost.** That [erased later packets](deletion-after-reboot-erases-later-packets.md) of a clock that was behind, so the order now ends earlier.
