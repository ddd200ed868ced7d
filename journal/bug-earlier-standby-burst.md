# A standby with earlier input releases its lead in one burst

**Found by** the independent test of the publisher fixes (model-run).

**How it shows.** With a lead of 2 s at 21 Mbit/s, 158 packets were missed as `host_late`, in one run.

**Cause.** By reading: `choose_cut` gives about 4,000 packets one timestamp.

**Not fixed.**
