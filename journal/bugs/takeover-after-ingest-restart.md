# A takeover after both ingests restarted repeated payloads

**Found by** the independent test of the publisher fixes (model-run). The publisher died with both ingests, at a delay of 8 s. About 65 payloads
repeated if the standby's input was 0.5 s later, and a false gap was reported.

**Cause.** A standby dropped its checkpoints at every interruption of its views. Restarted ingests have none, so it took over without a cut.

**Fix.** It keeps them until a view names a publisher, and cuts there once that publisher has had the time to redial.

A related loss: a standby that made contact only after the publisher's death had one checkpoint, which could be ahead of the packets that were
sent. It now counts back from there to the gateways' coverage.

**Test.** `IngestRestartTest`, `ReturningStandbyTest`.

**Cost.** None.
