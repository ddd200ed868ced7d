# Subscribers report a false gap after a second takeover on a very slow feed

**Found by** `feedrelay-lab sweep`, seed 8001380 (model-run). Release 0.2.0 fails that seed too.

**How it shows.** A paused publisher is replaced, the feed slows to 1% of its rate, and the successor is killed. Subscribers release every payload, but report a gap of one packet of the first epoch.

**Still open.** The cause is not traced. `scenarios.expected_failures/false-gap-after-second-takeover` shows it.
