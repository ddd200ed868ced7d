# After a deletion just before a restart, a replay misordered payloads and omitted one

**Found by** seed 1098 of `ReplayModelTest`, which fails in release 0.3.0 too.

**Cause.** The restarted publisher's epoch was a side range, with anchors in a copy of another lag. By that offset, its first packets lay in the break of the deletion, before its predecessor's last two.

**Fix.** A displaced segment fills no break before the position at which it continues its own spool.

**Test.** That seed.

**Cost.** None known.
