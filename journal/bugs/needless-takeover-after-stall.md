# A standby answered stalls that were not the publisher's

**Found by** sweep seeds 2000147, 3000489 and 4000350 (model-run).

| Symptom | Cause | Fix |
|---|---|---|
| A takeover raced with a gateway's move from a choked ingest. The standby then paused, and 90 packets were missed | Both take about two standby timeouts | If the queue at one ingest has grown with the stall, the standby waits for three |
| With that fix, a takeover from a choked publisher beside a choked ingest came after the slots | The ingest's replies were lost, and the later jump of the lag counted as a joiner's backlog | A jump counts only if other packets are missing |
| A takeover while the encoder was silent | An ingest that opens the feed then holds no packet that proves that it lacks none | A stall lasts no longer than the standby's input has waited |
| The lab reported `epoch_changed without a publisher restart` after a takeover | It knew only epochs with packets | It also counts accepted epochs, each once (`StandbyCheckTest.ARepeatedAcceptanceExcusesNoEpochChange`) |

With `host_rate_mbps` for the ingests, `takeover-to-choked-standby.toml` fails 0 of 8 seeds instead of 3. With its own limit per link, the standby sees no queue, and
[that bug](takeover-to-choked-standby.md) remains.

**Tests.** `StandbyMonitorTest.*Stall*`, and the regression `takeover-while-encoder-is-silent`.

**Cost.** A takeover from a choked publisher comes half as late again if an ingest is choked at the same time.
