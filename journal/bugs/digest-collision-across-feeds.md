# A publisher could forge another feed's packet with a digest collision

**Found by** the review of [packet protection](../packet-protection.md), which accepted it.

**How it showed.** By reasoning only: the collision costs about 2^64 hashes.

**Cause.** A tag depended only on a 128-bit digest. A publisher that can write to a link could move the tag of its own packet to a colliding one of another feed.

**Fix.** The tag is a CBC-MAC of two blocks: the digest, and the epoch with the sequence number. A collision now only replaces the publisher's own packet.

**Test.** `MediaTags.PacketsWithOneDigestHaveDifferentTagsInAnotherEpochOrPosition`.

**Cost.** A second AES block for each packet and peer. The first was measured at 3 to 6 ns, of about 450 ns that an edge spends on each copy.
