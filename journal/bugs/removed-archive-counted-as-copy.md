# A removed archive stayed connected, kept recording and counted as a saved copy

**Found by** a model-run tester.

**How it showed.** 45 s after an archive had left `network.toml`, without a revocation, it fetched all 500 packets of a new publisher. With one
listed archive running, they were reported `saved`.

**Cause.** The bulk service accepted any node's certificate, and nothing told a publisher that an archive of its profile was no longer listed.

**Fix.** An archive closes and refuses the bulk connections of unlisted nodes. It sends each saver an `ArchiveRoster`. The saver gives no packet to
an archive that most of the others omit, and ignores its reports. A veto by one archive was rejected: configurations have no order, so one that had
missed a reload would exclude every new archive, and one stolen key could stop saving.

**Tests.** `RemovedArchive`.

**Cost.** One new message, which 0.3.0 ignores. A new archive counts only once half of the others have reloaded, and a refused one dials every 50 ms.

**Remains.** A publisher that has heard as many removed archives as listed ones cannot tell them apart. Revoking the archive, as the guide says,
covers that.
