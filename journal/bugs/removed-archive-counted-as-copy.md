# A removed archive stayed connected, kept recording and counted as a saved copy

**Found by** a model-run tester.

**How it showed.** 45 s after an archive had left `network.toml`, without a revocation, it fetched all 500 packets of a new publisher. With one
listed archive running, they were reported `saved`.

**Cause.** The bulk service accepted any node's certificate, and nothing told a publisher that an archive of its profile was no longer listed.

**Fix.** An archive closes and refuses the bulk connections of unlisted nodes. It sends each saver an `ArchiveRoster`. The saver gives no packet to
an archive that most of the others omit from a [later configuration](../configuration-order.md), and ignores its reports. A veto by one archive was
rejected, because one stolen key could stop saving.

**Tests.** `RemovedArchive`.

**Cost.** One new message, which 0.3.0 ignores. A refused archive dials every 50 ms.

**Remains.** A removed archive counts if it runs 0.3.0, or if as many of the others still list it as omit it. Revoking the archive, as the guide says,
covers that.
