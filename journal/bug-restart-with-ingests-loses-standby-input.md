# A publisher that restarted with both ingests left a hole, although its standby had the input

**Found by** the independent core test (model-run). The time of the restart neither aired nor reached the archives.

**Cause.** Restarted ingests know of no standby, and accept the restarted publisher at once. The standby waits 1.5 s for a publisher to redial, and recorded only after a whole delay without an ingest.

**Fix.** A standby with the same stream records its history whenever the active publisher changes without a takeover.

**Test.** `StandbyTest.RecordsTheDowntimeOfAPublisherThatRestartsWithBothIngests`.

**Cost.** Up to 1.5 delays of input are uploaded twice.

**Still open.** That time does not air, and subscribers report `signal_lost`: the test's last check is expected to fail. Restarted ingests would have to hold
back every new publisher until a standby has had the time to redial, which is not built.
