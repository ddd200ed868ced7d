# Forged untagged media retained memory and paused zero-copy sends

**Found by** a security review of the code (model-run).

**Symptom.** Datagrams with an upstream's address, and no key, could make a connection retain 23.5 MiB and pause its tag lists for two minutes at a time.

**Cause.** Each of up to 94 packets that waited for a list retained a 256 KiB chunk of packet memory. The decision to pause counted only
unauthenticated packets.

**Fix.** A waiting packet is a copy of its bytes, about 140 KiB per connection at most. A pause also needs authenticated evidence: over 1% of the
packets that lists have announced must have stayed unverified.

**Tests.** `TagList.WaitingPacketsRetainNoPacketMemory`, `TagList.UnlistedPacketsCauseNoPauseWhileTheListedOnesArrive`.

**Cost.** A packet that has waited is copied and hashed twice.

**Limits.** While a link loses over 1% of its packets, or its receiver drops as many as duplicates, a forger can still cause a pause. Forged packets can
also fill the waiting list, so that the packets of a lost list need a repair.
