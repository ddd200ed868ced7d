# A holder's short fault is charged with a whole venue outage

**Found by** the independent test of the replay and records fixes (model-run).

**How it shows.** A 1 s cut of the holder's link near the end of an 11.5 s venue cut gives `venue` 0 packets and `last_mile` about 1,900.

**Cause.** By reading: `DeliveryReporter::on_gap` assigns the whole range to the cause at the blackout's end.

**Not fixed.**
