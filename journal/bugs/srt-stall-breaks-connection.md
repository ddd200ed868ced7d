# Input that an SRT encoder dropped during a long stall of `publish` started no epoch

**Found by** a check of the overflow reports (model-run). After a stop of 8 s, 3 s of input were missing from the recording, with no
gap, no `epoch_changed` and no count.

**Cause.** The encoder had given the connection up after 5 s. libsrt 1.5.1 returns the messages of a broken connection without their
time (`receiveMessage`), so they were stamped after the stall, and the change of connection no longer overlapped it.

**Fix.** After a stall, such messages get the time of the last dated one.

**Test.** `SrtInput.MarksAnOverflowIfItsConnectionBreaksAroundAStall`.

**Cost.** Those messages lose their spacing. The loss still has no count, because each connection numbers its packets anew.
