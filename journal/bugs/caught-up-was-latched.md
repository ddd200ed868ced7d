# `caught_up` described the past, and draining copied nothing

**Found by** the independent operator test (model-run).

**How it showed.** Replacing three archives one at a time, each time after all others were healthy, lost 10,078 of 15,198 saved packets. A rebuild whose peers
paused for 20 s ended healthy with 89% missing.

**Cause.** The flag was computed only until it was first true, and a lost peer counted as having nothing left to fetch. Placement ignored `draining`.

**Fix.** `CatchUpTracker` compares what the archive knows of with what it holds, continuously, whether or not a peer can supply it. A change of placement and a
peer's return reset it. Draining archives count as no replica, and keep recording so that publishers with old profiles still save through the live path.
The guide says what to wait for.

**Tests.** `CatchUp.*`, `test_replacing_all_archives_by_the_guide_keeps_the_recording`.

**Cost.** `/health` fails while an archive is more than 5 s behind its peers, and after a loss on all archives until the range is deleted.
