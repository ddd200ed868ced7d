# A publisher's restart moved a backbone cut to the venue

**Found by** the independent test of the clients (model-run).

**How it showed.** A restart of 1.4 s within a cut of 16 s billed 11 s and 980 published packets to the venue.

**Cause.** A venue's event explains the time for its detection before it and for the recovery after it, whatever else has failed then.

**Fix.** An outage of the venue's or the subscriber's region now takes precedence over those margins. Without such an event nothing tells the two causes apart.

**Test.** `ARestartOfThePublisherTakesOnlyItsOwnSlotsFromABackboneCut`.
