# A standby with earlier input takes over at the encoder's start (open)

**Found by** reading; it is a known limit.

**Symptom.** If the standby's input is earlier by more than its timeout, it takes over although the active publisher works. Subscribers get `epoch_changed`.

**Why it has no fix.** Until the active publisher gets its first payload, an input that is 1.2 s later and one that is dead cause the same messages. The dead one
needs a takeover within the delay, and a copy may be up to 30 s later. A longer timeout only moves the limit, and takes the time for repair from every such takeover.

**Test.** `StandbyTest.AnEarlierInputCausesNoTakeoverAtTheStartOfTheEncoder` is expected to fail.
