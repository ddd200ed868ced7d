# A replay whose decoder restarted was `complete` with packets missing, and resumed in mid-GOP

**Found by** the independent clients test (model-run).

**Cause.** The replay waited for the next decoder, but recorded nothing. RIST cannot count what a dead decoder missed, and only
live delivery waited for a keyframe.

**Fix.** A replay to SRT or RIST is complete only if one connection took every packet. After a disconnection it skips to the next
keyframe, and counts the skipped packets as dropped. A RIST decoder that dies within its timeout of the end is still not noticed.

**Test.** `test_a_replay_whose_decoder_restarts_is_incomplete`.

**Cost.** A handover between two overlapping decoders also gives status 4.
