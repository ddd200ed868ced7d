# An archive without a live path fetched through the venue's uplink

**Found by** the second independent test of the core (model-run).

**How it showed.** With two archives, an uplink of 1.5 times the feed, and one archive's gateway down for 30 s, packets were saved up to 26 s late. The other archive had them all.

**Cause.** A peer's inventory counted only after 1.5 s, so that packets on the live path do not cross an ocean twice. The publisher's offer came just before that, and claimed them.

**Fix.** An inventory counts at once for a known epoch that the live path has stopped delivering. What a peer has not sent 0.75 s after the publisher's offer is requested from the publisher too.

**Tests.** `Saving.AnArchiveWithoutALivePathFetchesFromItsPeerAndSparesTheVenuesUplink`, and `APeerThatSendsSlowlyDoesNotDelaySaving` for the fallback.

**Cost.** With a slow peer, saving takes up to 0.75 s longer, and some packets are sent twice. An archive whose live path is lossy, and not dead, still asks the publisher first.
