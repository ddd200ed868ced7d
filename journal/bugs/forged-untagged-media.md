# Forged untagged media retained memory and paused zero-copy sends

**Found by** a security review of the code (model-run).

**Symptom.** Datagrams with an upstream's address, and no key, could make a connection retain 23.5 MiB and pause its tag lists for two minutes at a time.

**Cause.** Each of up to 94 packets that waited for a list retained a 256 KiB chunk of packet memory. The decision to pause counted only
unauthenticated packets.

**Fix.** A waiting packet is a copy of its bytes, about 140 KiB per connection at most. A pause also needs authenticated evidence: lists are numbered,
and over 1% of the packets must have been in no list that arrived in order. The receiver keeps two lists, so a packet that one list has overtaken is accepted.

**What failed.** The first evidence was that announced packets stayed unverified. Ordinary loss supplies that, so a forger could still pause a lossy link.
And lost lists announce nothing, so the link for which the pause exists never got one.

**Tests.** `TagList.WaitingPacketsRetainNoPacketMemory`, `TagListsTest.ForgedPacketsCauseNoPauseOnALossyLink`, `TagListsTest.LossOfTheOnlyLists…`.

**Cost.** A packet that has waited is copied and hashed twice. The second list takes 1.3 kB for each connection that receives media.

**Limits.** A continuous flood can fill the waiting list, so that the packets of a lost list need a repair.
