# An outage after a break adds a gap before it

**Found by** the independent test of the replay and records fixes (model-run).

**How it shows.** A backbone cut as the second half starts gives the first half a false `network` gap of about 25 ms.

**Cause.** By reading: one span covers the break and the outage, and its start stops counting as off air once it has missed packets.

**Not fixed.**
