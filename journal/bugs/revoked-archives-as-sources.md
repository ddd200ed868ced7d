# Two revoked archives passed as each other's source

**Found by** the project's own review; it was a known limit.

**How it showed.** A publisher gave its backlog to two revoked archives, and counted them as copies, if they answered before any other node.

**Cause.** An archive was trusted as soon as any other node had sent its list of revocations.

**Fix.** Packets and acknowledgements also wait until all ingests and archives of the profile have sent their lists, or for one second
after the second list. A publisher that reaches no honest node cannot learn of a revocation at all, and to require an ingest would stop
saving whenever the ingests are down.

**Test.** `SavingRights.TwoRevokedArchivesThatAnswerFirstDoNotPassAsEachOthersSource`.

**Cost.** While an ingest or archive is down, a starting publisher's first `saved` event comes up to one second later.
