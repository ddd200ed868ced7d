# One wrong SRT timestamp stopped the input, and the encoder was called silent

**Found by** a model-run tester.

**Symptom.** After one packet whose timestamp was 537 s ahead, nothing more was published. The encoder stayed connected, and the reports said `silent`.

**Cause.** libsrt waits for the due time of the first packet in its buffer. Only arrivals counted as a connection's progress, and only releases as the input's.

**Fix.** A connection that keeps receiving and releases nothing for its latency plus 1 s is closed, and its buffer counts as lost. A RIST input restarts its worker likewise.
While a packet is overdue, the input's state is `stalled`, and the publisher's heartbeat does not claim silence. The feed continues in a new epoch, as after an overflow.
Holding the heartbeat alone was not enough: subscribers still took the pause between two consecutive packets for a silent encoder.
The first version counted an encoder's pause of 1.1 to 1.5 s as such a stall, at its first new packet. An existing test showed that on a busy host.

**Test.** `SrtInput.KeepsItsConnectionOverAPauseOfTheEncoder`, `SrtInput.ReconnectsAfterOneWrongTimestampAndReportsTheStall`, `StallDetector`, `OverdueDetector`, `InputHealth.IsStalledAndNotSilent…`.

**Cost.** Such a packet still loses about 1.3 s of input. `input_lost` has a new reason.
