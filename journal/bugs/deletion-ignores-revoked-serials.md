# `delete` and `prune` trusted an archive in `revoked_serials`

**Found by** the independent operator test (model-run), by reading.

**How it showed.** Such an archive's listing decided what was deleted, and its confirmation counted as one of the two.

**Cause.** The commands loaded only the signed revocations of `network.toml`.

**Fix.** They refuse the unsigned serials too, as nodes do.

**Test.** `Deleting.DoesNotCountAnArchiveWithARevokedSerial`.

**Cost.** None.
