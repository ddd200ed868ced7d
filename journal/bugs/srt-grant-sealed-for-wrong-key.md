# After a restore, grant --srt wrote URLs that did not work

**Found by** a model-run tester.

**How it showed.** With `authority.toml` and `grants/` restored and new keys from `init`, `grant --srt` exited with 0 and both URLs delivered nothing.

**Cause.** The grant is sealed with the edges' keys in `keys/`, and nothing checked that the edges run with them.

**Fix.** `grant --srt` and imports compare each key's serial with the one that its edge presents. For an edge that does not answer, another unrevoked
key in `grants/` is an error. The guide backs up `keys/` too.

**Tests.** `test_an_srt_grant_is_not_sealed_for_a_key_that_the_edge_lacks`.

**Cost.** One more handshake, or 2 s if an edge is down.
