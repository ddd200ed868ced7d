# A recovered lead let replay serve packets before their slots

**Found by** the independent storage test (model-run). It was a regression of [writing ahead](waiting-input-lost-at-sigkill.md).

**How it showed.** A standby that played its lead faster was killed, and restarted at once. Replay served 269 aired packets up to 0.64 s before their live release.

**Cause.** Packets that are written ahead have future timestamps. The next publisher offered them at once, and an archive takes the newest timestamp for a time that has come.

**Fix.** A leftover packet is offered only once its epoch's clock, which the spool stores, has passed its timestamp.

**Test.** `WriteAheadTest.ARecoveredLeadLetsNoPacketBeReplayedBeforeItsSlot`.

**Cost.** The lead is saved no sooner than it would have been published. After a reboot the clock is unknown, and the packets are offered at once.
