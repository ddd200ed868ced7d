# Replay called a short result complete

**Found by** the independent storage test (model-run), in seven forms.

**How it showed.** `replay` exited with 0 although the range's second half was in a cut-off publisher's spool (984 of 2,004 packets), an
earlier epoch's tail or a whole epoch was still being fetched (6,440 and 4,000 missing), an epoch's start had not reached the archives, the packets
before a cut were lost and `--to` was given, a deletion spanned an epoch boundary, or the client's clock was 30 s ahead.

**Cause.** `complete` was the default. Archives knew only the packets that one of them had held, stored no end of an epoch, and took a
silent publisher for an ended one. The one check for growth used the client's clock and the lag of an offer of unknown age.

**Fix.** Publishers report *marks* with each offer: the epoch's first and last packet, its clock, its predecessor, and whether it has ended. Archives merge
them, store them in the manifest, and confirm no packet before the epoch's succession is synced. The spool keeps each epoch in
`marks.v1` until two archives have synced its end, so the next publisher ends the epoch of one that was killed. The live path passes on
the first sequence number. Published packets that no archive holds are gaps, and so are deleted ones between others. An epoch without an end makes
the time until the next epoch incomplete. Only timestamps of the epoch itself are compared, so no other clock matters.

An epoch without an end cannot taint all later times, although its publisher might still be recording: one lost host would make every later
replay incomplete for good.

**Tests.** `ReplayCompleteness.*`, and the deletion check of `ReplayModelTest`.

**Cost.** The manifest has format version 3, which 0.2.0 refuses. The first packets of an epoch wait for one write of the manifest, and `publish` exits
up to one offer and one such write later. If a killed publisher's spool is never used again and no standby took over, a range that
includes the time after its last packet stays incomplete.
