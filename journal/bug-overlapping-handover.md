# An overlapping handover gives a false gap, an RTP jump and a repeated payload

**Found by** the independent test of the publisher fixes (model-run).

**How it shows.** The successor starts 0.1 s before its predecessor's SIGTERM, with the same input. The jump and the repeat are regressions of the handover fix; the false gap is older.

**Cause.** Probably `restart_epoch` numbers input that `discard_superseded_packets` then keeps off the air.

**Not fixed.**
