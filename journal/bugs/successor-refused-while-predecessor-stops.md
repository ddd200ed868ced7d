# A publisher that started just after SIGTERM of its predecessor exited for good

**Found by** the independent clients test (model-run). Release 0.2.0 did not have it.

**Symptom.** With an SRT, RIST or pipe input, the successor exited with status 3 (`feed_in_use`), or with 2 on the same port.
The units restart after neither, so the feed stayed off air.

**Cause.** A stopped publisher [reads its input for the receive delay](signal-discards-received-input.md). Meanwhile it kept
its port, and its ingests took it for a publisher that continues.

**Fix.** A refusal is final only if its cause is. A publisher announces at once that it stops, and ingests queue its successor.
An input whose port is in use is opened again for up to 10 s, before the publisher's timeouts start.

**Tests.** `tests/e2e/test_successor.py`, `StoppingPublisherTest`.

**Cost.** A port that stays in use is logged at once, but ends `publish` only after 10 s. With a longer receive delay than that,
a successor on the same port still has to start after its predecessor's exit.
